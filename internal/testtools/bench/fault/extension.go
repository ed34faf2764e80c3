package fault

import (
	"context"
	"slices"
	"time"
)

// repairAdvance is the time by which an extended fault ends before the next one that it must not overlap.
const repairAdvance = time.Second

// findLatestEnd returns the offset until which fault may be extended: it then overlaps no later fault on the
// same resource, and none that would raise the number of faulty validators above f.
func (s *Schedule) findLatestEnd(fault *Fault) time.Duration {
	resources, limit := s.listExclusiveResources(fault), s.scenario.Duration.Duration
	for _, later := range s.faults {
		if later == fault || later.At.Duration < fault.getEnd() {
			continue
		}
		healthy := slices.DeleteFunc(s.listUnaffected(later.At.Duration), func(index int) bool { return slices.Contains(fault.listValidators(), index) })
		if len(s.listMembersAt(later.At.Duration))-len(healthy) > s.getFaultLimit() ||
			slices.ContainsFunc(s.listExclusiveResources(later), func(resource string) bool { return slices.Contains(resources, resource) }) {
			limit = min(limit, later.getStart()-repairAdvance)
		}
	}
	return max(limit, fault.getEnd())
}

// runExtension runs wait, which delays the repair until the fault has its evidence. The context of wait ends at the
// latest end of the fault. That is no error: the evidence then shows what is missing.
func (r *faultRun) runExtension(ctx context.Context, wait func(context.Context) error) error {
	limited, cancel := context.WithDeadline(ctx, r.clock.Start.Add(r.Schedule.findLatestEnd(r.Fault)))
	defer cancel()
	err := wait(limited)
	delay := r.clock.GetOffset() - r.getEnd()
	r.updateObservation(func(o *Observation) {
		o.Evidence[extensionMs] = max(o.Evidence[extensionMs], int(delay.Milliseconds()))
	})
	if limited.Err() != nil {
		return ctx.Err()
	}
	return err
}
