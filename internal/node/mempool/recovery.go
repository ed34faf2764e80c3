package mempool

import (
	"fmt"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
)

const (
	maxRecoveryDelay    = 250 * time.Millisecond
	maxQueuedRecoveries = 4096
)

var errRecoveryQueueFull = fmt.Errorf("%w: too many transactions wait for validation, and this client exceeds its share of them; retry later", ErrOverloaded)

// RecoveryQueue bounds the submissions that wait for sender recovery by their number. While blocks are full it also bounds the
// delay that those with at least a submission's tip cause. Tips are not yet known to be funded, so it refuses no client within
// its equal share. It is safe for concurrent use.
type RecoveryQueue struct {
	decode      func(raw []byte) (*execution.Transaction, error)
	getTime     func() time.Time
	isCongested func() bool

	mutex         sync.Mutex
	count         int
	countByTip    map[int64]int
	countByClient clientTally
	// serviceTime is the mean time for each result, and progressAt the time of the last one.
	serviceTime time.Duration
	// busySince is the last time that the queue was empty.
	progressAt, busySince time.Time
}

// recovery is a submission in a RecoveryQueue.
type recovery struct {
	client Client
	tip    int64
}

// NewRecoveryQueue returns a queue in front of decode, which blocks while all of its workers are busy.
// isCongested is Pool.IsCongested.
func NewRecoveryQueue(getTime func() time.Time, isCongested func() bool, decode func(raw []byte) (*execution.Transaction, error)) *RecoveryQueue {
	return &RecoveryQueue{getTime: getTime, isCongested: isCongested, decode: decode, countByTip: make(map[int64]int)}
}

// DecodeSubmitted implements Environment.DecodeSubmitted.
func (q *RecoveryQueue) DecodeSubmitted(client Client, raw []byte, tip int64) (*execution.Transaction, error) {
	queued := recovery{client, tip}
	if !q.enterQueue(queued) {
		return nil, errRecoveryQueueFull
	}
	defer q.leaveQueue(queued)
	return q.decode(raw)
}

// enterQueue admits a burst that finds the queue empty, whatever its delay.
func (q *RecoveryQueue) enterQueue(queued recovery) (isAdmitted bool) {
	isCongested := q.isCongested()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	if q.count == 0 {
		q.progressAt, q.busySince = now, now
	}
	isFull, capacity := q.count >= maxQueuedRecoveries, maxQueuedRecoveries
	if isCongested {
		isFull = isFull || now.Sub(q.busySince) > maxRecoveryDelay && q.exceedsDelay(queued.tip)
		capacity = min(int(maxRecoveryDelay/max(q.serviceTime, 1)), capacity)
	}
	q.addCount(queued, 1)
	if isFull && !q.countByClient.isWithinShare(queued.client, capacity) {
		q.addCount(queued, -1)
		return false
	}
	return true
}

func (q *RecoveryQueue) addCount(queued recovery, count int) {
	q.count += count
	q.countByClient.addAmount(queued.client, count)
	if q.countByTip[queued.tip] += count; q.countByTip[queued.tip] == 0 {
		delete(q.countByTip, queued.tip)
	}
}

func (q *RecoveryQueue) exceedsDelay(tip int64) bool {
	aheadCount := 0
	for queuedTip, count := range q.countByTip {
		if queuedTip >= tip {
			aheadCount += count
		}
	}
	return time.Duration(aheadCount)*q.serviceTime > maxRecoveryDelay
}

func (q *RecoveryQueue) leaveQueue(queued recovery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	// The time constant spans several time slices of the scheduler.
	q.serviceTime += (now.Sub(q.progressAt) - q.serviceTime) / (maxQueuedRecoveries / 8)
	q.progressAt = now
	q.addCount(queued, -1)
}
