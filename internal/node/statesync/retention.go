package statesync

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxReplayStall is the time without an executed or indexed block after which replay cannot save the history either.
const maxReplayStall = 2 * time.Minute

// maxRetentionWait is the time after which RouteSnapshot replays, if no peer retains the blocks that a snapshot would skip.
const maxRetentionWait = 10 * time.Second

// skipGuard is the state of maySkipBlocks.
type skipGuard struct {
	// startHeight is the last payload that the log held when the Syncer was created.
	startHeight protocol.Height
	// position is the executed height, plus the indexed one while the index is behind. It last changed at advancedAt.
	position   uint64
	advancedAt time.Time
	// refusedSince is the time of the first refusal since a skip was last allowed, or zero.
	refusedSince time.Time
}

// maySkipBlocks reports whether a snapshot would abandon no retained block that replay can still derive.
// A skipped block comes back only from a peer, so without such a peer a snapshot is the last resort.
func (s *Syncer) maySkipBlocks(ctx context.Context) bool {
	guard, observed := &s.guard, s.selector.observed
	position := observed.executed.done
	if observed.indexed.countRemaining() > maxSteadyIndexLag {
		position += observed.indexed.done
	}
	if position != guard.position || guard.refusedSince.IsZero() {
		guard.position, guard.advancedAt = position, time.Now()
	}
	executedHeight := s.getExecutedHeight()
	// A peer that is less than MinSnapshotLag behind takes no snapshot, so it will execute the later blocks.
	skipped := gaps.Range{First: executedHeight + 1, Last: max(s.config.Readiness.GetHeights().Network, executedHeight+1+MinSnapshotLag) - MinSnapshotLag}
	if s.History.ArePeersRetaining(ctx, guard.startHeight, skipped) || (!s.History.IsPayloadStored(executedHeight+1) && s.History.PollUnservedHeight(ctx) > executedHeight && !s.History.AdoptColdPayloads(ctx)) {
		guard.refusedSince = time.Time{}
		return true
	}
	if guard.refusedSince.IsZero() {
		guard.refusedSince = time.Now()
		s.config.Logger.Info("replaying instead of taking a snapshot, because too few validators retain the blocks that it would skip", "executed_height", executedHeight)
	}
	if time.Since(guard.refusedSince) > maxRetentionWait {
		s.hasSnapshotFailed.Store(true)
	}
	return time.Since(guard.advancedAt) > maxReplayStall
}
