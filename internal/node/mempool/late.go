package mempool

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A validator holds a transaction against the leader only if it has itself sent it to the leader:
//
//	entry node --forwarded--> leader                        the entry node's wait starts
//	entry node --late--> witnesses --relayed--> leader      each witness's wait starts
//
// So no entry node can make an honest leader look late, and the messages of a validator do not depend on the leader's answers.
const (
	// A submission is late if no payload holds it after a block interval and proposalTimeout, or if execution has
	// deferred it by then. That exceeds a loaded network with round trips of 150 ms.
	proposalTimeout = 350 * time.Millisecond
	// While a submission is late, its entry node sends one batch to witnessCount random validators in each lateBatchInterval.
	// With a third of them Byzantine, one batch in 6,000 has no honest witness.
	witnessCount      = 8
	lateBatchInterval = 150 * time.Millisecond
	// At a high load there are fewer witnesses, so that their relays of each new transaction stay near maxRelayRate a second.
	maxRelayRate    = 26_000
	minWitnessCount = 3
	// witnessTimeout is the time after which an unordered submission first goes to other witnesses. It then grows.
	witnessTimeout = 500 * time.Millisecond
)

// lateSender is the entry node's side of the late path.
type lateSender struct{ sentAt, broadcastAt time.Time }

// computeLateness returns how long ago submission e became late, which may be negative.
func (m *Machine) computeLateness(e *entry) time.Duration {
	return e.submission.wait - m.config.BlockInterval - proposalTimeout
}

// needsProposal reports whether no payload holds e, or a block has already held it without executing it.
func (m *Machine) needsProposal(e *entry) bool { return !m.isOrdered(e) || e.wasDeferred }

// sendLateBatches takes the executable submissions that need a proposal. Once one is late, the others do not wait
// to become late. The oldest goes to all validators if its witnesses had no effect, so that censoring it ends the term.
func (m *Machine) sendLateBatches(now time.Time, waiting []rankedEntry) {
	var oldest *entry
	for _, next := range waiting {
		if oldest == nil || next.entry.submission.wait > oldest.submission.wait {
			oldest = next.entry
		}
	}
	if oldest == nil || m.computeLateness(oldest) < 0 || !m.isValidator(m.config.Self) {
		return
	}
	if m.computeLateness(oldest) >= witnessTimeout && now.Sub(m.late.broadcastAt) >= retryInterval {
		m.late.broadcastAt = now
		m.sendItems(KindLate, [][]byte{oldest.Raw}, m.drawWitnesses(now, m.countValidators())...)
	}
	if now.Sub(m.late.sentAt) < lateBatchInterval {
		return
	}
	if items := m.selectLateItems(now, waiting); len(items) > 0 {
		m.late.sentAt = now
		m.lateCount.Add(uint64(len(items)))
		m.sendItems(KindLate, items, m.drawWitnesses(now, min(max(maxRelayRate/max(m.estimateLoad(), 1), minWitnessCount), witnessCount))...)
	}
}

// selectLateItems returns what a witness has room for. A witness cannot judge a transaction without its
// predecessors, so all of a sender's waiting submissions go together.
func (m *Machine) selectLateItems(now time.Time, waiting []rankedEntry) (items [][]byte) {
	isDue := make(map[*account]bool)
	for _, next := range waiting {
		if now.Sub(next.entry.submission.declaredLateAt) >= max(witnessTimeout, m.computeLateness(next.entry)*2/3) {
			isDue[next.entry.account] = true
		}
	}
	sortRanked(waiting)
	remainingWeight := computeLateLimit(m.countValidators())
	for _, next := range waiting {
		if e := next.entry; isDue[e.account] {
			if remainingWeight -= computeWeight(e.Raw); remainingWeight < 0 {
				break
			}
			items, e.submission.declaredLateAt = append(items, e.Raw), now
		}
	}
	return items
}

// drawWitnesses returns up to count other validators. It prefers those that have reported no wait: the leader
// has nothing to lose by ignoring the others.
func (m *Machine) drawWitnesses(now time.Time, count int) []quorum.ValidatorIndex {
	witnesses := slices.DeleteFunc(m.listValidators(), func(index quorum.ValidatorIndex) bool {
		return index == m.config.Self || m.forwarder.isLeader(index)
	})
	m.environment.Random.Shuffle(len(witnesses), reflect.Swapper(witnesses))
	slices.SortStableFunc(witnesses, func(a, b quorum.ValidatorIndex) int {
		return cmp.Compare(m.reports[a].getWait(now), m.reports[b].getWait(now))
	})
	return witnesses[:min(len(witnesses), count)]
}
