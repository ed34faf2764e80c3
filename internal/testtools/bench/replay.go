package bench

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// backfillTimeout bounds the wait for the history that a snapshot skipped.
const backfillTimeout = 20 * time.Minute

func checkBackfilled(status pinapi.NodeStatus) error {
	if status.Sync.MissingBlockCount+status.Sync.MissingBranchCount > 0 {
		return fmt.Errorf("%d blocks and %d orphaned branches are not backfilled", status.Sync.MissingBlockCount, status.Sync.MissingBranchCount)
	}
	return nil
}

// replayChain stops the local validators, and re-executes the blocks of one up to height. The simulator must still run.
func (h *host) replayChain(ctx context.Context, validator *supervisor.Validator, height uint64) *record.Replay {
	h.Logger.Info("replaying from genesis", "validator", validator.Index, "height", height)
	backfillContext, cancel := context.WithTimeout(ctx, backfillTimeout)
	defer cancel()
	if err := validator.WaitForStatus(backfillContext, h.verifier, checkBackfilled); err != nil {
		return &record.Replay{Error: err.Error()}
	}
	supervisor.Stop(h.validators...)
	result, err := h.runReplayCommand(ctx, validator.ConfigPath, height)
	if err != nil {
		result.Error = err.Error()
	}
	return &record.Replay{Height: uint64(result.Height), BlockHash: result.BlockHash, Error: result.Error}
}

func (h *host) runReplayCommand(ctx context.Context, configPath string, height uint64) (result replay.Result, err error) {
	resultPath := h.joinPath("replay.json")
	child, err := process.Start(process.Spec{
		Name: "replay", LogPath: h.joinPath("replay.log"),
		Command: []string{h.Node.Path, "replay", "--config", configPath, "--to", strconv.FormatUint(height, 10), "--report", resultPath},
	})
	if err != nil {
		return result, err
	}
	defer context.AfterFunc(ctx, func() { process.Stop(child) })()
	// A replay that finds a difference exits with status 1, and still writes its result.
	if exit := child.ExitError(); configfile.ReadJSON(resultPath, &result) != nil {
		return result, exit
	}
	return result, nil
}
