package inclusion

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// relayTimeout covers the way of a proposal to a witness, and the way of a relay into the leader's pool.
	relayTimeout = 200 * time.Millisecond
	// A relay is repeated every relayRepeatInterval, because a message can be lost and the leader's copy expires.
	relayRepeatInterval = 2 * time.Second
	// maxRelayShares lets a witness relay a sender of about 600 lending transactions a second. The batches of 150 witnesses then fill half of 1 Gbit/s.
	maxRelayShares = 80
	// minRelayLoad is the share of the rates that the witnesses may relay however small the blocks are.
	minRelayLoad = 0.25
)

func (m *Monitor) mayRelay(now time.Time) bool {
	return now.Sub(m.relayedAt) >= batchInterval || m.relayedAt.Before(m.leaderChangedAt)
}

// relayTransactions sends valid transactions that the leader has not had lately, and starts their waits.
func (m *Monitor) relayTransactions(now time.Time) {
	// The leader may be about to propose the next block, and proposes more during relayTimeout.
	firstHeight := m.getKnownHeight() + 1 + protocol.Height((relayTimeout+m.capacity.BlockInterval-1)/m.capacity.BlockInterval)
	var batch []*witnessedTransaction
	batch, m.witnessed.hasAdditions = m.selectRelayBatch(m.listDueRelays(now), now)
	// The leader validates in this order. A sender's tips never rise, so its nonces stay in order.
	slices.SortStableFunc(batch, func(a, b *witnessedTransaction) int { return cmp.Compare(b.tip, a.tip) })
	transactions := make([]*execution.Transaction, len(batch))
	for index, t := range batch {
		transactions[index], t.firstHeight = t.Transaction, cmp.Or(t.firstHeight, firstHeight)
		t.relayedAt, m.relayedAt = now, now
	}
	if m.leaders[0] != m.config.Self {
		m.environment.SendTransactions(mempool.KindRelayed, transactions, m.leaders[0])
	}
}

// isExcused reports whether neither the last block nor any other since the last relay would have added to the wait of t. A relay
// would then be one more copy for a leader that is busy, or that has yet to pool the backlog of its predecessor.
func (m *Monitor) isExcused(t *witnessedTransaction) bool {
	for index, block := range slices.Backward(m.recentBlocks) {
		if index < len(m.recentBlocks)-1 && block.observedAt.Before(m.relayedAt) {
			break
		}
		var trial counters
		if block.acknowledgedHeight >= m.witnessed.inheritedHeight {
			trial.addBlock(block, t.Transaction, t.tip)
		}
		if trial.getWait() > 0 {
			return false
		}
	}
	return len(m.recentBlocks) > 0
}

// listDueRelays returns a queue for each entry node that has one: repetitions first, and then the highest tips.
// All transactions of a sender are in one queue, in order of their nonces.
func (m *Monitor) listDueRelays(now time.Time) (queues [][]*witnessedTransaction) {
	queueIndexes := make(map[*rate.Limiter]int)
	isFirstBatch := m.relayedAt.Before(m.leaderChangedAt)
	for _, sender := range m.witnessed.senders {
		var due []*witnessedTransaction
		for _, t := range sender.transactions {
			if t.validHeight == neverValid {
				t.firstHeight = 0 // The leader may drop it meanwhile.
			} else if t.firstHeight == 0 && (isFirstBatch || !m.isExcused(t)) || t.firstHeight > 0 && now.Sub(t.relayedAt) >= relayRepeatInterval {
				due = append(due, t)
			}
		}
		if len(due) == 0 {
			continue
		}
		index, isKnown := queueIndexes[due[0].budget]
		if !isKnown {
			index, queues = len(queues), append(queues, nil)
			queueIndexes[due[0].budget] = index
		}
		queues[index] = append(queues[index], due...)
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b *witnessedTransaction) int {
			return cmp.Or(cmp.Compare(min(b.firstHeight, 1), min(a.firstHeight, 1)), cmp.Compare(b.tip, a.tip))
		})
	}
	return queues
}

// selectRelayBatch serves the queues in turn, in a random order, so lying entry nodes cannot displace the others.
//
// A wait starts with its relay, so the leader must receive and validate the batches of all witnesses within relayTimeout,
// however large the backlog is. Together they may relay the work of minWitnessCount+1 copies of a full load. A witness saves
// its share of witnessTimeout for the nonces of a busy sender, but not for a new leader, to which all witnesses relay at once.
// The leader of a busy network validates no more than its blocks hold, so it gets only that much.
func (m *Monitor) selectRelayBatch(queues [][]*witnessedTransaction, now time.Time) (batch []*witnessedTransaction, hasMore bool) {
	m.relayShareUsedUntil = slices.MaxFunc([]time.Time{
		m.relayShareUsedUntil, now.Add(-batchInterval - witnessTimeout), m.leaderChangedAt.Add(-batchInterval),
	}, time.Time.Compare)
	allowedLoad := float64(minWitnessCount + 1)
	if recent := m.measureWindow(); recent.isBusy {
		allowedLoad = max(recent.load, minRelayLoad)
	}
	m.environment.Random.Shuffle(len(queues), reflect.Swapper(queues))
	for m.relayShareUsedUntil.Before(now) && len(queues) > 0 {
		next := queues[0]
		if batch, queues = append(batch, next[0]), queues[1:]; len(next) > 1 {
			queues = append(queues, next[1:])
		}
		accrualTime := time.Duration(float64(m.pool.EstimateForwardingCost(next[0].Transaction)) * float64(min(len(m.origins), maxRelayShares)) / allowedLoad)
		// Costly transactions take no longer to validate, and must not end a batch after few entry nodes.
		m.relayShareUsedUntil = m.relayShareUsedUntil.Add(min(accrualTime, batchInterval/witnessCount))
	}
	return batch, len(queues) > 0
}
