package fault

import (
	"context"
	"slices"
)

// A rejoin that requires orphaned_pin_count needs its validators to be down before the reorg that removes their pin.
// The copy of a backup, or an earlier fault of a validator, can delay that beyond the time of the reorg.

// needsAbsenceOf reports whether f is a reorg that must wait until the validators of earlier are down.
func (f *Fault) needsAbsenceOf(earlier *Fault) bool {
	action, isReorg := f.action.(*reorg)
	return isReorg && action.FromPinAt != nil && earlier.Min[orphanedPinCount] > 0
}

// recordStop follows the stop of one local validator.
func (r *faultRun) recordStop() {
	isRemote := func(index int) bool { return r.findLocalValidator(index) == nil }
	if int(r.stoppedCount.Add(1)) == len(slices.DeleteFunc(slices.Clone(r.validators), isRemote)) {
		r.beginAbsence()
	}
}

func (r *faultRun) beginAbsence() { r.absenceOnce.Do(func() { close(r.absenceBegan) }) }

func (r *faultRun) waitForAbsences(ctx context.Context) {
	for _, earlier := range r.neededAbsences {
		select {
		case <-earlier.absenceBegan:
		case <-ctx.Done():
		}
	}
}
