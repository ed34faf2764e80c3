package publisher

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

const coinValue = 1_000_000

// harness is the only publisher of a network. Package anchoring tests fault scenarios.
type harness struct {
	*anchortest.Chain
	*Publisher
	t testing.TB
}

func newHarness(t testing.TB) *harness {
	fixture := anchortest.NewFixture(t, 1)
	publisher, err := New(Config{Network: fixture.Network, Key: fixture.Keys[0].Anchor, Settings: DefaultSettings()}, Snapshot{})
	require.NoError(t, err)
	return &harness{Chain: anchortest.NewChain(fixture), Publisher: publisher, t: t}
}

func (h *harness) newFunding(values ...int64) *wire.MsgTx {
	transaction := bitcointest.NewTransaction([]wire.OutPoint{{Hash: h.Tip.Ref.Hash}})
	for _, value := range values {
		transaction.AddTxOut(wire.NewTxOut(value, h.wallet.script))
	}
	return transaction
}

func (h *harness) mineAndStep(transactions ...*wire.MsgTx) Effects {
	h.MineBlock(transactions...)
	h.ScanBlock(h.Tip.Ref, h.Tip.MsgBlock)
	require.NoError(h.t, h.ObserveTip(h.External.NewView(h.Tip), h.Network.External.Pin()))
	return h.Step(Input{Now: time.Unix(1000, 0), Checkpoint: h.CertifyHeight(10)})
}

func TestAnchorTransactionIsValidAndPaysMinFeeRate(t *testing.T) {
	for value, inputCount := range map[int64]int{coinValue: 1, MinCoinValue: 3} {
		h := newHarness(t)
		transaction := h.mineAndStep(h.newFunding(value, value, value, value)).Send.Transaction
		require.Len(t, transaction.TxIn, inputCount)

		fetcher := txscript.NewCannedPrevOutputFetcher(h.wallet.script, value)
		for index := range inputCount {
			engine, err := txscript.NewEngine(h.wallet.script, transaction, index, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(transaction, fetcher), value, fetcher)
			require.NoError(t, err)
			require.NoError(t, engine.Execute())
		}

		fee, virtualBytes := int64(inputCount)*value-transaction.TxOut[changeVout].Value, mempool.GetTxVirtualSize(btcutil.NewTx(transaction))
		// A signature may be a byte shorter than its bound.
		require.GreaterOrEqual(t, fee, DefaultSettings().MinFeeRate*virtualBytes)
		require.Less(t, fee, DefaultSettings().MinFeeRate*(virtualBytes+int64(inputCount)))
		require.Equal(t, fee, h.GetStatus().Pending.Fee)
	}
}

func TestRefusalByBtcdStandardnessIsRelayPolicy(t *testing.T) {
	h := newHarness(t)
	transaction := h.mineAndStep(h.newFunding(coinValue)).Send.Transaction
	refusal := mempool.CheckTransactionStandard(btcutil.NewTx(transaction), 1, time.Time{}, mempool.DefaultMinRelayTxFee, transactionVersion)
	require.Error(t, refusal)

	h.ObserveRejection(peers.Rejection{Txid: chainhash.Hash{1}, Reason: refusal.Error()})
	require.Nil(t, h.GetStatus().Rejection)
	h.ObserveRejection(peers.Rejection{Txid: transaction.TxHash(), Reason: "insufficient fee"})
	require.False(t, h.GetStatus().Rejection.IsRelayPolicy)
	h.ObserveRejection(peers.Rejection{Txid: transaction.TxHash(), Reason: refusal.Error()})
	require.True(t, h.GetStatus().Rejection.IsRelayPolicy)
}

// dropPending reports whether a silent drop of the pending anchor is attributed to the relay policy.
func (h *harness) dropPending(minFeeRate int64) bool {
	h.ObserveRejection(peers.Rejection{Txid: h.pending.transaction.TxHash(), IsSilent: true, MinFeeRate: minFeeRate})
	return h.GetStatus().Rejection.IsRelayPolicy
}

func TestSilentDropIsRelayPolicyOnlyIfTheFeeCannotExplainIt(t *testing.T) {
	h := newHarness(t)
	h.mineAndStep(h.newFunding(coinValue))
	rate := 1000 * DefaultSettings().MinFeeRate
	require.False(t, h.dropPending(rate+10))
	require.False(t, h.dropPending(0), "the peer's minimum is unknown")
	require.True(t, h.dropPending(rate))

	for h.pending.fee < DefaultSettings().MaxFee {
		h.mineAndStep()
		require.Nil(t, h.GetStatus().Rejection, "the peer may accept the higher fee")
	}
	firstAtMaxFee := h.pending
	h.mineAndStep()
	require.False(t, h.dropPending(rate), "the peer may hold the previous version")
	h.pending = firstAtMaxFee
	require.True(t, h.dropPending(0))
	h.mineAndStep()
	require.True(t, h.dropPending(rate), "the cause stays")
}

func TestReplacementPaysTheRateThatOtherValidatorsHaveFound(t *testing.T) {
	h := newHarness(t)
	h.mineAndStep(h.newFunding(coinValue))
	firstFee := h.GetStatus().Pending.Fee
	h.market.rate = feeRate(30 * 1000 * DefaultSettings().MinFeeRate)
	h.mineAndStep()
	require.Equal(t, 30*firstFee, h.GetStatus().Pending.Fee)
}

// Anyone can mine an output with the network's tag, and pay for it with a child.
func TestJunkAnchorsDoNotDistortTheMarketRate(t *testing.T) {
	h := newHarness(t)
	funding := h.newFunding(slices.Repeat([]int64{coinValue}, 100)...)
	anchor := h.mineAndStep(funding).Send.Transaction
	var transactions []*wire.MsgTx
	for vout := range uint32(50) {
		junk := bitcointest.NewTransaction([]wire.OutPoint{{Hash: funding.TxHash(), Index: 50 + vout}}, anchor.TxOut[anchorVout], bitcointest.NewOutput(coinValue-1))
		transactions = append(transactions, junk, bitcointest.NewTransaction([]wire.OutPoint{{Hash: junk.TxHash(), Index: changeVout}}, bitcointest.NewOutput(1)))
	}
	h.mineAndStep(append(transactions, anchor)...)
	require.EqualValues(t, 1000*DefaultSettings().MinFeeRate, h.market.lowestRate)
}

func TestReplacementOfSeveralInputsOnlyDoublesTheFee(t *testing.T) {
	h := newHarness(t)
	require.Len(t, h.mineAndStep(h.newFunding(950, 950, 950)).Send.Transaction.TxIn, 2)
	firstFee := h.GetStatus().Pending.Fee
	require.Len(t, h.mineAndStep().Send.Transaction.TxIn, 2)
	require.Equal(t, 2*firstFee, h.GetStatus().Pending.Fee)
}

func TestOldestCoinIsSpentFirst(t *testing.T) {
	h := newHarness(t)
	funding := h.newFunding(coinValue, coinValue)
	first := h.mineAndStep(funding).Send.Transaction
	second := h.mineAndStep(first).Send.Transaction
	third := h.mineAndStep(second).Send.Transaction
	require.Equal(t, funding.TxHash(), second.TxIn[0].PreviousOutPoint.Hash)
	require.Equal(t, first.TxHash(), third.TxIn[0].PreviousOutPoint.Hash)
}

func TestSmallOutputsNeitherGrowWalletNorDisplaceFunds(t *testing.T) {
	h := newHarness(t)
	require.Nil(t, h.mineAndStep(h.newFunding(slices.Repeat([]int64{MinCoinValue - 1}, 1000)...)).Send)
	require.Empty(t, h.wallet.coins)

	h.mineAndStep(h.newFunding(append(slices.Repeat([]int64{MinCoinValue}, 1000), coinValue)...))
	require.Equal(t, int64(coinValue+1000*MinCoinValue), h.GetStatus().Balance)
}

func TestWalletListsOnlyItsLargestCoinsUntilTheyAreSpent(t *testing.T) {
	h := newHarness(t)
	small := h.newFunding(MinCoinValue, MinCoinValue, MinCoinValue, MinCoinValue)
	pending := h.mineAndStep(small).Send.Transaction
	large := h.newFunding(slices.Repeat([]int64{coinValue}, maxUnspentCoins)...)
	h.mineAndStep(large)
	require.Equal(t, int64(maxUnspentCoins*coinValue+MinCoinValue), h.GetStatus().Balance, "the largest coins and the pending input")
	require.Equal(t, pending.TxIn[0].PreviousOutPoint, h.pending.getInput())
	require.False(t, h.NeedsCoinSearch())

	store, err := OpenStore(vfs.NewMem(), "wallet", h.config)
	require.NoError(t, err)
	saved, err := store.decodeSnapshot(store.encodeSnapshot(*h.takeSnapshot()))
	require.NoError(t, err)
	h.Publisher, err = New(h.config, saved)
	require.NoError(t, err)
	var outpoints []wire.OutPoint
	for vout, txid := uint32(0), large.TxHash(); vout < maxUnspentCoins; vout++ {
		outpoints = append(outpoints, wire.OutPoint{Hash: txid, Index: vout})
	}
	h.mineAndStep(bitcointest.NewTransaction(outpoints, bitcointest.NewOutput(1)))
	require.True(t, h.NeedsCoinSearch())
	h.FinishCoinSearch()
	require.False(t, h.NeedsCoinSearch())
}

func TestCoinbaseIsSpentOnlyWhenMature(t *testing.T) {
	h := newHarness(t)
	h.Tip = h.External.MineCustomBlock(h.Tip, func(block *wire.MsgBlock) { block.Transactions[0].TxOut[0].PkScript = h.wallet.script })
	_, err := h.Headers.AddHeaders(h.Tip.ListHeadersAbove(0))
	require.NoError(t, err)
	h.ScanBlock(h.Tip.Ref, h.Tip.MsgBlock)
	h.MineEmptyBlocks(97)
	require.Nil(t, h.mineAndStep().Send)
	require.NotNil(t, h.mineAndStep().Send)
}

func TestValidateNamesSettingOutOfRange(t *testing.T) {
	for name, edit := range map[string]func(*Settings){
		"interval_blocks is 0": func(s *Settings) { s.IntervalBlocks = 0 },
		"backup_delay is 0s":   func(s *Settings) { s.BackupDelay.Duration = 0 },
		"max_fee is -1":        func(s *Settings) { s.MaxFee = -1 },
		"min_fee_rate is 0":    func(s *Settings) { s.MinFeeRate = 0 },
		"min_fee_rate is 1000": func(s *Settings) { s.MinFeeRate = 1000 },
	} {
		settings := DefaultSettings()
		edit(&settings)
		require.ErrorContains(t, settings.Validate(), name)
	}
}

func FuzzDecodeAnnouncement(f *testing.F) {
	f.Add(Announcement{TipHeight: 7, Script: []byte{txscript.OP_RETURN}}.Encode())
	f.Add([]byte{announcementFormatVersion})
	f.Add(make([]byte, 10))
	f.Add(Announcement{TipHeight: math.MaxUint32, Script: make([]byte, 1<<20)}.Encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		var announcement Announcement
		err := costtest.Check(t, 0, func() (err error) { announcement, err = DecodeAnnouncement(message); return err })
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		} else {
			require.Equal(t, message, announcement.Encode())
		}
	})
}
