package fault

import (
	"context"
	"fmt"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bench/scenario"
	"github.com/pinchain/pinchain/internal/external"
)

const (
	maxGapBlocks = 1_000_000
	// Between two batches of a gap, the simulator's nodes mine as usual.
	gapBatchInterval = 200 * time.Millisecond
	// maxUnpinnedGapBlocks slows a gap that the validators cannot follow.
	maxUnpinnedGapBlocks = 512
)

// gap mines BlockCount further blocks, evenly over the duration.
type gap struct {
	BlockCount int `toml:"blocks"`
}

func (a *gap) prepare(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(minedBlockCount, a.BlockCount)
	return scenario.CheckRange("blocks", a.BlockCount, 1, maxGapBlocks)
}

func (a *gap) applyToChain(ctx context.Context, run *faultRun) error {
	batchCount := min(a.BlockCount, int(run.Duration.Duration/gapBatchInterval))
	var pinHeight external.Height
	for batch := range batchCount {
		run.clock.WaitUntil(ctx, run.At.Duration+run.Duration.Duration/time.Duration(batchCount)*time.Duration(batch))
		blockCount := a.BlockCount*(batch+1)/batchCount - a.BlockCount*batch/batchCount
		tip, err := run.Simulator.Mine(ctx, blockCount)
		if err != nil {
			return err
		}
		run.addEvidence(minedBlockCount, blockCount)
		if tip.Height <= pinHeight+maxUnpinnedGapBlocks {
			continue
		}
		if err := run.queryNetwork(ctx, func(_ context.Context, _ *client.Client, status pinapi.NodeStatus) error {
			if pinHeight = external.Height(status.Pin.Height); tip.Height > pinHeight+maxUnpinnedGapBlocks {
				return fmt.Errorf("the pin is at height %d, and the tip at %d", pinHeight, tip.Height)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
