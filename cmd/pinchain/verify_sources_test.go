package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
)

func TestUnresponsiveHeaderNodeCostsOneTimeout(t *testing.T) {
	const timeout = 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 40*timeout)
	defer cancel()
	var requestCount atomic.Int32
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	defer paused.Close()
	stopped := httptest.NewServer(nil)
	stopped.Close()

	var warnings strings.Builder
	for _, url := range []string{paused.URL, stopped.URL} {
		_, isConnected, err := dialHeaderNode(ctx, url, nil, timeout, &warnings)
		require.NoError(t, err)
		require.False(t, isConnected)
		require.Contains(t, warnings.String(), url)
	}

	connection, err := rpc.DialContext(ctx, paused.URL)
	require.NoError(t, err)
	node := headerNode{Client: client.NewClient(connection, nil), timeout: timeout}
	defer node.Close()
	_, err = node.GetHeaders(ctx, 1, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = node.GetEpochProofs(ctx, 1, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.LessOrEqual(t, requestCount.Load(), int32(2))
	require.NoError(t, ctx.Err())
}
