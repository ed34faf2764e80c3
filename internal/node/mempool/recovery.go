package mempool

import (
	"fmt"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	maxRecoveryDelay    = maxQueueDelay / 4
	maxQueuedRecoveries = 4096
	// serviceSampleCount is the time constant of recoveryQueue.serviceTime. It spans several time slices of the scheduler.
	serviceSampleCount = 512
)

var errRecoveryQueueFull = fmt.Errorf("%w: the transactions that go first need over %s for validation; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxRecoveryDelay)

type decodeFunc = func(raw []byte) (*execution.Transaction, error)

// coreLimit runs calls on at most half of the cores. Callers are served in order of arrival, so peers take turns.
type coreLimit chan struct{}

func newCoreLimit() coreLimit { return make(coreLimit, max(process.CountCores()/2, 1)) }

func (l coreLimit) runCall(call func()) {
	l <- struct{}{}
	defer func() { <-l }()
	call()
}

// recoveryQueue applies the admission rule to the submissions that wait for sender recovery. It is safe for concurrent use.
type recoveryQueue struct {
	decode  decodeFunc
	getTime func() time.Time

	mutex      sync.Mutex
	count      int
	countByTip map[int64]int
	// serviceTime is the mean time between two results, and progressAt the time of the last one.
	serviceTime time.Duration
	// busySince is the last time that the queue was empty.
	progressAt, busySince time.Time
}

func (q *recoveryQueue) decodeSubmission(raw []byte, tip int64) (*execution.Transaction, error) {
	if !q.enterQueue(tip) {
		return nil, errRecoveryQueueFull
	}
	defer q.leaveQueue(tip)
	return q.decode(raw)
}

// enterQueue admits a burst that finds the queue empty, whatever its delay.
func (q *recoveryQueue) enterQueue(tip int64) (isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	if q.count == 0 {
		q.progressAt, q.busySince = now, now
	}
	if q.count >= maxQueuedRecoveries || (now.Sub(q.busySince) > maxRecoveryDelay && q.exceedsDelay(tip)) {
		return false
	}
	q.count++
	q.countByTip[tip]++
	return true
}

func (q *recoveryQueue) exceedsDelay(tip int64) bool {
	aheadCount := 0
	for queuedTip, count := range q.countByTip {
		if queuedTip >= tip {
			aheadCount += count
		}
	}
	return time.Duration(aheadCount)*q.serviceTime > maxRecoveryDelay
}

func (q *recoveryQueue) leaveQueue(tip int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	q.serviceTime += (now.Sub(q.progressAt) - q.serviceTime) / serviceSampleCount
	q.progressAt = now
	q.count--
	if q.countByTip[tip]--; q.countByTip[tip] == 0 {
		delete(q.countByTip, tip)
	}
}
