package fault

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// throttlePeriod is far below every timeout of a node, and several times the resolution of a timer.
	throttlePeriod = 10 * time.Millisecond
	minSpeed       = 0.1
	maxSpeed       = 0.9
)

// slowCPU lets a validator run for only the share Speed of every throttlePeriod. Unlike a cgroup's quota,
// that needs no privileges, and also slows code that uses a single core.
type slowCPU struct {
	slowdown
	Speed float64 `toml:"speed"`
}

func (a *slowCPU) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	a.prepareSlowdown(fault)
	return scenario.CheckRange("speed", a.Speed, minSpeed, maxSpeed)
}

func (*slowCPU) formatResource(index int) string { return "the CPU of " + layout.ValidatorName(index) }

func (a *slowCPU) slowValidator(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	var suspendedTime time.Duration
	wasSeenStopped := false
	for ctx.Err() == nil && run.clock.GetOffset() < run.getEnd() {
		start := time.Now()
		resume := validator.Suspend()
		concurrency.Sleep(ctx, time.Duration((1-a.Speed)*float64(throttlePeriod)))
		wasSeenStopped = wasSeenStopped || validator.IsStopped()
		resume()
		suspendedTime += time.Since(start)
		// Timers fire late, so the running time follows from the measured suspensions.
		dueOffset := run.At.Duration + time.Duration(float64(suspendedTime)/(1-a.Speed))
		concurrency.Sleep(ctx, max(dueOffset-run.clock.GetOffset(), time.Millisecond))
	}
	run.addEvidence(suspendedMs, int(suspendedTime.Milliseconds()))
	run.countIf(slowedCount, wasSeenStopped)
	return ctx.Err()
}
