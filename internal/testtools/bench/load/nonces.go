package load

import (
	"slices"
	"sync"
)

// nonceTable holds the next nonce of each account index. It is safe for concurrent use.
type nonceTable struct {
	mutex sync.Mutex
	next  map[int]uint64
	// gaps has the unused nonces below next, in ascending order.
	gaps map[int][]uint64
}

func (t *nonceTable) peekNonce(account int) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.next[account]
}

func (t *nonceTable) takeNonce(account int) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if gaps := t.gaps[account]; len(gaps) > 0 {
		t.gaps[account] = gaps[1:]
		return gaps[0]
	}
	t.next[account]++
	return t.next[account] - 1
}

func (t *nonceTable) hasGapBelow(account int, nonce uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.gaps[account]) > 0 && t.gaps[account][0] < nonce
}

// releaseNonce lets takeNonce return nonce again. If a later nonce is in use, that leaves a gap: it
// then returns false and does nothing, unless allowsGap.
func (t *nonceTable) releaseNonce(account int, nonce uint64, allowsGap bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.next[account] == nonce+1:
		t.next[account] = nonce
	case allowsGap:
		index, _ := slices.BinarySearch(t.gaps[account], nonce)
		t.gaps[account] = slices.Insert(t.gaps[account], index, nonce)
	default:
		return false
	}
	return true
}
