package rpc

import (
	"context"
	"encoding/json"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

// NewHeads implements eth_subscribe("newHeads").
func (api ethAPI) NewHeads(ctx context.Context) (*ethrpc.Subscription, error) {
	return api.server.startSubscription(ctx, func(chain snapshot, id pinapi.BlockID) ([]any, error) {
		header, err := chain.getHeader(id)
		if err != nil {
			return nil, err
		}
		notification, err := jsonObject{}.mergeObject(header.Header)
		return []any{notification}, err
	})
}

// Logs implements eth_subscribe("logs"). It ignores the block range of the filter.
func (api ethAPI) Logs(ctx context.Context, arguments *filterArguments) (*ethrpc.Subscription, error) {
	filter, err := new(getOrZero(arguments)).buildFilter()
	if err != nil {
		return nil, err
	}
	return api.server.startSubscription(ctx, func(chain snapshot, id pinapi.BlockID) ([]any, error) {
		block, err := chain.getBlock(id)
		if err != nil {
			return nil, err
		}
		var notifications []any
		for _, receipt := range block.Receipts {
			for _, log := range receipt.Logs {
				if filter.Matches(log) {
					notifications = append(notifications, log)
				}
			}
		}
		return notifications, nil
	})
}

// subscription is a cursor in the certified chain. It has no queue: a slow subscriber, or one whose
// node is syncing or overloaded, falls behind and later receives every block in order.
type subscription struct {
	id                ethrpc.ID
	unsubscribed      <-chan error
	server            *Server
	notifier          *ethrpc.Notifier
	listNotifications func(snapshot, pinapi.BlockID) ([]any, error)
	nextHeight        protocol.Height
}

func (s *Server) startSubscription(ctx context.Context, listNotifications func(snapshot, pinapi.BlockID) ([]any, error)) (*ethrpc.Subscription, error) {
	notifier, isSupported := ethrpc.NotifierFromContext(ctx)
	if !isSupported {
		return nil, ethrpc.ErrNotificationsUnsupported
	}
	if err := s.config.Checkpoints.CheckCurrent(); err != nil {
		return nil, s.convertError(err)
	}
	if err := s.subscriptions.acquireSlot(ctx); err != nil {
		return nil, s.convertError(err)
	}
	handle := notifier.CreateSubscription()
	started := &subscription{
		id:                handle.ID,
		unsubscribed:      handle.Err(),
		server:            s,
		notifier:          notifier,
		listNotifications: listNotifications,
		nextHeight:        s.takeSnapshot().latest + 1,
	}
	go func() {
		defer s.subscriptions.releaseSlot()
		started.followChain()
	}()
	return handle, nil
}

// followChain returns when the subscriber leaves, its connection fails or the server stops.
func (s *subscription) followChain() {
	for {
		certified, changed := s.server.config.Checkpoints.Certified().Watch()
		if !s.notifyThrough(certified.Height) {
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

// notifyThrough advances the cursor towards lastHeight, and reports whether the subscription is still active.
func (s *subscription) notifyThrough(lastHeight protocol.Height) bool {
	for ; s.nextHeight <= lastHeight; s.nextHeight++ {
		select {
		case <-s.unsubscribed: //nolint:errcheck // the cause of a disconnect needs no handling
			return false
		default:
		}
		notifications, err := s.readNotifications()
		if err != nil {
			return true // the next certificate retries this height
		}
		for _, notification := range notifications {
			if s.notifier.Notify(s.id, notification) != nil {
				return false
			}
		}
	}
	return true
}

// readNotifications encodes the notifications for nextHeight as a scan. The caller writes them after
// the worker is released, so a slow subscriber delays no other request.
func (s *subscription) readNotifications() (encodings []json.RawMessage, err error) {
	array, err := s.server.serveScan(s.server.lifetime, func(_ context.Context, chain snapshot) (any, error) {
		return s.listNotifications(chain, pinapi.AtHeight(uint64(s.nextHeight)))
	})
	if err == nil {
		err = json.Unmarshal(array, &encodings)
	}
	return encodings, err
}
