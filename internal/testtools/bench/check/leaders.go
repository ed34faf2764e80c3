package check

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// faultAttributionDelay is how long after its repair a fault still explains the end of its validator's term.
const faultAttributionDelay = 2 * time.Second

type termID struct {
	epoch uint32
	term  uint64
}

// listHonestLeaderReplacements has an element for each term that ended unplanned while its leader had no fault.
// If no poll saw the leader, which is usual for a skipped term, the term counts only while no validator has a fault.
func (t *timeline) listHonestLeaderReplacements() (samples []Sample[int]) {
	leaders, isPlanned := make(map[termID][]uint), make(map[termID]bool)
	for _, status := range t.statuses {
		if members := t.listMembers(status.Epoch); status.HasLeader && status.Leader < uint(len(members)) {
			leaders[termID{status.Epoch, status.Term}] = members[status.Leader:][:1]
		}
		if status.FollowsPlannedEnd {
			isPlanned[termID{status.Epoch, status.Term - 1}] = true
		}
	}
	t.visitTermRises(func(status *record.ValidatorStatus, previousTerm uint64) {
		period := interval{status.Time.Add(-faultAttributionDelay), status.Time}
		for term := max(previousTerm, 1); term < status.Term; term++ {
			id := termID{status.Epoch, term}
			candidates, isKnown := leaders[id]
			if !isKnown {
				candidates = t.listMembers(status.Epoch)
			}
			if !isPlanned[id] && !slices.ContainsFunc(candidates, func(validator uint) bool { return t.isFaulty(validator, period) }) {
				samples = append(samples, Sample[int]{status.Time.ToTime(), 1})
			}
		}
	})
	return samples
}

// listMembers returns nil for an epoch that the record lacks.
func (t *timeline) listMembers(epoch uint32) []uint {
	if int(epoch) >= len(t.epochs) {
		return nil
	}
	return t.epochs[epoch].Members
}

func (t *timeline) listLeaderChanges() (samples []Sample[int]) {
	t.visitTermRises(func(status *record.ValidatorStatus, previousTerm uint64) {
		samples = append(samples, Sample[int]{status.Time.ToTime(), int(status.Term - previousTerm)})
	})
	return samples
}

// visitTermRises calls visit for each status within the run that raises the highest term of its epoch.
func (t *timeline) visitTermRises(visit func(status *record.ValidatorStatus, previousTerm uint64)) {
	termByEpoch := make(map[uint32]uint64)
	for _, status := range t.statuses {
		term := termByEpoch[status.Epoch]
		if status.Term > term && status.Time > t.period.start {
			visit(status, term)
		}
		termByEpoch[status.Epoch] = max(term, status.Term)
	}
}
