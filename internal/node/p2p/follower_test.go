package p2p_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestFollowerReachesOnlyOpenServicesAtALimitedRate(t *testing.T) {
	cluster, keys := newCluster(t, 2), protocol.DeriveValidatorKeys([32]byte{0xf0})
	upstreamConfig, followerConfig := cluster.GetConfig(1), cluster.GetConfig(1)
	upstreamConfig.FollowerKeys = append(upstreamConfig.FollowerKeys, keys.Validator().IdentityKey)
	followerConfig.Self, followerConfig.Identity = p2p.GetFollowerSelf(followerConfig.Network), keys.Identity
	follower, err := p2p.New(followerConfig)
	require.NoError(t, err)
	upstream, err := p2p.New(upstreamConfig)
	require.NoError(t, err)
	cluster.Meshes[1] = upstream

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
	cluster.Start()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- follower.Run(ctx) }()
	defer func() { cancel(); require.NoError(t, <-result) }()
	require.Eventually(t, func() bool { return len(follower.ListConnectedPeers()) > 0 }, testTimeout, time.Millisecond)

	require.True(t, endpoints[0].Send(1, []byte("vote")))
	_, err = closed.Request(ctx, 1, nil)
	require.ErrorContains(t, err, "unknown service")
	_, err = openOnUpstream.Request(ctx, followerConfig.Self, nil)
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
