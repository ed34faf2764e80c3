package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// rollingAction is a processAction that takes the validators in turn.
type rollingAction interface {
	// waitForTurn returns when the validator at position in run.validators is due.
	waitForTurn(ctx context.Context, run *faultRun, position int) error
}

// rollingRestart restarts the validators in turn, evenly spaced over the duration.
type rollingRestart struct{}

func (*rollingRestart) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(restartedCount)
	return nil
}

func (*rollingRestart) waitForTurn(ctx context.Context, run *faultRun, position int) error {
	run.clock.WaitUntil(ctx, run.At.Duration+run.Duration.Duration*time.Duration(position)/time.Duration(len(run.validators)))
	return ctx.Err()
}

func (*rollingRestart) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	previousPID := validator.Process().PID()
	err := run.restartAndWait(ctx, validator)
	run.countIf(restartedCount, err == nil && validator.Process().PID() != previousPID)
	return err
}

// rollingEmptyDisk replaces the disks in turn. As an operator would, it delays a turn until the
// previous node reports that it has all history again.
type rollingEmptyDisk struct{ emptyDisk }

// waitForTurn observes the previous node, which may be on another host.
func (*rollingEmptyDisk) waitForTurn(ctx context.Context, run *faultRun, position int) error {
	if position > 0 {
		previous := run.validators[position-1]
		stopErr := retryUntilSuccess(ctx, func() error {
			if _, err := run.getStatus(ctx, previous); !errors.Is(err, syscall.ECONNREFUSED) {
				return errors.New("it has not stopped")
			}
			return nil
		})
		_, err := run.waitForStatus(ctx, previous, func(status pinapi.NodeStatus) bool {
			return status.Sync.Stage == pinapi.StageCurrent && status.Sync.MissingBlockCount+status.Sync.MissingBranchCount == 0
		})
		if err := cmp.Or(stopErr, err); err != nil {
			return fmt.Errorf("wait for the new disk of node %d: %w", previous, err)
		}
	}
	return new(rollingRestart).waitForTurn(ctx, run, position)
}

func (*rollingEmptyDisk) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := run.killAndRestore(ctx, validator); err != nil {
		return err
	}
	concurrency.Sleep(ctx, minDuration) // The host of the next node must see the stop.
	return validator.Start()
}
