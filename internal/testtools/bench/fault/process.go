package fault

import (
	"cmp"
	"context"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// minClockOffset is measurable in spite of the latency of a status.
	minClockOffset = time.Second
	maxClockOffset = 365 * 24 * time.Hour
)

func (r *faultRun) isReachable(ctx context.Context, validator *supervisor.Validator) bool {
	_, err := r.getStatus(ctx, validator.Index)
	return err == nil
}

// waitUntilUnreachable follows a suspension, which takes effect only once the receiving thread is scheduled. It
// reports whether validator stopped answering before the end of the fault.
func (r *faultRun) waitUntilUnreachable(ctx context.Context, validator *supervisor.Validator) bool {
	for r.clock.GetOffset() < r.getEnd() && concurrency.Sleep(ctx, pollInterval) {
		if !r.isReachable(ctx, validator) {
			return true
		}
	}
	return false
}

func (r *faultRun) killValidator(ctx context.Context, validator *supervisor.Validator) error {
	if err := validator.CheckRunning(); err != nil {
		return err
	}
	validator.Process().Kill()
	r.countIf(unreachableCount, !r.isReachable(ctx, validator))
	return nil
}

// restartValidator stops validator with SIGTERM, calls reconfigure, and starts it with its current fields.
func restartValidator(validator *supervisor.Validator, reconfigure func() error) error {
	if err := validator.CheckRunning(); err != nil {
		return err
	}
	supervisor.Stop(validator)
	return cmp.Or(reconfigure(), validator.Start())
}

// restartAndWait is restartValidator, which it records until the new process answers.
func (r *faultRun) restartAndWait(ctx context.Context, validator *supervisor.Validator) error {
	defer r.writeRecord(record.EffectRestart, record.Now(), validator.Index)
	if err := restartValidator(validator, func() error { return nil }); err != nil {
		return err
	}
	_, err := r.waitForStatus(ctx, validator.Index, acceptAnyStatus)
	return err
}

func (r *faultRun) startAtEnd(ctx context.Context, validator *supervisor.Validator) error {
	if err := r.waitForEnd(ctx); err != nil {
		return err
	}
	return validator.Start()
}

// kill sends SIGKILL, and starts the validator again at the end.
type kill struct{}

func (*kill) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(unreachableCount)
	return nil
}

func (*kill) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := run.killValidator(ctx, validator); err != nil {
		return err
	}
	return run.startAtEnd(ctx, validator)
}

// pause sends SIGSTOP, and SIGCONT at the end.
type pause struct{ kill }

func (*pause) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	resume := validator.Suspend()
	defer resume()
	run.countIf(unreachableCount, run.waitUntilUnreachable(ctx, validator))
	return cmp.Or(run.waitForEnd(ctx), validator.CheckRunning())
}

// clockSkew restarts the validator with an offset on its clock, and without it at the end. It counts
// against f only during those restarts.
type clockSkew struct {
	Offset scenario.Duration `toml:"offset"`
}

func (a *clockSkew) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(skewedCount)
	return scenario.CheckRange("the absolute value of offset", a.Offset.Abs(), minClockOffset, maxClockOffset)
}

func (a *clockSkew) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	validator.Config.ClockOffset = a.Offset
	if err := run.restartAndWait(ctx, validator); err != nil {
		return err
	}
	_, err := run.waitForStatus(ctx, validator.Index, func(status pinapi.NodeStatus) bool {
		return (time.Until(time.UnixMilli(status.ClockMs)) - a.Offset.Duration).Abs() < minClockOffset/2
	})
	run.countIf(skewedCount, err == nil)
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil {
		return err
	}
	validator.Config.ClockOffset = scenario.Duration{}
	return run.restartAndWait(ctx, validator)
}

// manual declares a fault that the operator injects into the machine, such as a power loss or a
// slow disk. The coordinator observes it, because it may end the validator's host.
type manual struct{}

func (*manual) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(stalledCount)
	return nil
}

// observeStall polls the validator at index until the end of the fault. It counts a validator that showed no
// newly executed block for minStall.
func (r *faultRun) observeStall(ctx context.Context, index int) error {
	const minStall = minDuration / 2
	var height uint64
	var longestStall time.Duration
	for progressTime := time.Now(); r.clock.GetOffset() < r.getEnd() && concurrency.Sleep(ctx, pollInterval); {
		status, _ := r.getStatus(ctx, index) // No answer is no progress.
		longestStall = max(longestStall, time.Since(progressTime))
		if status.ExecutedHeight > height {
			height, progressTime = status.ExecutedHeight, time.Now()
		}
	}
	r.countIf(stalledCount, longestStall >= minStall)
	return ctx.Err()
}
