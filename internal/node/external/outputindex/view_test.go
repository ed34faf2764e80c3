package outputindex

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

func TestOutputCreatedAndSpentInOneBlockIsRecentlySpentForTheWindow(t *testing.T) {
	h := newHarness(t)
	block := h.minePayments(h.chain.Genesis, 3)
	tip := h.minePayments(block, testSpentWindow)
	h.connectChain(tip, Validate)

	outpoint := bitcointest.GetOutpoint(block.Transactions[1], 0)
	output := h.getOutput(block, outpoint)
	require.Equal(t, bitcoin.StatusRecentlySpent, output.Status)
	require.Equal(t, block.Ref.Height, output.SpentHeight)
	require.Equal(t, bitcoin.StatusRecentlySpent, h.getOutput(tip.Parent, outpoint).Status)
	require.Zero(t, h.getOutput(tip, outpoint))
}

func TestOnlyOpReturnAndOversizedScriptsAreUnspendable(t *testing.T) {
	h := newHarness(t)
	parent := h.minePayments(h.chain.Genesis, 2)
	payment := h.chain.NewPayment(parent,
		wire.NewTxOut(0, []byte{txscript.OP_RETURN}),
		wire.NewTxOut(0, make([]byte, txscript.MaxScriptSize+1)),
		wire.NewTxOut(0, make([]byte, txscript.MaxScriptSize)),
		wire.NewTxOut(0, []byte{txscript.OP_PUSHDATA1}),
		wire.NewTxOut(0, nil))
	tip := h.minePayments(h.chain.MineBlock(parent, payment), testSpentWindow)
	h.connectChain(tip, Validate)

	for vout := range payment.TxOut {
		inWindow, afterWindow := bitcoin.StatusUnspent, bitcoin.StatusUnspent
		if vout < 2 {
			inWindow, afterWindow = bitcoin.StatusUnspendable, bitcoin.StatusAbsent
		}
		outpoint := bitcointest.GetOutpoint(payment, vout)
		require.Equal(t, inWindow, h.getOutput(tip.Parent, outpoint).Status, "vout %d", vout)
		require.Equal(t, afterWindow, h.getOutput(tip, outpoint).Status, "vout %d", vout)
	}
}

func TestTransactionIsFoundWhileAnyOutputIsVisible(t *testing.T) {
	// With the larger value, the expired spend is still a delta above an unspent record in the base.
	for _, retainedBlocks := range []int{0, testSpentWindow + 1} {
		h := newHarness(t)
		h.limits.retainedBlocks, h.limits.minFlushBlocks, h.limits.maxUnflushedBlocks = retainedBlocks, 1, retainedBlocks+1
		h.openIndex(h.fileSystem)
		parent := h.minePayments(h.chain.Genesis, 2)
		payment := h.chain.NewPayment(parent, slices.Repeat([]*wire.TxOut{bitcointest.NewOutput(1)}, 3*minLookupsPerWorker)...)
		txid := payment.TxHash()
		var outpoints []wire.OutPoint
		for vout := range payment.TxOut {
			outpoints = append(outpoints, wire.OutPoint{Hash: txid, Index: uint32(vout)})
		}
		tip := h.chain.MineBlock(parent, payment)
		for inputs := range slices.Chunk(outpoints, len(outpoints)-1) {
			tip = h.chain.MineBlock(tip, bitcointest.NewTransaction(inputs, bitcointest.NewOutput(int64(len(inputs)))))
		}
		tip = h.chain.MineEmptyBlocks(tip, testSpentWindow)
		h.connectChain(tip, Validate)

		for pin, expected := range map[*bitcointest.Block]uint32{parent: 0, tip.Parent: testSpentWindow + 2, tip: 0} {
			confirmations, err := h.getView(pin).GetConfirmations(txid)
			require.NoError(t, err)
			require.Equal(t, expected, confirmations, "pin %s", pin.Ref)
		}
	}
}

// countingSnapshot counts the outputs that scans visit.
type countingSnapshot struct {
	recordstore.Snapshot
	visitedCount int
}

func (s *countingSnapshot) ScanRange(ids recordstore.IDRange, visit func([]recordstore.Version) bool) error {
	return s.Snapshot.ScanRange(ids, func(versions []recordstore.Version) bool {
		s.visitedCount++
		return visit(versions)
	})
}

func TestConfirmationsOfALargeTransactionDoNotScanItsOutputs(t *testing.T) {
	h := newHarness(t)
	parent := h.minePayments(h.chain.Genesis, 2)
	payment := h.chain.NewPayment(parent, slices.Repeat([]*wire.TxOut{wire.NewTxOut(0, []byte{txscript.OP_RETURN})}, 5000)...)
	tip := h.chain.MineEmptyBlocks(h.chain.MineBlock(parent, payment), testSpentWindow)
	h.connectChain(tip, Validate)
	base := h.index.state.Load().base
	counter := &countingSnapshot{Snapshot: base.Snapshot}
	base.Snapshot = counter

	for pin, expected := range map[*bitcointest.Block]uint32{parent: 0, tip.Parent: testSpentWindow, tip: 0} {
		counter.visitedCount = 0
		confirmations, err := h.getView(pin).GetConfirmations(payment.TxHash())
		require.NoError(t, err)
		require.Equal(t, expected, confirmations, "pin %s", pin.Ref)
		expectedVisitedCount := 0
		if pin == parent {
			expectedVisitedCount = 1 // the chain of parent has no summary record
		}
		require.Equal(t, expectedVisitedCount, counter.visitedCount, "pin %s", pin.Ref)
	}
}

func TestTxidThatDiffersInItsLastByteIsNotFound(t *testing.T) {
	h := newHarness(t)
	tip := h.minePayments(h.chain.Genesis, 8)
	h.connectChain(tip, Validate)

	// The first block is in the base, and the second is a delta.
	for _, block := range []*bitcointest.Block{tip.Ancestor(3), tip} {
		word := bitcoin.ToDisplayOrder(block.Transactions[1].TxHash())
		word[31] ^= 1
		answers, err := queryOutpoints(h.getView(tip), []wire.OutPoint{{Hash: bitcoin.FromDisplayOrder(word), Index: 1}})
		require.NoError(t, err)
		require.Equal(t, bitcoin.StatusUnspent, answers[0].byID.Status, "the output id is unchanged")
		require.Zero(t, answers[0].byOutpoint)
		require.Zero(t, answers[0].confirmations)
	}
}

func TestHeaderQueriesCoverOnlyThePinnedChain(t *testing.T) {
	h := newHarness(t)
	pin := h.minePayments(h.chain.Genesis, 5)
	child, sibling := h.chain.MineBlock(pin), h.chain.MineBlock(pin.Parent)
	h.connectChain(child, Validate)
	h.connectChain(sibling, Validate)
	view := h.getView(pin)

	require.True(t, pin.Ref.Equal(view.Pin()))
	for block := pin; block != nil; block = block.Parent {
		header, found := view.GetHeader(block.Ref.Height)
		require.True(t, found)
		require.Equal(t, block.Header, header)
		require.True(t, view.ContainsBlock(block.Ref.Hash))
	}
	_, found := view.GetHeader(child.Ref.Height)
	require.False(t, found)
	for _, hash := range []chainhash.Hash{child.Ref.Hash, sibling.Ref.Hash, {1}} {
		require.False(t, view.ContainsBlock(hash))
	}
}

func TestViewStaysValidAfterClose(t *testing.T) {
	h := newHarness(t)
	tip := h.minePayments(h.chain.Genesis, 12)
	h.connectChain(tip, Validate)
	view := h.getView(tip)

	require.NoError(t, h.index.Close())
	require.NoError(t, compareViews(h.chain.NewView(tip), view, listOutpoints(tip)))
	_, err := h.index.GetView(h.getNode(tip))
	require.ErrorIs(t, err, errClosed)
	require.ErrorIs(t, h.connectBlock(h.chain.MineBlock(tip), Validate), errClosed)
	require.ErrorIs(t, h.index.SetExecutedPin(h.getNode(tip)), errClosed)
}
