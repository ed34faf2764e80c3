package outputindex

import (
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// lineage selects the records of one chain from the base.
type lineage []segment

// segment includes what the blocks of branch up to lastHeight wrote.
type segment struct {
	branch     recordstore.BranchID
	lastHeight bitcoin.Height
}

// getLastHeight returns 0, which is below every record, for a branch outside l.
func (l lineage) getLastHeight(branch recordstore.BranchID) bitcoin.Height {
	for _, candidate := range l {
		if candidate.branch == branch {
			return candidate.lastHeight
		}
	}
	return 0
}

func (l lineage) includesVersion(version *recordstore.Version) bool {
	return version.Height <= l.getLastHeight(version.Branch)
}

// findVersion returns the index of the version that holds the state of an output at the end of l, or
// -1. That is the last included version: the latest creation, from the latest branch.
func (l lineage) findVersion(versions []recordstore.Version) int {
	index := len(versions) - 1
	for index >= 0 && !l.includesVersion(&versions[index]) {
		index--
	}
	return index
}

// resolveVersions stores the state of an output at the end of l in record, and reports whether it has one.
func (l lineage) resolveVersions(versions []recordstore.Version, record *recordstore.Record) bool {
	index := l.findVersion(versions)
	if index < 0 {
		return false
	}
	*record = versions[index].Record
	if record.SpentHeight > l.getLastHeight(versions[index].Branch) {
		record.SpentHeight = 0
	}
	return true
}

// retentionRule decides which versions no read at a floor, or at a descendant of it, can need.
// It has one element for each generation.
type retentionRule []retainedRange

type retainedRange struct {
	// all includes every block of the generation, and floor the chain of its floor.
	all, floor lineage
}

func newRetentionRule(source catalog) retentionRule {
	rule := make(retentionRule, len(source.generations))
	for index, entry := range source.generations {
		rule[index].floor = entry.getLineage(entry.floor)
		for _, member := range entry.branches {
			rule[index].all = append(rule[index].all, segment{branch: member.id, lastHeight: member.tip.Height()})
		}
	}
	return rule
}

// isObsolete is true for a version from a dropped block, and for one that is superseded, spent or
// unspendable at the floor. A version is deleted no later than the one that supersedes it, so it
// never reappears.
func (r retentionRule) isObsolete(versions []recordstore.Version, index int) bool {
	version := &versions[index]
	for _, retained := range r {
		if floorHeight := retained.floor.getLastHeight(version.Branch); version.Height <= floorHeight {
			return !isSpendableAt(&version.Record, floorHeight) || retained.floor.findVersion(versions[index+1:]) >= 0
		}
		if retained.all.includesVersion(version) {
			return false
		}
	}
	return true
}
