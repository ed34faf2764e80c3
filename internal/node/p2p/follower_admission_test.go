package p2p_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestSuccessorOfAValidatorAdmitsOnlyTheFollowersThatItLists(t *testing.T) {
	keys := protocol.DeriveValidatorKeys([32]byte{0xf0})
	dialAsFollower := func(fixture *protocoltest.Fixture, allowedKeys ...hexutil.Bytes) error {
		cluster := p2ptest.NewCluster(t, fixture)
		upstreamConfig, followerConfig := cluster.GetConfig(0), cluster.GetConfig(0)
		upstreamConfig.FollowerKeys = allowedKeys
		followerConfig.Self, followerConfig.Identity = p2p.GetFollowerSelf(fixture.Network), keys.Identity
		follower, err := p2p.New(followerConfig)
		require.NoError(t, err)
		cluster.Meshes[0], err = p2p.New(upstreamConfig)
		require.NoError(t, err)
		cluster.StartMesh(0)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		_, err = follower.DialLanes(ctx, 0)
		return err
	}
	first := protocoltest.NewFixture(t, 1)
	require.NoError(t, dialAsFollower(first, keys.Validator().IdentityKey))
	second := first.EndEpoch(t, 5, protocoltest.DeriveKeys(1, 2)[:1])
	require.ErrorContains(t, dialAsFollower(second), "handshake failed")
	require.NoError(t, dialAsFollower(second, keys.Validator().IdentityKey))
}
