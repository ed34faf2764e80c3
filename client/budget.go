package client

import (
	"sync/atomic"
	"time"
)

// The types of this file take no lock, because every send of a MultiClient uses them.

// hedgeBudget counts the receipts that hedges have yet to be paid with. Its zero value is full.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) addReceipt() { b.changeDebt(-1) }

func (b *hedgeBudget) takeToken() (isTaken bool) { return b.changeDebt(receiptsPerHedge) }

// changeDebt does nothing if the debt would leave its range.
func (b *hedgeBudget) changeDebt(change int64) (isChanged bool) {
	for {
		debt := b.debt.Load()
		if debt+change < 0 || debt+change > maxHedgeTokens*receiptsPerHedge {
			return false
		}
		if b.debt.CompareAndSwap(debt, debt+change) {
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
