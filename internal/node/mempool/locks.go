package mempool

import "sync"

// gatedMutex locks the pool's mutex for one kind of input. Go serves the waiters of a contended mutex in order of arrival, so
// consensus would wait for every queued request. Requests therefore queue at gate, and only one at a time competes for the mutex.
type gatedMutex struct {
	gate  sync.Mutex
	mutex *sync.Mutex
}

func (m *gatedMutex) Lock() {
	m.gate.Lock()
	m.mutex.Lock()
}

func (m *gatedMutex) Unlock() {
	m.mutex.Unlock()
	m.gate.Unlock()
}

// poolLocks is the way in which one kind of caller locks Pool.headMutex and Pool.mutex.
type poolLocks struct{ head, table sync.Locker }

func (p *Pool) newGatedLocks() poolLocks {
	return poolLocks{head: &gatedMutex{mutex: &p.headMutex}, table: &gatedMutex{mutex: &p.mutex}}
}
