package connection

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestReadOfAPausedNodeFailsWithoutTheCallersDeadline(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	verifier := lendtest.NewNode(t).Verifier()
	nodes, err := client.NewMultiClient([]string{"http://" + paused.Addr().String()}, verifier, 1)
	require.NoError(t, err)
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = memberNode{nodes, 0, verifier, time.Millisecond}.HeaderByNumber(ctx, nil)
	require.True(t, client.IsRetryable(err), err)
	require.NoError(t, ctx.Err())
}

func TestRepeatedURLIsRefused(t *testing.T) {
	_, err := DialGroup([]string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:1"}, nil)
	require.ErrorContains(t, err, "names http://127.0.0.1:1 twice")
}

func TestOtherSpellingOfAURLIsRefused(t *testing.T) {
	for _, spelling := range []string{"http://127.0.0.1:80/", "HTTP://LocalHost.", "ws://user:password@127.0.0.1", "http://[::ffff:127.0.0.1]:080//#part"} {
		_, err := DialGroup([]string{"http://127.0.0.1", spelling}, nil)
		require.ErrorContains(t, err, "twice", spelling)
	}
}
