// Package httptransport builds HTTP clients that detect a dead peer, such as a host that has lost power or a NAT that has
// dropped a connection without a reset.
//
// The timeout of a request closes its HTTP/1 connection. With HTTP/2 it cancels only a stream, and net/http sends the next
// requests over the same connection until the kernel gives up, which takes 15 minutes on Linux.
package httptransport

import (
	"net"
	"net/http"
	"time"
)

const (
	// ProbeInterval is the time without a received byte after which a connection is probed. It is closed if the
	// probe gets no answer within another ProbeInterval.
	ProbeInterval = 5 * time.Second
	// tcpProbeCount TCP probes share the second ProbeInterval.
	tcpProbeCount = 5
	// connectTimeout bounds the TCP handshake, and then the TLS handshake.
	connectTimeout = 10 * time.Second
	idleTimeout    = 90 * time.Second
)

// NewDialer returns a dialer whose idle connections fail if the peer's kernel stops answering. That does not detect
// a paused process, for which the protocol needs its own ping or timeout.
func NewDialer() *net.Dialer {
	return &net.Dialer{
		Timeout:         connectTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: ProbeInterval, Interval: ProbeInterval / tcpProbeCount, Count: tcpProbeCount},
	}
}

// New returns a transport that uses NewDialer and HTTP/2 pings. The caller may change its fields before the first request.
// Each request still needs a timeout, because a live peer may never answer it.
func New() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         NewDialer().DialContext,
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     idleTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: ProbeInterval, PingTimeout: ProbeInterval, WriteByteTimeout: 2 * ProbeInterval},
	}
}

// NewClient returns a client that follows no redirect, so that a peer cannot direct its requests to another host.
func NewClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
