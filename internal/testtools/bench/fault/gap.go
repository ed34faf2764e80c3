package fault

import (
	"context"
	"fmt"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	maxGapBlocks = 1_000_000
	// Between two batches of a gap, the simulator's nodes mine as usual.
	gapBatchInterval = 200 * time.Millisecond
	// Overdue batches are joined, because each waits for all simulator nodes at its start and end.
	maxJoinedGapBatches = 4
	// maxUnpinnedGapBlocks slows a gap that the validators cannot follow.
	maxUnpinnedGapBlocks = 512
)

// gap mines BlockCount further blocks, evenly over the duration.
type gap struct {
	BlockCount int `toml:"blocks"`
}

func (a *gap) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(minedBlockCount, a.BlockCount)
	return scenario.CheckRange("blocks", a.BlockCount, 1, maxGapBlocks)
}

func (a *gap) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	batchCount := min(a.BlockCount, int(run.Duration.Duration/gapBatchInterval))
	var pinHeight bitcoin.Height
	interval := run.Duration.Duration / time.Duration(batchCount)
	for batch, endBatch := 0, 0; batch < batchCount; batch = endBatch {
		run.clock.WaitUntil(ctx, run.At.Duration+interval*time.Duration(batch))
		dueCount := int((run.clock.GetOffset()-run.At.Duration)/interval) + 1
		endBatch = min(max(dueCount, batch+1), batch+maxJoinedGapBatches, batchCount)
		blockCount := a.BlockCount*endBatch/batchCount - a.BlockCount*batch/batchCount
		tip, err := run.Simulator.Mine(ctx, blockCount)
		if err != nil {
			return err
		}
		run.addEvidence(minedBlockCount, blockCount)
		if tip.Height <= pinHeight+maxUnpinnedGapBlocks {
			continue
		}
		if err := run.queryNetwork(ctx, func(_ context.Context, _ *client.Client, status pinapi.NodeStatus) error {
			if pinHeight = bitcoin.Height(status.Pin.Height); tip.Height > pinHeight+maxUnpinnedGapBlocks {
				return fmt.Errorf("the pin is at height %d, and the tip at %d", pinHeight, tip.Height)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
