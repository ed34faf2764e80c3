package history

import (
	"context"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// archivePollInterval is far below the time that a pruning node retains a block on the recommended profile.
	archivePollInterval = 5 * time.Minute
	// sufficientArchiveCount copies of the history survive the failure of one disk while another is replaced.
	sufficientArchiveCount = 3
)

// watchArchives warns a pruning node's operator while too few of its peers keep the whole history, from which the
// network can be replayed. Pruning continues, because a full disk would stop the validator.
func (k *Keeper) watchArchives(ctx context.Context) error {
	for k.config.Retention != nil && concurrency.Sleep(ctx, archivePollInterval) {
		k.checkArchives(ctx)
	}
	return nil
}

// checkArchives relies on the peers' claims.
func (k *Keeper) checkArchives(ctx context.Context) {
	archiveCount, expectedCount := 0, min(sufficientArchiveCount, k.config.Network.ValidatorSet.WeakQuorum())
	peers := slices.Concat(k.config.Mesh.ListConnectedPeers(), p2p.Followers{Mesh: k.config.Mesh}.ListConnectedPeers())
	for _, report := range peerpoll.PollPeers[*gapReport](ctx, k.config.Logger, k.gapReportService, peers, buildEmptyRequest) {
		// A follower reports the heights above its head as a gap.
		if report != nil && report.RetainedBlocks == 0 && len(report.Payloads.LimitHeights(k.getPruneLimit())) == 0 {
			archiveCount++
		}
	}
	k.hasFewArchives.Store(archiveCount < expectedCount)
	if archiveCount < expectedCount && ctx.Err() == nil {
		k.config.Logger.Warn("too few connected nodes keep the history that this node prunes; set sync.retained_blocks = 0 on more nodes",
			"archive_count", archiveCount, "expected_count", expectedCount)
	}
}
