package rpc

import (
	"context"
	"encoding/json"
	"errors"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Subscribe implements eth_subscribe.
func (api ethAPI) Subscribe(ctx context.Context, kind string, arguments *filterArguments) (ethrpc.ID, error) {
	switch kind {
	case "newHeads":
		return api.server.startSubscription(ctx, cursor{listChanges: api.server.listHeader}, 1)
	case "logs":
		logCursor, err := newLogCursor(getOrZero(arguments))
		if err != nil {
			return "", err
		}
		return api.server.startSubscription(ctx, logCursor, arguments.computeWeight())
	default:
		return "", newError(jsonrpc.CodeMethodNotFound, "no %.100q subscription in eth namespace", kind)
	}
}

// Unsubscribe implements eth_unsubscribe.
func (ethAPI) Unsubscribe(ctx context.Context, id ethrpc.ID) (bool, error) {
	return true, jsonrpc.Unsubscribe(ctx, id)
}

func (s *Server) listHeader(_ snapshot, height protocol.Height) ([]any, error) {
	encoding, err := s.headNotifications.getValue(height)
	return []any{encoding}, err
}

func (s *Server) encodeHeader(height protocol.Height) (json.RawMessage, error) {
	header, err := s.config.Chain.GetHeader(height)
	if err != nil {
		return nil, err
	}
	notification, err := jsonObject{}.mergeObject(header.Header)
	if err != nil {
		return nil, err
	}
	return json.Marshal(notification)
}

func (s *Server) startSubscription(ctx context.Context, position cursor, weight int64) (ethrpc.ID, error) {
	subscription, err := jsonrpc.NewSubscription(ctx)
	if err != nil {
		return "", err
	}
	if _, err := s.serveLookup(ctx, func(chain snapshot) (any, error) { return nil, position.skipExistingBlocks(chain) }); err != nil {
		return "", err
	}
	lease := s.subscriptions.NewLease(jsonrpc.GetClient(ctx), subscription.Disconnect)
	if !lease.Resize(weight) {
		return "", newError(pinapi.CodeOverloaded, "node is overloaded: this client holds its share of %d subscriptions", maxSubscriptions)
	}
	subscription.Start(ctx, func(ctx context.Context) {
		defer lease.Release()
		s.followChain(ctx, subscription, &position)
	})
	return subscription.ID, nil
}

// isPermanentReadError reports whether a cursor would fail with err again. A cursor fails with codeRefused only for a timeout.
func isPermanentReadError(err error) bool {
	reply, hasFailed := errors.AsType[*rpcError](err)
	return hasFailed && reply.code != pinapi.CodeSyncing && reply.code != pinapi.CodeOverloaded && reply.code != codeRefused
}

// followChain publishes the changes of position until ctx ends. They are written after the worker is
// released, so a slow subscriber delays no other request.
func (s *Server) followChain(ctx context.Context, subscription *jsonrpc.Subscription, position *cursor) {
	var readErr error
	readNotifications := func(ctx context.Context) (encodings []json.RawMessage) {
		_, readErr = s.serveImmutable(ctx, func(ctx context.Context, chain snapshot) (_ any, err error) {
			chain.isUnconfirmed = false // A notification does not state that its block is the latest.
			encodings, err = position.readChanges(ctx, chain, maxNotificationBytes)
			return nil, err
		})
		return encodings
	}
	for ctx.Err() == nil {
		certified, changed := s.config.Checkpoints.Certified().Watch()
		publishedCount := subscription.Publish(ctx, readNotifications)
		if isPermanentReadError(readErr) {
			subscription.CloseWithError(readErr)
			return
		}
		// After any other error, the next certificate continues at the cursor.
		if publishedCount == 0 || position.nextHeight > certified.Height {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}
