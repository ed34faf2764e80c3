package statesync

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// exhaustiveAttemptCount is the number of consecutive failures, with every validator connected, after which a branch
// counts as lost. Each attempt asks up to 8 validators, and the next one starts with others.
const exhaustiveAttemptCount = 40

// The complete branches are read again after minRecheckInterval, or after recheckPauseFactor times as long as that took.
const (
	minRecheckInterval = 10 * time.Second
	recheckPauseFactor = 100
)

// orphanBackfill fetches the external blocks that the recorded reorgs removed from the pinned chain, and those
// that a later reorg may remove. A replay needs them, the external network forgets them, and a node that
// installed a snapshot has none below its pin. It also lets the observer prune the bodies of all other forks.
type orphanBackfill struct {
	config Config
	// getPruneLimit is Syncer.getPruneLimit.
	getPruneLimit func() protocol.Height
	// countOtherValidators is Syncer.countOtherValidators.
	countOtherValidators func() int
	retry                backoff
	// failureCounts is keyed by the local height of a reorg. The requests for a lost branch continue.
	failureCounts map[protocol.Height]int
	// quorumFailureCounts is failureCounts for the attempts with at least a quorum connected. It is not saved.
	quorumFailureCounts map[protocol.Height]int
	// savedLostHeights is the content of Config.LostBranchFile.
	savedLostHeights []protocol.Height
	// incomplete has those of the first listedCount reorgs whose bodies may be missing.
	incomplete    []system.Reorg
	listedCount   uint64
	completeCount atomic.Uint64
	// quorumCompleteCount is completeCount plus the branches that a quorum lacks.
	quorumCompleteCount atomic.Uint64
	// complete has the others, while their blocks are retained.
	complete    []system.Reorg
	recheckTime time.Time
	// orphanedHeights has the height of each block that the first listedCount reorgs removed.
	orphanedHeights map[bitcoin.Height]bool
}

// countMissingBranches counts the pinned chain as one branch, unless no source has its next body. It omits lost branches.
func (b *orphanBackfill) countMissingBranches() uint64 {
	return b.countBranchesBeyond(b.completeCount.Load())
}

// countObtainableBranches is countMissingBranches without those that a quorum lacks while the other validators are offline.
// A network change waits only for these, because it must succeed with f validators destroyed.
func (b *orphanBackfill) countObtainableBranches() uint64 {
	if b.countOfflineValidators() == 0 {
		return b.countMissingBranches()
	}
	return b.countBranchesBeyond(b.quorumCompleteCount.Load())
}

func (b *orphanBackfill) countOfflineValidators() int {
	return b.countOtherValidators() - len(b.config.Mesh.ListConnectedPeers())
}

func (b *orphanBackfill) countBranchesBeyond(completeCount uint64) uint64 {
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
		if err := b.recheckBranches(ctx, head.Payload.Pin); err != nil {
			return err
		}
		offlineCount, validators := b.countOfflineValidators(), b.config.Network.ValidatorSet
		isFullyConnected, isQuorumConnected := offlineCount == 0, validators.Size()-offlineCount >= validators.Quorum()
		if !isFullyConnected {
			maps.DeleteFunc(b.failureCounts, func(_ protocol.Height, count int) bool { return count < exhaustiveAttemptCount })
		}
		if !isQuorumConnected {
			clear(b.quorumFailureCounts)
		}
		if head.Payload.Pin.ReorgCount > b.listedCount {
			b.retry.resetInterval()
		} else if len(b.incomplete) == 0 || !b.retry.isDue() && !slices.ContainsFunc(b.incomplete, b.isLossUnconfirmed) {
			continue
		}
		if err := b.listReorgs(head); err != nil && !errors.Is(err, execution.ErrStatePruned) {
			return err
		}
		if err := b.fetchBranches(ctx, head.Payload.Pin, isFullyConnected, isQuorumConnected); err != nil {
			return err
		}
		b.saveLostBranches()
		b.publishCompleteCount()
		if len(b.incomplete) > 0 && b.retry.isDue() && ctx.Err() == nil {
			b.retry.recordFailure()
			b.config.Logger.Warn("no validator served the bodies of some orphaned pins", "branches", len(b.incomplete), "retry_in", b.retry.interval)
		}
	}
	return ctx.Err()
}

// fetchBranches makes one attempt for each incomplete branch.
func (b *orphanBackfill) fetchBranches(ctx context.Context, pin protocol.Pin, isFullyConnected, isQuorumConnected bool) error {
	var incomplete []system.Reorg
	for _, reorg := range slices.Backward(b.incomplete) { // A branch can fork from one that a later reorg removed.
		if err := b.storeBranch(ctx, reorg, pin); errors.Is(err, errkind.ErrUnavailable) {
			incomplete = append(incomplete, reorg)
			if isFullyConnected {
				b.failureCounts[reorg.LocalHeight]++
			}
			if isQuorumConnected {
				b.quorumFailureCounts[reorg.LocalHeight]++
			}
		} else if err != nil {
			return err
		} else {
			b.complete = append(b.complete, reorg)
			delete(b.failureCounts, reorg.LocalHeight)
			delete(b.quorumFailureCounts, reorg.LocalHeight)
		}
	}
	slices.Reverse(incomplete)
	b.incomplete = incomplete
	return nil
}

func (b *orphanBackfill) storeBranch(ctx context.Context, reorg system.Reorg, pin protocol.Pin) error {
	return b.config.Observer.StoreOrphanedBranch(ctx, reorg.OldPinHeight, reorg.OldPinHash, reorg.ForkHash, pin.Hash)
}

// recheckBranches repairs the complete branches if that is due, and makes one incomplete if no peer replaces its damaged body.
// Nothing else reads them until they are the last copy.
func (b *orphanBackfill) recheckBranches(ctx context.Context, pin protocol.Pin) error {
	startTime := time.Now()
	if startTime.Before(b.recheckTime) {
		return nil
	}
	var complete []system.Reorg
	for _, reorg := range b.complete {
		switch err := b.storeBranch(ctx, reorg, pin); {
		case errors.Is(err, errkind.ErrUnavailable):
			b.incomplete = append(b.incomplete, reorg)
			b.retry.resetInterval()
		case err != nil:
			return err
		default:
			complete = append(complete, reorg)
		}
	}
	slices.SortFunc(b.incomplete, func(first, second system.Reorg) int { return cmp.Compare(first.LocalHeight, second.LocalHeight) })
	b.complete, b.recheckTime = complete, time.Now().Add(max(minRecheckInterval, recheckPauseFactor*time.Since(startTime)))
	b.publishCompleteCount()
	return nil
}

// dropPrunedReorgs abandons the branches that no retained block pins. If all validators prune, their bodies may exist nowhere.
func (b *orphanBackfill) dropPrunedReorgs() {
	limit := b.getPruneLimit()
	isPruned := func(reorg system.Reorg) bool { return reorg.LocalHeight <= limit }
	b.incomplete, b.complete = slices.DeleteFunc(b.incomplete, isPruned), slices.DeleteFunc(b.complete, isPruned)
	b.publishCompleteCount()
}

// loadLostBranches restores the verdicts of earlier runs and epochs, which cannot be repeated while a validator is offline.
func (b *orphanBackfill) loadLostBranches() {
	if err := configfile.ReadJSON(b.config.LostBranchFile, &b.savedLostHeights); err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.config.Logger.Warn("ignoring the saved list of lost branches", "error", err)
		b.savedLostHeights = nil
	}
	for _, height := range b.savedLostHeights {
		b.failureCounts[height] = exhaustiveAttemptCount
	}
}

func (b *orphanBackfill) saveLostBranches() {
	var heights []protocol.Height
	for _, reorg := range b.incomplete {
		if b.failureCounts[reorg.LocalHeight] >= exhaustiveAttemptCount {
			heights = append(heights, reorg.LocalHeight)
		}
	}
	if slices.Equal(heights, b.savedLostHeights) {
		return
	}
	if err := configfile.WriteJSON(b.config.LostBranchFile, heights, 0o644); err != nil {
		b.config.Logger.Warn("cannot save the list of lost branches", "error", err)
		return
	}
	b.savedLostHeights = heights
}

func (b *orphanBackfill) isLossUnconfirmed(reorg system.Reorg) bool {
	count := cmp.Or(b.failureCounts[reorg.LocalHeight], b.quorumFailureCounts[reorg.LocalHeight])
	return count > 0 && count < exhaustiveAttemptCount
}

func (b *orphanBackfill) publishCompleteCount() {
	count, quorumCount := b.listedCount, b.listedCount
	for _, reorg := range b.incomplete {
		if b.failureCounts[reorg.LocalHeight] < exhaustiveAttemptCount {
			count--
			if b.quorumFailureCounts[reorg.LocalHeight] < exhaustiveAttemptCount {
				quorumCount--
			}
		}
	}
	b.completeCount.Store(count)
	b.quorumCompleteCount.Store(quorumCount)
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
