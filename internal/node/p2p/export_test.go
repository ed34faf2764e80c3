package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	HostHandshakesPerSecond = hostHandshakesPerSecond
	InboundLinkBurst        = inboundLinkBurst
	InboundLinksPerSecond   = inboundLinksPerSecond
	MaxInboundHandshakes    = maxInboundHandshakes
	MaxRequestsPerPeer      = maxRequestsPerPeer
	MaxSendQueueBytes       = maxSendQueueBytes
)

func (m *Mesh) SetLinkTimeout(timeout time.Duration) { m.linkTimeout = timeout }

// DialLanes authenticates one connection in each lane, and leaves them to the caller.
func (m *Mesh) DialLanes(ctx context.Context, to quorum.ValidatorIndex) (connections []*tls.Conn, err error) {
	for lane := range laneCount {
		connection, err := m.dialPeer(ctx, to, lane)
		for errors.Is(err, syscall.ECONNREFUSED) {
			concurrency.SleepWithJitter(ctx, minRetryDelay) // The listener is still starting.
			connection, err = m.dialPeer(ctx, to, lane)
		}
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
		connections = append(connections, connection)
	}
	return connections, nil
}

func (m *Mesh) CountLinks() (count int) {
	for index := range quorum.ValidatorIndex(len(m.peers)) {
		for lane := range laneCount {
			if m.getLink(index, lane) != nil {
				count++
			}
		}
	}
	return count
}
