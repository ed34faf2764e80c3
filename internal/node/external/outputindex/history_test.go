package outputindex

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/externaltest"
	"github.com/pinchain/pinchain/internal/node/external/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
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
		return externaltest.ParseBlock(h.chain.GetBlock(hash).MsgBlock), nil
	}
	for _, pin := range []*externaltest.Block{oldest, orphan, orphan, tip} {
		view, err := h.index.GetHistoricalView(h.getNode(pin), loadBlock)
		require.NoError(t, err)
		require.NoError(t, compareViews(h.chain.NewView(pin), view, listOutpoints(orphan, tip)))
		view.Release()
	}
	_, err := h.index.GetHistoricalView(h.getNode(oldest).Parent(), loadBlock)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}
