package p2p_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
)

func TestListenerSignsHandshakesAtABoundedRate(t *testing.T) {
	const validatorCount = 2
	cluster, startTime := newCluster(t, validatorCount), time.Now()
	cluster.StartMesh(1)
	_, err := cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
	signedCount := 0
	for range 4 * p2p.MaxInboundHandshakes {
		// A TLS 1.3 client finishes before the server has checked it.
		if connection, err := tls.Dial("tcp", cluster.Addresses[1], &tls.Config{InsecureSkipVerify: true}); err == nil {
			signedCount++
			_ = connection.Close()
		}
	}
	const burst, countPerSecond = p2p.MaxInboundHandshakes + validatorCount*p2p.InboundLinkBurst, p2p.HostHandshakesPerSecond + validatorCount*p2p.InboundLinksPerSecond
	require.GreaterOrEqual(t, signedCount, p2p.MaxInboundHandshakes)
	require.LessOrEqual(t, signedCount, burst+int(countPerSecond*time.Since(startTime).Seconds()))
}

// The listener is a proxy that closes the first connection of each lane, and then holds the later ones.
func TestOnlyOneLaneRetriesAnUnreachablePeer(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 2)
	listener, err := net.Listen("tcp", cluster.Addresses[1])
	require.NoError(t, err)
	defer listener.Close()
	acceptConnection := func(timeout time.Duration) (net.Conn, error) {
		require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(timeout)))
		return listener.Accept()
	}
	cluster.StartMesh(0)
	var firstConnections [2]net.Conn
	for index := range firstConnections {
		firstConnections[index], err = acceptConnection(time.Minute)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(firstConnections[0].Close(), firstConnections[1].Close()))
	retry, err := acceptConnection(time.Minute)
	require.NoError(t, err)
	_, err = acceptConnection(500 * time.Millisecond)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the other lane has dialed too")

	require.NoError(t, errors.Join(retry.Close(), listener.Close()))
	cluster.Start()
}
