// Package inventory names the parts of a network's history, so that a node can report which it holds, and an operator
// can give some up.
//
// Invariants:
//   - A Report states only what is on the node's own disks and in its own configuration.
//   - Only an operator's command adds to the given-up ranges. That deletes nothing, and the node keeps requesting them.
package inventory

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Kind is a kind of history. Its items are numbered from 1.
type Kind int

// The first three kinds are numbered by local height. Receipts includes the block headers.
const (
	Payloads Kind = iota
	Receipts
	Certificates
	// Bodies are the blocks of the pinned chain, by external height.
	Bodies
	// Branches are the external blocks that each recorded reorg orphaned, in the order of the reorgs.
	Branches
	kindCount
)

var kindNames = [kindCount]string{"payloads", "receipts", "certificates", "bodies", "branches"}

const (
	// maxNumber leaves room for the arithmetic of gaps.Set.
	maxNumber = math.MaxInt64
	// maxParsedRanges fits every set of a Report.
	maxParsedRanges = 512
)

// Ranges is an immutable set of items of each Kind.
type Ranges [kindCount]gaps.Set

// ListUpTo returns the items of each kind from 1 to its element of lastNumbers.
func ListUpTo(lastNumbers [kindCount]protocol.Height) (ranges Ranges) {
	for kind, last := range lastNumbers {
		ranges[kind] = ranges[kind].AddRange(gaps.Range{First: 1, Last: last})
	}
	return ranges
}

// ListAll returns every item, including future ones.
func ListAll() Ranges {
	return ListUpTo([...]protocol.Height{maxNumber, maxNumber, maxNumber, maxNumber, maxNumber})
}

// AddRanges returns the union of r and added.
func (r Ranges) AddRanges(added Ranges) Ranges {
	for kind := range r {
		r[kind] = r[kind].AddSet(added[kind])
	}
	return r
}

// RemoveRanges returns r without the items of removed.
func (r Ranges) RemoveRanges(removed Ranges) Ranges {
	for kind := range r {
		r[kind] = r[kind].RemoveSet(removed[kind])
	}
	return r
}

// IntersectRanges returns the items that are in both r and other.
func (r Ranges) IntersectRanges(other Ranges) Ranges { return r.RemoveRanges(r.RemoveRanges(other)) }

// IsEmpty reports whether r has no item.
func (r Ranges) IsEmpty() bool {
	return !slices.ContainsFunc(r[:], func(set gaps.Set) bool { return len(set) > 0 })
}

// ListBlocks returns the local heights for which r has a payload, receipts or a certificate.
func (r Ranges) ListBlocks() gaps.Set { return r[Payloads].AddSet(r[Receipts]).AddSet(r[Certificates]) }

// String returns the text that ParseRanges reads, such as "payloads:1-20,branches:2".
func (r Ranges) String() string {
	var items []string
	for kind, set := range r {
		for _, member := range set {
			item := fmt.Sprintf("%s:%d", kindNames[kind], member.First)
			if member.Last > member.First {
				item += fmt.Sprintf("-%d", member.Last)
			}
			items = append(items, item)
		}
	}
	return strings.Join(items, ",")
}

// ParseRanges reads a comma-separated list of KIND:FIRST-LAST or KIND:NUMBER, in any order. Every error wraps errkind.ErrInvalid.
func ParseRanges(text string) (ranges Ranges, _ error) {
	if count := strings.Count(text, ",") + 1; count > maxParsedRanges {
		return Ranges{}, errkind.Invalidf("the list has %d ranges, expected at most %d", count, maxParsedRanges)
	}
	for item := range strings.SplitSeq(text, ",") {
		item = strings.TrimSpace(item)
		if item == "" {
			continue
		}
		kind, member, err := parseRange(item)
		if err != nil {
			return Ranges{}, err
		}
		ranges[kind] = ranges[kind].AddRange(member)
	}
	return ranges, nil
}

func parseRange(item string) (Kind, gaps.Range, error) {
	name, numbers, _ := strings.Cut(item, ":")
	kind := slices.Index(kindNames[:], strings.ToLower(name))
	if kind < 0 {
		return 0, gaps.Range{}, errkind.Invalidf("range %.60q has an unknown kind, expected KIND:FIRST-LAST with one of %q", item, kindNames)
	}
	firstText, lastText, hasLast := strings.Cut(numbers, "-")
	if !hasLast {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	if firstErr != nil || lastErr != nil || first == 0 || last < first {
		return 0, gaps.Range{}, errkind.Invalidf("range %.60q has invalid numbers, expected %s:FIRST-LAST with 1 <= FIRST <= LAST", item, kindNames[kind])
	}
	return Kind(kind), gaps.Range{First: protocol.Height(first), Last: protocol.Height(last)}, nil
}
