package mempool

import (
	"fmt"
	"math/big"
	"slices"
	"time"
)

const (
	// maxQueueDelay is the wait for a proposal above which a submission is refused.
	maxQueueDelay = time.Second
	// A congestion lasts for congestionHoldTime after full blocks have kept a submission waiting for congestionWait.
	congestionWait     = maxQueueDelay / 2
	congestionHoldTime = 2 * maxQueueDelay
	// At a long block interval, two full blocks of a burst already start a congestion, and a throughput is that of two blocks.
	// So a congestion counts as lasting only once a submission has waited for burstIntervalCount intervals.
	burstIntervalCount = 3
	// slowLeaderWait replaces congestionWait while blocks are not full. It outlasts two leaders that censor this node.
	slowLeaderWait = 4 * maxQueueDelay
	// outageTime without an executed transaction is an outage, and not a slow network.
	outageTime = 750 * time.Millisecond
	// assumedBlockInterval is the wait for the next proposal that the durations above allow for.
	assumedBlockInterval = 100 * time.Millisecond
	// nearTipDivisor gives the lowest tip that is near another.
	nearTipDivisor = 8
)

var errCongested = fmt.Errorf("%w: the transactions that go first need over %s; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxQueueDelay)

// backlog has the submissions that wait only for room in a block. Blocked ones cost their senders nothing,
// so they must not cause refusals.
type backlog struct {
	// swept is sorted by rank, and sums[i] covers swept[:i].
	swept []rankedEntry
	sums  []backlogSum
	// recent has the submissions since the last sweep.
	recent []rankedEntry
	total  backlogSum
}

type backlogSum struct {
	all, firstRound time.Duration
	// outbidding is the part of firstRound that was admitted in a congestion.
	outbidding time.Duration
}

func (s *backlogSum) addEntry(added rankedEntry) {
	if s.all += added.duration; added.rank.isInFirstRound() {
		s.firstRound += added.duration
		if added.entry.wasAdmittedInCongestion {
			s.outbidding += added.duration
		}
	}
}

func newBacklog(queued []rankedEntry) backlog {
	b := backlog{swept: queued, sums: make([]backlogSum, 1, 1+len(queued))}
	sortRanked(queued)
	for _, next := range queued {
		b.total.addEntry(next)
		b.sums = append(b.sums, b.total)
	}
	return b
}

func (b *backlog) addEntry(added rankedEntry) {
	b.recent = append(b.recent, added)
	b.total.addEntry(added)
}

func (b *backlog) sumBefore(limit rank) (sum backlogSum) {
	if count, _ := slices.BinarySearchFunc(b.swept, limit, func(a rankedEntry, b rank) int { return compareRanks(a.rank, b) }); count > 0 {
		sum = b.sums[count]
	}
	for _, recent := range b.recent {
		if compareRanks(recent.rank, limit) < 0 {
			sum.addEntry(recent)
		}
	}
	return sum
}

// sumDurationAhead includes half of the outbidding entries with lower tips near that of candidate. Otherwise
// clients that follow a rising suggestion would all be admitted, each displacing an earlier one.
func (b *backlog) sumDurationAhead(candidate rank) time.Duration {
	ahead, near := b.sumBefore(candidate), b.sumBefore(rank{tip: candidate.tip / nearTipDivisor})
	return ahead.all + max(near.outbidding-ahead.outbidding, 0)/2
}

// checkBacklog is the admission rule: the submissions that go before candidate, by rank or in the arrival share, must fit
// in maxQueueDelay. In a congestion other nodes have a backlog too, so this one expects only its clients' recent throughput.
func (m *Machine) checkBacklog(candidate rank) error {
	arrivalLimit := maxQueueDelay / arrivalShareDivisor / time.Duration(m.countValidators())
	limit := maxQueueDelay + m.getExtraInterval()
	if m.isLimitedToThroughput(m.config.Now(), candidate.tip) {
		limit = max(m.capacity.computeLocalThroughput(limit), m.computeOutbidShare(candidate.tip, limit), arrivalLimit+m.computeBurstShare())
	}
	if b := &m.backlog; b.total.all <= limit || (candidate.isInFirstRound() && b.total.firstRound <= arrivalLimit) || b.sumDurationAhead(candidate) <= limit {
		return nil
	}
	if candidate.isInFirstRound() {
		m.lastRefusal = refusal{m.config.Now(), candidate.tip}
	}
	return errCongested
}

// isLimitedToThroughput reports whether a congestion applies to a candidate with tip. In and after an outage
// the recent throughput is near zero, which says nothing about the load.
func (m *Machine) isLimitedToThroughput(now time.Time, tip int64) bool {
	hasBlocks := now.Sub(m.payloads.lastFinalizedAt) < outageTime+m.getExtraInterval()
	return m.isCongested(now) && hasBlocks && (now.After(m.catchingUpUntil) || m.isRefusingTip(now, tip))
}

// computeOutbidShare returns one validator's share of the part of period that executed work with far less than tip uses.
// A leader that follows the order gives that time to transactions with tip, whatever their recent throughput.
func (m *Machine) computeOutbidShare(tip int64, period time.Duration) time.Duration {
	lowestNearTip := max(tip/nearTipDivisor, min(tip, 1))
	percent := min(m.capacity.computeUsedPercent(0)-m.capacity.computeUsedPercent(lowestNearTip), 100)
	return period * time.Duration(percent) / time.Duration(100*m.countValidators())
}

// computeBurstShare returns one validator's share of the backlog that a long block interval allows until a congestion is lasting.
// It has one interval more than the wait that shows that, so that every overload reaches the wait.
func (m *Machine) computeBurstShare() time.Duration {
	if m.isCongestionLasting(m.config.Now()) {
		return 0
	}
	return (burstIntervalCount + 1) * m.getExtraInterval() / time.Duration(m.countValidators())
}

// isCongestionLasting stays true across a gap between two long blocks, in which a congestion can end.
func (m *Machine) isCongestionLasting(now time.Time) bool {
	return now.Sub(m.lastingCongestionAt) < congestionHoldTime+burstIntervalCount*m.getExtraInterval()
}

// getExtraInterval returns the wait that a long block interval adds without any backlog.
func (m *Machine) getExtraInterval() time.Duration {
	return max(m.config.BlockInterval-assumedBlockInterval, 0)
}

// computeQueueTime returns the age of a submission, without getExtraInterval.
func (m *Machine) computeQueueTime(now time.Time, e *entry) time.Duration {
	return now.Sub(e.submission.admittedAt) - m.getExtraInterval()
}

// GetWaitingTip returns the highest effective tip of a submission that has waited for congestionWait, whatever the cause, or nil.
func (m *Machine) GetWaitingTip() *big.Int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queued := range m.backlog.swept {
		if m.computeQueueTime(m.sweptAt, queued.entry) >= congestionWait {
			return big.NewInt(queued.rank.tip)
		}
	}
	return nil
}

func (m *Machine) isCongested(now time.Time) bool { return now.Sub(m.congestedAt) < congestionHoldTime }

type refusal struct {
	time time.Time
	tip  int64
}

func (m *Machine) isRefusingTip(now time.Time, tip int64) bool {
	return tip <= m.lastRefusal.tip && now.Sub(m.lastRefusal.time) < maxQueueDelay
}

// checkBlocked judges a candidate behind a gap by its own offer, because another entry node may hold the missing
// nonces. But while its tip is being refused, so probably was one of those, and it would wait for long.
func (m *Machine) checkBlocked(candidate *entry, sender senderState) error {
	own := m.rankOffer(&candidate.offer)
	if m.isRefusingTip(m.config.Now(), own.tip) {
		return errCongested
	}
	own.senderDuration *= time.Duration(candidate.nonce - sender.nonce + 1)
	return m.checkBacklog(own)
}
