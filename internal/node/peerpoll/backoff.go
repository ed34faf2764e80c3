package peerpoll

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// Backoff schedules the retries of a fetch. Its zero value is due.
type Backoff struct {
	backoff   concurrency.Backoff
	retryTime time.Time
	peerCount int
}

// ObservePeers makes b due if mesh has more peers than at the last call, because the new one may hold the data. It returns their number.
func (b *Backoff) ObservePeers(mesh *p2p.Mesh) int {
	peerCount := len(mesh.ListConnectedPeers()) + len(p2p.Followers{Mesh: mesh}.ListConnectedPeers())
	if peerCount > b.peerCount {
		b.retryTime = time.Time{}
	}
	b.peerCount = peerCount
	return peerCount
}

// ResetInterval makes b due.
func (b *Backoff) ResetInterval() { *b = Backoff{peerCount: b.peerCount} }

// IsDue reports whether the pause has ended.
func (b *Backoff) IsDue() bool { return !time.Now().Before(b.retryTime) }

// RecordFailure doubles the pause within these limits, and returns it.
func (b *Backoff) RecordFailure(minInterval, maxInterval time.Duration) time.Duration {
	interval := b.backoff.NextDelay(minInterval, maxInterval)
	b.retryTime = time.Now().Add(interval)
	return interval
}
