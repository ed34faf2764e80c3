package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	handshakeTimeout = 10 * time.Second
	// dialTimeout is short, so that TCP's own backoff does not outlast a partition.
	dialTimeout = 3 * time.Second
	// maxInboundHandshakes bounds unauthenticated connections. It lets 150 validators dial both
	// lanes at once.
	maxInboundHandshakes = 512

	minRetryDelay = 20 * time.Millisecond
	// maxRetryDelay bounds the time for which a restarted validator waits to be dialed.
	maxRetryDelay = time.Second
)

var errHandshake = errors.New("handshake failed")

// acceptLinks serves inbound connections until listener is closed. A new connection cancels the
// oldest handshake instead of waiting for it, so idle connections cannot lock validators out.
func (m *Mesh) acceptLinks(ctx context.Context, listener net.Listener) {
	tlsConfig := m.authenticator.newTLSConfig(append(m.authenticator.protocolNames[:], m.authenticator.publicProtocolName),
		func(index quorum.ValidatorIndex) bool { return index != m.config.Self })
	recentHandshakes := make(chan context.CancelFunc, maxInboundHandshakes)
	limiter := newHandshakeLimiter(m.config)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.config.Logger.Warn("cannot accept a validator connection", "error", err)
			concurrency.SleepWithJitter(ctx, maxRetryDelay)
			continue
		}
		host := parseHost(socket.RemoteAddr().String())
		if !limiter.admitHandshake(host) {
			_ = socket.Close()
			continue
		}
		if len(recentHandshakes) == maxInboundHandshakes {
			cancelOldest := <-recentHandshakes
			cancelOldest()
		}
		handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		recentHandshakes <- cancel
		m.goroutines.Go(func() {
			keepSocket := context.AfterFunc(handshakeCtx, func() { _ = socket.Close() })
			inbound := newInboundConn(socket)
			connection := tls.Server(&socketConn{Conn: inbound, timeout: m.linkTimeout}, m.trackPublicRequest(handshakeCtx, tlsConfig))
			defer cancel()
			if connection.HandshakeContext(handshakeCtx) == nil && connection.ConnectionState().NegotiatedProtocol == m.authenticator.publicProtocolName {
				inbound.reader = socket
				if err := m.servePublicRequest(handshakeCtx, connection); err != nil {
					m.config.Logger.Debug("refused a public request", "address", socket.RemoteAddr(), "error", truncateError(err))
				}
				return
			}
			index, lane, err := m.authenticateInbound(handshakeCtx, connection)
			if err == nil && !keepSocket() {
				err = handshakeCtx.Err()
			}
			cancel()
			if err != nil {
				m.config.Logger.Debug("refused a connection", "address", socket.RemoteAddr(), "error", truncateError(err))
				return
			}
			inbound.reader = socket
			limiter.moveReservation(index, host)
			m.runLink(ctx, m.peers[index], lane, connection, nil)
		})
	}
}

func (m *Mesh) authenticateInbound(ctx context.Context, connection *tls.Conn) (quorum.ValidatorIndex, lane, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return 0, 0, err
	}
	index, lane, err := m.authenticator.identifyPeer(connection.ConnectionState())
	if err == nil && !m.peers[index].limits.inboundLinks.Allow() {
		err = fmt.Errorf("peer %d opens more than %d links a second", index, inboundLinksPerSecond)
	}
	return index, lane, err
}

// maintainLink dials peer whenever lane has no link, with exponential backoff.
func (m *Mesh) maintainLink(ctx context.Context, peer *peer, lane lane) {
	var backoff dialBackoff
	for {
		connection := m.dialUntilConnected(ctx, peer, lane, &backoff)
		if connection == nil {
			return
		}
		connectedAt := time.Now()
		m.runLink(ctx, peer, lane, connection, nil)
		if time.Since(connectedAt) > maxRetryDelay {
			backoff = dialBackoff{}
		}
		backoff.waitForRetry(ctx)
	}
}

// dialBackoff is the state of a lane since its last stable link.
type dialBackoff struct {
	backoff concurrency.Backoff
	// lastDelay is that of the last waitForRetry, before jitter.
	lastDelay time.Duration
	hasWarned bool
}

func (b *dialBackoff) waitForRetry(ctx context.Context) {
	b.lastDelay = b.backoff.NextDelay(minRetryDelay, maxRetryDelay)
	concurrency.SleepWithJitter(ctx, b.lastDelay)
}

// dialUntilConnected returns nil if ctx ends or the mesh is retired first. Both lanes have one address, so only one
// of them retries, and the other dials again when that has connected.
func (m *Mesh) dialUntilConnected(ctx context.Context, peer *peer, lane lane, backoff *dialBackoff) *tls.Conn {
	for isRetry := false; m.waitUntilNeeded(ctx, peer); isRetry = true {
		connection, err := m.dialPeer(ctx, peer.index, lane)
		peer.hasRefusedKey.Store(isKeyRefusal(err))
		if err == nil || ctx.Err() != nil {
			return connection
		}
		// A peer that is down is normal, as is one that enters an epoch a moment later. Repeated failed handshakes suggest a wrong configuration.
		level := slog.LevelDebug
		if errors.Is(err, errHandshake) && !backoff.hasWarned && backoff.lastDelay > maxRetryDelay/4 {
			level, backoff.hasWarned = slog.LevelWarn, true
		}
		m.config.Logger.Log(ctx, level, "cannot connect to a validator", "peer", peer.index, "lane", lane, "error", truncateError(err))
		if !isRetry {
			peer.retryMutex.Lock()
			defer peer.retryMutex.Unlock()
		}
		backoff.waitForRetry(ctx)
	}
	return nil
}

func (m *Mesh) dialPeer(ctx context.Context, index quorum.ValidatorIndex, lane lane) (*tls.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", m.config.PeerAddresses[index])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keepSocket := context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := tls.Client(&socketConn{Conn: socket, timeout: m.linkTimeout}, m.authenticator.newTLSConfig(
		[]string{m.authenticator.protocolNames[lane]}, func(actual quorum.ValidatorIndex) bool { return actual == index }))
	// A TLS 1.3 client finishes before the server has checked it; the first keepalive confirms that.
	header, err := readFrameHeader(connection)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errHandshake, err)
	}
	if header != (frameHeader{kind: frameKeepalive}) {
		return nil, fmt.Errorf("%w: the first frame is not a keepalive", errHandshake)
	}
	if !keepSocket() {
		return nil, ctx.Err()
	}
	return connection, nil
}
