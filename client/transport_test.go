package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

// dialHandler connects to a server that runs handle.
func dialHandler(ctx context.Context, t *testing.T, fixture *protocoltest.Fixture, scheme string, handle http.HandlerFunc) (*client.Client, error) {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return client.Dial(ctx, scheme+"://"+server.Listener.Addr().String(), prooftest.WriteGenesis(t, fixture.Network))
}

func TestStatusOfAWebSocketHandshakeIsClassifiedLikeThatOfAPost(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 1)
	for status, isRetryable := range map[int]bool{http.StatusBadGateway: true, http.StatusTooManyRequests: true, http.StatusForbidden: false} {
		_, err := dialHandler(t.Context(), t, fixture, "ws", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) })
		require.ErrorContains(t, err, http.StatusText(status))
		require.Equal(t, isRetryable, client.IsRetryable(err), err)
	}
}

func TestCancellationEndsAWebSocketHandshake(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, err := dialHandler(ctx, t, protocoltest.NewFixture(t, 1), "ws", func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	})
	require.ErrorIs(t, err, context.Canceled)
}

// newReplyHandler answers pin_getStatus correctly, and any other request with reply, in which it replaces ID.
func newReplyHandler(genesisHash common.Hash, reply string) http.HandlerFunc {
	buildReply := func(message []byte) []byte {
		var request struct {
			ID     json.RawMessage
			Method string
		}
		if _ = json.Unmarshal(message, &request); request.Method == "pin_getStatus" {
			return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"result":{"genesisHash":"%s"}}`, request.ID, genesisHash)
		}
		return []byte(strings.Replace(reply, "ID", string(request.ID), 1))
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if !websocket.IsWebSocketUpgrade(request) {
			message, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(buildReply(message))
		} else if connection, err := new(websocket.Upgrader).Upgrade(writer, request, nil); err == nil {
			defer connection.Close()
			for _, message, err := connection.ReadMessage(); err == nil; _, message, err = connection.ReadMessage() {
				_ = connection.WriteMessage(websocket.TextMessage, buildReply(message))
			}
		}
	}
}

func TestReplyWithManySmallValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	const valueCount = 150_000
	fixture, ctx := protocoltest.NewFixture(t, 1), t.Context()
	values := "[" + strings.Repeat(`{"":0},`, valueCount) + "{}]"
	errorReply := `{"jsonrpc":"2.0","id":ID,"error":{"code":3,"data":` + values + `}}`
	getReceipt := func(c *client.Client) (any, error) { return c.GetVerifiedReceipt(ctx, common.Hash{}) }
	getHeight := func(c *client.Client) (any, error) { return c.BlockNumber(ctx) }
	for name, test := range map[string]struct {
		scheme, reply string
		call          func(*client.Client) (any, error)
	}{
		"error for a proof":    {"ws", errorReply, getReceipt},
		"error over HTTP":      {"http", errorReply, getHeight},
		"error over WebSocket": {"ws", errorReply, getHeight},
		"batch":                {"ws", `[{"jsonrpc":"2.0","id":ID,"result":"0x1"},` + values[1:], getHeight},
		"result":               {"http", `{"jsonrpc":"2.0","id":ID,"result":` + values + `}`, func(c *client.Client) (any, error) { return c.GetReorgs(ctx, 0, 1) }},
	} {
		c, err := dialHandler(ctx, t, fixture, test.scheme, newReplyHandler(fixture.Network.GenesisHash, test.reply))
		require.NoError(t, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = test.call(c)
		runtime.ReadMemStats(&after)
		assert.True(t, client.IsRetryable(err), "%s: %v", name, err)
		assert.Less(t, after.Mallocs-before.Mallocs, uint64(valueCount/2), name)
		c.Close()
	}
}
