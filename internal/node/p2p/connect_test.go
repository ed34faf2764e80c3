package p2p_test

import (
	"crypto/tls"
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
