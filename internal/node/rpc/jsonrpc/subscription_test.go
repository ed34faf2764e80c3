package jsonrpc

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

type panickingSubscriptionAPI struct{}

func (panickingSubscriptionAPI) Subscribe(ctx context.Context) (bool, error) {
	subscription, err := NewSubscription(ctx)
	if err != nil {
		return false, err
	}
	subscription.Start(ctx, func(ctx context.Context) {
		subscription.Publish(ctx, func(ctx context.Context) []json.RawMessage {
			_ = ReserveResult(ctx, 1000) // startServer checks that it is released.
			panic("planted bug")
		})
	})
	return true, nil
}

func TestPanicOfASubscriptionClosesOnlyItsConnection(t *testing.T) {
	s := startServer(t, time.Minute)
	require.NoError(t, s.RegisterAPI("test", panickingSubscriptionAPI{}))
	socket := s.dialWebSocket()
	err := socket.WriteMessage(websocket.TextMessage, []byte(formatCall("test_subscribe")))
	for err == nil {
		_, _, err = socket.ReadMessage()
	}
	require.True(t, websocket.IsCloseError(err, websocket.CloseInternalServerErr), err)
	require.NoError(t, s.dialClient("ws").Call(new(int), "test_add", 1))
}
