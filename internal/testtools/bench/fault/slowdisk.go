package fault

import (
	"cmp"
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault/syncdelay"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// slowDisk delays every sync of a validator. It excuses nothing, and is no processAction, so that a restart may overlap it.
type slowDisk struct {
	SyncDelay scenario.Duration `toml:"sync_delay"`
}

func (a *slowDisk) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireOfEachValidator(slowedCount)
	return scenario.CheckRange("sync_delay", a.SyncDelay.Duration, time.Millisecond, fault.Duration.Duration/2)
}

func (f *Fault) isSlowDisk() bool {
	_, isSlowDisk := f.action.(*slowDisk)
	return isSlowDisk
}

// attachSyncDelayers precedes the start of the local validators.
func (i *Injector) attachSyncDelayers() {
	for _, fault := range i.Schedule.faults {
		for _, index := range fault.validators {
			if validator := i.findLocalValidator(index); validator != nil && fault.isSlowDisk() {
				validator.SyncDelayer = new(syncdelay.Delayer)
			}
		}
	}
}

// delaySyncs does nothing unless the validator at index is local.
func (a *slowDisk) delaySyncs(ctx context.Context, run *faultRun, index int) error {
	validator := run.findLocalValidator(index)
	if validator == nil {
		return nil
	}
	err := run.runExclusive(formatDiskResource(index), func() error {
		delayer := validator.SyncDelayer
		initialCount := delayer.CountDelayedSyncs()
		delayer.SetDelay(a.SyncDelay.Duration)
		defer delayer.SetDelay(0)
		err := run.waitForEnd(ctx)
		delayedCount := delayer.CountDelayedSyncs() - initialCount
		run.addEvidence(delayedSyncCount, delayedCount)
		run.countIf(slowedCount, delayedCount > 0)
		return err
	})
	return cmp.Or(err, run.observeRecovery(ctx, index))
}

func formatDiskResource(index int) string { return "the disk of " + layout.ValidatorName(index) }
