package statesync

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// orphanBackfill fetches the external blocks that the recorded reorgs removed from the pinned chain, and those
// that a later reorg may remove. A replay needs them, the external network forgets them, and a node that
// installed a snapshot has none below its pin. It also lets the observer prune the bodies of all other forks.
type orphanBackfill struct {
	config Config
	// getPruneLimit is Syncer.getPruneLimit.
	getPruneLimit func() protocol.Height
	retry         backoff
	// incomplete has those of the first listedCount reorgs whose bodies may be missing.
	incomplete    []system.Reorg
	listedCount   uint64
	completeCount atomic.Uint64
	// orphanedHeights has the height of each block that the first listedCount reorgs removed.
	orphanedHeights map[external.Height]bool
}

// countMissingBranches counts the pinned chain as one branch, unless no source has its next body.
func (b *orphanBackfill) countMissingBranches() uint64 {
	completeCount := b.completeCount.Load()
	pin := b.config.Chain.Head().Load().Payload.Pin
	if b.config.Observer.HoldsPinnedBodies(pin.Hash) || b.config.Observer.IsPinnedBackfillBlocked() {
		completeCount++
	}
	return pin.ReorgCount + 1 - completeCount
}

func (b *orphanBackfill) run(ctx context.Context) error {
	for concurrency.Sleep(ctx, pollInterval) {
		if err := errors.Join(b.pruneForkBodies(), b.pruneUndoLog()); err != nil {
			return err
		}
		if b.config.Readiness.CheckCurrent() != nil {
			continue
		}
		head := b.config.Chain.Head().Load()
		if err := b.config.Observer.BackfillPinnedBodies(head.Payload.Pin.Hash); err != nil {
			return err
		}
		b.retry.observePeers(b.config.Mesh)
		b.dropPrunedReorgs()
		if head.Payload.Pin.ReorgCount > b.listedCount {
			b.retry.resetInterval()
		} else if len(b.incomplete) == 0 || !b.retry.isDue() {
			continue
		}
		if err := b.listReorgs(head); err != nil && !errors.Is(err, execution.ErrStatePruned) {
			return err
		}
		var incomplete []system.Reorg
		for _, reorg := range slices.Backward(b.incomplete) { // A branch can fork from one that a later reorg removed.
			if err := b.config.Observer.StoreOrphanedBranch(ctx, reorg.OldPinHeight, reorg.OldPinHash, reorg.ForkHash, head.Payload.Pin.Hash); errors.Is(err, errkind.ErrUnavailable) {
				incomplete = append(incomplete, reorg)
			} else if err != nil {
				return err
			}
		}
		slices.Reverse(incomplete)
		b.incomplete = incomplete
		b.completeCount.Store(b.listedCount - uint64(len(incomplete)))
		if len(incomplete) > 0 && ctx.Err() == nil {
			b.retry.recordFailure()
			b.config.Logger.Warn("no validator served the bodies of some orphaned pins", "branches", len(incomplete), "retry_in", b.retry.interval)
		}
	}
	return ctx.Err()
}

// dropPrunedReorgs abandons the branches that no retained block pins. If all validators prune, their bodies may exist nowhere.
func (b *orphanBackfill) dropPrunedReorgs() {
	limit := b.getPruneLimit()
	b.incomplete = slices.DeleteFunc(b.incomplete, func(reorg system.Reorg) bool { return reorg.LocalHeight <= limit })
	b.completeCount.Store(b.listedCount - uint64(len(b.incomplete)))
}

// pruneUndoLog does nothing while the first retained block is in a gap.
func (b *orphanBackfill) pruneUndoLog() error {
	limit := b.getPruneLimit()
	if limit == 0 {
		return nil
	}
	first, err := b.config.Chain.GetHeader(limit + 1)
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	} else if err == nil {
		b.config.Observer.SetFirstRetainedPin(first.Payload.Pin.Height)
	}
	return err
}

// pruneForkBodies does nothing while an executed reorg is not yet listed.
func (b *orphanBackfill) pruneForkBodies() error {
	pin := b.config.Chain.Head().Load().Payload.Pin
	if pin.ReorgCount != b.listedCount {
		return nil
	}
	return b.config.Observer.PruneForkBodies(pin.Height, b.orphanedHeights)
}

func (b *orphanBackfill) listReorgs(head *execution.Block) error {
	added, err := b.config.Chain.ListReorgs(head, b.listedCount)
	if err != nil {
		return err
	}
	for _, reorg := range added {
		for height := reorg.ForkHeight + 1; height <= reorg.OldPinHeight; height++ {
			b.orphanedHeights[height] = true
		}
	}
	b.incomplete, b.listedCount = append(b.incomplete, added...), head.Payload.Pin.ReorgCount
	return nil
}
