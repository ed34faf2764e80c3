package rpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A pause of the process ends the lease, and the requests that arrived meanwhile are read before the node can renew it. Stock
// clients do not retry a refusal, so this file holds such requests until the node has had time to ask its peers.

const (
	// A gap of minPause between two heartbeats is a pause.
	heartbeatInterval = 50 * time.Millisecond
	minPause          = time.Second
	// maxPauseHold counts from the end of the pause. It is half of the time after which viem abandons a request.
	maxPauseHold = 5 * time.Second
)

// pauseDetector is safe for concurrent use.
type pauseDetector struct {
	getTime func() time.Time

	mutex                   sync.Mutex
	heartbeatTime, pauseEnd time.Time
	// released is nil unless a request waits for it to be closed.
	released chan struct{}
}

// recordHeartbeat reports whether a pause has ended within maxPauseHold. It requires the mutex.
func (d *pauseDetector) recordHeartbeat() (isPauseRecent bool) {
	now := d.getTime()
	// The monotonic clock stops while a machine is suspended.
	if gap := max(now.Sub(d.heartbeatTime), now.Round(0).Sub(d.heartbeatTime)); gap >= minPause && !d.heartbeatTime.IsZero() {
		d.pauseEnd = now
	}
	d.heartbeatTime = now
	return !d.pauseEnd.IsZero() && now.Sub(d.pauseEnd) < maxPauseHold
}

// beginHold returns a channel that is closed at the end of the hold, or nil without a recent pause.
func (d *pauseDetector) beginHold() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.recordHeartbeat() { // After a pause, a request can run before releaseHeld does.
		return nil
	}
	if d.released == nil {
		d.released = make(chan struct{})
	}
	return d.released
}

// releaseHeld ends the hold if checkCurrent succeeds or maxPauseHold has passed.
func (d *pauseDetector) releaseHeld(checkCurrent func() error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isPauseRecent := d.recordHeartbeat(); d.released != nil && (!isPauseRecent || checkCurrent() == nil) {
		close(d.released)
		d.released = nil
	}
}

func (s *Server) runHeartbeat() {
	for s.lifetime.Err() == nil {
		s.pauses.releaseHeld(s.config.Checkpoints.CheckCurrent)
		concurrency.Sleep(s.lifetime, heartbeatInterval)
	}
}

// retryAfterPause calls attempt, and calls it again at the end of the hold if the node is unavailable after a recent pause.
func (s *Server) retryAfterPause(ctx context.Context, attempt func() error) error {
	err := attempt()
	if !errors.Is(err, errkind.ErrUnavailable) {
		return err
	}
	released := s.pauses.beginHold()
	if released == nil || jsonrpc.BeginWait(ctx) != nil {
		return err
	}
	select {
	case <-released:
		return attempt()
	case <-ctx.Done():
		return err
	case <-s.lifetime.Done():
		return err
	}
}
