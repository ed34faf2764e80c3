package jsonrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

// These have go-ethereum's codes and texts, on which clients match.
var (
	errNotificationsUnsupported = newError(CodeMethodNotFound, "notifications not supported")
	errSubscriptionNotFound     = newError(codeDefault, "subscription not found")
)

var notificationSuffix = []byte("}}\n")

// Subscription sends eth_subscription notifications to one WebSocket.
type Subscription struct {
	ID     ethrpc.ID
	socket *webSocket
	prefix []byte
}

// NewSubscription returns a subscription for the caller of the method whose context is ctx. It needs no release.
func NewSubscription(ctx context.Context) (*Subscription, error) {
	socket, id := getMessage(ctx).socket, ethrpc.NewID()
	if socket == nil {
		return nil, errNotificationsUnsupported
	}
	prefix := fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":`, id)
	return &Subscription{ID: id, socket: socket, prefix: prefix}, nil
}

// Start calls run in a goroutine, after the reply of the method whose context is ctx. The context of run
// ends when the client unsubscribes or disconnects. A panic of run closes the connection.
func (s *Subscription) Start(ctx context.Context, run func(context.Context)) {
	runCtx, cancel := context.WithCancel(s.socket.ctx)
	s.socket.subscriptions.Store(s.ID, cancel)
	s.socket.peer.lease.BeginUse()
	m := getMessage(ctx)
	m.subscriptions = append(m.subscriptions, func() {
		defer s.socket.peer.lease.EndUse()
		defer cancel()
		defer s.socket.subscriptions.Delete(s.ID)
		if err := s.runGuarded(runCtx, run); err != nil {
			s.CloseWithError(err)
		}
	})
}

func (s *Subscription) runGuarded(ctx context.Context, run func(context.Context)) (err error) {
	defer s.socket.server.recoverPanic("eth_subscription", &err)
	run(ctx)
	return nil
}

// Publish sends a notification for each result of readResults, whose context is like that of a method. It
// returns their number once they are written or the connection is closed. Without CPU time it does not call readResults.
func (s *Subscription) Publish(ctx context.Context, readResults func(context.Context) []json.RawMessage) int {
	if s.socket.server.throttle.ChargeTime(ctx, s.socket.peer.client.Load(), callCost) != nil {
		return 0
	}
	m := s.socket.newMessage(ctx)
	reply := queuedReply{owner: m, written: make(chan struct{})}
	defer func() {
		if len(reply.texts) == 0 { // This includes a panic of readResults.
			m.releaseResources()
		}
	}()
	for _, result := range readResults(m.ctx) {
		reply.texts = append(reply.texts, net.Buffers{s.prefix, result, notificationSuffix})
	}
	if len(reply.texts) == 0 {
		return 0
	}
	s.socket.queueReply(reply)
	<-reply.written
	return len(reply.texts)
}

// Disconnect closes the subscriber's connection. The protocol has no other way to end a subscription visibly.
func (s *Subscription) Disconnect() { s.socket.abortTransfers() }

// CloseWithError is Disconnect with a close frame that has the start of the text of cause. It blocks for up to shutdownTimeout.
func (s *Subscription) CloseWithError(cause error) {
	const maxReasonBytes = 123 // RFC 6455, section 5.5
	reason := cause.Error()
	s.socket.sendClose(websocket.CloseInternalServerErr, strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], ""))
}

// Unsubscribe ends a subscription of the connection that called the method whose context is ctx.
func Unsubscribe(ctx context.Context, id ethrpc.ID) error {
	if socket := getMessage(ctx).socket; socket != nil {
		if cancel, exists := socket.subscriptions.LoadAndDelete(id); exists {
			cancel.(context.CancelFunc)()
			return nil
		}
	}
	return errSubscriptionNotFound
}
