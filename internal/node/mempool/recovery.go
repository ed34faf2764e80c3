package mempool

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
)

const (
	// While blocks are full, the queue holds what it serves in maxRecoveryDelay. After a backlog, that time is maxQueueAge.
	maxRecoveryDelay    = 250 * time.Millisecond
	maxQueuedRecoveries = 4096
	// After an outage, clients move their waiting transactions between nodes. The queue takes such a burst in full for maxBurstDuration.
	maxBurstDuration = 3 * maxQueueAge
	// The backlog of an outage is no sign of an overload, and the clients of failed nodes have moved to the others. So the pacer's
	// lowest rate is then outageRateFactor times as high, unless the queue has refused within maxBurstDuration.
	outageRateFactor = 2
	// backlogPollInterval is the period at which submissions that yield to execution check whether they may continue.
	backlogPollInterval = 10 * time.Millisecond
)

var (
	errRecoveryQueueFull = fmt.Errorf("%w: too many transactions wait for validation, and this client exceeds its share of them; raise maxPriorityFeePerGas or retry later", ErrOverloaded)
	errClientCanceled    = fmt.Errorf("%w: the request ended while the transaction waited for validation", ErrOverloaded)
)

// Load is what a RecoveryQueue reads of the chain. No method may block.
type Load interface {
	// IsCongested reports whether a recent block was full.
	IsCongested() bool
	// HasBacklog reports whether finalized transactions wait for the execution of earlier ones.
	HasBacklog() bool
	// FollowsOutage reports whether a recent change of leader has left old transactions, without a sign of an overload.
	FollowsOutage() bool
}

// RecoverySettings has the limits and the clock of a RecoveryQueue.
type RecoverySettings struct {
	WorkerCount, MaxLength int
	// MinRate is the number of recoveries a second that continue in any backlog.
	MinRate  float64
	Now      func() time.Time
	RunAfter func(delay time.Duration, call func())
}

// NewRecoverySettings returns those of a node, which recovers senders on at most half of coreCount.
func NewRecoverySettings(coreCount int) RecoverySettings {
	return RecoverySettings{
		WorkerCount: max(coreCount/2, 1), MaxLength: maxQueuedRecoveries, MinRate: float64(minPacedRate * coreCount),
		Now: time.Now, RunAfter: func(delay time.Duration, call func()) { time.AfterFunc(delay, call) },
	}
}

// RecoveryQueue holds the submissions that wait for sender recovery, which is the first costly step of a transaction. It is
// safe for concurrent use.
//
// Go has no priorities, so the queue gives execution its CPU time first: a pacer slows it down during a backlog.
// The excess of an overload then waits here, where it costs least. Like a block, the queue serves half by tip and half to
// clients in turn. Tips are not yet known to be funded, so they do not count for a client with more than twice an equal share
// of the queue. It refuses only the clients with the largest shares, and then the lowest tip of those.
type RecoveryQueue struct {
	settings RecoverySettings
	load     Load

	mutex           sync.Mutex
	freeWorkerCount int
	pacer           pacer
	isPollScheduled bool
	// byTip has the waiters with the best one last, and byTurn has them by client.
	byTip        []*recovery
	byTurn       turnQueue
	lastSequence uint64
	isTurnNext   bool
	// busySince is the last time that the queue was empty, and refusedAt the last time that it was full.
	busySince, refusedAt time.Time
}

// recovery is a submission in a RecoveryQueue.
type recovery struct {
	tip      int64
	sequence uint64
	turn     turnEntry
	// isComplete is set once complete has been called.
	isComplete bool
	complete   func(refusal error)
}

func compareRecoveries(a, b *recovery) int {
	return cmp.Or(cmp.Compare(a.tip, b.tip), cmp.Compare(b.sequence, a.sequence))
}

// NewRecoveryQueue returns an empty queue.
func NewRecoveryQueue(settings RecoverySettings, load Load) *RecoveryQueue {
	return &RecoveryQueue{settings: settings, load: load, freeWorkerCount: settings.WorkerCount}
}

// WrapDecoder returns an Environment.DecodeSubmitted that waits for a worker before it calls decode.
func (q *RecoveryQueue) WrapDecoder(decode func(raw []byte) (*execution.Transaction, error)) func(Client, []byte, int64) (*execution.Transaction, error) {
	return func(client Client, raw []byte, tip int64) (_ *execution.Transaction, err error) {
		result := make(chan error, 1)
		waiter := q.enterQueue(client, tip, func(refusal error) { result <- refusal })
		select {
		case err = <-result:
		case <-client.Canceled:
			q.cancelWaiter(waiter)
			err = <-result
		}
		if err != nil {
			return nil, err
		}
		defer q.ReleaseWorker()
		return decode(raw)
	}
}

// RequestWorker does not block. The queue calls complete once, under its mutex and perhaps at once. After a call without a
// refusal, the caller must call ReleaseWorker.
func (q *RecoveryQueue) RequestWorker(client Client, tip int64, complete func(refusal error)) {
	q.enterQueue(client, tip, complete)
}

// enterQueue returns nil if the caller has got a worker at once.
func (q *RecoveryQueue) enterQueue(client Client, tip int64, complete func(refusal error)) *recovery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.byTip) == 0 {
		if q.acquireWorker() {
			complete(nil)
			return nil
		}
		q.busySince = q.settings.Now()
	}
	q.lastSequence++
	waiter := &recovery{tip: tip, sequence: q.lastSequence, complete: complete}
	waiter.turn = q.byTurn.addValue(client, waiter)
	index, _ := slices.BinarySearchFunc(q.byTip, waiter, compareRecoveries)
	q.byTip = slices.Insert(q.byTip, index, waiter)
	// Refusing one more than arrives shortens the queue, but only as fast as the overload continues.
	for range min(len(q.byTip)-q.computeCapacity(), 2) {
		q.completeWaiter(q.byTip[slices.IndexFunc(q.byTip, func(other *recovery) bool { return other.turn.isAmongLargest() })], errRecoveryQueueFull)
		q.refusedAt = q.settings.Now()
	}
	return waiter
}

// computeCapacity never limits the delay of a burst that finds the queue empty, or of a machine that only stalls.
func (q *RecoveryQueue) computeCapacity() int {
	busyTime := q.settings.Now().Sub(q.busySince)
	if q.load.FollowsOutage() && busyTime <= maxBurstDuration {
		return q.settings.MaxLength
	}
	maxDelay, isCongested := maxQueueAge, q.load.IsCongested()
	if isCongested {
		maxDelay = maxRecoveryDelay
	}
	if (isCongested || q.pacer.backlogAt.After(q.busySince)) && busyTime > maxDelay {
		return min(int(max(q.pacer.getRate()*maxDelay.Seconds(), q.pacer.minRate)), q.settings.MaxLength)
	}
	return q.settings.MaxLength
}

// acquireWorker schedules a poll if only the pacer keeps it from succeeding.
func (q *RecoveryQueue) acquireWorker() (isAcquired bool) {
	if q.freeWorkerCount == 0 {
		return false
	}
	now := q.settings.Now()
	if q.pacer.minRate = q.settings.MinRate; q.load.FollowsOutage() && now.Sub(q.refusedAt) > maxBurstDuration {
		q.pacer.minRate *= outageRateFactor
	}
	if q.pacer.takeToken(now, q.load.HasBacklog()) {
		q.freeWorkerCount--
		return true
	}
	if !q.isPollScheduled {
		q.isPollScheduled = true
		q.settings.RunAfter(backlogPollInterval, q.pollBacklog)
	}
	return false
}

func (q *RecoveryQueue) pollBacklog() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isPollScheduled = false
	q.startWaiters()
}

// ReleaseWorker follows a sender recovery.
func (q *RecoveryQueue) ReleaseWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeWorkerCount++
	q.startWaiters()
}

func (q *RecoveryQueue) startWaiters() {
	for len(q.byTip) > 0 && q.acquireWorker() {
		q.completeWaiter(q.selectWaiter(), nil)
		q.isTurnNext = !q.isTurnNext
	}
}

func (q *RecoveryQueue) selectWaiter() *recovery {
	if q.isTurnNext {
		return q.byTurn.advanceTurn().(*recovery)
	}
	index := len(q.byTip) - 1
	for q.byTip[index].turn.exceedsDoubleShare() {
		index--
	}
	return q.byTip[index]
}

func (q *RecoveryQueue) cancelWaiter(waiter *recovery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiter != nil && !waiter.isComplete {
		q.completeWaiter(waiter, errClientCanceled)
	}
}

func (q *RecoveryQueue) completeWaiter(waiter *recovery, result error) {
	index, _ := slices.BinarySearchFunc(q.byTip, waiter, compareRecoveries)
	q.byTip = slices.Delete(q.byTip, index, index+1)
	waiter.turn.removeValue()
	waiter.isComplete = true
	waiter.complete(result)
}
