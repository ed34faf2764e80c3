package load

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// Clock converts between times and the offsets of a scenario.
type Clock struct {
	// Start is the time at offset 0: the end of the warm-up.
	Start time.Time
}

// GetOffset returns the offset of the current time.
func (c Clock) GetOffset() time.Duration { return time.Since(c.Start) }

// WaitUntil sleeps until offset. It returns false if ctx has ended.
func (c Clock) WaitUntil(ctx context.Context, offset time.Duration) bool {
	return concurrency.Sleep(ctx, offset-c.GetOffset())
}
