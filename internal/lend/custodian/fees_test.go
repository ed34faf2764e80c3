package custodian

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/spending"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

const (
	walletCoinValue = 1_000_000
	releaseFee      = releaseCost - lend.AnchorValue
	packageBytes    = 132 + childVirtualBytes
	// firstChildFee doubles the rate of a release.
	firstChildFee = 10*packageBytes - releaseFee
)

func (f *fixture) fundWallet() {
	f.MineBlocks(1, f.External.NewPayment(f.Pin, wire.NewTxOut(walletCoinValue, f.custodian.getWalletScript())))
}

// sendRelease returns a payment that is sent and unmined.
func (f *fixture) sendRelease() *wire.MsgTx {
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	return f.requirePayment(outpoint)
}

// setFeeFilter reconnects the running custodian to a peer with feeFilter, and returns the fee that a child needs there.
func (f *fixture) setFeeFilter(feeFilter int64) int64 {
	f.chain = readertest.StartReader(f.t, f.External, f.Pin)
	f.custodian.Chain = f.chain.Reader
	f.chain.Peer.SetBehavior(peerstest.Behavior{FeeFilter: feeFilter})
	f.chain.Peer.CloseSockets()
	require.Eventually(f.t, func() bool { return f.chain.GetMinFeeRate() >= feeFilter }, time.Minute, time.Millisecond)
	return (f.chain.GetMinFeeRate()*packageBytes+999)/1000 - releaseFee
}

// mineUntilChild requires that the next child of payment follows after blockCount blocks, and is valid. It returns the child's fee.
func (f *fixture) mineUntilChild(payment *wire.MsgTx, blockCount int) int64 {
	f.t.Helper()
	f.children = nil
	for range blockCount {
		require.Empty(f.t, f.children)
		f.MineBlocks(1)
		f.runRounds()
	}
	require.Len(f.t, f.children, 1)
	child, walletCoin := f.children[0], wire.NewTxOut(walletCoinValue, f.custodian.getWalletScript())
	require.Equal(f.t, wire.OutPoint{Hash: payment.TxHash(), Index: 1}, child.TxIn[0].PreviousOutPoint)
	require.Equal(f.t, payment.Version, child.Version)
	require.LessOrEqual(f.t, mempool.GetTxVirtualSize(btcutil.NewTx(child)), int64(childVirtualBytes))
	for index := range child.TxIn {
		require.NoError(f.t, lendtest.VerifyInput(child, index, anchorOutput, walletCoin))
	}
	require.Len(f.t, child.TxOut, 1)
	require.Equal(f.t, walletCoin.PkScript, child.TxOut[0].PkScript)
	return walletCoinValue + lend.AnchorValue - child.TxOut[0].Value
}

func (f *fixture) requireNoChild(blockCount int) {
	f.t.Helper()
	f.children = nil
	for range blockCount {
		f.MineBlocks(1)
		f.runRounds()
	}
	require.Empty(f.t, f.children)
}

func TestChildDoublesTheRateOfAnUnminedPaymentAcrossKillsUpToTheMaxFee(t *testing.T) {
	f := newFixture(t)
	f.config.Fees.MaxFee = 8000
	f.restartCustodian()
	f.fundWallet()
	payment := f.sendRelease()
	for index, expectedFee := range []int64{firstChildFee, 20*packageBytes - releaseFee, 8000} {
		require.Equal(t, expectedFee, f.mineUntilChild(payment, (index+1)*childIntervalBlocks))
		child := f.children[0]
		f.restartCustodian()
		f.rebroadcasts = nil
		require.Equal(t, []*wire.MsgTx{payment}, f.runRounds())
		require.Equal(t, []*wire.MsgTx{child}, f.rebroadcasts)
	}
	child := f.children[0]
	f.requireNoChild(5 * childIntervalBlocks)
	require.Contains(t, f.getPage("/metrics"), "\npinchain_custodian_daily_fees_satoshis 8000\n")
	f.rebroadcasts = nil
	f.MineBlocks(1, payment, child)
	require.Empty(t, append(f.runRounds(), f.rebroadcasts...))
	require.EqualValues(t, child.TxOut[0].Value, f.custodian.sumWalletCoins())
}

func TestChildPaysARisenFeeFilterAtOnceAndDoublesThatAfterItFalls(t *testing.T) {
	f := newFixture(t)
	f.fundWallet()
	payment := f.sendRelease()
	filterFee := f.setFeeFilter(30_000)
	require.Equal(t, filterFee, f.mineUntilChild(payment, 1))
	f.setFeeFilter(1000)
	require.InDelta(t, 2*filterFee+releaseFee, f.mineUntilChild(payment, 2*childIntervalBlocks), 2)
}

func TestPaymentWaitsForAFreeCoinAndSaysSo(t *testing.T) {
	f := newFixture(t)
	f.fundWallet()
	first := f.sendRelease()
	f.mineUntilChild(first, childIntervalBlocks)
	second := f.sendRelease()
	for range childIntervalBlocks {
		f.MineBlocks(1)
		f.runRounds()
	}
	require.ErrorContains(t, f.custodian.status.failures["raise fees"].lastErr, "payout 1: its child needs a free, mined coin of")
	for _, child := range f.children {
		require.Equal(t, first.TxHash(), child.TxIn[0].PreviousOutPoint.Hash)
	}
	f.MineBlocks(1, first) // Without its child, whose coin is then free.
	require.EqualValues(t, firstChildFee, f.mineUntilChild(second, 1))
	require.NotContains(t, f.custodian.status.failures, "raise fees")
}

func TestDailyFeeLimitOutlastsTheStateFile(t *testing.T) {
	f := newFixture(t)
	f.config.Fees.DailyLimit = firstChildFee * 3 / 2
	f.restartCustodian()
	f.fundWallet()
	f.fundWallet()
	first := f.sendRelease()
	f.mineUntilChild(first, childIntervalBlocks)
	f.MineBlocks(1, first, f.children[0])
	f.custodian.state = newState()
	require.NoError(t, f.custodian.SaveState(f.custodian.state, stateFormatVersion+1))
	f.restartCustodian()
	f.sendRelease()
	f.requireNoChild(2 * childIntervalBlocks)
	require.ErrorIs(t, f.custodian.status.failures["raise fees"].lastErr, spending.ErrLimitExceeded)
}

func TestFalseReportThatAnOrphanedDepositIsPayableCausesNoChild(t *testing.T) {
	f := newFixture(t)
	f.fundWallet()
	fork := f.Pin
	transaction, outpoint := f.releaseDeposit()
	f.reorganizeChain(fork)
	f.AnchorHead()
	f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) { view.Status = uint8(lend.PayoutPayable) }}, "liar")
	f.requirePayment(outpoint)
	f.requireNoChild(3 * childIntervalBlocks)
	f.MineBlocks(1, transaction)
	require.EqualValues(t, firstChildFee, f.mineUntilChild(f.requirePayment(outpoint), childIntervalBlocks))
}

func TestPaymentThatAReorgRemovesStartsAgainWithoutAChild(t *testing.T) {
	f := newFixture(t)
	f.fundWallet()
	payment := f.sendRelease()
	f.mineUntilChild(payment, childIntervalBlocks)
	fork := f.Pin
	f.MineBlocks(1, payment, f.children[0])
	f.runRounds()
	f.reorganizeChain(fork)
	require.Equal(t, []*wire.MsgTx{payment}, f.runRounds())
	require.EqualValues(t, firstChildFee, f.mineUntilChild(payment, childIntervalBlocks))
}

func TestPaymentAtTheFeeFilterGetsNoChildBeforeItIsDue(t *testing.T) {
	f := newFixture(t)
	f.fundWallet()
	f.setFeeFilter(1000 * releaseFee / (packageBytes - childVirtualBytes))
	payment := f.sendRelease()
	require.EqualValues(t, firstChildFee, f.mineUntilChild(payment, childIntervalBlocks))
}

func TestNewKeyFindsItsEarlierCoinsButNoSpentOne(t *testing.T) {
	f := newFixture(t)
	newKey, _ := btcec.PrivKeyFromBytes(crypto.FromECDSA(f.Accounts[3].Key))
	walletCoin := wire.NewTxOut(walletCoinValue, publisher.WalletScript(newKey.PubKey()))
	funding := f.External.NewPayment(f.Pin, walletCoin, walletCoin)
	f.MineBlocks(40, funding)
	// The nodes do not know this spend yet.
	f.chain.SetTip(f.External.MineBlock(f.Pin, bitcointest.NewTransaction([]wire.OutPoint{{Hash: funding.TxHash()}}, wire.NewTxOut(1, payeeScript))))
	require.NoError(t, f.custodian.runRound(t.Context()))
	tip := f.External.GetBlock(*f.custodian.state.Cursor.Locator[0])
	f.config.SingleKeys, f.config.Key = []keystore.Store{keystore.NewMemoryStore(f.config.Key)}, newKey
	f.restartWithState()
	f.chain.SetTip(tip)
	require.NoError(t, f.custodian.runRound(t.Context()))
	require.EqualValues(t, walletCoinValue, f.custodian.sumWalletCoins())
}
