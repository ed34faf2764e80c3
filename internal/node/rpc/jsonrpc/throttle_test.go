package jsonrpc

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// Only the least duration is asserted, which a busy machine cannot violate.
func TestMessagesThatNeedNoWorkerAreThrottled(t *testing.T) {
	const messageBytes = 128 << 10
	socket := startServer(t, time.Minute).dialWebSocket()
	text, startTime := bytes.Repeat([]byte("x"), messageBytes), time.Now()
	for range 2 * time.Second / (messageBytes * receivedByteCost) {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, text))
		_, _, err := socket.ReadMessage()
		require.NoError(t, err)
	}
	require.Greater(t, time.Since(startTime), 1500*time.Millisecond)
}

func TestMessageWithTooManyValuesIsNotBuffered(t *testing.T) {
	s := newTestServer(t)
	receiveZeros := func(byteCount int) ([]byte, error) {
		m := s.newMessage(t.Context(), s.clients.NewClient(netip.Addr{}), func() {})
		defer m.releaseResources()
		return m.receiveText(strings.NewReader(strings.Repeat("0,", byteCount/2)))
	}
	prefix, err := receiveZeros(MaxRequestBytes)
	require.NoError(t, err)
	require.Greater(t, countValues(prefix), maxRequestValues)
	require.Less(t, cap(prefix), MaxRequestBytes/8)

	_, err = receiveZeros(MaxRequestBytes + 2)
	require.ErrorIs(t, err, errRequestTooLarge)
}
