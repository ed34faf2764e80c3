package fairshare

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// scheduler divides the time of its workers among clients, by fair queuing: a free worker goes to the waiting
// client that will have used the least time after its next request. It is safe for concurrent use.
type scheduler struct {
	mutex     sync.Mutex
	freeCount int
	total     flow
}

// flow is the queue of a connection, an address or a whole scheduler.
type flow struct {
	// The key of rank is usedTime plus estimate.
	rank
	// usedTime is the worker time that the flow has used, on the scale of its parent's virtualTime.
	usedTime time.Duration
	// estimate is the running time of the last request.
	estimate time.Duration
	// virtualTime is the least usedTime of a member that begins to wait now, so an absent one saves no credit.
	virtualTime time.Duration
	// members has the waiting addresses of a scheduler, or the waiting connections of an address.
	members ranking[*flow]
	// waiters has the waiting *worker values of a connection, in arrival order.
	waiters list.List
	// firstEstimate is the running time of the last member's first request. It is the estimate of a member
	// without isMeasured, so that reconnecting gains no priority.
	firstEstimate time.Duration
	isMeasured    bool
}

func (f *flow) admitMember(member *flow) {
	if member.position != 0 {
		return
	}
	if member.usedTime = max(member.usedTime, f.virtualTime); !member.isMeasured {
		member.estimate = f.firstEstimate
	}
}

func (f *flow) chargeMember(member *flow, duration time.Duration) {
	member.usedTime += duration
	f.members.updateMember(member, int64(member.usedTime+member.estimate), len(member.members)+member.waiters.Len() > 0)
}

// settleRequest replaces the charge that member paid in advance by duration.
func (f *flow) settleRequest(member *flow, charge, duration time.Duration) {
	if !member.isMeasured {
		f.firstEstimate = duration
	}
	member.estimate, member.isMeasured = duration, true
	f.chargeMember(member, duration-charge)
	// Without this step, a sequence of new members would keep virtualTime constant and starve the others.
	f.virtualTime += duration / time.Duration(2*len(f.members)+2)
}

// worker is the right to run one request.
type worker struct {
	scheduler           *scheduler
	address, connection *flow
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
	return s.newWorker(client).startRequest()
}

// acquireWorker is tryAcquireWorker, except that it waits until QueueTimeout or the end of ctx.
func (s *scheduler) acquireWorker(ctx context.Context, client *Client) *worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requested := s.newWorker(client)
	if s.freeCount > 0 {
		return requested.startRequest()
	}
	requested.granted = make(chan struct{})
	entry := requested.connection.waiters.PushBack(requested)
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

func (s *scheduler) newWorker(client *Client) *worker {
	address, connection := getAccount[flow](client.address, s), getAccount[flow](client.connection, s)
	address.admitMember(connection)
	s.total.admitMember(address)
	return &worker{scheduler: s, address: address, connection: connection}
}

func (w *worker) chargeTime(duration time.Duration) {
	w.address.chargeMember(w.connection, duration)
	w.scheduler.total.chargeMember(w.address, duration)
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

// endRequest charges the running time to the client, and passes the worker on.
func (w *worker) endRequest() {
	s := w.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount++
	duration := time.Since(w.startTime)
	w.address.settleRequest(w.connection, w.charge, duration)
	s.total.settleRequest(w.address, w.charge, duration)
	if len(s.total.members) > 0 {
		waiters := &s.total.members[0].members[0].waiters
		close(waiters.Remove(waiters.Front()).(*worker).startRequest().granted)
	}
}
