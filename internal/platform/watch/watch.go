// Package watch provides a variable whose readers can wait for its next change.
package watch

import (
	"context"
	"sync"
)

// Value holds the latest T. Writers never block, and a slow reader skips intermediate values.
// The zero Value holds the zero T.
type Value[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
}

// Store replaces the value and wakes all readers.
func (v *Value[T]) Store(value T) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.value = value
	if v.changed != nil {
		close(v.changed)
		v.changed = nil
	}
}

// Load returns the value.
func (v *Value[T]) Load() T {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.value
}

// Watch returns the value and a channel that the next Store closes.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.changed == nil {
		v.changed = make(chan struct{})
	}
	return v.value, v.changed
}

// WaitUntil returns the first observed value that satisfies condition, or the error of ctx.
func (v *Value[T]) WaitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, changed := v.Watch()
		if condition(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}
