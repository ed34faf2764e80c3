package rpc

import (
	"context"
	"encoding/json"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/internal/protocol"
)

// NewHeads implements eth_subscribe("newHeads").
func (api ethAPI) NewHeads(ctx context.Context) (*ethrpc.Subscription, error) {
	return api.server.startSubscription(ctx, cursor{listChanges: listHeader})
}

func listHeader(chain snapshot, height protocol.Height) ([]any, error) {
	header, err := chain.executed.GetHeader(height)
	if err != nil {
		return nil, err
	}
	notification, err := jsonObject{}.mergeObject(header.Header)
	return []any{notification}, err
}

// Logs implements eth_subscribe("logs").
func (api ethAPI) Logs(ctx context.Context, arguments *filterArguments) (*ethrpc.Subscription, error) {
	logCursor, err := newLogCursor(getOrZero(arguments))
	if err != nil {
		return nil, err
	}
	return api.server.startSubscription(ctx, logCursor)
}

// subscription writes the changes of a cursor to a WebSocket.
type subscription struct {
	id           ethrpc.ID
	unsubscribed <-chan error
	server       *Server
	notifier     *ethrpc.Notifier
	cursor       cursor
}

func (s *Server) startSubscription(ctx context.Context, position cursor) (*ethrpc.Subscription, error) {
	notifier, isSupported := ethrpc.NotifierFromContext(ctx)
	if !isSupported {
		return nil, ethrpc.ErrNotificationsUnsupported
	}
	if _, err := s.serveLookup(ctx, func(chain snapshot) (any, error) { return nil, position.skipExistingBlocks(chain) }); err != nil {
		return nil, err
	}
	if err := s.subscriptions.acquireSlot(ctx); err != nil {
		return nil, s.convertError(err)
	}
	handle := notifier.CreateSubscription()
	started := &subscription{id: handle.ID, unsubscribed: handle.Err(), server: s, notifier: notifier, cursor: position}
	go func() {
		defer s.subscriptions.releaseSlot()
		started.followChain()
	}()
	return handle, nil
}

// followChain returns when the subscriber leaves, its connection fails or the server stops.
func (s *subscription) followChain() {
	for {
		_, changed := s.server.config.Checkpoints.Certified().Watch()
		if !s.writeNotifications() {
			return
		}
		select {
		case <-changed:
		case <-s.unsubscribed: //nolint:errcheck // the cause of a disconnect needs no handling
			return
		case <-s.server.lifetime.Done():
			return
		}
	}
}

// writeNotifications advances the cursor, and reports whether the subscription is still active.
func (s *subscription) writeNotifications() bool {
	for {
		select {
		case <-s.unsubscribed: //nolint:errcheck // the cause of a disconnect needs no handling
			return false
		default:
		}
		notifications, err := s.readNotifications()
		if err != nil || len(notifications) == 0 {
			return true // the next certificate continues at the cursor
		}
		for _, notification := range notifications {
			if s.notifier.Notify(s.id, notification) != nil {
				return false
			}
		}
	}
}

// readNotifications encodes, as a scan, the notifications of the next block that has any. The caller
// writes them after the worker is released, so a slow subscriber delays no other request.
func (s *subscription) readNotifications() (encodings []json.RawMessage, err error) {
	_, err = s.server.serveScan(s.server.lifetime, func(_ context.Context, chain snapshot) (_ any, err error) {
		encodings, err = s.cursor.readChanges(chain, 1)
		return nil, err
	})
	return encodings, err
}
