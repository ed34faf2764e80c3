package checkpoint

import (
	"context"
	"log/slog"
	"math"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/watch"
)

var blockTime = time.Unix(1_800_000_000, 0)

// validator is a Tracker on a fake chain and clock.
type validator struct {
	*Tracker
	executed watch.Value[protocol.Height]
	elapsed  watch.Value[time.Duration]
	// stateRoot is in every header, so a non-zero value makes this validator diverge.
	stateRoot common.Hash
	runResult chan error
}

func (v *validator) getHeader(height protocol.Height) (*types.Header, error) {
	return &types.Header{Number: big.NewInt(int64(height)), Root: v.stateRoot, Time: uint64(blockTime.Unix())}, nil
}

func waitForHeight(t *testing.T, value *watch.Value[protocol.CertifiedCheckpoint], height protocol.Height) protocol.CertifiedCheckpoint {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	certified, err := value.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height == height })
	require.NoError(t, err)
	return certified
}

// startValidators runs four trackers on meshes that are not connected yet.
func startValidators(t *testing.T) (*protocoltest.Fixture, *p2ptest.Cluster, []*validator) {
	return startValidatorsAt(t, 0)
}

func startValidatorsAt(t *testing.T, finalizedHeight protocol.Height) (*protocoltest.Fixture, *p2ptest.Cluster, []*validator) {
	fixture := protocoltest.NewFixture(t, 4)
	var validators []*validator
	var running sync.WaitGroup
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	t.Cleanup(func() {
		running.Wait()
		for _, v := range validators {
			require.NoError(t, v.Close())
		}
	})
	cluster := p2ptest.NewCluster(t, fixture)
	var finalized watch.Value[*protocol.SealedPayload]
	last := fixture.Network.GenesisPayload()
	last.Height = finalizedHeight
	finalized.Store(last)
	for index, signer := range fixture.Signers {
		v := &validator{runResult: make(chan error, 1)}
		var err error
		v.Tracker, err = Open(Config{
			Network: fixture.Network, Signer: signer, Mesh: cluster.Meshes[index], Directory: directories[index], RetainedBlocks: 128,
			Finalized: &finalized, WatchExecuted: v.executed.Watch, GetHeader: v.getHeader, Logger: slog.New(slog.DiscardHandler),
			Now: func() time.Time { return blockTime.Add(v.elapsed.Load()) },
		})
		require.NoError(t, err)
		running.Go(func() { v.runResult <- v.Run(t.Context()) })
		validators = append(validators, v)
	}
	return fixture, cluster, validators
}

func TestBlockIsShownOnlyWithVotesAndOwnResult(t *testing.T) {
	fixture, cluster, validators := startValidators(t)
	set := fixture.Network.ValidatorSet
	validators[0].executed.Store(1)
	validators[1].executed.Store(1)
	cluster.Start()

	certified := waitForHeight(t, validators[0].Certified(), 1)
	require.NoError(t, set.VerifyCertificate(certified.Statement(), certified.Certificate, set.WeakQuorum()))
	require.Zero(t, validators[0].QuorumCertified().Load().Height)
	require.Zero(t, validators[2].Certified().Load().Height)
	require.ErrorIs(t, validators[2].CheckCurrent(), errkind.ErrUnavailable)

	validators[2].executed.Store(1)
	certified = waitForHeight(t, validators[2].QuorumCertified(), 1)
	require.NoError(t, set.VerifyCertificate(certified.Statement(), certified.Certificate, set.Quorum()))
}

func TestNodeWithoutFreshCertificatesIsNotCurrent(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	certifyBlock := func(height protocol.Height) {
		for _, v := range validators {
			v.executed.Store(height)
		}
		waitForHeight(t, validators[0].QuorumCertified(), height)
	}
	certifyBlock(1)
	require.NoError(t, validators[0].CheckCurrent())
	validators[0].elapsed.Store(maxCertificateAge)
	require.ErrorIs(t, validators[0].CheckCurrent(), errkind.ErrUnavailable, "cut off")
	certifyBlock(2)
	require.NoError(t, validators[0].CheckCurrent())
	validators[0].elapsed.Store(maxBlockAge)
	certifyBlock(3)
	require.ErrorIs(t, validators[0].CheckCurrent(), errkind.ErrUnavailable, "new certificate for an old block")
}

func TestLongBlockIntervalKeepsANodeCurrentBetweenBlocks(t *testing.T) {
	_, cluster, validators := startValidators(t)
	validators[0].config.BlockInterval = maxCertificateAge
	cluster.Start()
	for _, v := range validators {
		v.executed.Store(1)
	}
	waitForHeight(t, validators[0].QuorumCertified(), 1)
	validators[0].elapsed.Store(2 * maxCertificateAge)
	require.NoError(t, validators[0].CheckCurrent())
	validators[0].elapsed.Store(maxCertificateAgeIntervals * maxCertificateAge)
	require.ErrorIs(t, validators[0].CheckCurrent(), errkind.ErrUnavailable)
}

func TestRestartedNodeIsNotCurrentUntilANewBlockIsCertified(t *testing.T) {
	const finalizedHeight = 5
	_, cluster, validators := startValidatorsAt(t, finalizedHeight)
	cluster.Start()
	for _, height := range []protocol.Height{finalizedHeight - 1, finalizedHeight + 1} {
		for _, v := range validators {
			v.executed.Store(height)
		}
		waitForHeight(t, validators[0].QuorumCertified(), height)
		require.Equal(t, height > finalizedHeight, validators[0].CheckCurrent() == nil, "height %d", height)
	}
}

func TestNodeIsCurrentFromCatchUpUntilItLagsFarBehind(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	lagging := validators[3]
	requireCurrent := func(height, lag protocol.Height, expected bool) {
		t.Helper()
		for _, v := range validators[:3] {
			v.executed.Store(height + lag)
		}
		require.Eventually(t, func() bool { return lagging.GetNetworkHeight() == height+lag }, time.Minute, time.Millisecond)
		lagging.executed.Store(height)
		waitForHeight(t, lagging.QuorumCertified(), height)
		require.Equal(t, expected, lagging.CheckCurrent() == nil, "height %d, lag %d", height, lag)
	}
	requireCurrent(1, 0, true)
	requireCurrent(2, maxCurrentLagBlocks-1, true)
	requireCurrent(3, maxCurrentLagBlocks+1, false)
	requireCurrent(20, caughtUpLagBlocks+1, false)
	requireCurrent(21, caughtUpLagBlocks, true)
}

func TestDivergentNodeStops(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	validators[3].stateRoot = common.Hash{1}
	for _, v := range validators {
		v.executed.Store(1)
	}
	require.ErrorIs(t, <-validators[3].runResult, errkind.ErrCorrupt)
	require.Zero(t, validators[3].Certified().Load().Height)
	require.Error(t, validators[3].CheckCurrent())
	certified := waitForHeight(t, validators[0].QuorumCertified(), 1)
	require.Equal(t, []quorum.ValidatorIndex{0, 1, 2}, certified.Certificate.ListSigners())
}

func TestFindCertificateFetchesMissedCertificates(t *testing.T) {
	const lastHeight = 2 * maxCertificateDistance
	_, cluster, validators := startValidators(t)
	for index := range 3 {
		cluster.StartMesh(index)
	}
	for height := protocol.Height(1); height <= lastHeight; height++ {
		for _, v := range validators[:3] {
			v.executed.Store(height)
		}
		waitForHeight(t, validators[0].QuorumCertified(), height)
	}
	late := validators[3]
	late.executed.Store(lastHeight)
	cluster.Start()
	waitForHeight(t, late.Certified(), lastHeight)

	for height, expectedHeight := range map[protocol.Height]protocol.Height{2: 2, lastHeight - 1: lastHeight} {
		certified, err := late.FindCertificate(height)
		require.NoError(t, err)
		require.Equal(t, expectedHeight, certified.Height)
	}
	_, err := late.FindCertificate(lastHeight + 1)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestLiarsNeitherRaiseTheNetworkHeightNorStopANode(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 7)
	certifier := NewCertifier(fixture.Network.ValidatorSet, func(protocol.Height) (common.Hash, error) { return common.Hash{}, nil })
	require.NoError(t, certifier.SetExecutedHeight(1))
	for _, liar := range fixture.Signers[:2] {
		for _, height := range []protocol.Height{1, math.MaxUint64} {
			checkpoint := protocol.Checkpoint{Height: height, BlockHash: common.Hash{1}}
			require.NoError(t, certifier.AddVote(liar.Index(), Vote{checkpoint, liar.Sign(checkpoint.Statement())}))
		}
	}
	require.Zero(t, certifier.getNetworkHeight())
	require.Zero(t, certifier.certified.Height)
}

func TestFalseHeightStopsCountingOnceItsSignerVotesHonestly(t *testing.T) {
	certifier := NewCertifier(protocoltest.NewFixture(t, 4).Network.ValidatorSet, nil)
	addVote := func(signer quorum.ValidatorIndex, height protocol.Height) {
		require.NoError(t, certifier.AddVote(signer, Vote{Checkpoint: protocol.Checkpoint{Height: height}}))
	}
	addVote(1, 1<<60)
	addVote(1, 7)
	addVote(2, 1<<60)
	require.Equal(t, protocol.Height(7), certifier.getNetworkHeight())
}

func TestCertificatesBelowTheRetainedBlocksAreDeleted(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	for _, height := range []protocol.Height{1, 400} {
		for _, v := range validators {
			v.executed.Store(height)
		}
		waitForHeight(t, validators[0].Certified(), height)
	}
	lowest, err := validators[0].store.FindAtOrAbove(1)
	require.NoError(t, err)
	require.Greater(t, lowest.Height, protocol.Height(1))
}
