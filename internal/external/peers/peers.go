// Package peers speaks the Bitcoin peer protocol with a fixed list of external nodes. It keeps each
// connection open, polls for headers, requests bodies and broadcasts transactions.
//
// It dials no address that is not configured, and stores nothing: a Handler judges what arrives.
package peers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/concurrency"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/headertree"
)

const (
	userAgentName    = "pinchain"
	userAgentVersion = "0.1.0"
	// userAgentReservedCharacters delimit the parts of a BIP 14 user agent.
	userAgentReservedCharacters = "/:()"

	// The delay before a redial doubles between these bounds, until a connection outlasts the maximum.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
	// maxQueuedRejections bounds the unread rejections. Further ones are dropped.
	maxQueuedRejections = 64
)

// ID is the index of a peer in Config.Addresses.
type ID int

// Handler receives the events of all peers. Its methods are called concurrently.
type Handler interface {
	SetConnected(peer ID, isConnected bool)
	// GetLocatorStart returns the header after which peer should continue.
	GetLocatorStart(peer ID) *headertree.Node
	// HandleHeaders receives a chain of headers, possibly empty, with no timestamp too far in the
	// future. It returns errkind.ErrUnavailable if the first parent is unknown, and
	// errkind.ErrInvalid to end the connection. Any other error ends Set.Run.
	HandleHeaders(peer ID, headers []wire.BlockHeader) error
	// HandleBlock receives the unchecked encoding of a block. It may block until ctx ends.
	HandleBlock(ctx context.Context, peer ID, raw []byte)
	HandleNotFound(peer ID, hash chainhash.Hash)
}

// Config configures a Set.
type Config struct {
	Params *chaincfg.Params
	// Addresses has the host:port of each peer.
	Addresses []string
	// Name is the comment in the BIP 14 user agent.
	Name    string
	Handler Handler
	Logger  *slog.Logger
}

// Set holds the connections to the configured peers. It is safe for concurrent use.
type Set struct {
	config     Config
	peers      []*peer
	rejections chan Rejection
}

// Rejection is an external peer's refusal of a broadcast transaction.
type Rejection struct {
	Txid chainhash.Hash
	// Peer is the address of the peer.
	Peer   string
	Reason string
}

// peer is one configured external peer.
type peer struct {
	id        ID
	address   string
	userAgent string
	// connection is nil while the peer is disconnected.
	connection atomic.Pointer[connection]
}

// NewSet validates config. It makes no connection.
func NewSet(config Config) (*Set, error) {
	if strings.ContainsAny(config.Name, userAgentReservedCharacters) {
		return nil, fmt.Errorf("observer name %q contains one of %q", config.Name, userAgentReservedCharacters)
	}
	version := wire.MsgVersion{UserAgent: wire.DefaultUserAgent}
	if err := version.AddUserAgent(userAgentName, userAgentVersion, config.Name); err != nil {
		return nil, fmt.Errorf("observer name %q: %w", config.Name, err)
	}
	peers := make([]*peer, len(config.Addresses))
	for i, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("external peer %q: %w", address, err)
		}
		peers[i] = &peer{id: ID(i), address: address, userAgent: version.UserAgent}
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
	return s.peers[id].sendMessage(&wire.MsgGetData{InvList: []*wire.InvVect{{Type: wire.InvTypeBlock, Hash: hash}}})
}

// sendMessage reports whether message was queued. It does not block.
func (p *peer) sendMessage(message wire.Message) bool {
	c := p.connection.Load()
	return c != nil && trySend(c.outgoing, message)
}

// runPeer keeps a connection to p until ctx ends. It returns only local failures.
func (s *Set) runPeer(ctx context.Context, p *peer) error {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		c, err := dialPeer(ctx, p.address, p.userAgent, s.config.Params.Net)
		if err == nil {
			s.config.Logger.Info("connected to external peer", "peer", p.address)
			startTime := time.Now()
			err = (&session{set: s, peer: p, connection: c}).run(ctx)
			if time.Since(startTime) > maxReconnectDelay {
				delay = minReconnectDelay
			}
		}
		if errors.Is(err, errLocalFailure) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		// Only the first failure of an outage is a warning.
		level := slog.LevelDebug
		if delay == minReconnectDelay {
			level = slog.LevelWarn
		}
		s.config.Logger.Log(ctx, level, "no connection to external peer; retrying", "peer", p.address, "error", err)
		if !concurrency.Sleep(ctx, delay) {
			return nil
		}
	}
}

// BroadcastTransaction queues transaction for every connected external peer, and returns
// errkind.ErrUnavailable if there is none. Success does not mean that a peer accepted it.
func (s *Set) BroadcastTransaction(transaction *wire.MsgTx) error {
	transaction = transaction.Copy()
	queued := false
	for _, p := range s.peers {
		queued = p.sendMessage(transaction) || queued
	}
	if !queued {
		return errkind.Unavailablef("none of %d external peers is reachable", len(s.peers))
	}
	return nil
}

// Rejections delivers the BIP 61 reject messages for transactions, to one reader. btcd sends
// them; Bitcoin Core does not.
func (s *Set) Rejections() <-chan Rejection { return s.rejections }

func trySend[T any](queue chan<- T, item T) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}
