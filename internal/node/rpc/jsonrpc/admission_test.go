package jsonrpc

import (
	"context"
	"encoding/json"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

func formatFullBatch(element string) string {
	return "[" + strings.Repeat(element+",", MaxBatchLength-1) + element + "]"
}

func (s *testServer) countMessages() (messageCount int64) {
	for socket := range s.webSockets.Range {
		messageCount += socket.(*webSocket).messageCount.Load()
	}
	return messageCount
}

func TestRefusalNeedsALeaseForItsDecodedSize(t *testing.T) {
	server := newTestServer(t)
	server.messageMemory, server.connectionMemory = fairshare.NewQuota(0, 0), fairshare.NewQuota(4*smallMessageBytes, 0)
	reply, err := server.answerText([]byte(formatCall("test_add", 1)))
	require.NoError(t, err)
	require.Contains(t, string(reply), `"id":1,"error":{"code":-32005`)

	_, err = server.answerText([]byte(formatFullBatch("1")))
	require.ErrorIs(t, err, ErrOutOfMemory)
	require.Zero(t, server.GetMemoryUsage())
}

// runWithoutCPUTime runs test on a server whose throttle admits nothing.
func runWithoutCPUTime(t *testing.T, test func(*testing.T, *testServer)) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t)
		server.throttle = fairshare.NewThrottle(0)
		go func() { _ = server.throttle.ChargeTime(t.Context(), server.clients.NewClient(netip.Addr{}), callCost) }()
		synctest.Wait()
		defer time.Sleep(1<<63 - 1) // The goroutine waits for the longest duration.
		test(t, server)
	})
}

func TestMessageWithoutCPUTimeIsNotDecoded(t *testing.T) {
	runWithoutCPUTime(t, func(t *testing.T, server *testServer) {
		_, err := server.answerText([]byte(formatFullBatch("1")))
		require.ErrorIs(t, err, errOutOfCPUTime)
	})
}

func TestSubscriptionWithoutCPUTimeReadsNothing(t *testing.T) {
	runWithoutCPUTime(t, func(t *testing.T, server *testServer) {
		peer := new(connection)
		peer.client.Store(server.clients.NewClient(netip.Addr{}))
		subscription := Subscription{socket: &webSocket{server: server.Server, peer: peer}}
		require.Zero(t, subscription.Publish(t.Context(), func(context.Context) []json.RawMessage {
			t.Error("Publish called readResults without CPU time")
			return nil
		}))
	})
}

func TestNestedValuesAreCharged(t *testing.T) {
	const depth = 9000
	synctest.Test(t, func(t *testing.T) {
		server, text, startTime := newTestServer(t), []byte(formatNestedCall(depth)), time.Now()
		// This charge uses the whole burst.
		require.NoError(t, server.throttle.ChargeTime(t.Context(), server.clients.NewClient(netip.Addr{}), time.Second))
		_, err := server.answerText(text)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), depth*valueCost)

		server.messageMemory = fairshare.NewQuota(depth*valueOverheadBytes, 0)
		_, err = server.answerText(text)
		require.ErrorIs(t, err, ErrOutOfMemory)
	})
}

func TestBatchEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		m := server.newMessage(ctx, server.clients.NewClient(netip.Addr{}), nil)
		defer m.releaseResources()
		_, err := m.answerBody(strings.NewReader(formatFullBatch(formatCall("test_block"))), nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestWebSocketHasOneRefusedMessageAtATime(t *testing.T) {
	server := startServer(t, time.Hour)
	// No address holds more than one message needs, so no lease is revoked.
	for index := range 1024 {
		client := server.clients.NewClient(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}))
		lease := server.messageMemory.NewLease(client, nil)
		require.True(t, lease.Resize(testBudgetBytes/1024))
		defer lease.Release()
	}
	socket := server.dialWebSocket()
	sendCall := func() {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(formatCall("test_add", 1))))
	}
	var peer *connection
	server.waitUntil(func() bool {
		for accepted := range server.webSockets.Range {
			peer = accepted.(*webSocket).peer
		}
		return peer != nil
	})
	func() {
		peer.writeMutex.Lock() // This blocks the writer.
		defer peer.writeMutex.Unlock()
		for range maxWebSocketRequests {
			sendCall()
		}
		server.waitUntil(func() bool { return server.countMessages() > 0 })
		require.Never(t, func() bool { return server.countMessages() > 1 }, 100*time.Millisecond, pollInterval)
	}()
	for range maxWebSocketRequests {
		_, reply, err := socket.ReadMessage()
		require.NoError(t, err)
		require.Contains(t, string(reply), `"id":1,"error":{"code":-32005`)
	}
}
