package inclusion

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A submission is late if no payload holds it after a block interval and proposalTimeout, and the blocks since then do
	// not excuse that. The timeout exceeds a loaded network with round trips of 150 ms.
	proposalTimeout = 350 * time.Millisecond
	// A late batch goes to witnessCount random validators. With a third of them Byzantine, one in 6,000 has no honest witness.
	// At a high load there are fewer, down to minWitnessCount, which bounds the relays that the leader receives.
	witnessCount, minWitnessCount = 8, 3
	// witnessTimeout is the time after which a late submission goes to further witnesses, and the oldest to all validators.
	witnessTimeout = 500 * time.Millisecond
	// maxWindowShares keeps the share of an entry node large enough for one busy sender.
	maxWindowShares = 8
)

// lateSender is the entry node's side of the late path.
type lateSender struct {
	polledAt, sentAt, broadcastAt time.Time
	// declaredAt has the time at which the late submissions last went to witnesses.
	declaredAt map[common.Hash]time.Time
}

// estimateWait applies the duty rule to the blocks that could have held submission. It starts no complaint, because
// the leader may not have received the submission.
func (m *Monitor) estimateWait(submission mempool.Waiting) time.Duration {
	var estimate counters
	since := slices.MaxFunc([]time.Time{submission.AdmittedAt, m.leaderChangedAt}, time.Time.Compare).Add(proposalTimeout)
	for _, block := range m.recentBlocks {
		if !block.observedAt.Before(since) && block.acknowledgedHeight >= m.witnessed.inheritedHeight {
			estimate.addBlock(block, submission.Transaction, submission.Tip)
		}
	}
	return estimate.getWait()
}

// declareLateSubmissions sends a batch to witnesses once a submission is late. The oldest goes to all validators if its
// witnesses had no effect, so that omitting a single transaction ends the term.
func (m *Monitor) declareLateSubmissions(now time.Time) {
	// A leader's own submissions need no way into its pool, and ranking that pool would delay its proposals.
	if m.leaders[0] == m.config.Self || now.Sub(m.late.polledAt) < tickInterval || now.Sub(m.late.sentAt) < batchInterval {
		return
	}
	m.late.polledAt = now
	waiting := m.listWaiting(m.capacity.BlockInterval + proposalTimeout)
	var oldest []byte
	var longestWait time.Duration
	for _, submission := range waiting {
		if wait := m.estimateWait(submission); wait > longestWait {
			oldest, longestWait = submission.Raw, wait
		}
	}
	if longestWait < m.capacity.BlockInterval {
		return
	}
	if longestWait >= witnessTimeout && now.Sub(m.late.broadcastAt) >= mempool.RetryInterval {
		m.late.broadcastAt = now
		m.environment.SendItems(mempool.KindLate, [][]byte{oldest}, m.drawWitnesses(now, len(m.origins))...)
	}
	if items := m.selectLateItems(now); len(items) > 0 {
		m.late.sentAt = now
		m.lateCount.Add(uint64(len(items)))
		m.environment.SendTransactions(mempool.KindLate, items, m.drawWitnesses(now, m.countWitnesses())...)
	}
}

func (m *Monitor) countWitnesses() int {
	if m.measureWindow().isBusy {
		return minWitnessCount
	}
	return max(witnessCount-int(m.pool.GetLoad()*witnessCount), minWitnessCount)
}

// listWaiting returns the start of Pool.ListWaiting: as much as a witness has room for, and about this node's share of two
// windows. The leader could execute no more than that soon, so further relays would only add to an overload.
func (m *Monitor) listWaiting(minAge time.Duration) []mempool.Waiting {
	maxCost := 2 * m.capacity.Window / time.Duration(min(len(m.origins), maxWindowShares))
	waiting, remainingWeight := m.pool.ListWaiting(minAge, maxCost), computeLateLimit(len(m.origins))
	for index, submission := range waiting {
		if remainingWeight -= mempool.ComputeWeight(submission.Raw); remainingWeight < 0 {
			return waiting[:index]
		}
	}
	return waiting
}

// selectLateItems makes this validator a witness of the returned submissions. Once one is late, the others do not wait to become late,
// unless the last block excuses them or the network is busy. A witness cannot judge a transaction without its predecessors, so all of a sender's go together.
func (m *Monitor) selectLateItems(now time.Time) (items []*execution.Transaction) {
	waiting, isDue, declaredAt := m.listWaiting(0), make(map[common.Address]bool), make(map[common.Hash]time.Time)
	isBusy := m.measureWindow().isBusy
	for _, submission := range waiting {
		var last counters
		if !isBusy {
			last.addBlock(m.recentBlocks[len(m.recentBlocks)-1], submission.Transaction, submission.Tip)
		}
		wait, previous := m.estimateWait(submission), m.late.declaredAt[submission.Hash()]
		if wait+last.getWait() > 0 && now.Sub(previous) >= max(witnessTimeout, wait*2/3) {
			isDue[submission.Sender] = true
		}
	}
	for _, submission := range waiting {
		declaredAt[submission.Hash()] = m.late.declaredAt[submission.Hash()]
		if isDue[submission.Sender] {
			items, declaredAt[submission.Hash()] = append(items, submission.Transaction), now
			m.witnessed.addTransaction(submission.Transaction, m.origins[m.config.Self].budget, now)
		}
	}
	m.late.declaredAt = declaredAt
	return items
}

// drawWitnesses returns up to count peers. It prefers those that have reported no wait: the leader has nothing to lose by ignoring the others.
func (m *Monitor) drawWitnesses(now time.Time, count int) []quorum.ValidatorIndex {
	witnesses := slices.DeleteFunc(m.listPeers(), func(index quorum.ValidatorIndex) bool { return index == m.leaders[0] })
	m.environment.Random.Shuffle(len(witnesses), reflect.Swapper(witnesses))
	slices.SortStableFunc(witnesses, func(a, b quorum.ValidatorIndex) int {
		return cmp.Compare(m.reports[a].getWait(now), m.reports[b].getWait(now))
	})
	return witnesses[:min(len(witnesses), count)]
}
