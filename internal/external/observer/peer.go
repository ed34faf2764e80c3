package observer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/errkind"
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

// Rejection is an external peer's refusal of a broadcast transaction.
type Rejection struct {
	Txid chainhash.Hash
	// Peer is the address of the peer.
	Peer   string
	Reason string
}

// peer is one configured external peer.
type peer struct {
	id        sourceID
	address   string
	userAgent string
	// connection is nil while the peer is disconnected.
	connection atomic.Pointer[connection]
}

func newPeers(config Config) ([]*peer, error) {
	if strings.ContainsAny(config.Name, userAgentReservedCharacters) {
		return nil, fmt.Errorf("observer name %q contains one of %q", config.Name, userAgentReservedCharacters)
	}
	version := wire.MsgVersion{UserAgent: wire.DefaultUserAgent}
	if err := version.AddUserAgent(userAgentName, userAgentVersion, config.Name); err != nil {
		return nil, fmt.Errorf("observer name %q: %w", config.Name, err)
	}
	peers := make([]*peer, len(config.Peers))
	for i, address := range config.Peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("external peer %q: %w", address, err)
		}
		peers[i] = &peer{id: sourceID(i), address: address, userAgent: version.UserAgent}
	}
	return peers, nil
}

// sendMessage reports whether message was queued. It does not block.
func (p *peer) sendMessage(message wire.Message) bool {
	c := p.connection.Load()
	return c != nil && trySend(c.outgoing, message)
}

// runPeer keeps a connection to p until ctx ends. It returns only local failures.
func (o *Observer) runPeer(ctx context.Context, p *peer) error {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		c, err := dialPeer(ctx, p.address, p.userAgent, o.config.Params.Net)
		if err == nil {
			o.config.Logger.Info("connected to external peer", "peer", p.address)
			startTime := time.Now()
			err = (&session{observer: o, peer: p, connection: c}).run(ctx)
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
		o.config.Logger.Log(ctx, level, "no connection to external peer; retrying", "peer", p.address, "error", err)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil
		}
	}
}

// BroadcastTransaction queues transaction for every connected external peer, and returns
// errkind.ErrUnavailable if there is none. Success does not mean that a peer accepted it.
func (o *Observer) BroadcastTransaction(transaction *wire.MsgTx) error {
	transaction = transaction.Copy()
	queued := false
	for _, p := range o.peers {
		queued = p.sendMessage(transaction) || queued
	}
	if !queued {
		return errkind.Unavailablef("none of %d external peers is reachable", len(o.peers))
	}
	return nil
}

// Rejections delivers the BIP 61 reject messages for transactions, to one reader. btcd sends
// them; Bitcoin Core does not.
func (o *Observer) Rejections() <-chan Rejection { return o.rejections }
