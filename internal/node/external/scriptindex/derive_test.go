package scriptindex

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/longwork"
)

func (h *harness) readBalance(ctx context.Context, pin *bitcointest.Block) error {
	_, err := h.index.ExtendView(ctx, h.getOutputView(pin)).GetBalance([32]byte{}, 0)
	return err
}

func (h *harness) readSpender(ctx context.Context, pin *bitcointest.Block) error {
	_, err := h.index.ExtendView(ctx, h.getOutputView(pin)).GetSpender(bitcoin.NewOutputID(pin.Transactions[1].TxIn[0].PreviousOutPoint))
	return err
}

// restartOutputs discards the deltas of the output index, as a restart of the node does.
func (h *harness) restartOutputs() {
	h.stopIndex()
	require.NoError(h.t, h.config.Outputs.Close())
	var err error
	h.config.Outputs, err = outputindex.Open(h.outputConfig)
	require.NoError(h.t, err)
	h.startIndex()
}

// cancelAtDeclaration returns a context that ends at its call of longwork.Declare with the number count.
func cancelAtDeclaration(t *testing.T, count int) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	return longwork.WithHook(ctx, func() {
		if count--; count == 0 {
			cancel()
		}
	})
}

func TestReaderDeclaresEachBlockAndStopsWhenCanceled(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 100)
	h.requireExecutionAnswers(tip)
	h.loadCount.Store(0)
	require.ErrorIs(t, h.readBalance(cancelAtDeclaration(t, 1), tip.Ancestor(5)), context.Canceled)
	require.ErrorIs(t, h.readSpender(cancelAtDeclaration(t, 1), tip.Ancestor(5)), context.Canceled)
	require.Zero(t, h.loadCount.Load())
	require.ErrorIs(t, h.readBalance(cancelAtDeclaration(t, 60), tip.Ancestor(5)), context.Canceled)
	require.Less(t, h.loadCount.Load(), uint32(60))
	require.NoError(t, h.readBalance(cancelAtDeclaration(t, 1), tip), "a read at the head is short")
}

func TestReaderDoesNotWaitForAnother(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 20)
	h.requireExecutionAnswers(tip)
	nestedCount := 0
	require.NoError(t, h.readBalance(longwork.WithHook(t.Context(), func() {
		nestedCount++
		require.NoError(t, h.readBalance(t.Context(), tip.Ancestor(6)))
	}), tip.Ancestor(5)))
	require.Positive(t, nestedCount)
}

func TestDistantPinIsRefusedPermanentlyAndWithoutWork(t *testing.T) {
	h := startHarness(t)
	h.limits.maxReaderWeight = 8 * minReaderBlockWeight
	h.startIndex()
	old := h.minePayments(h.chain.Genesis, 1)
	h.requireExecutionAnswers(old)
	tip := old
	for range 3 {
		tip = h.chain.MineCustomBlock(tip, func(block *wire.MsgBlock) {
			for range 3 * minReaderBlockWeight {
				block.Transactions[0].AddTxOut(wire.NewTxOut(0, testScripts[0]))
			}
		})
	}
	require.ErrorIs(t, h.readBalance(t.Context(), tip), errkind.ErrUnavailable, "the index will reach a later pin")
	h.requireExecutionAnswers(tip)
	h.index.versions.Purge()
	require.ErrorIs(t, h.readBalance(cancelAtDeclaration(t, 1), old), errkind.ErrNotRetained)
}

func TestReadThatNeedsAPrunedBodyFailsPermanently(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 100)
	h.requireExecutionAnswers(tip)
	h.prunedHeight.Store(20)
	require.ErrorIs(t, h.readBalance(t.Context(), tip.Ancestor(10)), errkind.ErrNotRetained)
	require.ErrorIs(t, h.readSpender(t.Context(), tip.Ancestor(10)), errkind.ErrNotRetained)
}

func TestReaderWritesNoSpenderTable(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 30)
	h.connectChain(tip)
	for _, pin := range tip.ListBlocksAbove(1) {
		require.NoError(t, h.readSpender(t.Context(), pin))
	}
	paths, err := filepath.Glob(filepath.Join(h.config.Directory, "*"+spenderSuffix))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestRestartAfterAReorgNeedsNoBuildAndKeepsTheOrphanedPin(t *testing.T) {
	h := startHarness(t)
	fork := h.minePayments(h.chain.Genesis, 5)
	orphan, tip := h.minePayments(fork, 8), h.minePayments(h.chain.MineBlock(fork), 9)
	h.requireExecutionAnswers(orphan) // The first file of the index ends here.
	h.restartOutputs()
	h.requireExecutionAnswers(tip)
	require.EqualValues(t, 1, h.buildCount.Load())

	h.index.versions.Purge()
	outputs, err := h.config.Outputs.GetHistoricalView(t.Context(), h.config.Headers.Get(orphan.Ref.Hash), h.loadBlock)
	require.NoError(t, err)
	defer outputs.Release()
	h.requireAnswers(h.index.ExtendView(t.Context(), outputs))
}
