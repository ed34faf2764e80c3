package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// endOfTime is the end of a fault without a repair. Durations can be added to it without overflow.
const endOfTime record.Time = math.MaxInt64

// faultyEffects lists the effects that count a validator against f.
var faultyEffects = []record.Effect{record.EffectUnavailable, record.EffectLying, record.EffectUnreachable, record.EffectRestart}

// interval is a closed range of time.
type interval struct{ start, end record.Time }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// findLongestRemainder returns the length of the longest part of i that none of excluded overlaps.
// excluded must be sorted by start.
func (i interval) findLongestRemainder(excluded []interval) (longest time.Duration) {
	for _, other := range excluded {
		if i.overlaps(other) {
			longest = max(longest, max(i.start, other.start).Sub(i.start))
			i.start = min(i.end, other.end)
		}
	}
	return max(longest, i.end.Sub(i.start))
}

func getFaultInterval(fault *record.Fault) interval {
	return interval{fault.Start, cmp.Or(fault.End, endOfTime)}
}

func (c *checker) isLying(validator uint, period interval) bool {
	return c.hasFault(validator, period, record.EffectLying)
}

func (c *checker) isFaulty(validator uint, period interval) bool {
	return c.hasFault(validator, period, faultyEffects...)
}

func (c *checker) mayHaveRestarted(validator uint, period interval) bool {
	return c.hasFault(validator, period, record.EffectLying, record.EffectUnavailable, record.EffectRestart)
}

func (c *checker) hasFault(validator uint, period interval, effects ...record.Effect) bool {
	return c.findFault(validator, period, effects...) >= 0
}

// findFault returns an index in c.faults, or -1.
func (c *checker) findFault(validator uint, period interval, effects ...record.Effect) int {
	return slices.IndexFunc(c.faults, func(fault *record.Fault) bool {
		return getFaultInterval(fault).overlaps(period) && slices.Contains(effects, fault.Effect) && slices.Contains(fault.Validators, validator)
	})
}

// listOutages returns the periods, sorted by start, in which more than f validators of the current epoch have
// a fault with one of effects.
func (t *timeline) listOutages(effects ...record.Effect) (outages []interval) {
	boundaries := t.listEpochStarts()
	for _, fault := range t.faults {
		boundaries = append(boundaries, fault.Start, getFaultInterval(fault).end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		start, end, faultyCount := boundaries[index-1], boundaries[index], 0
		epoch := t.getEpoch(uint64(t.countSeenBlocks(start)))
		for _, validator := range epoch.Members {
			if t.hasFault(validator, interval{start + 1, end - 1}, effects...) {
				faultyCount++
			}
		}
		if faultyCount > getFaultLimit(epoch) {
			outages = append(outages, interval{start, end})
		}
	}
	return outages
}

// listSuspensions returns the periods, sorted by start, in which faults with effects suspend a
// liveness limit: each outage, and the time until the next block, up to restartGracePeriod. An outage
// that exists only with graceful restarts has no grace period.
func (t *timeline) listSuspensions(effects ...record.Effect) []interval {
	suspensions := t.listOutages(effects...)
	effects = slices.DeleteFunc(slices.Clone(effects), func(effect record.Effect) bool { return effect == record.EffectRestart })
	for _, outage := range t.listOutages(effects...) {
		grace := interval{outage.end, outage.end.Add(restartGracePeriod)}
		if height, _ := slices.BinarySearch(t.seenAt, outage.end); height < len(t.seenAt) {
			grace.end = min(grace.end, t.seenAt[height])
		}
		suspensions = append(suspensions, grace)
	}
	sortIntervals(suspensions)
	return suspensions
}

func sortIntervals(intervals []interval) {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
}
