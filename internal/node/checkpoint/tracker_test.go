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
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var blockTime = time.Unix(1_800_000_000, 0)

// validator is a Tracker on a fake chain and clock.
type validator struct {
	*Tracker
	*readiness.Monitor
	executed watch.Value[protocol.Height]
	elapsed  watch.Value[time.Duration]
	missing  watch.Value[gaps.Set]
	// hasHashArchive makes the state record the hashes of missing blocks.
	hasHashArchive watch.Value[bool]
	// stateRoot is in every header, so a non-zero value makes this validator diverge.
	stateRoot common.Hash
	runResult chan error
}

func (v *validator) getHeader(height protocol.Height) (*types.Header, error) {
	return &types.Header{Number: big.NewInt(int64(height)), Root: v.stateRoot, Time: uint64(blockTime.Unix())}, v.missing.Load().CheckStored(height, height)
}

func (v *validator) findRecordedBlock(height protocol.Height) (block protocol.Checkpoint, _ error) {
	if header, _ := v.getHeader(height); v.hasHashArchive.Load() {
		block = protocol.Checkpoint{Height: height, BlockHash: header.Hash()}
	}
	return block, nil
}

func (v *validator) getTime() time.Time { return blockTime.Add(v.elapsed.Load()) }

func waitForHeight(t *testing.T, value *watch.Value[protocol.CertifiedCheckpoint], height protocol.Height) protocol.CertifiedCheckpoint {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	certified, err := value.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height == height })
	require.NoError(t, err)
	return certified
}

// startValidators runs four trackers on meshes that are not connected yet.
func startValidators(t *testing.T) (*protocoltest.Fixture, *p2ptest.Cluster, []*validator) {
	return startPruningValidators(t, 0)
}

func startPruningValidators(t *testing.T, retainedBlocks uint64, clusterEdits ...func(*p2ptest.Cluster)) (*protocoltest.Fixture, *p2ptest.Cluster, []*validator) {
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
	for _, edit := range clusterEdits {
		edit(cluster)
	}
	for index, signer := range fixture.Signers {
		v := &validator{runResult: make(chan error, 1)}
		v.Monitor = readiness.NewMonitor(readiness.Config{
			BlockInterval: 10 * time.Millisecond, GetFinalizedHeight: v.executed.Load, GetExecutedHeight: v.executed.Load, Now: v.getTime,
		})
		var err error
		v.Tracker, err = Open(Config{
			GetTopology: func() collectors.Topology { return collectors.NewTopology(fixture.Network.ValidatorSet.Size()) },
			Network:     fixture.Network, Signer: signer, Mesh: cluster.Meshes[index], Directory: directories[index], Retention: gaps.RetainBlocks(retainedBlocks),
			Readiness: v.Monitor, WatchExecuted: v.executed.Watch, GetHeader: v.getHeader, Logger: slog.New(slog.DiscardHandler),
			GetFinalized: fixture.Network.GenesisPayload, ListGaps: v.missing.Load, FindRecordedBlock: v.findRecordedBlock,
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

func TestVotesBeforeStoringCertifyABlockThatIsShownOnlyOnceItIsStored(t *testing.T) {
	fixture, cluster, validators := startValidators(t)
	payload := fixture.Network.GenesisPayload().NewChild(1).Seal()
	header, _ := validators[0].getHeader(1)
	validators[0].VoteBeforeStoring(payload, header.Hash())
	validators[1].VoteBeforeStoring(payload, header.Hash())
	cluster.Start()

	waitForHeight(t, validators[0].NetworkCertified(), 1)
	require.Zero(t, validators[0].Certified().Load().Height)
	validators[0].executed.Store(1)
	require.Equal(t, header.Hash(), waitForHeight(t, validators[0].Certified(), 1).BlockHash)
}

func executeOnAll(t *testing.T, validators []*validator, height protocol.Height) {
	for _, v := range validators {
		v.executed.Store(height)
	}
	for _, v := range validators {
		waitForHeight(t, v.QuorumCertified(), height)
	}
}

func TestCertificatesAloneGrantNoLease(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	executeOnAll(t, validators, 1)
	require.Equal(t, pinapi.StateSyncing, validators[0].GetState())
}

func TestEveryRetainedSpanGetsACertificate(t *testing.T) {
	const heldHeight, lastHeight = SpanBlocks + 7, 6*SpanBlocks + 200
	fixture, cluster, validators := startValidators(t)
	for index := range 3 {
		cluster.StartMesh(index)
	}
	// No validator has a certificate for the spans between these heights, as after a loss of all disks.
	executeOnAll(t, validators[:3], heldHeight)
	executeOnAll(t, validators[:3], lastHeight)
	cluster.Start()
	joiner, set := validators[3], fixture.Network.ValidatorSet
	executeOnAll(t, validators[3:], lastHeight)

	onDemand, err := joiner.FindCertificate(2*SpanBlocks + 1)
	require.NoError(t, err)
	require.LessOrEqual(t, onDemand.Height, protocol.Height(4*SpanBlocks))

	require.Eventually(t, func() bool { return len(joiner.ListUnprovableBlocks()) == 0 }, time.Minute, time.Millisecond)
	for first := protocol.Height(1); first < lastHeight; first += SpanBlocks {
		stored, err := joiner.store.FindAtOrAbove(first)
		require.NoError(t, err)
		require.Equal(t, getSpan(first), getSpan(stored.Height))
		require.NoError(t, set.VerifyCertificate(stored.Statement(), stored.Certificate, set.WeakQuorum()))
		require.NoError(t, checkOwnResult(stored.Checkpoint, joiner.getBlockHash))
	}
}

func TestOldBlocksAreSignedOnlyIfCertifiedAndWithinThePeersRate(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	executeOnAll(t, validators, 1)
	v := validators[0]
	v.executed.Store(2)
	for _, height := range []protocol.Height{0, 2, math.MaxUint64} {
		_, err := v.serveVote(1, height)
		require.ErrorIs(t, err, errkind.ErrUnavailable, "height %d", height)
	}
	v.signatureLimiters[2].SetLimit(rate.Every(time.Hour))
	for count := range signatureBurstCount + 1 {
		_, err := v.serveVote(2, 1)
		require.Equal(t, count < signatureBurstCount, err == nil)
	}
	_, err := v.serveVote(3, 1)
	require.NoError(t, err)
	_, err = v.serveLatestCertificate(3, math.MaxUint64)
	require.ErrorIs(t, err, errkind.ErrInvalid, "a validator must not hold the followers' slots")
}

func TestOneValidatorCannotFillTheVoteQueue(t *testing.T) {
	_, _, validators := startValidators(t)
	idle := &Tracker{voteLimiters: validators[0].voteLimiters, receivedMessages: make(chan receivedMessage, voteQueueLength+1)}
	idle.voteLimiters[1].SetLimit(rate.Every(time.Hour))
	for range voteQueueLength {
		idle.receiveMessage(1, protocol.MustEncodeRLP(&Message{Vote: &Vote{}}))
	}
	idle.receiveMessage(2, protocol.MustEncodeRLP(&Message{Vote: &Vote{}}))
	require.Len(t, idle.receivedMessages, votesPerValidator+1)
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
	certifier := newIsolatedCertifier(fixture.Network.ValidatorSet, func(protocol.Height) (common.Hash, error) { return common.Hash{}, nil })
	require.NoError(t, certifier.SetExecutedHeight(1))
	for _, liar := range fixture.Signers[:2] {
		for _, height := range []protocol.Height{1, math.MaxUint64} {
			checkpoint := protocol.Checkpoint{Height: height, BlockHash: common.Hash{1}}
			require.NoError(t, certifier.addVote(liar.Index(), Vote{checkpoint, liar.Sign(checkpoint.Statement())}))
		}
	}
	require.Zero(t, certifier.weak.highest.Height)
	require.Zero(t, certifier.Certified().Height)
}

func TestUnsignedVotesDoNotRaiseTheNetworkHeight(t *testing.T) {
	certifier := newIsolatedCertifier(protocoltest.NewFixture(t, 4).Network.ValidatorSet, nil)
	addVote := func(signer quorum.ValidatorIndex, height protocol.Height) {
		require.NoError(t, certifier.addVote(signer, Vote{Checkpoint: protocol.Checkpoint{Height: height}}))
	}
	addVote(1, 1<<60)
	addVote(1, 7)
	addVote(2, 1<<60)
	require.Zero(t, certifier.weak.highest.Height)
}

func TestCertificatesBelowTheRetainedBlocksAreDeleted(t *testing.T) {
	_, cluster, validators := startPruningValidators(t, 128)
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
