package peers

import (
	"context"
	"math"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// handshakeTimeResolution is the unit to which a peer truncates its clock.
	handshakeTimeResolution = time.Second
	// maxClockDifference exceeds the delay of a handshake, and is far below the age at which a tip counts as old.
	maxClockDifference = 5 * time.Second
	// clockCheckInterval separates the readings of a clock that differs from the local one.
	clockCheckInterval = 15 * time.Second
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

// isOutdated reports whether the local clock has jumped since the handshake, or the two clocks have differed for so long that
// either may have been corrected.
func (c *peerClock) isOutdated(now time.Time) bool {
	minOffset, maxOffset := c.getOffsetRange(now)
	isDifferent := minOffset >= maxClockDifference || maxOffset <= -maxClockDifference
	return c.measureStep(now) >= maxClockDifference || isDifferent && now.Sub(c.arrivalTime) >= clockCheckInterval
}

func (p *peer) recordClock(c *connection) {
	p.clock.Store(&peerClock{c.version.Timestamp, time.Now()})
}

// followClock reads the peer's clock again whenever that is outdated, until ctx ends. A peer states its clock only in the
// handshake, so this uses a second connection, which interrupts no transfer.
func (s *session) followClock(ctx context.Context) {
	for delay := time.Second; concurrency.Sleep(ctx, delay); {
		if delay = time.Second; !s.peer.clock.Load().isOutdated(time.Now()) {
			continue
		}
		probe, err := dialPeer(ctx, s.dial, s.peer, s.connection.network)
		if err != nil {
			delay = clockCheckInterval
			continue
		}
		s.peer.recordClock(probe)
		probe.close()
	}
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
