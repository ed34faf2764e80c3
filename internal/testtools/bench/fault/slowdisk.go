package fault

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault/syncdelay"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// slowDisk delays every sync of a validator.
type slowDisk struct {
	slowdown
	SyncDelay scenario.Duration `toml:"sync_delay"`
}

func (a *slowDisk) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	a.prepareSlowdown(fault)
	return scenario.CheckRange("sync_delay", a.SyncDelay.Duration, time.Millisecond, fault.Duration.Duration/2)
}

// attachSyncDelayers precedes the start of the local validators.
func (i *Injector) attachSyncDelayers() {
	for _, fault := range i.Schedule.faults {
		_, isSlowDisk := fault.action.(*slowDisk)
		for _, index := range fault.validators {
			if validator := i.findLocalValidator(index); validator != nil && isSlowDisk {
				validator.SyncDelayer = new(syncdelay.Delayer)
			}
		}
	}
}

func (a *slowDisk) slowValidator(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	delayer := validator.SyncDelayer
	initialCount := delayer.CountDelayedSyncs()
	delayer.SetDelay(a.SyncDelay.Duration)
	defer delayer.SetDelay(0)
	err := run.waitForEnd(ctx)
	delayedCount := delayer.CountDelayedSyncs() - initialCount
	run.addEvidence(delayedSyncCount, delayedCount)
	run.countIf(slowedCount, delayedCount > 0)
	return err
}

func (*slowDisk) formatResource(index int) string {
	return "the disk of " + layout.ValidatorName(index)
}
