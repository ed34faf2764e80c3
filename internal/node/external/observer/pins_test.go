package observer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestPrefetchIndexesUnknownBranchWithoutMovingTip(t *testing.T) {
	h := newHarness(t, 1)
	h.enableValidatorSource()
	h.startObserver()
	own, other := h.minePaymentBlocks(h.base, 3), h.minePaymentBlocks(h.base, 12)
	h.advanceTip(own)

	h.Prefetch(other.Ref.Hash)
	h.waitUntil("the attested block is indexed", func() bool {
		view, err := h.GetView(other.Ref.Hash)
		if err == nil {
			view.Release()
		}
		return err == nil
	})
	h.advanceTip(h.minePaymentBlocks(own, 1))
	h.advanceTip(other)
}

func TestPrefetchAddsOnlyTheHeadersThatLeadToItsHash(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.advanceTip(h.minePaymentBlocks(h.base, 1))
	held, unrelated := h.minePaymentBlocks(h.base, 4), h.minePaymentBlocks(h.base, 2)
	unrelatedHeaders := unrelated.ListHeadersAbove(h.base.Ref.Height)

	h.Prefetch(held.Ref.Hash, unrelatedHeaders...)
	h.Prefetch(held.Ref.Hash, append(unrelatedHeaders, held.ListHeadersAbove(h.base.Ref.Height)...)...)
	h.waitUntil("the headers are known, although no source has a body", func() bool { return h.Headers().Get(held.Ref.Hash) != nil })
	require.Nil(t, h.Headers().Get(unrelated.Ref.Hash))
}

func TestCertifiedInvalidBlockIsApplied(t *testing.T) {
	h := newHarness(t, 1)
	unfunded := bitcointest.NewTransaction([]wire.OutPoint{{Hash: chainhash.Hash{1}}}, bitcointest.NewOutput(5))
	pin := h.chain.MineBlock(h.base, unfunded)
	h.fakePeers[0].SetTip(pin)
	h.startObserver()
	h.waitForTip(h.base)
	h.requireView(pin)
	h.advanceTip(h.chain.MineBlock(pin))
}

func TestFalseRepliesFromValidatorsAreRetried(t *testing.T) {
	h := newHarness(t, 1)
	pin, mutated := mineMutableBlock(h.chain, h.base)
	replies := [][]byte{{1, 2, 3}, bitcointest.EncodeBlock(h.base.MsgBlock), bitcointest.EncodeBlock(mutated), bitcointest.EncodeBlock(pin.MsgBlock)}
	var replyCount atomic.Int64
	h.nextConfig.FetchFromValidators = func(context.Context, chainhash.Hash) ([]byte, error) {
		return replies[min(int(replyCount.Add(1)), len(replies))-1], nil
	}
	h.startObserver()
	h.waitForTip(h.base)
	h.requireView(pin)
}

func TestOldAndOrphanedPinsAreServedWhileTipIsFarAhead(t *testing.T) {
	h := newHarness(t, 2)
	h.enableValidatorSource()
	h.startObserver()
	tip := h.minePaymentBlocks(h.base, 700)
	h.advanceTip(tip)

	for height := h.base.Ref.Height; height < tip.Ref.Height; height += 70 {
		forkPoint := tip.Ancestor(height)
		orphaned := h.minePaymentBlocks(forkPoint, 5)
		require.NoError(t, h.AddCertifiedHeaders(orphaned.ListHeadersAbove(height)))
		for _, pin := range []*bitcointest.Block{forkPoint, orphaned} {
			h.requireView(pin)
			h.SetExecutedPin(pin.Ref.Hash)
		}
	}
	require.Equal(t, tip.Ref.Hash, h.Tip().Load().Hash())
}

func TestWaitViewEndsWithContext(t *testing.T) {
	h := newHarness(t, 0)
	h.startObserver()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := h.WaitView(ctx, h.base.Ref.Hash)
	require.ErrorIs(t, err, context.Canceled)
}

func TestWaitViewRefusesUnindexedPinBelowExecutedPin(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.waitForTip(h.base)
	stale := h.chain.MineBlock(h.base.Ancestor(100))
	require.NoError(t, h.AddCertifiedHeaders([]wire.BlockHeader{stale.Header}))
	_, err := h.WaitView(t.Context(), stale.Ref.Hash)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestHeadersAreFollowedWhileIndexingIsSuspended(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.SetSuspended(true)
	tip := h.minePaymentBlocks(h.base, 1)
	// The peer announces the tip after the first check, so only an event can end the wait.
	announceTip := sync.OnceFunc(func() { h.fakePeers[0].SetTip(tip) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := h.events.WaitUntil(ctx, func(struct{}) bool {
		defer announceTip()
		return h.Headers().Get(tip.Ref.Hash) != nil
	})
	require.NoError(t, err)
	require.Equal(t, tip.Ref.Height, h.Headers().Get(tip.Ref.Hash).Height())
}

func TestAncestorsOfACertifiedBlockAreFetchedFromAnyDepth(t *testing.T) {
	h := newHarness(t, 1)
	h.enableValidatorSource()
	last := h.chain.MineEmptyBlocks(h.base, maxDetachedHeaders+2)
	h.startObserver()
	h.waitForTip(h.base)
	h.waitUntil("the header is known", func() bool {
		h.FetchAncestors(last.Ref.Hash)
		return h.Headers().Get(last.Ref.Hash) != nil
	})
}

func TestWaitViewFetchesAnOrphanedPinFromAnyDepth(t *testing.T) {
	h := newHarness(t, 1)
	h.enableValidatorSource()
	pin := h.chain.MineEmptyBlocks(h.base, maxDetachedHeaders+2)
	h.nextConfig.GenesisPin = pin.Ref
	h.startObserver()
	h.requireView(pin)
}
