package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestCertificatesBelowALostRangeAreCopied(t *testing.T) {
	const certifiedHeight, lastHeight = SpanBlocks + 40, 10 * SpanBlocks
	lost := gaps.Range{First: certifiedHeight + 20, Last: lastHeight - 1}
	_, cluster, validators := startValidators(t)
	for index := range 3 {
		cluster.StartMesh(index)
	}
	for _, height := range []protocol.Height{7, SpanBlocks + 1, certifiedHeight - 1, certifiedHeight} {
		executeOnAll(t, validators[:3], height)
	}
	// Only the joiner holds the blocks below lost, so none can be signed again.
	joiner := validators[3]
	joiner.missing.Store(gaps.Set{lost})
	require.Equal(t, gaps.Set{{First: 1, Last: lost.First - 1}}, joiner.ListUnprovableBlocks(), "no certificate is copied yet")
	for _, v := range validators[:3] {
		v.missing.Store(gaps.Set{{First: certifiedHeight + 1, Last: lost.Last}})
	}
	executeOnAll(t, validators[:3], lastHeight)
	cluster.Start()
	executeOnAll(t, validators[3:], lastHeight)

	require.Eventually(t, func() bool { return joiner.ListUnprovableBlocks()[0].First == certifiedHeight+1 }, time.Minute, time.Millisecond)
	for _, heights := range []gaps.Range{getSpan(1), {First: certifiedHeight, Last: certifiedHeight}} {
		stored, err := joiner.store.FindAtOrAbove(heights.First)
		require.NoError(t, err)
		require.LessOrEqual(t, stored.Height, heights.Last)
	}
}

func TestCertificatesAreStoredBeforeAReplayReachesTheirBlocks(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	for _, height := range []protocol.Height{7, SpanBlocks + 1} {
		executeOnAll(t, validators[:3], height)
	}
	replaying := validators[3]
	require.Eventually(t, func() bool {
		stored, err := replaying.store.FindAtOrAbove(1)
		return err == nil && stored.Height <= SpanBlocks
	}, time.Minute, time.Millisecond)
	require.Zero(t, replaying.Certified().Load().Height)
}

func TestValidatorsSignPrunedBlocksAgainFromTheirState(t *testing.T) {
	const lastHeight = 3 * SpanBlocks
	_, cluster, validators := startValidators(t)
	for _, v := range validators[1:] {
		v.missing.Store(gaps.Set{{First: 1, Last: lastHeight - 1}})
		v.hasHashArchive.Store(true)
	}
	cluster.Start()
	executeOnAll(t, validators, lastHeight)
	require.Eventually(t, func() bool { return len(validators[0].ListUnprovableBlocks()) == 0 }, time.Minute, time.Millisecond)
	stored, err := validators[0].store.FindAtOrAbove(1)
	require.NoError(t, err)
	require.EqualValues(t, SpanBlocks, stored.Height)
}

func TestLostCertificateOfAnEarlierEpochIsReplaced(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 3*SpanBlocks, protocoltest.DeriveKeys(1, 4))
	require.NoError(t, first.Network.Epochs.Append(second.Network.PreviousEnd, nil))
	v := new(validator)
	tracker := Tracker{certifiedState: new(certifiedState), config: Config{
		Network: second.Network, Signer: second.Signers[0], GetFinalized: second.Network.GetParentPayload,
		GetHeader: v.getHeader, ListGaps: v.missing.Load, FindRecordedBlock: v.findRecordedBlock,
	}}
	tracker.certified.Store(second.Network.ParentCheckpoint)
	requireAncestorVote := func() {
		vote, err := tracker.signCertifiedBlock(SpanBlocks)
		require.NoError(t, err)
		for _, isAncestor := range []bool{false, true} {
			claim := protocol.BlockClaim{Checkpoint: vote.Checkpoint, IsAncestor: isAncestor}
			require.Equal(t, isAncestor, second.Network.ValidatorSet.VerifyVote(claim.Statement(), 0, vote.Signature))
		}
	}
	requireAncestorVote()
	for _, gap := range []gaps.Range{{First: 1, Last: SpanBlocks}, {First: SpanBlocks + 1, Last: SpanBlocks + 1}} {
		v.missing.Store(gaps.Set{gap})
		v.hasHashArchive.Store(false)
		_, err := tracker.signCertifiedBlock(SpanBlocks)
		require.ErrorContains(t, err, "link block")
		v.hasHashArchive.Store(true)
		requireAncestorVote()
	}
}

func TestCertificatesBelowManyUnobtainableOnesAreCopied(t *testing.T) {
	const lastHeight = (maxBackfillFailures + 6) * SpanBlocks
	_, cluster, validators := startValidators(t)
	for index := range 3 {
		cluster.StartMesh(index)
	}
	for _, height := range []protocol.Height{7, SpanBlocks + 1} {
		executeOnAll(t, validators[:3], height)
	}
	// Only the joiner holds the old blocks, so none can be signed again.
	for _, v := range validators[:3] {
		v.missing.Store(gaps.Set{{First: 1, Last: lastHeight - 1}})
	}
	executeOnAll(t, validators[:3], lastHeight)
	cluster.Start()
	executeOnAll(t, validators[3:], lastHeight)

	expected := gaps.Set{{First: 2*SpanBlocks + 1, Last: lastHeight - SpanBlocks}}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, expected, validators[3].ListUnprovableBlocks())
	}, 3*backfillRetryInterval, time.Millisecond)
}
