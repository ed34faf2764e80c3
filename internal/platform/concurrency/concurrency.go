// Package concurrency provides a retry backoff, and sleeps, a polling loop, a queue consumer and a parallel loop that end with a context.
package concurrency

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// Sleep waits for duration or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// PollUntil calls isDone, and again after each interval, until it returns true. It returns false if
// ctx ends first.
func PollUntil(ctx context.Context, interval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !Sleep(ctx, interval) {
			return false
		}
	}
	return true
}

// ConsumeQueue handles the items of queue in order. It returns the first error of handle, or nil
// when ctx ends.
func ConsumeQueue[Item any](ctx context.Context, queue <-chan Item, handle func(context.Context, Item) error) error {
	for {
		select {
		case item := <-queue:
			if err := handle(ctx, item); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// RunParallel calls task for each index below count, with at most workerCount calls at a time. The
// first error, or the end of ctx, cancels the running calls, skips the others and is returned.
func RunParallel(ctx context.Context, count, workerCount int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return task(ctx, index)
		})
	}
	return group.Wait()
}
