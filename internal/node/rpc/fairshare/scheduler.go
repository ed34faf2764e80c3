package fairshare

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// scheduler divides the time of its workers among clients, by fair queuing: a free worker goes to the waiting
// client that will have used the least time after its next request. It is safe for concurrent use.
//
// A connection has no history at its first request, and costs a client nothing. So the first requests from an
// address count as another address, with one queue for each class. Each serves the newest first: a burst then delays
// no later request. A retry goes last, so a flood delays a short request only by a trialSlice for each of its own.
type scheduler struct {
	mutex     sync.Mutex
	freeCount int
	total     flow
	// shouldYield is nil unless Pool.SetYieldCondition was called.
	shouldYield func() bool
	maxPause    time.Duration
	// pendingPause is the time, in nanoseconds, for which no worker has paused yet.
	pendingPause atomic.Int64
}

// flow is the queue of a connection, an address or a whole scheduler.
type flow struct {
	// The key of rank is the sum of usedTime, prepaidTime and estimate.
	rank
	// usedTime is the worker time that the flow has used, on the scale of its parent's virtualTime.
	usedTime time.Duration
	// prepaidTime is the estimated time of the running requests. It never advances a virtualTime.
	prepaidTime time.Duration
	// estimate is the running time of the last request.
	estimate time.Duration
	// virtualTime is the least usedTime of a member that begins to wait now, so an absent one saves no credit.
	virtualTime time.Duration
	// members has the waiting addresses of a scheduler, or the waiting connections of an address.
	members ranking[*flow]
	// waiters has the waiting *worker values of a connection, in the order of service.
	waiters list.List
}

func (f *flow) admitMember(member *flow) {
	if member.position == 0 {
		member.usedTime = max(member.usedTime, f.virtualTime)
	}
}

func (f *flow) chargeMember(member *flow, duration time.Duration) {
	member.prepaidTime += duration
	f.members.updateMember(member, int64(member.usedTime+member.prepaidTime+member.estimate), len(member.members)+member.waiters.Len() > 0)
}

// settleRequest replaces the charge that member paid in advance by duration.
func (f *flow) settleRequest(member *flow, charge, duration time.Duration) {
	member.estimate = duration
	member.usedTime += duration
	f.chargeMember(member, -charge)
	// Without this step, a sequence of new members would keep virtualTime constant and starve the others.
	f.virtualTime += duration / time.Duration(2*len(f.members)+2)
}

// addressFlows is the state of one address.
type addressFlows struct {
	knownConnections, newConnections flow
	// firstRequestsByClass has the members of newConnections. It is cleared when none of them waits.
	firstRequestsByClass map[string]*flow
}

type classKey struct{}

// WithClass returns a context for tasks whose cost resembles that of others of class. There must be few classes.
func WithClass(ctx context.Context, class string) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

func getClass(ctx context.Context) string {
	class, _ := ctx.Value(classKey{}).(string)
	return class
}

func (a *addressFlows) getFirstRequests(class string) *flow {
	if a.firstRequestsByClass == nil {
		a.firstRequestsByClass = make(map[string]*flow)
	}
	if a.firstRequestsByClass[class] == nil {
		a.firstRequestsByClass[class] = new(flow)
	}
	return a.firstRequestsByClass[class]
}

// worker is the right to run one request.
type worker struct {
	scheduler           *scheduler
	flows               *addressFlows
	address, connection *flow
	isFirst, isRetry    bool
	granted             chan struct{}
	startTime           time.Time
	// charge is paid at the start, so that one client does not receive every worker that becomes free.
	charge time.Duration
}

// tryAcquireWorker returns a free worker, or nil. The caller must call its endRequest.
func (s *scheduler) tryAcquireWorker(client *Client) *worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount == 0 {
		return nil
	}
	return s.newWorker(client, "", 0).startRequest()
}

// acquireWorker is tryAcquireWorker, except that it waits until QueueTimeout or the end of ctx.
// knownCost is zero unless the cost of the request is known, which then needs no history.
func (s *scheduler) acquireWorker(ctx context.Context, client *Client, knownCost time.Duration, isRetry bool) *worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requested := s.newWorker(client, getClass(ctx), knownCost)
	requested.isRetry = isRetry
	if s.freeCount > 0 {
		return requested.startRequest()
	}
	requested.granted = make(chan struct{})
	entry := requested.connection.waiters.PushBack(requested)
	if requested.isFirst && !isRetry {
		requested.connection.waiters.MoveToFront(entry)
	}
	requested.chargeTime(0)
	s.mutex.Unlock()
	select {
	case <-requested.granted:
	case <-ctx.Done():
	case <-time.After(QueueTimeout):
	}
	s.mutex.Lock()
	if requested.startTime.IsZero() {
		requested.connection.waiters.Remove(entry)
		requested.chargeTime(0)
		return nil
	}
	return requested
}

// hasUntriedRequest reports whether a first request of class, from the address of client, waits and is no retry.
func (s *scheduler) hasUntriedRequest(client *Client, class string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := getAccount[addressFlows](client.address, s).firstRequestsByClass[class]
	return queue != nil && queue.waiters.Len() > 0 && !queue.waiters.Front().Value.(*worker).isRetry
}

func (s *scheduler) hasFreeWorker() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeCount > 0
}

func (s *scheduler) newWorker(client *Client, class string, knownCost time.Duration) *worker {
	flows := getAccount[addressFlows](client.address, s)
	address, connection := &flows.knownConnections, getAccount[flow](client.connection, s)
	if knownCost > 0 {
		address.estimate, connection.estimate = knownCost, knownCost
	} else if !client.hasRunTask.Load() {
		address, connection = &flows.newConnections, flows.getFirstRequests(class)
	}
	address.admitMember(connection)
	s.total.admitMember(address)
	return &worker{scheduler: s, flows: flows, address: address, connection: connection, isFirst: address == &flows.newConnections}
}

func (w *worker) chargeTime(duration time.Duration) {
	w.address.chargeMember(w.connection, duration)
	w.scheduler.total.chargeMember(w.address, duration)
	if len(w.flows.newConnections.members) == 0 {
		w.flows.firstRequestsByClass = nil
	}
}

func (w *worker) startRequest() *worker {
	s := w.scheduler
	s.freeCount--
	s.total.virtualTime = max(s.total.virtualTime, w.address.usedTime)
	w.address.virtualTime = max(w.address.virtualTime, w.connection.usedTime)
	w.startTime, w.charge = time.Now(), w.connection.estimate
	w.chargeTime(w.charge)
	return w
}

// releaseWorker charges duration to the client, and passes the worker on.
func (w *worker) releaseWorker(duration time.Duration) {
	s := w.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount++
	w.address.settleRequest(w.connection, w.charge, duration)
	s.total.settleRequest(w.address, w.charge, duration)
	if len(s.total.members) > 0 {
		waiters := &s.total.members[0].members[0].waiters
		close(waiters.Remove(waiters.Front()).(*worker).startRequest().granted)
	}
}
