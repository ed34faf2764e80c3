package p2p_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
)

func TestUnauthenticatedRequestsHaveABoundedUpload(t *testing.T) {
	const unitBytes, bytesPerSecond = 512 << 10, 2 << 20
	cluster, startTime := newCluster(t, 2), time.Now()
	cluster.Meshes[0].OpenPublicService(p2p.PublicService{
		GetMaxRequestBytes: func() int { return 1 },
		Serve:              func(request []byte) ([]byte, error) { return make([]byte, 100+len(request)*unitBytes), nil },
	})
	cluster.Start()
	waitForPeers(t, cluster.Meshes[0], 1)
	receivedBytes := 0
	for range 100 {
		reply, _ := cluster.Meshes[1].RequestPublic(t.Context(), cluster.Addresses[0], []byte{0}, maxMessageBytes)
		receivedBytes += len(reply)
		_, err := cluster.Meshes[1].RequestPublic(t.Context(), cluster.Addresses[0], nil, maxMessageBytes)
		require.NoError(t, err, "a short reply is never refused")
	}
	require.Positive(t, receivedBytes)
	require.Less(t, float64(receivedBytes), (time.Since(startTime).Seconds()+1)*bytesPerSecond)
}
