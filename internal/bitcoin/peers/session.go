package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// pollInterval is the period of header requests. Polling recovers a header that the peer did not
// announce or whose timestamp was too far in the future, and finds a tip that has moved back.
const pollInterval = 5 * time.Second

// errLocalFailure marks the errors of a session that a new connection does not cure.
var errLocalFailure = errors.New("local failure")

// session handles the messages of one connection to an external peer.
type session struct {
	headerSync
	connection *connection
	dial       DialFunc
	relayPool  *relayPool
	rejections chan<- Rejection
	// sendsRejectMessages is set once the peer has refused a transaction with a message.
	sendsRejectMessages bool
}

// run returns the reason for which the connection ended.
func (s *session) run(ctx context.Context) error {
	s.peer.updateStatus(func(status *Status) { *status = newStatus(s.connection.version) })
	s.peer.recordClock(s.connection)
	s.setConnection(s.connection)
	defer close(s.connection.closed)
	defer s.setConnection(nil)
	s.pollHeaders()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.connection.close)
	group.Go(func() error { return s.receiveMessages(ctx) })
	group.Go(func() error { return s.connection.sendMessages(ctx) })
	group.Go(func() error { return s.checkServices(ctx) })
	group.Go(func() error {
		s.followClock(ctx)
		return nil
	})
	for concurrency.Sleep(ctx, pollInterval) {
		s.pollHeaders()
	}
	return group.Wait()
}

func (s *session) setConnection(c *connection) {
	s.peer.connection.Store(c)
	s.handler.SetConnected(s.peer.id, c != nil)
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
	case *wire.MsgPong:
		if s.handlePong(message.Nonce); message.Nonce&deliveryNonceFlag != 0 {
			trySend(s.connection.deliveryPongs, message.Nonce)
		}
	case *wire.MsgInv:
		if slices.ContainsFunc(message.InvList, func(item *wire.InvVect) bool { return item.Type == wire.InvTypeBlock }) {
			s.pollHeaders()
		}
	case encodedBlock:
		s.handler.HandleBlock(ctx, s.peer.id, message)
	case *wire.MsgNotFound:
		for _, item := range message.InvList {
			if s.connection.takeBlockRequest() {
				s.handler.HandleNotFound(s.peer.id, item.Hash)
			}
		}
	case *wire.MsgPing:
		s.peer.sendMessage(wire.NewMsgPong(message.Nonce))
	case *wire.MsgFeeFilter:
		s.peer.updateStatus(func(status *Status) { status.FeeFilter = max(message.MinFee, 0) })
	case *wire.MsgGetData:
		s.serveTransactions(message.InvList)
	case *boundedReject:
		s.handleReject(message)
	}
	return nil
}
