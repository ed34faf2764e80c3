package p2p_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
)

func TestMovedValidatorDialsTheLowerIndexesOnceItsOldProcessHasStopped(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 2)
	cluster.Start()
	config := cluster.GetConfig(1)
	config.ListenAddress = "127.0.0.1:0"
	moved, err := p2p.New(config)
	require.NoError(t, err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { assert.NoError(t, moved.Run(ctx)) })

	require.Never(t, func() bool { return len(moved.ListConnectedPeers()) > 0 }, 1500*time.Millisecond, 10*time.Millisecond)
	cluster.StopMesh(1)
	waitForPeers(t, moved, 0)
	waitForPeers(t, cluster.Meshes[0], 1)
}
