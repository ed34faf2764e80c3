package liquidator

import (
	"time"

	"github.com/pinchain/pinchain/internal/lend"
)

// ShortenSweep must precede the first round. It returns the number of positions that each later round reads.
func (l *Liquidator) ShortenSweep() int {
	l.book = newBook(l.Client)
	l.book.sweepPageCount = readerCount
	return readerCount * lend.PositionPageLength
}

// ExpireHead makes the last new block older than maxHeadAge.
func (l *Liquidator) ExpireHead() { l.headTime = l.headTime.Add(-2 * maxHeadAge) }

// ShortenEventTimeout must follow the first round.
func (l *Liquidator) ShortenEventTimeout() { l.book.eventTimeout = time.Millisecond }

// SetEvictionTime takes a positive duration.
func (l *Liquidator) SetEvictionTime(duration time.Duration) { l.evictionTime = duration }
