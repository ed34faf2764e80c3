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

type (
	decodeFunc        = func(raw []byte) (*execution.Transaction, error)
	submissionDecoder = func(raw []byte, tip int64) (*execution.Transaction, error)
)

// coreLimit runs calls on at most half of the cores. Callers are served in order of arrival, so peers take turns.
type coreLimit chan struct{}

func newCoreLimit() coreLimit { return make(coreLimit, max(process.CountCores()/2, 1)) }

func (l coreLimit) runCall(call func()) {
	l <- struct{}{}
	defer func() { <-l }()
	call()
}

// recoveryQueue applies the admission rule to the submissions that wait for sender recovery. Their tips are not yet known to be
// funded, so it refuses no client within its equal share. It is safe for concurrent use.
type recoveryQueue struct {
	decode  decodeFunc
	getTime func() time.Time

	mutex         sync.Mutex
	count         int
	countByTip    map[int64]int
	countByClient clientTally
	// serviceTime is the mean time for each result, and progressAt the time of the last one.
	serviceTime time.Duration
	// busySince is the last time that the queue was empty.
	progressAt, busySince time.Time
}

// recovery is a submission in a recoveryQueue.
type recovery struct {
	client Client
	tip    int64
}

func (q *recoveryQueue) decodeSubmission(raw []byte, tip int64) (*execution.Transaction, error) {
	return q.bindClient(Client{})(raw, tip)
}

// bindClient returns decodeSubmission for the submissions of client.
func (q *recoveryQueue) bindClient(client Client) submissionDecoder {
	return func(raw []byte, tip int64) (*execution.Transaction, error) {
		queued := recovery{client, tip}
		if !q.enterQueue(queued) {
			return nil, errRecoveryQueueFull
		}
		defer q.leaveQueue(queued)
		return q.decode(raw)
	}
}

// enterQueue admits a burst that finds the queue empty, whatever its delay.
func (q *recoveryQueue) enterQueue(queued recovery) (isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	if q.count == 0 {
		q.progressAt, q.busySince = now, now
	}
	isFull := q.count >= maxQueuedRecoveries || (now.Sub(q.busySince) > maxRecoveryDelay && q.exceedsDelay(queued.tip))
	q.addCount(queued, 1)
	if isFull && !q.countByClient.isWithinShare(queued.client, min(int(maxRecoveryDelay/max(q.serviceTime, 1)), maxQueuedRecoveries)) {
		q.addCount(queued, -1)
		return false
	}
	return true
}

func (q *recoveryQueue) addCount(queued recovery, count int) {
	q.count += count
	q.countByClient.addAmount(queued.client, count)
	if q.countByTip[queued.tip] += count; q.countByTip[queued.tip] == 0 {
		delete(q.countByTip, queued.tip)
	}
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

func (q *recoveryQueue) leaveQueue(queued recovery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	q.serviceTime += (now.Sub(q.progressAt) - q.serviceTime) / serviceSampleCount
	q.progressAt = now
	q.addCount(queued, -1)
}
