package executor

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const viewRetentionInterval = time.Second

// RetainViews keeps the external views at the pins of all served states.
func (e *Executor) RetainViews(ctx context.Context) error {
	var reorgs []system.Reorg
	for concurrency.Sleep(ctx, viewRetentionInterval) {
		var added []system.Reorg
		oldestPin, err := e.Chain.GetOldestStatePin()
		if err == nil {
			added, err = e.Chain.ListReorgs(e.Chain.Head().Load(), uint64(len(reorgs)))
		}
		if errors.Is(err, errkind.ErrUnavailable) || errors.Is(err, execution.ErrStatePruned) {
			continue // The block was pruned or replaced meanwhile.
		} else if err != nil {
			return err
		}
		reorgs = append(reorgs, added...)
		laterReorgs := reorgs[min(oldestPin.ReorgCount, uint64(len(reorgs))):]
		e.Observer.RetainViews(computeRetainedHeight(oldestPin.Height, laterReorgs, e.Network.External.SpentWindow))
		for _, reorg := range laterReorgs {
			e.Observer.RestoreOrphanedView(reorg.OldPinHash)
		}
	}
	return nil
}

// computeRetainedHeight returns the argument of observer.History.RetainViews. The index drops a branch that forks more than spentWindow below it.
func computeRetainedHeight(oldestPinHeight bitcoin.Height, laterReorgs []system.Reorg, spentWindow uint32) bitcoin.Height {
	height := oldestPinHeight
	for _, reorg := range laterReorgs {
		height = min(height, reorg.ForkHeight+bitcoin.Height(spentWindow))
	}
	return height
}
