package anchor_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// The executing block knows the hashes from oldestKnownHeight up to its parent.
const oldestKnownHeight, executingHeight = 10, 100

// ruleHarness applies claims at the tip of its external chain.
type ruleHarness struct {
	*anchortest.Chain
	t       require.TestingT
	storage systemtest.MemoryStorage
}

func newRuleHarness(t require.TestingT, fixture *anchortest.Fixture) *ruleHarness {
	return &ruleHarness{Chain: anchortest.NewChain(fixture), t: t, storage: systemtest.MemoryStorage{}}
}

func (h *ruleHarness) newBlockContext() anchor.BlockContext {
	return anchor.BlockContext{
		Network: h.Network.Epochs.GetByHeight(executingHeight), Height: executingHeight, Storage: h.storage, View: h.External.NewView(h.Tip),
		GetBlockHash: func(height protocol.Height) (common.Hash, bool) {
			require.Less(h.t, height, protocol.Height(executingHeight))
			return anchortest.ComputeBlockHash(height), height >= oldestKnownHeight
		},
	}
}

func (h *ruleHarness) applyClaim(claim *protocol.AnchorClaim) []anchor.Event {
	before := maps.Clone(h.storage)
	events, err := anchor.ApplyClaim(h.newBlockContext(), claim)
	require.NoError(h.t, err)
	if len(events) == 0 {
		require.Equal(h.t, before, h.storage)
	}
	return events
}

func (h *ruleHarness) mineDeepAnchor(checkpoint protocol.CertifiedCheckpoint) *protocol.AnchorClaim {
	claim := h.MineAnchors(checkpoint)[0]
	h.MineEmptyBlocks(5)
	return claim
}

func TestClaimIsAcceptedAtConfirmationDepthOnce(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	claim := h.MineAnchors(h.CertifyHeight(20))[0]
	h.MineEmptyBlocks(4)
	require.Empty(t, h.applyClaim(claim))

	h.MineEmptyBlocks(1)
	expected := anchor.Record{Checkpoint: h.CertifyHeight(20).Checkpoint, Outpoint: claim.Outpoint, ExternalHeight: 1, PinHeight: 6}
	require.Equal(t, []anchor.Event{{Kind: anchor.EventAccepted, Record: expected}}, h.applyClaim(claim))
	require.Equal(t, expected, anchor.GetRecord(h.storage, 0))
	require.Equal(t, protocol.Height(20), anchor.GetSuperfinalHeight(h.storage))
	require.Empty(t, h.applyClaim(claim))
	require.Empty(t, h.applyClaim(h.mineDeepAnchor(h.CertifyHeight(19))))

	wordCount := len(h.storage)
	require.Len(t, h.applyClaim(h.mineDeepAnchor(h.CertifyHeight(21))), 1)
	require.Len(t, h.storage, wordCount+3)
}

func TestFailedClaimHasNoEffect(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	valid := h.mineDeepAnchor(h.CertifyHeight(20))
	belowQuorum := h.CertifyHeight(20)
	belowQuorum.Certificate = h.SignCertificate(belowQuorum.Statement(), 2)
	uncertifiedConflict := h.CertifyHeight(20)
	uncertifiedConflict.BlockHash[0]++
	otherTxid := *valid
	otherTxid.Outpoint.Hash[0]++

	for name, claim := range map[string]*protocol.AnchorClaim{
		"no claim":             nil,
		"malformed script":     {Outpoint: valid.Outpoint, Script: valid.Script[1:]},
		"other txid":           &otherTxid,
		"script not in output": {Outpoint: valid.Outpoint, Script: h.Codec.EncodeScript(h.CertifyHeight(21))},
		"f+1 signers":          h.mineDeepAnchor(belowQuorum),
		"wrong signature":      h.mineDeepAnchor(h.ForgeCheckpoint(20, 0)),
		"uncertified conflict": h.mineDeepAnchor(uncertifiedConflict),
	} {
		require.Empty(t, h.applyClaim(claim), name)
	}
	require.Len(t, h.applyClaim(valid), 1)
}

func TestConflictIsRecordedOnce(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	h.applyClaim(h.mineDeepAnchor(h.CertifyHeight(30)))
	for index, height := range []protocol.Height{20, 30, 40, executingHeight, executingHeight + 1} {
		conflict := h.CertifyConflict(height)
		events := h.applyClaim(h.mineDeepAnchor(conflict))
		require.Equal(t, []anchor.Event{{Kind: anchor.EventConflict, Record: anchor.GetConflict(h.storage, uint64(index))}}, events)
		require.Equal(t, conflict.Checkpoint, events[0].Checkpoint)
		require.Empty(t, h.applyClaim(h.mineDeepAnchor(conflict)), "a copy in another transaction")
	}
	require.Equal(t, protocol.Height(30), anchor.GetSuperfinalHeight(h.storage))
}

func TestAnchorOlderThanStoredHashesIsAccepted(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	require.Equal(t, anchor.EventAccepted, h.applyClaim(h.mineDeepAnchor(h.CertifyHeight(oldestKnownHeight - 1)))[0].Kind)
}

type failingView struct {
	bitcoin.View
	err error
}

func (v failingView) GetOutput(wire.OutPoint) (bitcoin.Output, error) {
	return bitcoin.Output{}, v.err
}

func TestViewErrorIsNotAFailedClaim(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	claim, block, view := h.mineDeepAnchor(h.CertifyHeight(20)), h.newBlockContext(), failingView{err: errors.New("read failed")}
	block.View = view
	_, err := anchor.ApplyClaim(block, claim)
	require.ErrorIs(t, err, view.err)
}

func TestReorgOrphansEarlierRecordAtGreaterExternalHeight(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	newer, older := h.MineAnchors(h.CertifyHeight(30))[0], h.mineDeepAnchor(h.CertifyHeight(20))
	h.applyClaim(older)
	h.applyClaim(newer)

	events := anchor.ApplyReorg(h.storage, 1)
	require.Len(t, events, 1)
	require.Equal(t, older.Outpoint, events[0].Outpoint)
	require.Equal(t, protocol.Height(30), anchor.GetAnchoredHeight(h.storage))
}

func TestRuleMatchesNaiveModel(t *testing.T) {
	type minedAnchor struct {
		height protocol.Height
		claim  *protocol.AnchorClaim
		block  *bitcointest.Block
	}
	fixture := anchortest.NewFixture(t, 1)
	propertytest.Check(t, func(t *rapid.T) {
		h := newRuleHarness(t, fixture)
		var mined, accepted []minedAnchor
		var superfinalHeight, anchoredHeight protocol.Height
		isOrphaned := func(a minedAnchor) bool { return h.Tip.Ancestor(a.block.Ref.Height) != a.block }
		mineAnchor := func(t *rapid.T) {
			height := protocol.Height(rapid.IntRange(1, executingHeight-1).Draw(t, "height"))
			claim := h.MineAnchors(h.CertifyHeight(height))[0]
			mined = append(mined, minedAnchor{height, claim, h.Tip})
			h.MineEmptyBlocks(rapid.IntRange(0, 5).Draw(t, "blockCount"))
		}
		mineAnchor(t)
		t.Repeat(map[string]func(*rapid.T){
			"mine": mineAnchor,
			"claim": func(t *rapid.T) {
				a := mined[rapid.IntRange(0, len(mined)-1).Draw(t, "index")]
				isAcceptable := !isOrphaned(a) && h.Tip.Ref.CountConfirmations(a.block.Ref.Height) >= 6 && a.height > anchoredHeight
				require.Equal(t, isAcceptable, len(h.applyClaim(a.claim)) == 1)
				if isAcceptable {
					accepted = append(accepted, a)
				}
			},
			"reorg": func(t *rapid.T) {
				depth := rapid.IntRange(1, min(15, int(h.Tip.Ref.Height))).Draw(t, "depth")
				forkHeight := h.Tip.Ref.Height - bitcoin.Height(depth)
				h.ReplaceBlocks(depth)
				acceptedCount := len(accepted)
				accepted = slices.DeleteFunc(accepted, isOrphaned)
				require.Len(t, anchor.ApplyReorg(h.storage, forkHeight), acceptedCount-len(accepted))
			},
			"": func(t *rapid.T) {
				anchoredHeight = 0
				for _, a := range accepted {
					anchoredHeight = max(anchoredHeight, a.height)
				}
				superfinalHeight = max(superfinalHeight, anchoredHeight)
				require.Equal(t, anchoredHeight, anchor.GetAnchoredHeight(h.storage))
				require.Equal(t, superfinalHeight, anchor.GetSuperfinalHeight(h.storage))
			},
		})
	})
}
