package statesync

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/concurrency"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/execution/system"
)

// orphanBackfill fetches the external bodies that the recorded reorgs removed from the pinned chain.
// A replay needs them, the external network has forgotten them, and a node that installed a snapshot
// has none below its pin.
type orphanBackfill struct {
	config Config
	// incomplete has those of the first listedCount reorgs whose bodies may be missing.
	incomplete    []system.Reorg
	listedCount   uint64
	completeCount atomic.Uint64
}

func (b *orphanBackfill) countMissingBranches() uint64 {
	completeCount := b.completeCount.Load()
	return b.config.Chain.Head().Load().Payload.Pin.ReorgCount - completeCount
}

func (b *orphanBackfill) run(ctx context.Context) error {
	var retry backoff
	for concurrency.Sleep(ctx, pollInterval) {
		if b.countMissingBranches() == 0 || !retry.isDue() || b.config.Checkpoints.CheckCurrent() != nil {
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
	if err == nil {
		b.incomplete, b.listedCount = append(b.incomplete, added...), head.Payload.Pin.ReorgCount
	}
	return err
}
