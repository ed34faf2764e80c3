package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/concurrency"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
)

const (
	// pollInterval is the period of pings and header requests. Polling recovers a header that
	// the peer did not announce, or whose timestamp was too far in the future.
	pollInterval = 5 * time.Second
	// maxFutureTimestamp is Bitcoin's limit on how far a header may be ahead of the local clock.
	maxFutureTimestamp = blockchain.MaxTimeOffsetSeconds * time.Second
	// denseLocatorLength is the number of consecutive hashes that start a block locator.
	denseLocatorLength = 10
)

// errLocalFailure marks the errors of a session that a new connection does not cure.
var errLocalFailure = errors.New("local failure")

// session handles the messages of one connection to an external peer.
type session struct {
	set        *Set
	peer       *peer
	connection *connection
	// awaitingHeaders is set from a getheaders until headers that link to the tree arrive. It
	// limits a peer that sends only unlinked headers to one request per pollInterval.
	awaitingHeaders atomic.Bool
}

// run returns the reason for which the connection ended.
func (s *session) run(ctx context.Context) error {
	s.setConnection(s.connection)
	defer s.setConnection(nil)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.connection.close)
	group.Go(func() error { return s.receiveMessages(ctx) })
	group.Go(func() error { return s.connection.sendMessages(ctx) })
	for {
		s.awaitingHeaders.Store(false)
		s.requestHeaders()
		s.peer.sendMessage(wire.NewMsgPing(0))
		if !concurrency.Sleep(ctx, pollInterval) {
			return group.Wait()
		}
	}
}

func (s *session) setConnection(c *connection) {
	s.peer.connection.Store(c)
	s.set.config.Handler.SetConnected(s.peer.id, c != nil)
}

func (s *session) receiveMessages(ctx context.Context) error {
	for {
		message, err := s.connection.readMessage()
		if err != nil {
			return err
		}
		if err := s.handleMessage(ctx, message); err != nil {
			return err
		}
	}
}

func (s *session) handleMessage(ctx context.Context, message any) error {
	switch message := message.(type) {
	case *wire.MsgHeaders:
		return s.handleHeaders(message.Headers)
	case *wire.MsgInv:
		if slices.ContainsFunc(message.InvList, func(item *wire.InvVect) bool { return item.Type == wire.InvTypeBlock }) {
			s.requestHeaders()
		}
	case encodedBlock:
		s.set.config.Handler.HandleBlock(ctx, s.peer.id, message)
	case *wire.MsgNotFound:
		for _, item := range message.InvList {
			s.set.config.Handler.HandleNotFound(s.peer.id, item.Hash)
		}
	case *wire.MsgPing:
		s.peer.sendMessage(wire.NewMsgPong(message.Nonce))
	case *wire.MsgReject:
		if message.Cmd == wire.CmdTx {
			reason := fmt.Sprintf("%s: %s", message.Code, message.Reason)
			trySend(s.set.rejections, Rejection{Txid: message.Hash, Peer: s.peer.address, Reason: reason})
		}
	}
	return nil
}

// handleHeaders returns an error, which ends the connection, if a header is invalid.
func (s *session) handleHeaders(received []*wire.BlockHeader) error {
	headers := dropFutureHeaders(received, time.Now())
	switch err := s.set.config.Handler.HandleHeaders(s.peer.id, headers); {
	case errors.Is(err, errkind.ErrUnavailable):
		s.requestHeaders()
		return nil
	case errors.Is(err, errkind.ErrInvalid):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", errLocalFailure, err)
	}
	s.awaitingHeaders.Store(false)
	if len(headers) == wire.MaxBlockHeadersPerMsg {
		s.requestHeaders()
	}
	return nil
}

// dropFutureHeaders returns the headers before the first whose timestamp is too far after now.
func dropFutureHeaders(received []*wire.BlockHeader, now time.Time) []wire.BlockHeader {
	headers := make([]wire.BlockHeader, 0, len(received))
	for _, header := range received {
		if header.Timestamp.After(now.Add(maxFutureTimestamp)) {
			break
		}
		headers = append(headers, *header)
	}
	return headers
}

func (s *session) requestHeaders() {
	if s.awaitingHeaders.Swap(true) {
		return
	}
	start := s.set.config.Handler.GetLocatorStart(s.peer.id)
	s.peer.sendMessage(&wire.MsgGetHeaders{ProtocolVersion: wire.ProtocolVersion, BlockLocatorHashes: BuildLocator(start)})
}

// BuildLocator lists start and ancestors at exponentially growing distances, down to genesis.
func BuildLocator(start *headertree.Node) []*chainhash.Hash {
	locator := []*chainhash.Hash{new(start.Hash())}
	for node, step := start, external.Height(1); node.Height() > 0; {
		if len(locator) >= denseLocatorLength {
			step *= 2
		}
		node = node.Ancestor(node.Height() - min(step, node.Height()))
		locator = append(locator, new(node.Hash()))
	}
	return locator
}
