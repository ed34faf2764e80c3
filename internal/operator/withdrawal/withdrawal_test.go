package withdrawal

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

const coinValue = 1_000_000

// harness runs a withdrawal beside one peer, under the clock of synctest.
type harness struct {
	t       *testing.T
	chain   *bitcointest.Chain
	tip     *bitcointest.Block
	peer    *peerstest.Peer
	config  Config
	script  []byte
	results chan Result
}

func runHarness(t *testing.T, test func(*harness)) {
	synctest.Test(t, func(t *testing.T) {
		key, _ := btcec.PrivKeyFromBytes([]byte{1})
		destinationKey, _ := btcec.PrivKeyFromBytes([]byte{2})
		chain, link, logger := bitcointest.NewChain(0), peerstest.NewLink(1e9), slog.New(slog.DiscardHandler)
		h := &harness{t: t, chain: chain, tip: chain.MineEmptyBlocks(chain.Genesis, 110), script: publisher.WalletScript(key.PubKey()), results: make(chan Result, 1)}
		h.peer = link.StartPeer(t, chain, h.tip)
		reader, err := chainreader.Start(chainreader.Config{Params: chain.Params, Peers: []string{h.peer.Address()}, Dial: link.Dial, Logger: logger})
		require.NoError(t, err)
		t.Cleanup(reader.Stop)
		h.config = Config{Params: chain.Params, Chain: reader, Key: key, Destination: publisher.WalletScript(destinationKey.PubKey()), FeeRate: 2, MaxFeeRate: 16, Logger: logger}
		test(h)
	})
}

// mineBlock returns the transactions that the withdrawal sends in response.
func (h *harness) mineBlock(transactions ...*wire.MsgTx) []*wire.MsgTx {
	h.tip = h.chain.MineCustomBlock(h.tip, func(block *wire.MsgBlock) { block.Transactions = append(block.Transactions, transactions...) })
	h.peer.SetTip(h.tip)
	return h.receiveTransactions()
}

func (h *harness) receiveTransactions() []*wire.MsgTx {
	time.Sleep(10 * time.Second)
	return h.peer.TakeTransactions()
}

func (h *harness) fundWallet(values ...int64) *wire.MsgTx {
	payment := h.chain.NewPayment(h.tip)
	for _, value := range values {
		payment.AddTxOut(wire.NewTxOut(value, h.script))
	}
	h.mineBlock(payment)
	return payment
}

// startWithdrawal returns its first transaction.
func (h *harness) startWithdrawal() *wire.MsgTx {
	go func() {
		if result, err := Run(h.t.Context(), h.config); err == nil {
			h.results <- result
		}
	}()
	return h.requireOne(h.receiveTransactions())
}

func (h *harness) requireOne(transactions []*wire.MsgTx) *wire.MsgTx {
	h.t.Helper()
	require.Len(h.t, transactions, 1)
	require.Empty(h.t, h.results)
	return transactions[0]
}

func TestWithdrawalTakesAllCoinsThatAreWorthTheirFee(t *testing.T) {
	runHarness(t, func(h *harness) {
		const dustValue = 2 * publisher.InputVirtualBytes
		h.fundWallet(append(slices.Repeat([]int64{coinValue}, maxInputs+1), dustValue)...)
		h.tip = h.chain.MineCustomBlock(h.tip, func(block *wire.MsgBlock) { block.Transactions[0].TxOut[0] = wire.NewTxOut(coinValue, h.script) })
		h.mineBlock()
		first := h.startWithdrawal()
		second := h.requireOne(h.mineBlock(first))
		require.Empty(h.t, h.mineBlock(second))

		result := <-h.results
		require.Equal(h.t, []chainhash.Hash{first.TxHash(), second.TxHash()}, result.Txids)
		require.Equal(h.t, first.TxOut[0].Value+second.TxOut[0].Value, result.Value)
		require.EqualValues(h.t, (maxInputs+1)*coinValue, result.Value+result.Fee)
		require.EqualValues(h.t, coinValue+dustValue, result.RemainingValue, "an immature coinbase output and the dust")
		require.GreaterOrEqual(h.t, coinValue-second.TxOut[0].Value, 2*mempool.GetTxVirtualSize(btcutil.NewTx(second)))
	})
}

func TestUnminedWithdrawalDoublesItsFeeUpToTheMaximumAndIsThenResent(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.fundWallet(coinValue)
		first := h.startWithdrawal()
		var multiples []int64
		for range 8 {
			multiples = append(multiples, (coinValue-h.requireOne(h.mineBlock()).TxOut[0].Value)/(coinValue-first.TxOut[0].Value))
		}
		require.Equal(h.t, []int64{1, 2, 2, 4, 4, 8, 8, 8}, multiples)
		h.mineBlock(first)
		require.Equal(h.t, []chainhash.Hash{first.TxHash()}, (<-h.results).Txids, "miners may prefer an earlier version")
	})
}

func TestReplacementDropsCoinsThatCostMoreThanTheyAddAndStillOutbids(t *testing.T) {
	runHarness(t, func(h *harness) {
		const smallCount, smallValue = 20, 3 * publisher.InputVirtualBytes
		h.fundWallet(append(slices.Repeat([]int64{smallValue}, smallCount), coinValue)...)
		firstFee := coinValue + smallCount*smallValue - h.startWithdrawal().TxOut[0].Value
		h.mineBlock()
		replacement := h.requireOne(h.mineBlock())
		require.Len(h.t, replacement.TxIn, 1)
		require.GreaterOrEqual(h.t, coinValue-replacement.TxOut[0].Value, firstFee+mempool.GetTxVirtualSize(btcutil.NewTx(replacement)))
	})
}

func TestWithdrawalFollowsAPendingAnchorAndItsReorg(t *testing.T) {
	runHarness(t, func(h *harness) {
		funded := bitcointest.GetOutpoint(h.fundWallet(coinValue), 0)
		fork, anchor := h.tip, bitcointest.NewTransaction([]wire.OutPoint{funded}, wire.NewTxOut(coinValue-500, h.script))
		h.startWithdrawal()
		require.Equal(h.t, anchor.TxHash(), h.requireOne(h.mineBlock(anchor)).TxIn[0].PreviousOutPoint.Hash)

		h.tip = h.chain.MineEmptyBlocks(fork, 1)
		restored := h.requireOne(h.mineBlock())
		require.Equal(h.t, funded, restored.TxIn[0].PreviousOutPoint)
		h.mineBlock(restored)
		require.Equal(h.t, restored.TxOut[0].Value, (<-h.results).Value)
	})
}

func TestRunNamesAnInvalidSetting(t *testing.T) {
	runHarness(t, func(h *harness) {
		for message, edit := range map[string]func(*Config){
			"fee rate is 0":     func(c *Config) { c.FeeRate = 0 },
			"fee rate is 17":    func(c *Config) { c.FeeRate = 17 },
			"maximum 100001":    func(c *Config) { c.MaxFeeRate = maxFeeRate + 1 },
			"wallet itself":     func(c *Config) { c.Destination = h.script },
			"to search is 1000": func(c *Config) { c.FromHeight = 1000 },
		} {
			config := h.config
			edit(&config)
			_, err := Run(h.t.Context(), config)
			require.ErrorContains(h.t, err, message)
		}
	})
}

func TestWithdrawalOutbidsAnAnchorInEveryBlock(t *testing.T) {
	runHarness(t, func(h *harness) {
		const anchorFee = 500
		spent, value := bitcointest.GetOutpoint(h.fundWallet(coinValue), 0), int64(coinValue)
		sent := h.startWithdrawal()
		for blockCount := 0; value-sent.TxOut[0].Value <= anchorFee; blockCount++ {
			require.Less(h.t, blockCount, 4, "the fee stays at %d", value-sent.TxOut[0].Value)
			value -= anchorFee
			anchor := bitcointest.NewTransaction([]wire.OutPoint{spent}, wire.NewTxOut(value, h.script))
			spent, sent = bitcointest.GetOutpoint(anchor, 0), h.requireOne(h.mineBlock(anchor))
		}
		h.mineBlock(sent)
		require.Equal(h.t, []chainhash.Hash{sent.TxHash()}, (<-h.results).Txids)
	})
}

func TestResultHasTheTransactionsToTheDestinationThatAreMinedDuringTheRun(t *testing.T) {
	runHarness(t, func(h *harness) {
		const fee = 900
		funding := h.fundWallet(coinValue, coinValue, coinValue)
		spendCoin := func(index int, script []byte) *wire.MsgTx {
			outpoint := wire.OutPoint{Hash: funding.TxHash(), Index: uint32(len(funding.TxOut) - 1 - index)}
			return bitcointest.NewTransaction([]wire.OutPoint{outpoint}, wire.NewTxOut(coinValue-fee, script))
		}
		h.mineBlock(spendCoin(0, h.config.Destination))
		h.startWithdrawal()
		ofInterruptedRun, theft := spendCoin(1, h.config.Destination), spendCoin(2, []byte{txscript.OP_TRUE})
		h.mineBlock(ofInterruptedRun, theft)
		require.Equal(h.t, Result{Txids: []chainhash.Hash{ofInterruptedRun.TxHash()}, Value: coinValue - fee, Fee: fee}, <-h.results)
	})
}
