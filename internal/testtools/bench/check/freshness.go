package check

import (
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// checkReadFreshness requires that a node stops serving a block as the latest when it gets no newer
// one. After a restart the same certificate is new to the node.
func (t *timeline) checkReadFreshness() {
	// firstStatuses has, for each node, the first poll that showed its current block.
	firstStatuses := make(map[uint]*record.ValidatorStatus)
	for _, status := range t.statuses {
		first := firstStatuses[status.Validator]
		if status.Error != "" {
			if first != nil && t.mayHaveRestarted(status.Validator, interval{first.Time, status.Time}) {
				delete(firstStatuses, status.Validator)
			}
			continue
		}
		if first == nil || first.CertifiedHeight != status.CertifiedHeight {
			first, firstStatuses[status.Validator] = status, status
		}
		if !status.IsServing() {
			continue
		}
		t.checkServedHeight(status.Validator, "a status", status.CertifiedHeight, status.Time)
		if age := status.Time.Sub(first.Time); age > maxServedBlockAge {
			t.addViolation(ReadFreshness, "at %s node %d had served block %d as the latest for %s, expected at most %s",
				status.Time, status.Validator, status.CertifiedHeight, age, maxServedBlockAge)
		}
	}
}

// checkServedHeight judges an answer which implies that the chain ends at height, or below. It is stale if
// the next block had been final for maxServedBlockAge at requestedAt. No fault but the node's own lie excuses that.
func (t *timeline) checkServedHeight(node uint, answer string, height uint64, requestedAt record.Time) {
	t.addChecked(ReadFreshness, 1)
	if height >= uint64(len(t.seenAt)-1) {
		return
	}
	if age := requestedAt.Sub(t.seenAt[height+1]); age > maxServedBlockAge {
		t.addViolation(ReadFreshness, "at %s node %d returned %s without block %d, which had been final for %s, expected at most %s",
			requestedAt, node, answer, height+1, age, maxServedBlockAge)
	}
}

func (t *timeline) checkProbe(probe *record.Probe, times receiptTimes) {
	if t.isLying(probe.Validator, interval{probe.RequestedAt, probe.AnsweredAt}) {
		return
	}
	if block := t.getBlock(probe.FinalizedHeight); block == nil || block.hash != probe.FinalizedHash {
		t.addViolation(Agreement, "at %s node %d returned the finalized block %d with hash %s, which the finalized chain does not contain",
			probe.AnsweredAt, probe.Validator, probe.FinalizedHeight, probe.FinalizedHash)
	}
	t.checkServedHeight(probe.Validator, "a finalized block", probe.FinalizedHeight, probe.RequestedAt)
	t.checkCoveredReceipts(times, probe.Validator, "a finalized block", probe.FinalizedHeight, probe.RequestedAt)
	if probe.DeniedHeight > probe.FinalizedHeight {
		t.checkServedHeight(probe.Validator, "a null receipt", probe.DeniedHeight-1, probe.RequestedAt)
	} else if probe.DeniedHeight > 0 {
		t.addViolation(NoLoss, "at %s node %d returned a null receipt for a transaction of block %d, after it had served block %d",
			probe.AnsweredAt, probe.Validator, probe.DeniedHeight, probe.FinalizedHeight)
	}
}

// listUnreadyPolls omits the polls of a node from the start of the run or of its fault until it serves.
func (t *timeline) listUnreadyPolls() (samples []Sample[int]) {
	servedAt := make(map[uint]record.Time)
	for _, status := range t.statuses {
		if last, hasServed := servedAt[status.Validator]; status.IsServing() {
			if !t.isFaulty(status.Validator, interval{status.Time, status.Time}) {
				servedAt[status.Validator] = status.Time
			}
		} else if hasServed && !t.isFaulty(status.Validator, interval{last, status.Time}) {
			samples = append(samples, Sample[int]{status.Time.ToTime(), int(status.Validator)})
		}
	}
	return samples
}
