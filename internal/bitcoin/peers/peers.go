// Package peers speaks the Bitcoin peer protocol with a fixed list of external nodes. It keeps each
// connection open, polls for headers, requests bodies and relays transactions.
//
// It dials no address that is not configured, and writes nothing to disk: a Handler judges what arrives.
package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	userAgentName = "pinchain"
	// UserAgentVersion is the release of the programs.
	UserAgentVersion = "0.2.0"
	// userAgentReservedCharacters delimit the parts of a BIP 14 user agent.
	userAgentReservedCharacters = "/:()"

	// The delay before a redial doubles between these bounds, until a connection outlasts the maximum.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
	// warningInterval is the least time between two warnings about the connection to one peer.
	warningInterval = time.Minute
	// maxQueuedRejections bounds the unread rejections. Further ones are dropped.
	maxQueuedRejections = 64
)

// ID is the index of a peer in Config.Addresses.
type ID int

// Handler receives the events of all peers. Its methods are called concurrently.
type Handler interface {
	SetConnected(peer ID, isConnected bool)
	// GetLocatorStart returns the last header that peer sent, or else one from which it should start.
	GetLocatorStart(peer ID) *headertree.Node
	// HandleHeaders receives a chain of headers, possibly empty, with no timestamp too far in the
	// future. It returns errkind.ErrUnavailable if the first parent is unknown, and
	// errkind.ErrInvalid to end the connection. Any other error ends Set.Run.
	HandleHeaders(peer ID, headers []wire.BlockHeader) error
	// ConfirmTip reports that the best chain of peer ends at tip, which may have less work than
	// headers that the peer sent before.
	ConfirmTip(peer ID, tip *headertree.Node)
	// HandleBlock receives the unchecked encoding of a block. It may block until ctx ends. It and
	// HandleNotFound are called at most once for each RequestBlock.
	HandleBlock(ctx context.Context, peer ID, raw []byte)
	HandleNotFound(peer ID, hash chainhash.Hash)
}

// DialFunc is like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Config configures a Set.
type Config struct {
	Params *chaincfg.Params
	// Addresses has the host:port of each peer.
	Addresses []string
	// Dial, unless nil, replaces the operating system's network.
	Dial DialFunc
	// GetNetworkTime, unless nil, returns the median of the validators' clocks, or false if this process does not receive them.
	GetNetworkTime func() (time.Time, bool)
	// Name is the comment in the BIP 14 user agent.
	Name    string
	Handler Handler
	Logger  *slog.Logger
}

// Set holds the connections to the configured peers. It is safe for concurrent use.
type Set struct {
	config     Config
	peers      []*peer
	relayPool  relayPool
	rejections chan Rejection
}

// peer is one configured external peer.
type peer struct {
	id        ID
	address   string
	userAgent string
	// connection is nil while the peer is disconnected.
	connection atomic.Pointer[connection]
	// clock is nil until the first handshake.
	clock atomic.Pointer[peerClock]

	mutex  sync.Mutex
	status Status
}

// NewSet validates config. It makes no connection.
func NewSet(config Config) (*Set, error) {
	if strings.ContainsAny(config.Name, userAgentReservedCharacters) {
		return nil, fmt.Errorf("observer name %q contains one of %q", config.Name, userAgentReservedCharacters)
	}
	version := wire.MsgVersion{UserAgent: wire.DefaultUserAgent}
	if err := version.AddUserAgent(userAgentName, UserAgentVersion, config.Name); err != nil {
		return nil, fmt.Errorf("observer name %q: %w", config.Name, err)
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	peers := make([]*peer, len(config.Addresses))
	for i, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("external peer %q: %w", address, err)
		}
		peers[i] = &peer{id: ID(i), address: address, userAgent: version.UserAgent, status: Status{ConnectionError: ErrConnecting}}
	}
	return &Set{config: config, peers: peers, rejections: make(chan Rejection, maxQueuedRejections)}, nil
}

// Run keeps every peer connected until ctx ends. It returns only a local failure of the Handler.
func (s *Set) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range s.peers {
		group.Go(func() error { return s.runPeer(ctx, p) })
	}
	return group.Wait()
}

// CountConnected returns the number of peers that have a connection.
func (s *Set) CountConnected() (count int) {
	for _, p := range s.peers {
		if p.connection.Load() != nil {
			count++
		}
	}
	return count
}

// RequestBlock reports whether a request for the block of hash, without witnesses, was queued for
// the peer with id. It does not block.
func (s *Set) RequestBlock(id ID, hash chainhash.Hash) bool {
	c := s.peers[id].connection.Load()
	if c == nil {
		return false
	}
	c.blockRequestCount.Add(1)
	return trySend[wire.Message](c.outgoing, &wire.MsgGetData{InvList: []*wire.InvVect{{Type: wire.InvTypeBlock, Hash: hash}}})
}

// sendMessage reports whether message was queued. It does not block.
func (p *peer) sendMessage(message wire.Message) bool {
	c := p.connection.Load()
	return c != nil && trySend(c.outgoing, message)
}

// runPeer keeps a connection to p until ctx ends. It returns only local failures.
func (s *Set) runPeer(ctx context.Context, p *peer) error {
	// A connection is logged at the start and after a warning, so a peer that keeps disconnecting costs few lines.
	connectedLevel, warningTime := slog.LevelInfo, time.Time{}
	var backoff concurrency.Backoff
	for {
		c, err := dialPeer(ctx, s.config.Dial, p, s.config.Params.Net)
		if err == nil {
			s.config.Logger.Log(ctx, connectedLevel, "connected to external peer", "peer", p.address,
				"user_agent", c.version.UserAgent, "services", c.version.Services, "height", c.version.LastBlock)
			connectedLevel = slog.LevelDebug
			startTime := time.Now()
			err = s.newSession(c).run(ctx)
			if time.Since(startTime) > maxReconnectDelay {
				backoff = concurrency.Backoff{}
			}
		}
		if errors.Is(err, errLocalFailure) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("the peer closed the connection; check that it is on %s and has no upload limit: %w", s.config.Params.Name, err)
		}
		p.updateStatus(func(status *Status) { *status = Status{ConnectionError: err} })
		level := slog.LevelDebug
		if time.Since(warningTime) >= warningInterval {
			level, connectedLevel, warningTime = slog.LevelWarn, slog.LevelInfo, time.Now()
		}
		s.config.Logger.Log(ctx, level, "no connection to external peer; retrying", "peer", p.address, "error", err)
		if !concurrency.Sleep(ctx, backoff.NextDelay(minReconnectDelay, maxReconnectDelay)) {
			return nil
		}
	}
}

func (s *Set) newSession(c *connection) *session {
	return &session{
		headerSync: headerSync{peer: c.peer, handler: s.config.Handler, getCurrentTime: s.getCurrentTime},
		connection: c, dial: s.config.Dial, relayPool: &s.relayPool, rejections: s.rejections,
	}
}

func trySend[T any](queue chan<- T, item T) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}
