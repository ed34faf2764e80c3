package peers

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// handshakeTimeResolution is the unit to which a peer truncates its clock.
	handshakeTimeResolution = time.Second
	// maxClockStep is the forward step of the wall clock from which a new handshake must show whether that much time has passed.
	maxClockStep = 2 * time.Second
)

// peerClock is the clock that a peer reported in its last handshake. It outlasts the connection.
type peerClock struct {
	// reportedTime arrived at arrivalTime, which has a monotonic reading.
	reportedTime, arrivalTime time.Time
}

// measureStep returns how much further than the monotonic clock the wall clock has advanced since the handshake. Either
// the wall clock was set forward, or the machine was suspended.
func (c *peerClock) measureStep(now time.Time) time.Duration {
	return max(0, now.Round(0).Sub(c.arrivalTime)-now.Sub(c.arrivalTime))
}

// getOffsetRange returns the bounds of how far the peer's clock is ahead of now.
func (c *peerClock) getOffsetRange(now time.Time) (minOffset, maxOffset time.Duration) {
	earliest := c.reportedTime.Add(now.Sub(c.arrivalTime))
	return earliest.Sub(now), earliest.Add(c.measureStep(now) + handshakeTimeResolution).Sub(now)
}

// waitForClockStep returns an error once the peer's clock must be read again, which needs a new connection.
func (c *peerClock) waitForClockStep(ctx context.Context) error {
	for concurrency.Sleep(ctx, maxClockStep/2) {
		if step := c.measureStep(time.Now()); step >= maxClockStep {
			return fmt.Errorf("reconnecting to read the peer's clock, because the system clock has jumped forward by %s", step.Round(time.Second))
		}
	}
	return nil
}

// GetClockCorrection returns the least duration that, added to the local clock, puts it between the clocks of the peers.
// One honest peer thus bounds the error. A correction backward makes old blocks appear recent, so it needs the clock of every peer.
func (s *Set) GetClockCorrection() time.Duration {
	clocks := make([]*peerClock, len(s.peers))
	for index, p := range s.peers {
		clocks[index] = p.clock.Load()
	}
	return computeCorrection(clocks, time.Now())
}

// computeCorrection takes nil for a peer that has never connected.
func computeCorrection(clocks []*peerClock, now time.Time) time.Duration {
	earliest, latest, knownCount := time.Duration(math.MaxInt64), time.Duration(math.MinInt64), 0
	for _, clock := range clocks {
		if clock != nil {
			minOffset, maxOffset := clock.getOffsetRange(now)
			earliest, latest, knownCount = min(earliest, minOffset), max(latest, maxOffset), knownCount+1
		}
	}
	switch {
	case knownCount == 0:
		return 0
	case latest < 0 && knownCount == len(clocks):
		return latest
	default:
		return max(0, earliest)
	}
}

// getCurrentTime returns the time against which header timestamps are judged. Without Config.GetNetworkTime, it
// corrects only a slow local clock, which would refuse valid headers.
func (s *Set) getCurrentTime() time.Time {
	if s.config.GetNetworkTime != nil {
		if networkTime, isAvailable := s.config.GetNetworkTime(); isAvailable {
			return networkTime
		}
	}
	return time.Now().Add(max(0, s.GetClockCorrection()))
}
