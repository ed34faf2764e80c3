package fairshare

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Quota divides a capacity among clients. It is safe for concurrent use.
//
// A lease that does not fit revokes others. They come from the address that holds most, if it holds more
// than the requester's address would, and otherwise from the requester's address. Within the address, leases
// that have been idle for the idle timeout go first, because a client can open any number of connections.
// Then the connection that holds most loses its newest lease, unless the requester would hold as much.
type Quota struct {
	capacity    int64
	idleTimeout time.Duration

	mutex sync.Mutex
	total holder
}

// holder is the usage of a connection, an address or a whole Quota.
type holder struct {
	rank
	amount int64
	// members has the addresses of a Quota or the connections of an address, the largest first.
	members ranking[*holder]
	// leases has the nonempty leases of a connection or the idle leases of an address, the oldest first.
	leases list.List
}

func (h *holder) addToMember(member *holder, amount int64) {
	member.amount += amount
	h.members.updateMember(member, -member.amount, member.amount > 0)
}

// findIdleLease returns the lease of the address h that has been idle longest, if that is at least timeout. It restarts the idle time
// of the leases that it finds in use, so it examines each once in timeout.
func (h *holder) findIdleLease(timeout time.Duration) *Lease {
	now := time.Now()
	for range h.leases.Len() {
		oldest := h.leases.Front().Value.(*Lease)
		if now.Sub(oldest.idleSince) < timeout {
			break
		}
		if oldest.useCount.Load() == 0 {
			return oldest
		}
		oldest.idleSince = now
		h.leases.MoveToBack(oldest.idleEntry)
	}
	return nil
}

// Lease is a part of a Quota. It is safe for concurrent use.
type Lease struct {
	quota    *Quota
	client   *Client
	onRevoke func()
	// useCount counts the calls of BeginUse without an EndUse.
	useCount atomic.Int32

	// The mutex of the quota guards these. The holders are nil until the lease first grows.
	address, connection *holder
	amount              int64
	isEnded             bool
	idleSince           time.Time
	entry, idleEntry    *list.Element
}

// NewQuota returns an unused Quota.
func NewQuota(capacity int64, idleTimeout time.Duration) *Quota {
	return &Quota{capacity: capacity, idleTimeout: idleTimeout}
}

// GetUsage returns the sum of all leases.
func (q *Quota) GetUsage() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.total.amount
}

// NewLease returns an empty lease. If it is revoked, its amount is free at once, and onRevoke must make
// the holder release the resource. onRevoke runs in the requester's goroutine and must not block.
func (q *Quota) NewLease(client *Client, onRevoke func()) *Lease {
	return &Lease{quota: q, client: client, onRevoke: onRevoke}
}

// Resize sets the amount of l. It returns false if the amount is not available or l has ended.
func (l *Lease) Resize(amount int64) bool {
	isResized, revoked := l.resizeAndRevoke(amount)
	for _, victim := range revoked {
		victim.onRevoke()
	}
	return isResized
}

func (l *Lease) resizeAndRevoke(amount int64) (isResized bool, revoked []*Lease) {
	q := l.quota
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if l.isEnded || amount > q.capacity {
		return false, nil
	}
	if l.address == nil {
		l.address, l.connection = getAccount[holder](l.client.address, q), getAccount[holder](l.client.connection, q)
	}
	for increase := amount - l.amount; q.total.amount+increase > q.capacity; {
		victim := l.selectVictim(increase)
		if victim == nil || victim == l {
			return false, revoked
		}
		victim.endLease()
		revoked = append(revoked, victim)
	}
	l.setAmount(amount)
	return true, revoked
}

func (l *Lease) selectVictim(increase int64) *Lease {
	address, requestedAmount := l.address, l.connection.amount+increase
	if largest := l.quota.total.members[0]; largest.amount > address.amount+increase {
		address, requestedAmount = largest, 0
	}
	if idle := address.findIdleLease(l.quota.idleTimeout); idle != nil {
		return idle
	}
	if len(address.members) > 0 && address.members[0].amount > requestedAmount {
		return address.members[0].leases.Back().Value.(*Lease)
	}
	return nil
}

func (l *Lease) setAmount(amount int64) {
	increase := amount - l.amount
	switch {
	case increase == 0:
		return
	case l.amount == 0:
		l.entry = l.connection.leases.PushBack(l)
	case amount == 0:
		l.connection.leases.Remove(l.entry)
		l.clearIdle()
	}
	l.amount = amount
	l.address.addToMember(l.connection, increase)
	l.quota.total.addToMember(l.address, increase)
	l.quota.total.amount += increase
}

// Transfer makes client the holder of l, and stops its idle time.
func (l *Lease) Transfer(client *Client) {
	q := l.quota
	q.mutex.Lock()
	defer q.mutex.Unlock()
	amount := l.amount
	l.setAmount(0)
	l.client, l.address, l.connection = client, getAccount[holder](client.address, q), getAccount[holder](client.connection, q)
	l.setAmount(amount)
}

// SetIdle restarts or stops the idle time of l. An empty lease is never idle.
func (l *Lease) SetIdle(isIdle bool) {
	l.quota.mutex.Lock()
	defer l.quota.mutex.Unlock()
	l.clearIdle()
	if isIdle && l.amount > 0 {
		l.idleSince, l.idleEntry = time.Now(), l.address.leases.PushBack(l)
	}
}

// BeginUse keeps l from being revoked as idle until the matching EndUse.
func (l *Lease) BeginUse() { l.useCount.Add(1) }

// EndUse ends one BeginUse.
func (l *Lease) EndUse() { l.useCount.Add(-1) }

func (l *Lease) clearIdle() {
	if l.idleEntry != nil {
		l.address.leases.Remove(l.idleEntry)
		l.idleEntry = nil
	}
}

// Release ends l. It may be called again, and after a revocation.
func (l *Lease) Release() {
	l.quota.mutex.Lock()
	defer l.quota.mutex.Unlock()
	l.endLease()
}

func (l *Lease) endLease() {
	l.setAmount(0)
	l.isEnded = true
}
