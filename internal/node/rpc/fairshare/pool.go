package fairshare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TimeSlice is the running time after which a task is long. An ordinary read takes under a millisecond.
	TimeSlice = 20 * time.Millisecond
	// trialSlice is the running time after which the first task of a connection yields to those of its queue that have not run.
	trialSlice = 1500 * time.Microsecond
	// maxAttempts allows for a short task whose thread was descheduled for a whole time slice.
	maxAttempts = 2
	// QueueTimeout bounds each wait for a worker.
	QueueTimeout = 5 * time.Second
)

var (
	// ErrQueueTimeout reports a task that got no worker.
	ErrQueueTimeout = fmt.Errorf("the request waited %v for a worker", QueueTimeout)

	errPreempted    = errors.New("the task exceeded its time slice")
	errTrialEnded   = errors.New("the task yielded to first tasks that have not run")
	errDeclaredLong = errors.New("the task declared itself long")
)

// Pool runs tasks on a fixed number of workers, of which long tasks get at most half. So a short task
// never waits for a long one to end, however many connections submit long ones. It is safe for concurrent use.
type Pool struct {
	workers, longPermits *scheduler
}

// NewPool returns a Pool with workerCount workers, which must be at least 2.
func NewPool(workerCount int) *Pool {
	// A worker pauses only for a time slice, so that short tasks continue. The permit pauses for a whole long task.
	return &Pool{
		workers:     &scheduler{freeCount: workerCount, maxPause: pauseFactor * TimeSlice},
		longPermits: &scheduler{freeCount: workerCount / 2, maxPause: QueueTimeout},
	}
}

// attempt is a run of a task that starts without a permit.
type attempt struct {
	pool   *Pool
	client *Client
	cancel context.CancelCauseFunc
	// once guards permit, which is nil unless the attempt became a long task.
	once   sync.Once
	permit *worker
	// isDeclaredLong is set by DeclareLong, also after another cause has canceled the attempt.
	isDeclaredLong atomic.Bool
}

type attemptKey struct{}

// RunTask runs task on a worker. If it becomes long while no permit is free, its context is canceled, and
// if it then fails, it runs again, finally as with RunLongTask. So a failed run must have no effects.
func (p *Pool) RunTask(ctx context.Context, client *Client, task func(context.Context) error) error {
	defer client.hasRunTask.Store(true)
	for index := range maxAttempts {
		err := p.runAttempt(ctx, client, index > 0, task)
		if errors.Is(err, errTrialEnded) {
			err = p.runAttempt(ctx, client, true, task)
		}
		if errors.Is(err, errDeclaredLong) {
			break
		}
		if !errors.Is(err, errPreempted) {
			return err
		}
	}
	return p.RunLongTask(ctx, client, task)
}

func (p *Pool) runAttempt(ctx context.Context, client *Client, isRetry bool, task func(context.Context) error) error {
	current := &attempt{pool: p, client: client}
	attemptCtx, cancel := context.WithCancelCause(context.WithValue(ctx, attemptKey{}, current))
	defer cancel(nil)
	current.cancel = cancel
	return p.workers.runTask(ctx, client, isRetry, func() error {
		defer current.releasePermit()
		if !isRetry && !client.hasRunTask.Load() {
			defer time.AfterFunc(trialSlice, func() { current.endTrial(getClass(ctx)) }).Stop()
		}
		defer time.AfterFunc(TimeSlice, func() { current.promoteOrCancel(errPreempted) }).Stop()
		err := task(attemptCtx)
		if err != nil && attemptCtx.Err() != nil && ctx.Err() == nil {
			if current.isDeclaredLong.Load() {
				return errDeclaredLong
			}
			return context.Cause(attemptCtx)
		}
		return err
	})
}

// RunLongTask runs task once, on a worker and with a permit.
func (p *Pool) RunLongTask(ctx context.Context, client *Client, task func(context.Context) error) error {
	defer client.hasRunTask.Store(true)
	return p.longPermits.runTask(ctx, client, false, func() error {
		return p.workers.runTask(ctx, client, false, func() error { return task(ctx) })
	})
}

// DeclareLong ends the time slice of the task whose context is ctx. A task calls it before long work that
// cannot be canceled, and must return its error.
func DeclareLong(ctx context.Context) error {
	if current, isAttempt := ctx.Value(attemptKey{}).(*attempt); isAttempt {
		current.isDeclaredLong.Store(true)
		current.promoteOrCancel(errDeclaredLong)
	}
	return ctx.Err()
}

func (a *attempt) promoteOrCancel(cause error) {
	a.once.Do(func() {
		if a.permit = a.pool.longPermits.tryAcquireWorker(a.client); a.permit == nil {
			a.cancel(cause)
		}
	})
}

// endTrial does not cancel an attempt that has a permit, because its work may not be cancelable.
func (a *attempt) endTrial(class string) {
	if a.pool.workers.hasUntriedRequest(a.client, class) {
		a.once.Do(func() { a.cancel(errTrialEnded) })
	}
}

func (a *attempt) releasePermit() {
	if a.once.Do(func() {}); a.permit != nil {
		a.permit.endRequest(false)
	}
}

func (s *scheduler) runTask(ctx context.Context, client *Client, isRetry bool, task func() error) (err error) {
	acquired := s.acquireWorker(ctx, client, 0, isRetry)
	if acquired == nil {
		return cmp.Or(context.Cause(ctx), ErrQueueTimeout)
	}
	defer func() { acquired.endRequest(errors.Is(err, errDeclaredLong)) }()
	return task()
}
