package p2p

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// An honest peer sends no invalid message. At this rate, 49 peers whose messages each fail a pairing check
	// use less than a third of a core.
	invalidMessagesPerSecond = 4
	invalidMessageBurst      = 16
	// For throttleDuration after a peer has exceeded that rate, its bulk link is read at throttledBytesPerSecond,
	// because decrypting a dropped message costs CPU time too. A repaired peer's send queue still drains within seconds.
	throttleDuration        = 2 * time.Second
	throttledBytesPerSecond = 2 << 20
	// An honest peer dials each lane about once a second at most, after a few faster attempts. Each link runs the
	// OnConnect handlers.
	inboundLinksPerSecond = 4
	inboundLinkBurst      = 32
	// peerWarningInterval is the least time between two warnings about one peer.
	peerWarningInterval = time.Minute
)

// receiveLimits bounds the traffic from one validator in each lane, with a burst of one second. Reading pauses
// beyond it, so nothing is lost. A frame counts as at least minFrameBytes.
var receiveLimits = [laneCount]struct{ bytesPerSecond, minFrameBytes int }{
	lanePriority: {8 << 20, 2 << 10},    // 4,096 frames a second; a block needs fewer than 10
	laneBulk:     {256 << 20, 16 << 10}, // 16,384 frames a second, and twice 1 Gbit/s
}

// peerLimits outlives a peer's links, so that a reconnect resets nothing.
type peerLimits struct {
	receivedBytes                 [laneCount]*rate.Limiter
	invalidMessages, inboundLinks *rate.Limiter
	warnings                      rate.Sometimes
	throttledBytes                *rate.Limiter
	throttledUntil                atomic.Pointer[time.Time]
}

func newPeerLimits() *peerLimits {
	limits := &peerLimits{
		invalidMessages: rate.NewLimiter(invalidMessagesPerSecond, invalidMessageBurst),
		inboundLinks:    rate.NewLimiter(inboundLinksPerSecond, inboundLinkBurst),
		warnings:        rate.Sometimes{Interval: peerWarningInterval},
		throttledBytes:  rate.NewLimiter(throttledBytesPerSecond, throttledBytesPerSecond),
	}
	for lane, limit := range receiveLimits {
		limits.receivedBytes[lane] = rate.NewLimiter(rate.Limit(limit.bytesPerSecond), limit.bytesPerSecond)
	}
	return limits
}

// chargeFrame delays the frame that follows header until the peer is within receiveLimits, or the link ends.
func (l *link) chargeFrame(header frameHeader) {
	limiter := l.peer.limits.receivedBytes[l.lane]
	l.waitForTokens(limiter, max(int(header.bodyBytes), receiveLimits[l.lane].minFrameBytes), limiter.Burst())
	if l.lane == laneBulk {
		l.waitWhileThrottled(int(header.bodyBytes))
	}
}

// waitWhileThrottled takes byteCount tokens in parts, so that it returns soon after the throttling or the link ends.
func (l *link) waitWhileThrottled(byteCount int) {
	const partBytes = throttledBytesPerSecond / 10
	for limits := l.peer.limits; byteCount > 0 && isBeforeDeadline(limits.throttledUntil.Load()); byteCount -= partBytes {
		l.waitForTokens(limits.throttledBytes, min(byteCount, partBytes), partBytes)
	}
}

// waitForTokens takes tokenCount tokens in parts of at most partSize. It returns early if the link ends.
func (l *link) waitForTokens(limiter *rate.Limiter, tokenCount, partSize int) {
	for tokenCount > 0 && limiter.WaitN(l.ctx, min(tokenCount, partSize)) == nil {
		tokenCount -= partSize
	}
}

// ReportInvalid is called by ChannelConfig.Handle, with no lock held, for a message that no honest node sends.
// It logs cause at a bounded rate and length. While from exceeds invalidMessagesPerSecond, the channel drops its
// messages unhandled. So a peer cannot keep a costly check busy, and has no backlog once it is repaired.
func (c *Channel) ReportInvalid(from quorum.ValidatorIndex, cause error) {
	peer := c.mesh.getPeer(from)
	if peer == nil {
		return
	}
	peer.limits.warnings.Do(func() {
		c.mesh.config.Logger.Warn("dropped an invalid message", "peer", from, "channel", c.config.ID, "error", truncateError(cause))
	})
	if delay := peer.limits.invalidMessages.Reserve().Delay(); delay > 0 {
		c.mutedUntil[from].Store(new(time.Now().Add(delay)))
		peer.limits.throttledUntil.Store(new(time.Now().Add(throttleDuration)))
	}
}

// isMuted reports whether ReportInvalid makes the channel drop the messages of from.
func (c *Channel) isMuted(from quorum.ValidatorIndex) bool {
	return isBeforeDeadline(c.mutedUntil[from].Load())
}

func isBeforeDeadline(deadline *time.Time) bool {
	return deadline != nil && time.Now().Before(*deadline)
}

// truncateError bounds the text of an error that may quote a peer's input.
func truncateError(err error) string { return fmt.Sprintf("%.*v", maxFailureBytes, err) }
