package repair

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

const restorationPollInterval = time.Second

// Cleaner deletes the derived data that a Repairer has moved aside.
type Cleaner struct {
	Paths         Paths
	Chain         *execution.Chain
	Retention     gaps.Retention
	GetSyncStatus func() pinapi.SyncStatus
}

// Run waits until the node is current and holds every block that it retains, and then deletes the data.
func (c Cleaner) Run(ctx context.Context) error {
	for concurrency.Sleep(ctx, restorationPollInterval) {
		if c.GetSyncStatus().Stage == pinapi.StageCurrent && c.hasRetainedBlocks() {
			return errors.Join(durablefs.RemoveQuarantined(vfs.Default, c.Paths.ChainDirectory), durablefs.RemoveQuarantined(vfs.Default, c.Paths.IndexDirectory))
		}
	}
	return nil
}

func (c Cleaner) hasRetainedBlocks() bool {
	return c.Chain.ListGaps().GetHighest().Last <= c.Retention.FindPruneLimit(c.Chain.Head().Load().Height())
}
