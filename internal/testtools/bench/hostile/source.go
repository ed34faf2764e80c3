package hostile

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// Source is the origin of hostile requests, and counts them. It is safe for concurrent use.
type Source struct {
	// SentCount counts the requests that reached a node, and AcceptedCount and RefusedCount those whose reply was read.
	SentCount, AcceptedCount, RefusedCount atomic.Int64
	// ExecutedCount is the growth of the wallets' nonces.
	ExecutedCount atomic.Int64

	client        *http.Client
	sharesAddress bool
}

// NewSource returns a Source that keeps up to connectionCount connections to each node. With
// sharesAddress, it has the IP address of the users.
func NewSource(connectionCount int, sharesAddress bool) *Source {
	s := &Source{sharesAddress: sharesAddress || runtime.GOOS != "linux"}
	s.client = &http.Client{Transport: &http.Transport{DialContext: s.dialNode, MaxIdleConnsPerHost: connectionCount}}
	return s
}

// Close releases the connections of s.
func (s *Source) Close() { s.client.CloseIdleConnections() }

// dialNode reaches a local node from a second loopback address, because a node tells clients apart by
// their address. Only Linux provides one by default.
func (s *Source) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if parsed, _ := netip.ParseAddrPort(address); parsed.Addr().Is4() && parsed.Addr().IsLoopback() && !s.sharesAddress {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	}
	return dialer.DialContext(ctx, network, address)
}

func (s *Source) countReply(isAccepted bool) {
	if s.SentCount.Add(1); isAccepted {
		s.AcceptedCount.Add(1)
	} else {
		s.RefusedCount.Add(1)
	}
}

// repeatUntilDone calls send once in each interval, from a random phase, and makes up for late calls.
func repeatUntilDone(ctx context.Context, interval time.Duration, send func()) {
	for next := time.Now().Add(rand.N(interval)); concurrency.Sleep(ctx, time.Until(next)); next = next.Add(interval) {
		send()
	}
}
