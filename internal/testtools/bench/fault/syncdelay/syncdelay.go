// Package syncdelay delays the fsync and fdatasync calls of child processes, as a slow disk does.
//
// It uses seccomp user notifications, which need Linux 5.8 but no privileges, and works with any binary.
package syncdelay

import (
	"sync/atomic"
	"time"
)

// Delayer controls the processes that it has started. Its zero value delays nothing. It is safe for concurrent use.
type Delayer struct {
	delay, delayedCount atomic.Int64
}

// SetDelay applies to the calls that begin afterwards. Concurrent calls wait concurrently.
func (d *Delayer) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

// CountDelayedSyncs returns the number of calls that the kernel has resumed after a nonzero delay.
func (d *Delayer) CountDelayedSyncs() int { return int(d.delayedCount.Load()) }
