package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// checkBlockGaps bounds every gap of the run, including the one from the last block to its end.
func (t *timeline) checkBlockGaps() {
	outages := t.listSuspensions(faultyEffects...)
	times := append(slices.Clone(t.seenAt), t.period.end)
	for height := t.initialHeight; times[height] < t.period.end; height++ {
		gap := interval{times[height], min(times[height+1], t.period.end)}
		if length := gap.findLongestRemainder(outages); length > maxBlockGap {
			t.addViolation(BlocksContinue, "after block %d at %s there was no block for %s with at most f faulty validators, expected at most %s",
				height, gap.start, length, maxBlockGap)
		}
	}
}

// countBlocksDuringDisagreement counts the blocks that were first seen while the simulator was split
// and two honest, serving validators reported observer tips on different branches.
func (t *timeline) countBlocksDuringDisagreement() {
	tips, height := make(map[uint]*chainmodel.Block), t.initialHeight+1
	for _, status := range t.statuses {
		delete(tips, status.Validator)
		if tip := t.tree.GetBlock(status.ObserverTip.Hash); tip != nil && status.IsServing() {
			tips[status.Validator] = tip
		}
		for ; height < len(t.seenAt) && t.seenAt[height] <= status.Time; height++ {
			if t.getStateAt(status.Time).IsSplit && hasSeveralBranches(slices.Collect(maps.Values(tips))) {
				t.addChecked(BlocksContinue, 1)
			}
		}
	}
}

func hasSeveralBranches(tips []*chainmodel.Block) bool {
	slices.SortFunc(tips, func(a, b *chainmodel.Block) int { return cmp.Compare(a.Height, b.Height) })
	for index := 1; index < len(tips); index++ {
		if !tips[index].HasAncestor(tips[index-1]) {
			return true
		}
	}
	return false
}

// checkConvergence requires that the last poll of each node without a lasting fault shows it
// serving the last block of the run.
func (t *timeline) checkConvergence() {
	lastStatuses := make(map[uint]record.ValidatorStatus)
	var finalHeight uint64
	for _, status := range t.statuses {
		lastStatuses[status.Validator] = *status
		if status.Time <= t.period.end {
			finalHeight = max(finalHeight, status.CertifiedHeight)
		}
	}
	for validator := range t.network.ValidatorCount + t.network.FollowerCount {
		if t.isFaulty(validator, interval{endOfTime, endOfTime}) {
			continue
		}
		t.addChecked(Convergence, 1)
		if last := lastStatuses[validator]; !last.IsServing() || last.CertifiedHeight < finalHeight {
			t.addViolation(Convergence, "node %d ended at height %d with syncing=%t and error %q, expected it to serve height %d",
				validator, last.CertifiedHeight, last.Syncing, last.Error, finalHeight)
		}
	}
}
