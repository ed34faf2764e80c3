package statesync

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/statesync/peerpoll"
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
	if s.arePeersRetaining(ctx, executedHeight) || (!s.isPayloadStored(executedHeight+1) && s.pollUnservedHeight(ctx) > executedHeight && !s.adoptColdPayloads()) {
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

// arePeersRetaining reports whether peers claim to keep every block above executedHeight that this node retains.
// While this node may hold the only copy of their payloads, one of those peers must be honest.
func (s *Syncer) arePeersRetaining(ctx context.Context, executedHeight protocol.Height) bool {
	missingCount, unneededHeight := 1, executedHeight
	if next := executedHeight + 1; next <= s.guard.startHeight && s.isPayloadStored(next) || s.findColdHeight(kindPayload, gaps.Range{First: next, Last: next}) > 0 {
		missingCount = s.config.Network.ValidatorSet.WeakQuorum()
	}
	if networkHeight, retainedCount := s.config.Readiness.GetHeights().Network, protocol.Height(s.config.RetainedBlocks); retainedCount > 0 {
		unneededHeight = max(executedHeight, networkHeight-min(networkHeight, retainedCount))
	}
	// The zero report of a failed request would claim every block, so the replies are pointers.
	for _, report := range peerpoll.PollPeers[*gapReport](ctx, s.config.Logger, s.gapReportService, s.config.Mesh.ListConnectedPeers(), buildEmptyRequest) {
		if report != nil && report.retainsBlocksAbove(unneededHeight, s.config.RetainedBlocks) {
			missingCount--
			if missingCount == 0 {
				return true
			}
		}
	}
	return false
}

// retainsBlocksAbove reports whether the sender has every block above height that a node with retainedBlocks needs, and keeps it as long.
func (r *gapReport) retainsBlocksAbove(height protocol.Height, retainedBlocks uint64) bool {
	if r.RetainedBlocks > 0 && (retainedBlocks == 0 || r.RetainedBlocks < retainedBlocks) {
		return false
	}
	return r.Payloads.AddSet(r.Blocks).GetHighest().Last <= max(height, r.PruneLimit)
}

func (s *Syncer) isPayloadStored(height protocol.Height) bool {
	return height <= s.config.Payloads.Last().Load().Height && s.config.Payloads.ListGaps().CheckStored(height, height) == nil
}
