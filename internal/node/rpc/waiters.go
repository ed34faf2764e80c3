package rpc

import (
	"context"
	"sync"

	"github.com/pinchain/pinchain/internal/protocol"
)

// heightWaiters has one channel for each awaited height, so a new certificate wakes only the
// requests whose blocks it covers. Callers wait only for executed or fetched heights, which bounds its size.
type heightWaiters struct {
	mutex           sync.Mutex
	height          protocol.Height
	reachedByHeight map[protocol.Height]chan struct{}
}

func newHeightWaiters() *heightWaiters {
	return &heightWaiters{reachedByHeight: make(map[protocol.Height]chan struct{})}
}

// waitForHeight returns nil once advanceHeight has been called with height or more.
func (w *heightWaiters) waitForHeight(ctx context.Context, height protocol.Height) error {
	w.mutex.Lock()
	if height <= w.height {
		w.mutex.Unlock()
		return nil
	}
	reached, exists := w.reachedByHeight[height]
	if !exists {
		reached = make(chan struct{})
		w.reachedByHeight[height] = reached
	}
	w.mutex.Unlock()
	select {
	case <-reached:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *heightWaiters) advanceHeight(height protocol.Height) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.height = height
	for awaited, reached := range w.reachedByHeight {
		if awaited <= height {
			close(reached)
			delete(w.reachedByHeight, awaited)
		}
	}
}
