package mempool

import (
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A voter holds a late transaction against the leader only while it knows that an honest leader has it:
//
//	entry node --late batch--> voter --report--> leader     the wait starts
//	                           voter <-request-- leader     the leader lacks the batch: the wait is suspended
//	                           voter --relay---> leader     the wait continues
//
// Relays have a rate that the leader can take from all voters at once. So no number of withheld or conflicting batches
// makes it late, and a leader that requests batches falsely must still serve a random sample from each voter.
const (
	// A submission is late if no payload holds it after a block interval and proposalTimeout, or if execution has
	// deferred it by then. That exceeds a loaded network with round trips of 150 ms.
	proposalTimeout   = 350 * time.Millisecond
	lateBatchInterval = 100 * time.Millisecond
	// Reports, and relays, leave at once after a pause, and otherwise once in reportInterval. A batch is reported only if an entry that no payload holds
	// has a wait of minReportedWait, so a backlog that drains causes no report.
	reportInterval  = 200 * time.Millisecond
	minReportedWait = 100 * time.Millisecond
	// lateWeightPerSecond and relayWeightPerSecond are divided equally among the validators.
	lateWeightPerSecond  = 1 << 16
	relayWeightPerSecond = 1 << 14
	// maxLateMessageRate bounds the small late batches of one peer in a second.
	maxLateMessageRate = 128

	// watchLifetime is how long a batch or a relay is in force, and batchLifetime how long a digest is known. A wait
	// thus ends at most their sum after the leader got the transaction, and so within peerLifetime.
	watchLifetime = 2 * time.Second
	batchLifetime = watchLifetime + requestAllowance
	// requestAllowance is the time from a batch to the request for it, which is not held against the leader
	// beyond one sweepInterval.
	requestAllowance = 450 * time.Millisecond
	// overdueWait is the wait from which a leader ignores its estimates, and a voter checks the sender's balance again.
	overdueWait = 200 * time.Millisecond
)

var errLateRateExceeded = errors.New("the peer exceeds its rate of late batches")

// lateState is the part of an entry that a validator has declared late.
type lateState struct {
	// origin is the validator that did so first.
	origin     quorum.ValidatorIndex
	declaredAt time.Time
	// wait counts from watchedSince, up to watchedUntil, and not while isSuspended.
	wait                       time.Duration
	watchedSince, watchedUntil time.Time
	isSuspended                bool
	relayedAt                  time.Time
	// executableAt is the last sweep in which no gap, fee cap or balance blocked the entry.
	executableAt time.Time
}

func (e *entry) markLate(origin quorum.ValidatorIndex, now time.Time) {
	if e.late == nil {
		e.late = &lateState{origin: origin}
	}
	e.late.declaredAt = now
}

func (e *entry) isOverdue() bool { return e.late != nil && e.late.wait >= overdueWait }

func (l *lateState) renewWatch(now time.Time) {
	if !now.Before(l.watchedUntil) {
		l.wait, l.watchedSince, l.isSuspended = 0, now, false
	}
	l.watchedUntil = now.Add(watchLifetime)
}

func (a *account) resetLateWaits() {
	for _, e := range a.entries {
		if e.late != nil {
			e.late.wait = 0
		}
	}
}

type lateBatch struct {
	digest     batchDigest
	receivedAt time.Time
	entries    []*entry
	// isComplete means that this node, as the leader, could propose each transaction whose nonce is unused.
	isComplete  bool
	isRequested bool
}

type lateTracker struct {
	// batchMutex guards batches and their isComplete, so that reports do not delay a proposal. It is taken after Machine.mutex.
	batchMutex sync.Mutex
	batches    map[batchDigest]*lateBatch

	unreported []*lateBatch
	// receiveLimiters is indexed by validator, and has twice the rate of sendLimiter.
	receiveLimiters                    []*rate.Limiter
	sendLimiter, relayLimiter          *rate.Limiter
	broadcastAt, reportedAt, relayedAt time.Time
	random                             *rand.Rand
}

func newLateTracker(validatorCount int, self quorum.ValidatorIndex) *lateTracker {
	lateRate := lateWeightPerSecond / validatorCount
	lateBurst := max(lateRate/4, maxBatchWeight)
	t := &lateTracker{
		batches:      make(map[batchDigest]*lateBatch),
		sendLimiter:  rate.NewLimiter(rate.Limit(lateRate), lateBurst),
		relayLimiter: rate.NewLimiter(rate.Limit(relayWeightPerSecond/validatorCount), maxTransactionBytes/weightUnitBytes+1),
		random:       rand.New(rand.NewPCG(uint64(self), 0)),
	}
	for range validatorCount {
		t.receiveLimiters = append(t.receiveLimiters, rate.NewLimiter(rate.Limit(2*lateRate), 2*lateBurst))
	}
	return t
}

// invalidateBatches follows the loss of a late entry whose nonce is unused, and which may so become valid again.
func (t *lateTracker) invalidateBatches() {
	t.batchMutex.Lock()
	defer t.batchMutex.Unlock()
	for _, batch := range t.batches {
		batch.isComplete = false
	}
}

// resetWaits gives a new leader the whole deadline.
func (m *Machine) resetWaits() {
	for e := range m.table.iterateEntries() {
		if e.submission != nil {
			e.submission.wait, e.submission.broadcastAt = 0, time.Time{}
		}
		if e.late != nil {
			*e.late = lateState{origin: e.late.origin, declaredAt: e.late.declaredAt}
		}
	}
	m.overrunCount = 0
	m.inclusionWait.Store(0)
}

// isLate takes an executable submission.
func (m *Machine) isLate(e *entry) bool {
	return e.submission.wait >= m.config.BlockInterval+proposalTimeout && (!m.isOrdered(e) || e.wasDeferred)
}

// buildLateBatches returns the messages for as many of due as the rate allows.
func (m *Machine) buildLateBatches(now time.Time, due []rankedEntry) [][]byte {
	if len(due) == 0 || now.Sub(m.late.broadcastAt) < lateBatchInterval || !m.isValidator(m.config.Self) {
		return nil
	}
	m.late.broadcastAt = now
	sortRanked(due)
	var items [][]byte
	for _, next := range due {
		if !m.late.sendLimiter.AllowN(now, computeWeight(next.entry.Raw)) {
			break
		}
		// The wait restarts, so that the batch is repeated only while the leader has no excuse.
		items, next.entry.submission.broadcastAt, next.entry.submission.wait = append(items, next.entry.Raw), now, 0
	}
	m.lateCount.Add(uint64(len(items)))
	return EncodeMessages(KindLate, items)
}

// broadcastLateBatch also passes message to this validator, which is a voter too. The caller must not hold the mutex.
func (m *Machine) broadcastLateBatch(message []byte) {
	for peer := range quorum.ValidatorIndex(m.config.Network.ValidatorSet.Size()) {
		if peer != m.config.Self {
			m.environment.Send(KindLate.getChannel(), peer, message)
		}
	}
	_ = m.ReceiveMessage(m.config.Self, message) // A transaction that has become invalid is not watched.
}

func (m *Machine) receiveLateBatch(from quorum.ValidatorIndex, message []byte, items [][]byte) error {
	limiter, weight := m.late.receiveLimiters[from], 0
	for _, raw := range items {
		weight += computeWeight(raw)
	}
	batch := &lateBatch{receivedAt: m.config.Now()}
	if !limiter.AllowN(batch.receivedAt, max(weight, int(limiter.Limit())/maxLateMessageRate, 1)) {
		return errLateRateExceeded
	}
	batch.digest = sha256.Sum256(message)
	err := m.admitBatch(items, &m.quotas.peers[from].late, func(e *entry) {
		e.markLate(from, batch.receivedAt)
		e.late.renewWatch(batch.receivedAt)
		batch.entries = append(batch.entries, e)
	})

	m.mutex.Lock()
	defer m.mutex.Unlock()
	batch.isComplete = err == nil && !slices.ContainsFunc(batch.entries, m.lacksLatePredecessor)
	m.late.batchMutex.Lock()
	defer m.late.batchMutex.Unlock()
	m.late.batches[batch.digest] = batch
	if len(batch.entries) > 0 {
		m.late.unreported = append(m.late.unreported, batch)
	}
	return err
}

// lacksLatePredecessor reports whether e has been dropped, or needs a nonce that this node lacks or might evict.
func (m *Machine) lacksLatePredecessor(e *entry) bool {
	return e.account == nil ||
		(e.nonce > e.account.nonce && !slices.ContainsFunc(m.table.listVariants(e.Sender, e.nonce-1), func(previous *entry) bool { return previous.late != nil || m.isOrdered(previous) }))
}

func (m *Machine) reportBatches(now time.Time) {
	t := m.late
	var digests [][]byte
	t.unreported = slices.DeleteFunc(t.unreported, func(batch *lateBatch) bool {
		batch.entries = slices.DeleteFunc(batch.entries, func(e *entry) bool { return e.account == nil || e.late == nil })
		if len(batch.entries) == 0 || now.Sub(batch.receivedAt) >= watchLifetime {
			return true
		}
		isDue := now.Sub(t.reportedAt) >= reportInterval && slices.ContainsFunc(batch.entries, func(e *entry) bool { return e.late.wait >= minReportedWait && !m.isOrdered(e) })
		if isDue {
			digests = append(digests, batch.digest[:])
		}
		return isDue
	})
	if len(digests) > 0 && len(m.forwarder.recipients) > 0 {
		t.reportedAt = now
		m.sendItems(m.forwarder.recipients[0].index, KindReport, digests)
	}
	t.batchMutex.Lock()
	defer t.batchMutex.Unlock()
	maps.DeleteFunc(t.batches, func(_ batchDigest, batch *lateBatch) bool { return now.Sub(batch.receivedAt) >= batchLifetime })
}

func (m *Machine) answerReport(from quorum.ValidatorIndex, digests [][]byte) {
	m.late.batchMutex.Lock()
	defer m.late.batchMutex.Unlock()
	m.sendItems(from, KindRequest, slices.DeleteFunc(digests, func(digest []byte) bool {
		batch := m.late.batches[batchDigest(digest)]
		return batch != nil && batch.isComplete
	}))
}

func (m *Machine) suspendBatches(from quorum.ValidatorIndex, digests [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.late.batchMutex.Lock()
	defer m.late.batchMutex.Unlock()
	now := m.config.Now()
	for _, digest := range digests {
		if batch := m.late.batches[batchDigest(digest)]; batch != nil && !batch.isRequested && m.forwarder.isLeader(from) {
			batch.isRequested = true
			for _, e := range batch.entries {
				state := e.late
				if state == nil {
					continue
				}
				if !state.isSuspended && state.relayedAt.Before(state.watchedSince) {
					state.wait = max(state.wait-requestAllowance, min(state.wait, sweepInterval))
				}
				state.isSuspended = now.Sub(state.relayedAt) >= watchLifetime
			}
		}
	}
}

// relayEntries draws an origin, and then one of its runs of suspended nonces, until the rate is used up. So
// Byzantine origins cannot displace an honest one, and the voters' samples differ.
func (m *Machine) relayEntries(now time.Time, runs [][]*entry) {
	if len(runs) == 0 || len(m.forwarder.recipients) == 0 || now.Sub(m.late.relayedAt) < reportInterval {
		return
	}
	m.late.relayedAt = now
	byOrigin := make([][][]*entry, m.config.Network.ValidatorSet.Size())
	for _, run := range runs {
		byOrigin[run[0].late.origin] = append(byOrigin[run[0].late.origin], run)
	}
	var items [][]byte
	for m.late.relayLimiter.TokensAt(now) >= 1 {
		if byOrigin = slices.DeleteFunc(byOrigin, func(runs [][]*entry) bool { return len(runs) == 0 }); len(byOrigin) == 0 {
			break
		}
		originIndex := m.late.random.IntN(len(byOrigin))
		runs := byOrigin[originIndex]
		runIndex := m.late.random.IntN(len(runs))
		for _, e := range runs[runIndex] {
			// A run may overdraw, because all voters must start with the same nonces of a hot sender.
			if m.late.relayLimiter.TokensAt(now) < -maxMessageItems {
				break
			}
			m.late.relayLimiter.ReserveN(now, computeWeight(e.Raw))
			items, e.late.isSuspended, e.late.relayedAt = append(items, e.Raw), false, now
			e.late.renewWatch(now)
		}
		runs[runIndex], byOrigin[originIndex] = runs[0], runs[1:]
	}
	m.sendItems(m.forwarder.recipients[0].index, KindRelayed, items)
}

// markRelayed lets the leader count the same wait as the voter that relayed e.
func (m *Machine) markRelayed(e *entry, voter quorum.ValidatorIndex) {
	now := m.config.Now()
	if e.markLate(voter, now); m.forwarder.isLeader(m.config.Self) {
		e.late.renewWatch(now)
	}
}
