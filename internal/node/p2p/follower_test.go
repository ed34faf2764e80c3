package p2p_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func newFollowerCluster(t *testing.T, fallbackPeers ...quorum.ValidatorIndex) (cluster *p2ptest.Cluster, follower, upstream *p2p.Mesh) {
	cluster, keys := newCluster(t, 2), protocol.DeriveValidatorKeys([32]byte{0xf0})
	upstreamConfig, followerConfig := cluster.GetConfig(1), cluster.GetConfig(1)
	upstreamConfig.FollowerKeys = append(upstreamConfig.FollowerKeys, keys.Validator().IdentityKey)
	followerConfig.Self, followerConfig.Identity = p2p.GetFollowerSelf(followerConfig.Network), keys.Identity
	followerConfig.FallbackPeers = fallbackPeers
	follower, err := p2p.New(followerConfig)
	require.NoError(t, err)
	upstream, err = p2p.New(upstreamConfig)
	require.NoError(t, err)
	cluster.Meshes[1] = upstream
	return cluster, follower, upstream
}

func startFollower(t *testing.T, cluster *p2ptest.Cluster, follower *p2p.Mesh) {
	cluster.Start()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- follower.Run(ctx) }()
	t.Cleanup(func() { cancel(); require.NoError(t, <-result) })
	require.Eventually(t, func() bool { return len(follower.ListConnectedPeers()) > 0 }, testTimeout, time.Millisecond)
}

func TestFollowerReachesOnlyOpenServicesAtALimitedRate(t *testing.T) {
	cluster, follower, upstream := newFollowerCluster(t)

	openOnBoth := func(id p2p.ChannelID, isOpen bool) (onFollower, onUpstream *p2p.Service) {
		config := p2p.ServiceConfig{ID: id, MaxReplyBytes: maxMessageBytes, IsOpenToFollowers: isOpen}
		config.Serve = func(quorum.ValidatorIndex, []byte) ([]byte, error) { return make([]byte, maxMessageBytes), nil }
		return follower.OpenService(config), upstream.OpenService(config)
	}
	open, openOnUpstream := openOnBoth(1, true)
	closed, _ := openOnBoth(2, false)
	endpoints := openEndpoints(t, 3, true, follower, upstream)
	upstream.OnConnect(func(peer quorum.ValidatorIndex) {
		if peer != 0 {
			t.Errorf("OnConnect reported peer %d", peer)
		}
	})
	ctx := t.Context()
	startFollower(t, cluster, follower)

	require.True(t, endpoints[0].Send(1, []byte("vote")))
	_, err := closed.Request(ctx, 1, nil)
	require.ErrorContains(t, err, "unknown service")
	_, err = openOnUpstream.Request(ctx, p2p.GetFollowerSelf(cluster.GetConfig(1).Network), nil)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "unknown service")
	startTime := time.Now()
	for range 7 {
		_, err := open.Request(ctx, 1, nil)
		require.NoError(t, err)
	}
	require.Greater(t, time.Since(startTime), 450*time.Millisecond, "7 MiB, with a burst of 1 MiB and 12 MiB/s")
	select {
	case received := <-endpoints[1].deliveries:
		t.Fatalf("a closed channel delivered %v", received)
	default:
	}
	require.Equal(t, []quorum.ValidatorIndex{1}, follower.ListConnectedPeers())
	require.Equal(t, []quorum.ValidatorIndex{0}, upstream.ListConnectedPeers())
}

func TestRequestOfAFollowerOvertakesItsQueuedMessages(t *testing.T) {
	const messageCount = 24
	cluster, follower, upstream := newFollowerCluster(t)
	var receivedCount atomic.Int64
	channelConfig := p2p.ChannelConfig{
		ID: 1, MaxMessageBytes: 128 << 10, Bulk: true, IsOpenToFollowers: true, Handle: func(quorum.ValidatorIndex, []byte) { receivedCount.Add(1) },
	}
	serviceConfig := p2p.ServiceConfig{ID: 2, MaxReplyBytes: 1, IsOpenToFollowers: true, Serve: func(quorum.ValidatorIndex, []byte) ([]byte, error) {
		return []byte{byte(receivedCount.Load())}, nil
	}}
	channel, service := follower.OpenChannel(channelConfig), follower.OpenService(serviceConfig)
	upstream.OpenChannel(channelConfig)
	upstream.OpenService(serviceConfig)
	startFollower(t, cluster, follower)
	for range messageCount {
		require.True(t, channel.Send(1, make([]byte, channelConfig.MaxMessageBytes)))
	}
	reply, err := service.Request(t.Context(), 1, nil)
	require.NoError(t, err)
	require.Less(t, int(reply[0]), messageCount*2/3, "messages that the validator read before the request")
	require.Eventually(t, func() bool { return receivedCount.Load() == messageCount }, testTimeout, time.Millisecond)
}

// Only validator 1 lists the follower's key.
func TestFollowerWhoseUpstreamRefusesItConnectsToAFallback(t *testing.T) {
	t.Parallel()
	cluster, follower, _ := newFollowerCluster(t, 1)
	startFollower(t, cluster, follower)
	require.Equal(t, []quorum.ValidatorIndex{1}, follower.ListConnectedPeers())
}

// Validator 0 does not run.
func TestFollowerWhoseUpstreamIsDownDialsNoFallback(t *testing.T) {
	t.Parallel()
	cluster, follower, _ := newFollowerCluster(t, 1)
	cluster.StartMesh(1)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	result := make(chan error)
	go func() { result <- follower.Run(ctx) }()
	var linkCount int
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		linkCount += len(follower.ListConnectedPeers())
	}
	require.NoError(t, <-result)
	require.Zero(t, linkCount)
}
