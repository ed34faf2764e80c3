package statesync

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// orphanBackfill fetches the external bodies that the recorded reorgs removed from the pinned chain.
// A replay needs them, the external network has forgotten them, and a node that installed a snapshot
// has none below its pin. It also lets the observer prune the bodies of all other forks.
type orphanBackfill struct {
	config Config
	// incomplete has those of the first listedCount reorgs whose bodies may be missing.
	incomplete    []system.Reorg
	listedCount   uint64
	completeCount atomic.Uint64
	// orphanedHeights has the height of each block that the first listedCount reorgs removed.
	orphanedHeights map[external.Height]bool
}

func (b *orphanBackfill) countMissingBranches() uint64 {
	completeCount := b.completeCount.Load()
	return b.config.Chain.Head().Load().Payload.Pin.ReorgCount - completeCount
}

func (b *orphanBackfill) run(ctx context.Context) error {
	var retry backoff
	for concurrency.Sleep(ctx, pollInterval) {
		if err := b.pruneForkBodies(); err != nil {
			return err
		}
		if b.countMissingBranches() == 0 || !retry.isDue() || b.config.Readiness.CheckCurrent() != nil {
			continue
		}
		head := b.config.Chain.Head().Load()
		if err := b.listReorgs(head); err != nil && !errors.Is(err, execution.ErrStatePruned) {
			return err
		}
		var incomplete []system.Reorg
		for _, reorg := range b.incomplete {
			if err := b.config.Observer.StoreOrphanedBranch(ctx, reorg.OldPinHash, reorg.ForkHash, head.Payload.Pin.Hash); errors.Is(err, errkind.ErrUnavailable) {
				incomplete = append(incomplete, reorg)
			} else if err != nil {
				return err
			}
		}
		b.incomplete = incomplete
		b.completeCount.Store(b.listedCount - uint64(len(incomplete)))
		if len(incomplete) > 0 && ctx.Err() == nil {
			retry.recordFailure()
			b.config.Logger.Warn("no validator served the bodies of some orphaned pins", "branches", len(incomplete), "retry_in", retry.interval)
		}
	}
	return ctx.Err()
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
	state, err := b.config.Chain.GetState(head.Height())
	if err != nil {
		return err
	}
	var added []system.Reorg
	err = state.ReadRecords(func(records system.Records) {
		for index := b.listedCount; index < head.Payload.Pin.ReorgCount; index++ {
			added = append(added, records.GetReorg(index))
		}
	})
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
