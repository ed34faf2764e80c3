package inventory

import (
	"errors"
	"slices"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/gaps"
)

// maxAbsentRanges bounds the size of a Report. If a node lacks more ranges of one kind, it reports the lowest as one.
const maxAbsentRanges = 64

// Report divides the history up to a node's head into four disjoint sets.
type Report struct {
	Held Ranges
	// Missing has the items that the node retains and waits for.
	Missing Ranges
	// GivenUp has the absent items that its operator has given up.
	GivenUp Ranges
	// Pruned has the items that it is configured not to retain.
	Pruned Ranges
}

// BuildReport divides existing, the items up to the node's head. The node cannot read those of absent.
func BuildReport(existing, absent, pruned, givenUp Ranges) Report {
	absent = absent.RemoveRanges(pruned)
	for kind, set := range absent {
		if excessCount := len(set) - maxAbsentRanges; excessCount > 0 {
			absent[kind] = slices.Concat(gaps.Set{{First: set[0].First, Last: set[excessCount].Last}}, set[excessCount+1:])
		}
	}
	return Report{
		Held:    existing.RemoveRanges(pruned).RemoveRanges(absent),
		Missing: absent.RemoveRanges(givenUp), GivenUp: absent.IntersectRanges(givenUp), Pruned: pruned,
	}
}

// ListAbsent returns the items that are not held, and that the node will not obtain by following the chain.
func (r Report) ListAbsent() Ranges { return r.Missing.AddRanges(r.GivenUp).AddRanges(r.Pruned) }

// FormatRanges returns r as RPC and peers receive it.
func (r Report) FormatRanges() pinapi.HistoryReport {
	return pinapi.HistoryReport{Held: r.Held.String(), Missing: r.Missing.String(), GivenUp: r.GivenUp.String(), Pruned: r.Pruned.String()}
}

// ParseReport is the inverse of Report.FormatRanges. Every error wraps errkind.ErrInvalid.
func ParseReport(formatted pinapi.HistoryReport) (report Report, _ error) {
	var errs [4]error
	report.Held, errs[0] = ParseRanges(formatted.Held)
	report.Missing, errs[1] = ParseRanges(formatted.Missing)
	report.GivenUp, errs[2] = ParseRanges(formatted.GivenUp)
	report.Pruned, errs[3] = ParseRanges(formatted.Pruned)
	return report, errors.Join(errs[:]...)
}
