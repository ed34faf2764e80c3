package outputindex

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestOutputHasTheRightStatusAtEveryPinOfTwoBranches(t *testing.T) {
	// fork - A1 (created)
	//      \ B1 - B2 (created) - B3 (spent)
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 2)
	payment := h.chain.NewPayment(fork, bitcointest.NewOutput(500))
	a1, b1 := h.chain.MineBlock(fork, payment), h.chain.MineBlock(fork)
	b2 := h.chain.MineBlock(b1, payment)
	b3 := h.chain.MineBlock(b2, newSpend(payment, 0, 400))

	// The extension moves both branches from deltas into the base.
	for _, extension := range []int{0, 6} {
		h.connectChain(h.chain.MineEmptyBlocks(a1, extension), Validate)
		h.connectChain(h.chain.MineEmptyBlocks(b3, extension), Validate)
		for _, expected := range []struct {
			pin    *bitcointest.Block
			status bitcoin.Status
			height bitcoin.Height
		}{
			{fork, bitcoin.StatusAbsent, 0},
			{a1, bitcoin.StatusUnspent, a1.Ref.Height},
			{b1, bitcoin.StatusAbsent, 0},
			{b2, bitcoin.StatusUnspent, b2.Ref.Height},
			{b3, bitcoin.StatusRecentlySpent, b2.Ref.Height},
		} {
			output := h.getOutput(expected.pin, bitcointest.GetOutpoint(payment, 0))
			require.Equal(t, expected.status, output.Status, "pin %s", expected.pin.Ref)
			require.Equal(t, expected.height, output.Height, "pin %s", expected.pin.Ref)
		}
	}
}

func TestQueriesDuringAnEightBlockReorgMatchTheirPin(t *testing.T) {
	const minQueryCount = 50_000
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 30)
	oldTip, newTip := h.minePayments(fork, 8), h.minePayments(fork, 9)
	h.executeChain(fork)
	h.connectChain(oldTip, Validate)
	outpoints := listOutpoints(oldTip, newTip)

	var pin atomic.Pointer[bitcointest.Block]
	var queryCount atomic.Int64
	pin.Store(oldTip)
	viewOpened := make(chan struct{})
	readers, ctx := errgroup.WithContext(t.Context())
	for range 4 {
		readers.Go(func() error {
			for block := oldTip; ctx.Err() == nil && (block != newTip || queryCount.Load() < minQueryCount); {
				block = pin.Load()
				view, err := h.index.GetView(h.getNode(block))
				if err != nil {
					return err
				}
				select {
				case viewOpened <- struct{}{}:
				default:
				}
				err = compareViews(h.chain.NewView(block), view, outpoints)
				view.Release()
				if err != nil {
					return err
				}
				queryCount.Add(3 * int64(len(outpoints)))
			}
			return nil
		})
	}
	for _, block := range newTip.ListBlocksAbove(fork.Ref.Height) {
		select {
		case <-viewOpened:
		case <-ctx.Done():
		}
		require.NoError(t, h.connectBlock(block, Validate))
		pin.Store(block)
	}
	require.NoError(t, readers.Wait())
}

func TestBranchesConnectConcurrently(t *testing.T) {
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 20)
	tips := []*bitcointest.Block{h.minePayments(fork, 40), h.minePayments(fork, 40), h.minePayments(fork, 40)}
	var writers errgroup.Group
	for _, tip := range tips {
		blocks := h.listMissingBlocks(tip)
		writers.Go(func() error { return h.connectBlocks(blocks) })
	}
	require.NoError(t, writers.Wait())
	for _, tip := range tips {
		h.requireAnswers(tip, tips...)
	}
}

func TestTipRunsFarAheadOfAnOrphanedPinInBoundedMemory(t *testing.T) {
	h := newHarness(t)
	h.limits = getDefaultLimits()
	h.openIndex(h.fileSystem)
	fork := h.minePayments(h.chain.Genesis, 20)
	pin := h.minePayments(fork, 5)
	h.executeChain(pin)

	tip := h.chain.MineEmptyBlocks(h.minePayments(fork, 30), 2000)
	for _, block := range h.listMissingBlocks(tip) {
		require.NoError(t, h.connectBlock(block, Validate))
		if block.Ref.Height%5 == 0 {
			require.NoError(t, h.connectBlock(h.chain.MineBlock(block.Parent), Validate))
		}
		current := h.index.state.Load()
		require.LessOrEqual(t, len(current.deltas), h.limits.getMaxDeltaCount())
		require.LessOrEqual(t, len(current.listDeltas(h.getNode(block))), MaxUnflushedBlocks)
	}
	h.requireAnswers(pin, tip.Ancestor(60))

	// Execution continues through pins on the orphaned branch, far enough to flush it.
	laterPin := h.minePayments(pin, 2*MaxUnflushedBlocks)
	h.executeChain(laterPin)
	h.requireAnswers(laterPin, tip.Ancestor(60))
	h.requireAnswers(tip, laterPin)
}

func TestPacedFlushDelaysNeitherBlocksNorClose(t *testing.T) {
	h := newHarness(t)
	h.limits.maxFlushPause = 1000 * time.Hour
	h.openIndex(h.fileSystem)
	tip := h.minePayments(h.chain.Genesis, 4*h.limits.maxUnflushedBlocks)
	blocks := h.listMissingBlocks(tip)

	require.NoError(t, h.connectBlocks(blocks[:h.limits.retainedBlocks+h.limits.minFlushBlocks]))
	require.Empty(t, h.index.state.Load().catalog.generations)
	h.openIndex(h.fileSystem)
	require.NotEmpty(t, h.index.state.Load().catalog.generations)
	require.NoError(t, h.connectBlocks(blocks))
	h.requireAnswers(tip)
}

func TestExpiryCountsFromTheExecutedPin(t *testing.T) {
	h := newHarness(t)
	early := h.minePayments(h.chain.Genesis, 3)
	orphan := h.minePayments(early, 1)
	h.connectChain(h.minePayments(orphan, 6), Validate)
	tip := h.minePayments(early, 50)
	h.connectChain(tip, Validate)
	payment := early.Transactions[1]
	spent, unspent, unspendable := bitcointest.GetOutpoint(payment, 0), bitcointest.GetOutpoint(payment, 1), bitcointest.GetOutpoint(payment, 2)
	orphaned := bitcointest.GetOutpoint(orphan.Transactions[0], 0)
	require.Equal(t, 4, h.countStoredVersions(spent, unspent, unspendable, orphaned))
	h.requireAnswers(orphan, tip)

	oldView := h.getView(orphan)
	tip = h.minePayments(tip, 8)
	h.executeChain(tip)
	require.Zero(t, h.countStoredVersions(spent, unspendable, orphaned))
	require.Equal(t, 1, h.countStoredVersions(unspent))
	require.NoError(t, compareViews(h.chain.NewView(orphan), oldView, listOutpoints(orphan, tip)))
	h.requireAnswers(tip.Ancestor(tip.Ref.Height-h.limits.viewMargin), tip, orphan)

	connectable := tip.Ancestor(tip.Ref.Height - testSpentWindow)
	require.True(t, h.index.HasBlock(h.getNode(connectable)))
	for _, expired := range []*bitcointest.Block{connectable, early, orphan} {
		_, err := h.index.GetView(h.getNode(expired))
		require.ErrorIs(t, err, errkind.ErrUnavailable)
	}
}

func TestReorgAsDeepAsTheSpentWindowNeedsNoRebuild(t *testing.T) {
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 40)
	oldTip, newTip := h.minePayments(fork, testSpentWindow), h.minePayments(fork, testSpentWindow+1)
	h.executeChain(oldTip)

	require.Len(t, h.listMissingBlocks(newTip), testSpentWindow+1)
	h.connectChain(newTip, Validate)
	h.requireAnswers(newTip, oldTip)
	h.requireAnswers(oldTip, newTip)
}

func TestRestartAfterAReorgDeeperThanTheUndoDataRebuilds(t *testing.T) {
	h := newHarness(t)
	fork := h.minePayments(h.chain.Genesis, 20)
	oldTip, newTip := h.minePayments(fork, 30), h.minePayments(fork, 31)
	h.executeChain(oldTip)
	h.openIndex(h.fileSystem)
	h.executeChain(oldTip)

	require.ErrorIs(t, h.connectBlock(newTip.Ancestor(fork.Ref.Height+1), Validate), errkind.ErrUnavailable)
	require.Len(t, h.listMissingBlocks(newTip), int(newTip.Ref.Height))
	for _, block := range []*bitcointest.Block{fork.Ancestor(10), fork, newTip} {
		h.connectChain(block, Validate)
		h.requireAnswers(oldTip, newTip)
	}
	h.requireAnswers(newTip, oldTip)

	newTip = h.minePayments(newTip, 20)
	h.executeChain(newTip)
	h.requireAnswers(newTip, oldTip)
	require.Len(t, h.index.state.Load().catalog.generations, 1)
	require.Equal(t, 1, h.countStoredVersions(bitcointest.GetOutpoint(fork.Transactions[1], 1)))
}

func TestExecutedPinWhoseWindowHasExpiredRebuilds(t *testing.T) {
	h := newHarness(t)
	pin := h.minePayments(h.chain.Genesis, 30)
	tip := h.minePayments(pin, testSpentWindow)
	h.executeChain(tip)

	h.setExecutedPin(pin)
	require.Len(t, h.listMissingBlocks(pin), int(pin.Ref.Height))
	h.connectChain(tip, Validate)
	h.requireAnswers(pin, tip)
}
