package outputindex

import (
	"context"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/longwork"
)

func TestRetainedAndOrphanedPinsKeepTheirAnswers(t *testing.T) {
	h := newHarness(t)
	oldest := h.minePayments(h.chain.Genesis, 40)
	orphan, tip := h.minePayments(oldest, 2), h.minePayments(oldest, 60)
	h.index.RetainViews(oldest.Ref.Height)
	h.executeChain(orphan)
	require.NoError(t, h.index.Close())
	h.openIndex(h.fileSystem)
	h.index.RetainViews(oldest.Ref.Height)
	h.executeChain(tip)
	require.False(t, h.index.HasBlock(h.getNode(orphan)))

	loadBlock := func(hash chainhash.Hash) (*rawblock.Block, error) {
		return bitcointest.ParseBlock(h.chain.GetBlock(hash).MsgBlock), nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	_, err := h.index.GetHistoricalView(longwork.WithHook(ctx, cancel), h.getNode(orphan), nil)
	require.ErrorIs(t, err, context.Canceled, "a rebuild is declared before it loads a block")
	for _, pin := range []*bitcointest.Block{oldest, orphan, orphan, tip} {
		view, err := h.index.GetHistoricalView(t.Context(), h.getNode(pin), loadBlock)
		require.NoError(t, err)
		require.NoError(t, compareViews(h.chain.NewView(pin), view, listOutpoints(orphan, tip)))
		view.Release()
	}
	_, err = h.index.GetHistoricalView(t.Context(), h.getNode(oldest).Parent(), loadBlock)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestRetainedPinOutlastsARebuildForAnotherBranch(t *testing.T) {
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 5)
	orphan, tip := h.minePayments(fork, 60), h.minePayments(fork, 140)
	h.executeChain(orphan)
	require.False(t, h.index.HasBlock(h.getNode(fork)))
	h.index.RetainViews(orphan.Ref.Height)
	h.connectChain(tip.Ancestor(orphan.Ref.Height+1), Validate)
	h.executeChain(tip)

	view, err := h.index.GetView(h.getNode(orphan))
	require.NoError(t, err)
	defer view.Release()
	require.NoError(t, compareViews(h.chain.NewView(orphan), view, listOutpoints(orphan, tip)))
}
