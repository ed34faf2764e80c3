package history

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The held branches are read again after minRecheckInterval, or after recheckPauseFactor times as long as that took.
const (
	minRecheckInterval = 10 * time.Second
	recheckPauseFactor = 100
)

// orphanBackfill fetches the external blocks that the recorded reorgs removed from the pinned chain, and those
// that a later reorg may remove. A replay needs them, the external network forgets them, and a node that
// installed a snapshot has none below its pin. It also lets the observer prune the bodies of all other forks.
type orphanBackfill struct {
	config *Config
	// getPruneLimit is Keeper.getPruneLimit.
	getPruneLimit    func() protocol.Height
	getGivenUpRanges func() inventory.Ranges

	retry   peerpoll.Backoff
	warning rate.Sometimes
	// reorgs has the listed reorgs in order. That with number n is at index n-1.
	reorgs      []system.Reorg
	branches    watch.Value[branchHoldings]
	recheckTime time.Time
	// orphanedHeights has the height of each block that reorgs removed.
	orphanedHeights map[bitcoin.Height]bool
}

// branchHoldings describes the orphaned branches by the numbers of their reorgs.
type branchHoldings struct {
	// held has those whose bodies were all readable at the last attempt.
	held gaps.Set
	// No retained block pins the first prunedCount. If all validators prune, their bodies may exist nowhere.
	prunedCount protocol.Height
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
		if err := b.listReorgs(head); err != nil && !errors.Is(err, execution.ErrStatePruned) {
			return err
		}
		b.markPrunedBranches()
		if err := b.recheckBranches(ctx, head.Payload.Pin); err != nil {
			return err
		}
		if err := b.fetchBranches(ctx, head.Payload.Pin); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fetchBranches makes one attempt for each absent branch, if that is due.
func (b *orphanBackfill) fetchBranches(ctx context.Context, pin protocol.Pin) error {
	b.retry.ObservePeers(b.config.Mesh)
	if len(b.listAbsentBranches()) == 0 || !b.retry.IsDue() {
		return nil
	}
	if err := b.storeBranches(ctx, b.listAbsentBranches(), pin); err != nil {
		return err
	}
	absent := inventory.Ranges{inventory.Branches: b.listAbsentBranches()}
	if absent.IsEmpty() {
		b.retry.ResetInterval()
		return nil
	}
	b.retry.RecordFailure(pollInterval, maxHistoryRetryInterval)
	if missing := absent.RemoveRanges(b.getGivenUpRanges()); !missing.IsEmpty() {
		b.warning.Do(func() {
			b.config.Logger.Warn("no validator served the bodies of some orphaned pins: "+giveUpHint, "missing", missing.String())
		})
	}
	return nil
}

func (b *orphanBackfill) listAbsentBranches() gaps.Set {
	branches := b.branches.Load()
	return gaps.Set(nil).AddRange(gaps.Range{First: branches.prunedCount + 1, Last: protocol.Height(len(b.reorgs))}).RemoveSet(branches.held)
}

// storeBranches reads each branch of numbers, fetches its missing or damaged bodies, and publishes whether it is held.
func (b *orphanBackfill) storeBranches(ctx context.Context, numbers gaps.Set, pin protocol.Pin) error {
	// A branch can fork from one that a later reorg removed.
	for _, member := range slices.Backward(numbers) {
		for number := member.Last; number >= member.First; number-- {
			reorg, branches := b.reorgs[number-1], b.branches.Load()
			switch err := b.config.Observer.StoreOrphanedBranch(ctx, reorg.OldPinHash, reorg.ForkHash, pin.Hash); {
			case ctx.Err() != nil:
				return ctx.Err()
			case err == nil:
				branches.held = branches.held.AddRange(gaps.Range{First: number, Last: number})
			case errors.Is(err, errkind.ErrUnavailable):
				branches.held = branches.held.RemoveRange(gaps.Range{First: number, Last: number})
			default:
				return err
			}
			b.branches.Store(branches)
		}
	}
	return nil
}

// recheckBranches reads the held branches if that is due. Nothing else reads them until they are the last copy.
func (b *orphanBackfill) recheckBranches(ctx context.Context, pin protocol.Pin) error {
	startTime := time.Now()
	if startTime.Before(b.recheckTime) {
		return nil
	}
	err := b.storeBranches(ctx, b.branches.Load().held, pin)
	b.recheckTime = time.Now().Add(max(minRecheckInterval, recheckPauseFactor*time.Since(startTime)))
	return err
}

func (b *orphanBackfill) markPrunedBranches() {
	limit := b.getPruneLimit()
	count := protocol.Height(sort.Search(len(b.reorgs), func(index int) bool { return b.reorgs[index].LocalHeight > limit }))
	b.branches.Store(branchHoldings{held: b.branches.Load().held.RemoveRange(gaps.Range{First: 1, Last: count}), prunedCount: count})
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
	if pin.ReorgCount != uint64(len(b.reorgs)) {
		return nil
	}
	return b.config.Observer.PruneForkBodies(pin.Height, b.orphanedHeights)
}

func (b *orphanBackfill) listReorgs(head *execution.Block) error {
	listedCount := uint64(len(b.reorgs))
	if head.Payload.Pin.ReorgCount <= listedCount {
		return nil
	}
	added, err := b.config.Chain.ListReorgs(head, listedCount)
	if err != nil {
		return err
	}
	for _, reorg := range added {
		for height := reorg.ForkHeight + 1; height <= reorg.OldPinHeight; height++ {
			b.orphanedHeights[height] = true
		}
	}
	b.reorgs = append(b.reorgs, added...)
	b.retry.ResetInterval()
	return nil
}
