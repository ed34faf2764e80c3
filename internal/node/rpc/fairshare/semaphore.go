package fairshare

import "context"

// Semaphore bounds the number of concurrent tasks, which may block. Each task that ends wakes one waiter,
// in the order of a Pool. It is safe for concurrent use.
type Semaphore struct{ permits scheduler }

// NewSemaphore returns a Semaphore that runs permitCount tasks at once.
func NewSemaphore(permitCount int) *Semaphore {
	return &Semaphore{permits: scheduler{freeCount: permitCount}}
}

// RunTask runs task with a permit. Without one, the error is the cause of ctx, or ErrQueueTimeout.
func (s *Semaphore) RunTask(ctx context.Context, client *Client, task func() error) error {
	return s.permits.runTask(ctx, client, false, task)
}
