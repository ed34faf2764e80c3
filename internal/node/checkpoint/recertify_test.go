package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// Only rules version 3 and later record the hashes of old blocks in the state.
func TestLostCertificateOfAnEarlierRulesVersionIsReplaced(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 3*SpanBlocks, protocoltest.DeriveKeys(1, 4))
	for isAncestor, fixture := range map[bool]*protocoltest.Fixture{false: first, true: second} {
		pruned, linkErr := new(validator), errkind.ErrUnavailable
		pruned.missing.Store(gaps.Set{{First: 1, Last: 2 * SpanBlocks}})
		tracker := Tracker{certifiedState: new(certifiedState), config: Config{
			Network: fixture.Network, Signer: fixture.Signers[0], GetFinalized: fixture.Network.GetParentPayload,
			GetHeader: pruned.getHeader, ListGaps: pruned.missing.Load, FindRecordedBlock: pruned.findRecordedBlock,
			FetchAncestorHash: func(context.Context, protocol.Height) (common.Hash, error) { return common.Hash{1}, linkErr },
		}}
		tracker.certified.Store(second.Network.ParentCheckpoint)
		_, err := tracker.signCertifiedBlock(SpanBlocks)
		require.ErrorIs(t, err, errkind.ErrUnavailable, "no peer serves the headers")

		linkErr = nil
		vote, err := tracker.signCertifiedBlock(SpanBlocks)
		require.NoError(t, err)
		claim := protocol.BlockClaim{Checkpoint: protocol.Checkpoint{Height: SpanBlocks, BlockHash: common.Hash{1}}, IsAncestor: isAncestor}
		require.True(t, fixture.Network.ValidatorSet.VerifyVote(claim.Statement(), 0, vote.Signature))
	}
}

func TestFollowerWithOneUpstreamObtainsANewCertificate(t *testing.T) {
	keys := protocol.DeriveValidatorKeys([32]byte{0xf0})
	fixture, cluster, validators := startPruningValidators(t, 0, func(cluster *p2ptest.Cluster) {
		config := cluster.GetConfig(1)
		config.FollowerKeys = append(config.FollowerKeys, keys.Validator().IdentityKey)
		var err error
		cluster.Meshes[1], err = p2p.New(config)
		require.NoError(t, err)
	})
	upstream, meshConfig := validators[1], cluster.GetConfig(1)
	meshConfig.Self, meshConfig.Identity, meshConfig.ListenAddress = p2p.GetFollowerSelf(fixture.Network), keys.Identity, ""
	config := upstream.config
	var err error
	config.Mesh, err = p2p.New(meshConfig)
	require.NoError(t, err)
	config.Signer = nil
	follower := newTracker(config, new(certifiedState))
	cluster.Start()
	result := make(chan error)
	go func() { result <- config.Mesh.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	require.Eventually(t, func() bool { return len(config.Mesh.ListConnectedPeers()) == 1 }, time.Minute, time.Millisecond)
	executeOnAll(t, validators, 2)

	certified, err := follower.recertifyBlock(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, certified.Height)
	require.NoError(t, checkOwnResult(certified.Checkpoint, upstream.getBlockHash))

	_, err = upstream.serveNewCertificate(2, 1)
	require.ErrorIs(t, err, errkind.ErrInvalid, "a validator must not use the followers' rate")
	upstream.newCertificateLimiter.SetLimit(rate.Every(time.Hour))
	upstream.newCertificateLimiter.SetBurst(0)
	_, err = follower.recertifyBlock(t.Context(), 1)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestFollowerVerifiesTheNewCertificateOfItsUpstream(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 4))
	mesh := p2ptest.NewCluster(t, first).Meshes[0] // It has no peer, so the follower collects no vote itself.
	for name, test := range map[string]struct {
		signers             *protocoltest.Fixture
		height              protocol.Height
		signerCount         int
		isAncestor, isValid bool
	}{
		"valid":         {second, 7, 2, true, true},
		"retired keys":  {first, 7, 2, true, false},
		"other height":  {second, 8, 2, true, false},
		"too few votes": {second, 7, 1, true, false},
		"other domain":  {second, 7, 2, false, false},
	} {
		claim := protocol.BlockClaim{Checkpoint: protocol.Checkpoint{Height: test.height, BlockHash: common.Hash{1}}, IsAncestor: test.isAncestor}
		sent := protocol.CertifiedCheckpoint{Checkpoint: claim.Checkpoint, Certificate: test.signers.SignCertificate(claim.Statement(), test.signerCount)}
		upstream := &staleUpstream{reply: protocol.MustEncodeRLP(&sent)}
		follower := Tracker{config: Config{Network: second.Network, Mesh: mesh}, newCertificateFetcher: peerfetch.New(upstream, upstream)}
		certified, _, err := follower.CertifyAncestor(7)
		if test.isValid {
			require.NoError(t, err)
			require.Equal(t, sent, certified)
		} else {
			require.ErrorIs(t, err, errkind.ErrUnavailable, name)
		}
	}
}
