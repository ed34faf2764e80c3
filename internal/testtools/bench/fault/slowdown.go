package fault

import (
	"cmp"
	"context"

	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// slowdownAction slows one resource of a validator until the end of the fault. It excuses nothing, and
// a processAction may overlap it.
type slowdownAction interface {
	formatResource(index int) string
	slowValidator(ctx context.Context, run *faultRun, validator *supervisor.Validator) error
}

// slowdown holds the keys that every slowdownAction has.
type slowdown struct {
	// Lead makes the other leaders resign until a slow validator leads.
	Lead bool `toml:"lead"`
}

func (a slowdown) prepareSlowdown(fault *Fault) {
	fault.requireOfEachValidator(slowedCount)
	if a.Lead {
		fault.handover = &handover{start: fault.At.Duration, end: fault.getEnd(), needsBlock: true}
		fault.requireEvidence(handoverCount, 1)
	}
}

// runSlowdown does nothing unless the validator at index is local.
func (r *faultRun) runSlowdown(ctx context.Context, action slowdownAction, index int) error {
	validator := r.findLocalValidator(index)
	if validator == nil {
		return nil
	}
	err := r.runExclusive(action.formatResource(index), func() error { return action.slowValidator(ctx, r, validator) })
	return cmp.Or(err, r.observeRecovery(ctx, index))
}
