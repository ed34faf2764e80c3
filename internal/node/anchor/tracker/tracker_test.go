package tracker

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// harness is a tracker whose next payload pins the tip of the external chain.
type harness struct {
	*anchortest.Chain
	t       testing.TB
	tracker *Tracker
	parent  *protocol.SealedPayload
	storage systemtest.MemoryStorage

	hashReadCount int
	isPruned      bool
}

func newHarness(t testing.TB) *harness {
	h := &harness{Chain: anchortest.NewChain(anchortest.NewFixture(t, 4)), t: t, storage: systemtest.MemoryStorage{}}
	h.tracker, h.parent = New(h.Network, h), h.Network.GenesisPayload()
	h.executeUpTo(100)
	return h
}

func (h *harness) GetBlockHash(height protocol.Height) (common.Hash, bool, error) {
	h.hashReadCount++
	return anchortest.ComputeBlockHash(height), !h.isPruned, nil
}

func (h *harness) executeUpTo(height protocol.Height) {
	h.parent.Height, h.parent.Pin.BlockRef = height, h.Tip.Ref
	require.NoError(h.t, h.tracker.ObserveState(h.parent.PayloadHeader, h.storage))
}

func (h *harness) executeClaim(claim *protocol.AnchorClaim) {
	events, err := anchor.ApplyClaim(anchor.BlockContext{
		Network: h.Network.Epochs.GetByHeight(h.parent.Height + 1), Height: h.parent.Height + 1, Storage: h.storage, View: h.External.NewView(h.Tip),
		GetBlockHash: func(height protocol.Height) (common.Hash, bool) { return anchortest.ComputeBlockHash(height), true },
	}, claim)
	require.NoError(h.t, err)
	require.Len(h.t, events, 1)
	h.executeUpTo(h.parent.Height + 1)
}

func (h *harness) mineAndScan(checkpoints ...protocol.CertifiedCheckpoint) []*protocol.AnchorClaim {
	claims := h.MineAnchors(checkpoints...)
	require.NoError(h.t, h.tracker.ScanBlock(h.GetTipNode(), h.Tip.MsgBlock))
	return claims
}

func (h *harness) mineDeepAnchor(checkpoint protocol.CertifiedCheckpoint) *protocol.AnchorClaim {
	claim := h.mineAndScan(checkpoint)[0]
	h.MineEmptyBlocks(5)
	return claim
}

func (h *harness) selectClaim() *protocol.AnchorClaim {
	return h.tracker.SnapshotClaims().SelectClaim(h.parent, h.GetTipNode())
}

func TestAnchorIsClaimedInPayloadWhosePinMakesItDeep(t *testing.T) {
	h := newHarness(t)
	claim := h.mineAndScan(h.CertifyHeight(20))[0]
	h.MineEmptyBlocks(4)
	require.Nil(t, h.selectClaim())
	h.MineEmptyBlocks(1)
	require.Equal(t, claim, h.selectClaim())
	h.executeClaim(claim)
	require.Nil(t, h.selectClaim())
}

func TestMinedHeightOutlastsRetention(t *testing.T) {
	h := newHarness(t)
	h.mineAndScan(h.CertifyHeight(20))
	h.MineEmptyBlocks(2 * retentionBlocks)
	h.executeClaim(h.selectClaim())
	require.Equal(t, protocol.Height(20), h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
}

func TestHighestLocalHeightIsClaimed(t *testing.T) {
	h := newHarness(t)
	highest := h.mineAndScan(h.CertifyHeight(20), h.CertifyHeight(40))[1]
	h.mineAndScan(h.CertifyHeight(30))
	h.MineEmptyBlocks(5)
	require.Equal(t, highest, h.selectClaim())
}

func TestOnlySuccessfulParentClaimSuppressesClaim(t *testing.T) {
	h := newHarness(t)
	claims := h.mineAndScan(h.CertifyHeight(10), h.CertifyHeight(20), h.ForgeCheckpoint(90, 0))
	claim := claims[1]
	h.MineEmptyBlocks(4)
	h.parent.Pin.BlockRef, h.parent.AnchorClaim = h.Tip.Ref, claim
	h.MineEmptyBlocks(1)
	require.Equal(t, claim, h.selectClaim(), "the parent claimed at 5 confirmations")

	h.parent.Pin.BlockRef = h.Tip.Ref
	require.Nil(t, h.selectClaim())
	for _, failing := range []*protocol.AnchorClaim{claims[2], {Outpoint: claim.Outpoint}, {Script: claim.Script}} {
		h.parent.AnchorClaim = failing
		require.Equal(t, claim, h.selectClaim())
	}
}

func TestAnchorCountsOnlyOnItsBranch(t *testing.T) {
	h := newHarness(t)
	claim := h.mineAndScan(h.CertifyHeight(20))[0]
	h.MineEmptyBlocks(5)
	firstBranch := h.Tip
	h.ReplaceBlocks(6)
	require.Nil(t, h.selectClaim())
	require.Zero(t, h.tracker.FindLatestAnchor(h.GetTipNode()).Height)

	h.Tip = firstBranch
	require.Equal(t, claim, h.selectClaim())
	require.Equal(t, protocol.Height(20), h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
}

func TestCoveredAnchorIsClaimedAfterAnchoredHeightFalls(t *testing.T) {
	h := newHarness(t)
	covered := h.mineAndScan(h.CertifyHeight(20))[0]
	h.mineAndScan(h.CertifyHeight(30))
	h.MineEmptyBlocks(5)
	h.executeClaim(h.selectClaim())

	h.ReplaceBlocks(6)
	require.Len(t, anchor.ApplyReorg(h.storage, 1), 1)
	h.executeUpTo(200)
	require.Equal(t, covered, h.selectClaim())
}

func TestConflictsAreClaimedOnceAfterValidAnchors(t *testing.T) {
	h := newHarness(t)
	claims := h.mineAndScan(h.CertifyHeight(20), h.CertifyConflict(1000), h.CertifyConflict(10))
	require.Equal(t, protocol.Height(20), h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
	h.MineEmptyBlocks(5)
	for _, claim := range claims {
		require.Equal(t, claim, h.selectClaim())
		h.executeClaim(claim)
	}
	require.Nil(t, h.selectClaim())
}

func TestConflictIsNotClaimedOnceExecutionCannotDetectIt(t *testing.T) {
	h := newHarness(t)
	claim := h.mineAndScan(h.CertifyConflict(200))[0]
	h.MineEmptyBlocks(5)
	h.executeUpTo(200 + params.HistoryServeWindow - 1)
	require.Equal(t, claim, h.selectClaim())
	h.executeUpTo(200 + params.HistoryServeWindow)
	require.Nil(t, h.selectClaim())
}

func TestConflictWithAnArchivedHashIsClaimed(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		h := newHarness(t)
		h.executeUpTo(10 * params.HistoryServeWindow)
		h.executeClaim(h.mineDeepAnchor(h.CertifyHeight(300)))
		anchor.ArchiveBlockHash(h.storage, 200, anchortest.ComputeBlockHash(200))
		h.isPruned = isPruned
		claim := h.mineDeepAnchor(h.CertifyConflict(200))
		h.executeUpTo(h.parent.Height + 1)
		require.Equal(t, claim, h.selectClaim(), "isPruned %t", isPruned)
	}
}

func TestJunkDoesNotDisplaceAnnouncedAnchor(t *testing.T) {
	h := newHarness(t)
	var checkpoints []protocol.CertifiedCheckpoint
	for nonce := range 4000 {
		checkpoints = append(checkpoints, h.ForgeCheckpoint(100, nonce))
		h.tracker.ObserveAnnouncement(0, h.Codec.EncodeScript(checkpoints[nonce]))
	}
	script := h.Codec.EncodeScript(h.CertifyHeight(20))
	h.tracker.ObserveAnnouncement(0, script)
	h.tracker.ObserveAnnouncement(1, script)

	claims := h.mineAndScan(append(checkpoints, h.CertifyHeight(20))...)
	h.MineEmptyBlocks(5)
	require.Equal(t, claims[4000], h.selectClaim())
	require.True(t, h.tracker.announcers[0].isFaulty)
	require.False(t, h.tracker.announcers[1].isFaulty)
	require.Equal(t, 2, h.hashReadCount)
}

func TestWrongHashesAndCopiesDoNotDisplaceUnannouncedAnchor(t *testing.T) {
	h := newHarness(t)
	var checkpoints []protocol.CertifiedCheckpoint
	for nonce := range 2000 {
		wrongHash := h.ForgeCheckpoint(100, nonce)
		wrongHash.BlockHash[0]++
		checkpoints = append(checkpoints, wrongHash, h.ForgeCheckpoint(100, 0))
	}
	claims := h.mineAndScan(append(checkpoints, h.CertifyHeight(20))...)
	h.MineEmptyBlocks(5)
	require.Equal(t, claims[4000], h.selectClaim())
}

func TestUnannouncedVerificationsAndCandidatesAreBounded(t *testing.T) {
	h := newHarness(t)
	var checkpoints []protocol.CertifiedCheckpoint
	for height := range protocol.Height(20) {
		checkpoints = append(checkpoints, h.CertifyHeight(height+1), h.CertifyConflict(height+1))
	}
	h.mineAndScan(checkpoints...)
	require.NoError(t, h.tracker.ScanBlock(h.GetTipNode(), h.Tip.MsgBlock))
	require.Len(t, h.tracker.candidates, 2*maxUnannouncedVerifications)
	require.Equal(t, protocol.Height(20), h.tracker.FindLatestAnchor(h.GetTipNode()).Height)

	h.MineEmptyBlocks(6 + retentionBlocks)
	h.executeUpTo(200)
	require.Len(t, h.tracker.candidates, maxUnannouncedVerifications)
	for _, c := range h.tracker.candidates {
		require.Equal(t, relationConflicts, c.relation)
	}
	h.MineEmptyBlocks(int(h.Network.External.SpentWindow) - 6 - retentionBlocks)
	h.executeUpTo(201)
	require.Empty(t, h.tracker.candidates)
}

// BenchmarkScanJunkBlock uses well-formed signatures, each of which costs a full pairing check.
func BenchmarkScanJunkBlock(b *testing.B) {
	h := newHarness(b)
	var checkpoints []protocol.CertifiedCheckpoint
	for index := range protocol.Height(4000) {
		checkpoint := h.CertifyHeight(1 + index%200)
		checkpoint.Certificate = h.CertifyConflict(index / 200).Certificate
		checkpoints = append(checkpoints, checkpoint)
	}
	h.MineAnchors(checkpoints...)
	for b.Loop() {
		require.NoError(b, h.tracker.ScanBlock(h.GetTipNode(), h.Tip.MsgBlock))
	}
}
