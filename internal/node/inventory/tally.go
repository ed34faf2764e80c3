package inventory

import (
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Tally has a count for each item. In its zero value all are 0.
type Tally struct {
	// steps has the difference between the count of an item and that of its predecessor.
	steps [kindCount]map[protocol.Height]int
}

// AddRanges adds amount to the count of each item of ranges.
func (t *Tally) AddRanges(ranges Ranges, amount int) {
	for kind, set := range ranges {
		if t.steps[kind] == nil {
			t.steps[kind] = make(map[protocol.Height]int)
		}
		for _, member := range set {
			t.steps[kind][member.First] += amount
			t.steps[kind][member.Last+1] -= amount
		}
	}
}

// ListBelow returns the items whose count is less than limit.
func (t *Tally) ListBelow(limit int) (ranges Ranges) {
	for kind, steps := range t.steps {
		first, count := protocol.Height(1), 0
		for _, next := range append(slices.Sorted(maps.Keys(steps)), maxNumber+1) {
			if count < limit {
				ranges[kind] = ranges[kind].AddRange(gaps.Range{First: first, Last: next - 1})
			}
			first, count = next, count+steps[next]
		}
	}
	return ranges
}
