package load

import "sync"

// nonceTable holds the next nonce of each account index. It is safe for concurrent use.
type nonceTable struct {
	mutex sync.Mutex
	next  map[int]uint64
}

func (t *nonceTable) peekNonce(account int) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.next[account]
}

func (t *nonceTable) takeNonce(account int) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.next[account]++
	return t.next[account] - 1
}

// releaseNonce makes nonce the next one again. It returns false if a later nonce is in use.
func (t *nonceTable) releaseNonce(account int, nonce uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.next[account] != nonce+1 {
		return false
	}
	t.next[account] = nonce
	return true
}
