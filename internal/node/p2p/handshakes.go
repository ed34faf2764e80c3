package p2p

import (
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A handshake takes under 0.5 ms of CPU time, so those from unknown hosts use less than a tenth of a core.
	sharedHandshakesPerSecond = 200
	sharedHandshakeBurst      = 2 * hostHandshakeBurst
	// One host may run all validators.
	hostHandshakesPerSecond = 50
	hostHandshakeBurst      = maxInboundHandshakes
	maxHandshakeHosts       = 4096
	// maxHandshakeBytes bounds what is read before authentication. A peer sends about 1 KiB, and TLS alone
	// would parse 256 KiB of certificates.
	maxHandshakeBytes = 8 << 10
)

// handshakeLimiter bounds the rate of inbound TLS handshakes. Each peer has a reserved rate for the host from which it
// last authenticated, at first its configured IP address, so a flood from other hosts cannot keep it from
// reconnecting. It is safe for concurrent use.
type handshakeLimiter struct {
	mutex sync.Mutex
	// reservations is indexed like Mesh.peers.
	reservations []handshakeReservation
	byHost       lru.BasicLRU[netip.Addr, *rate.Limiter]
	shared       *rate.Limiter
}

type handshakeReservation struct {
	host    netip.Addr
	limiter *rate.Limiter
}

func newHandshakeLimiter(config Config) *handshakeLimiter {
	l := &handshakeLimiter{
		reservations: make([]handshakeReservation, len(config.PeerAddresses)+len(config.FollowerKeys)+MaxGuests),
		byHost:       lru.NewBasicLRU[netip.Addr, *rate.Limiter](maxHandshakeHosts),
		shared:       rate.NewLimiter(sharedHandshakesPerSecond, sharedHandshakeBurst),
	}
	for index := range l.reservations {
		l.reservations[index].limiter = rate.NewLimiter(inboundLinksPerSecond, inboundLinkBurst)
	}
	for index, address := range config.PeerAddresses {
		l.reservations[index].host = parseHost(address)
	}
	return l
}

// parseHost returns the IP address in a host:port, or the zero value for a name.
func parseHost(address string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address)
	return parsed.Addr().Unmap()
}

func (l *handshakeLimiter) admitHandshake(host netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, reservation := range l.reservations {
		if reservation.host == host && reservation.limiter.Allow() {
			return true
		}
	}
	limiter, exists := l.byHost.Get(host)
	if !exists {
		limiter = rate.NewLimiter(hostHandshakesPerSecond, hostHandshakeBurst)
		l.byHost.Add(host, limiter)
	}
	return limiter.Allow() && l.shared.Allow()
}

func (l *handshakeLimiter) moveReservation(index quorum.ValidatorIndex, host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reservations[index].host = host
}

// inboundConn reads at most maxHandshakeBytes until reader is replaced by Conn.
type inboundConn struct {
	net.Conn
	reader io.Reader
}

func newInboundConn(socket net.Conn) *inboundConn {
	return &inboundConn{socket, io.LimitReader(socket, maxHandshakeBytes)}
}

func (c *inboundConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
