package fault

import (
	"context"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// repairAdvance is the time by which an extended fault ends before the next one that it must not overlap.
const repairAdvance = time.Second

// findLatestEnd returns the offset until which fault may be extended: it then overlaps no later fault on the
// same resource, and none that would raise the number of faulty validators above f. Among the lies of leaders, a later
// one waits for an earlier one, for as long as it could itself be extended.
func (s *Schedule) findLatestEnd(fault *Fault) time.Duration {
	return s.computeLatestEnd(fault, make(map[*Fault]time.Duration))
}

func (s *Schedule) computeLatestEnd(fault *Fault, latestEnds map[*Fault]time.Duration) time.Duration {
	if latestEnd, isKnown := latestEnds[fault]; isKnown {
		return latestEnd
	}
	resources, limit := s.listExclusiveResources(fault), s.scenario.Duration.Duration
	for _, later := range s.faults {
		if later == fault || later.At.Duration < fault.getEnd() {
			continue
		}
		healthy := slices.DeleteFunc(s.listUnaffected(later.At.Duration), func(index int) bool { return slices.Contains(fault.listValidators(), index) })
		if len(s.listMembersAt(later.At.Duration))-len(healthy) > s.getFaultLimit() ||
			slices.ContainsFunc(s.listExclusiveResources(later), func(resource string) bool { return slices.Contains(resources, resource) }) {
			latestStart := later.getStart()
			if later.waitsFor(fault) {
				latestStart += s.computeLatestEnd(later, latestEnds) - later.getEnd()
			}
			limit = min(limit, latestStart-repairAdvance)
		}
	}
	latestEnds[fault] = max(limit, fault.getEnd())
	return latestEnds[fault]
}

// isLieOfLeaders reports whether f makes the leaders of its start lie. It needs no preparation, and so can start late.
func (f *Fault) isLieOfLeaders() bool {
	_, isLie := f.action.(*lie)
	return isLie && f.LeaderCount > 0 && f.handover == nil
}

// waitsFor reports whether, on a single host, f starts only once the extension of earlier has ended.
func (f *Fault) waitsFor(earlier *Fault) bool {
	return f.isLieOfLeaders() && earlier.isLieOfLeaders() && f.At.Duration >= earlier.getEnd()
}

// waitForPredecessors postpones r while an earlier fault is extended. r keeps its duration.
func (r *faultRun) waitForPredecessors(ctx context.Context) {
	for _, predecessor := range r.predecessors {
		select {
		case <-predecessor.liesEnded:
			r.postponement = max(r.postponement, predecessor.liesEndOffset+liar.SwitchDelay-r.At.Duration)
		case <-ctx.Done():
		}
	}
	r.clock.WaitUntil(ctx, r.At.Duration+r.postponement)
}

// endLies releases the faults that wait for r. Only its first call counts.
func (r *faultRun) endLies() {
	r.endOnce.Do(func() {
		r.liesEndOffset = r.clock.GetOffset()
		close(r.liesEnded)
	})
}

// getEnd is the end of the fault, including its postponement.
func (r *faultRun) getEnd() time.Duration { return r.Fault.getEnd() + r.postponement }

// runExtension runs wait, which delays the repair until the fault has its evidence. The context of wait ends at the
// latest end of the fault. That is no error: the evidence then shows what is missing.
func (r *faultRun) runExtension(ctx context.Context, wait func(context.Context) error) error {
	limited, cancel := context.WithDeadline(ctx, r.clock.Start.Add(r.Schedule.findLatestEnd(r.Fault)))
	defer cancel()
	err := wait(limited)
	delay := r.clock.GetOffset() - r.Fault.getEnd()
	r.updateObservation(func(o *Observation) {
		o.Evidence[extensionMs] = max(o.Evidence[extensionMs], int(delay.Milliseconds()))
	})
	if limited.Err() != nil {
		return ctx.Err()
	}
	return err
}
