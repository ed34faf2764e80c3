package outputindex

import (
	"math"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestInvalidBlockIsRejectedUnlessCertified(t *testing.T) {
	h := newHarness(t)
	parent := h.minePayments(h.chain.Genesis, 10)
	h.connectChain(parent, Validate)
	// Output 0 of stored is spent, 1 holds 2,000 satoshis, and 2 is unspendable.
	stored := parent.Ancestor(3).Transactions[1]
	spend := newSpend(stored, 1, 1500)
	withOtherSuffix := newSpend(stored, 1, 1500)
	withOtherSuffix.TxIn[0].PreviousOutPoint.Hash[0] ^= 1
	withRepeatedInput := newSpend(stored, 1, 1500)
	withRepeatedInput.AddTxIn(withRepeatedInput.TxIn[0])
	withOverflow := newSpend(stored, 1, 2)
	withOverflow.TxOut = append(withOverflow.TxOut, bitcointest.NewOutput(math.MaxInt64), bitcointest.NewOutput(math.MaxInt64))
	mineBlock := func(transactions ...*wire.MsgTx) *bitcointest.Block {
		return h.chain.MineBlock(parent, transactions...)
	}
	mineWithFeeClaim := func(fee int64) *bitcointest.Block {
		return h.chain.MineCustomBlock(parent, func(block *wire.MsgBlock) {
			block.Transactions[0].TxOut[0].Value += fee
			block.Transactions = append(block.Transactions, spend)
		})
	}
	require.NoError(t, h.connectBlock(mineWithFeeClaim(500), Validate))

	for _, test := range []struct {
		name    string
		block   *bitcointest.Block
		message string
	}{
		{"missing transaction", mineBlock(newSpend(spend, 0, 1)), "missing or already spent"},
		{"missing vout", mineBlock(newSpend(stored, 3, 1)), "missing or already spent"},
		{"missing vout in the same block", mineBlock(spend, newSpend(spend, 1, 1)), "missing or already spent"},
		{"txid with another last byte", mineBlock(withOtherSuffix), "missing or already spent"},
		{"child before its parent", mineBlock(newSpend(spend, 0, 1), spend), "missing or already spent"},
		{"spent output", mineBlock(newSpend(stored, 0, 1)), "missing or already spent"},
		{"unspendable output", mineBlock(newSpend(stored, 2, 0)), "missing or already spent"},
		{"double spend in one block", mineBlock(spend, newSpend(stored, 1, 1)), "missing or already spent"},
		{"double spend in one transaction", mineBlock(withRepeatedInput), "missing or already spent"},
		{"repeated txid", mineBlock(stored), "missing or already spent"},
		{"repeated txid in one block", mineBlock(spend, newSpend(spend, 0, 1), spend), "missing or already spent"},
		{"repeated coinbase", h.mineWithCoinbase(parent, parent.Transactions[0]), "BIP 34"},
		{"no coinbase", h.mineWithCoinbase(parent, spend), "not a coinbase"},
		{"immature coinbase", mineBlock(newSpend(parent.Transactions[0], 0, 1)), "maturity"},
		{"created value", mineBlock(newSpend(stored, 1, 2001)), "has value 2001"},
		{"negative value", mineBlock(newSpend(stored, 1, -1)), "has value -1"},
		{"overflowing values", mineBlock(withOverflow), "has value"},
		{"excessive coinbase", mineWithFeeClaim(501), "has value"},
	} {
		err := h.connectBlock(test.block, Validate)
		require.ErrorIs(t, err, errkind.ErrInvalid, test.name)
		require.ErrorContains(t, err, test.message, test.name)
		require.False(t, h.index.HasBlock(h.getNode(test.block)), test.name)

		require.NoError(t, h.connectBlock(test.block, Certified), test.name)
		h.requireAnswers(test.block)
	}
	h.requireAnswers(parent)
}

func (h *harness) mineWithCoinbase(parent *bitcointest.Block, coinbase *wire.MsgTx) *bitcointest.Block {
	return h.chain.MineCustomBlock(parent, func(block *wire.MsgBlock) { block.Transactions[0] = coinbase })
}

func TestBIP30AllowsRepeatingOnlyASpentCoinbase(t *testing.T) {
	h := newHarness(t)
	h.chain.Params.BIP0034Height = 1000
	parent := h.minePayments(h.chain.Genesis, 10)
	h.connectChain(parent, Validate)

	err := h.connectBlock(h.mineWithCoinbase(parent, parent.Transactions[0]), Validate)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "BIP 30")

	tip := h.minePayments(h.mineWithCoinbase(parent, parent.Ancestor(5).Transactions[0]), 8)
	h.connectChain(tip, Validate)
	for _, pin := range tip.ListBlocksAbove(4) {
		h.requireAnswers(pin)
	}
}

func TestBIP30LookupsEndOnlyAfterTheKnownBIP34Activation(t *testing.T) {
	h := newHarness(t)
	tip := h.getNode(h.chain.MineEmptyBlocks(h.chain.Genesis, 6))
	params := *h.chain.Params
	require.False(t, needsBIP30Lookups(tip, &params), "BIP 34 is active from the first block")

	params.BIP0034Height, params.BIP0034Hash = 5, new(tip.Parent().Hash())
	require.True(t, needsBIP30Lookups(tip.Parent(), &params))
	require.False(t, needsBIP30Lookups(tip, &params))
	params.BIP0034Hash = &chainhash.Hash{1}
	require.True(t, needsBIP30Lookups(tip, &params))
}
