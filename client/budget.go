package client

import (
	"sync/atomic"
	"time"
)

// The types of this file take no lock, because every send of a MultiClient uses them.

// tokenBucket holds up to maxBalance units, of which a token costs tokenCost and a receipt earns one.
type tokenBucket struct {
	tokenCost, maxBalance int64
	balance               atomic.Int64
}

func newTokenBucket(receiptsPerToken, initialTokens, maxTokens int64) *tokenBucket {
	b := &tokenBucket{tokenCost: receiptsPerToken, maxBalance: maxTokens * receiptsPerToken}
	b.balance.Store(initialTokens * receiptsPerToken)
	return b
}

func (b *tokenBucket) addReceipt() { b.changeBalance(1) }

func (b *tokenBucket) takeToken() (isTaken bool) { return b.changeBalance(-b.tokenCost) }

// changeBalance does nothing if the balance would leave its range.
func (b *tokenBucket) changeBalance(change int64) (isChanged bool) {
	for {
		balance := b.balance.Load()
		if balance+change < 0 || balance+change > b.maxBalance {
			return false
		}
		if b.balance.CompareAndSwap(balance, balance+change) {
			return true
		}
	}
}

// latestTime is a time that only advances. Its zero value precedes every time.
type latestTime struct{ value atomic.Pointer[time.Time] }

func (l *latestTime) isAfter(other time.Time) bool {
	current := l.value.Load()
	return current != nil && current.After(other)
}

// advanceTo stores next if that is at least minStep after the current time.
func (l *latestTime) advanceTo(next time.Time, minStep time.Duration) (isAdvanced bool) {
	for {
		current := l.value.Load()
		if current != nil && next.Sub(*current) < minStep {
			return false
		}
		if l.value.CompareAndSwap(current, new(next)) {
			return true
		}
	}
}
