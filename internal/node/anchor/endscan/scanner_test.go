package endscan

import (
	"cmp"
	"log/slog"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// harness is the Observer of a node whose epochs are those of network. The true ones are those of chain.
type harness struct {
	t       *testing.T
	chain   *anchortest.Chain
	network *protocol.Network
	tip     watch.Value[*headertree.Node]
	// indexedTip, unless zero, replaces the tip of chain in the status.
	indexedTip bitcoin.BlockRef
	// indexedBranchTip, unless zero, is the highest indexed block of an announced branch that has less work than indexedTip up to it.
	indexedBranchTip bitcoin.BlockRef
	downloadedHeight bitcoin.Height
	// The first peer announces the tip of chain, unless hasNoPeer is set. announcedTip is its last announcement.
	hasNoPeer, isPeerSyncing bool
	announcedTip             *headertree.Node
	otherPeerChains          []observer.PeerChain
	// firstBodyHeight is the first external block that the node holds.
	firstBodyHeight bitcoin.Height
	fileSystem      vfs.FS
	scanner         *Scanner
}

func newHarness(t *testing.T) *harness {
	chain := anchortest.NewChain(anchortest.NewFixture(t, 4))
	h := &harness{t: t, chain: chain, network: chain.Network.CopyGenesisEpoch(), fileSystem: vfs.NewMem()}
	h.restartScanner()
	return h
}

func (h *harness) Headers() *headertree.Tree           { return h.chain.Headers }
func (h *harness) Tip() *watch.Value[*headertree.Node] { return &h.tip }

func (h *harness) GetStatus() observer.Status {
	status := observer.Status{HeaderHeight: h.chain.Tip.Ref.Height, Tip: cmp.Or(h.indexedTip, h.chain.Tip.Ref)}
	if !h.hasNoPeer {
		h.announcedTip = h.chain.GetTipNode()
	}
	status.PeerChains = append([]observer.PeerChain{{Tip: h.announcedTip, IsComplete: !h.hasNoPeer && !h.isPeerSyncing && h.announcedTip.Height() > 0}}, h.otherPeerChains...)
	status.PeerChains[0].DownloadedHeight = h.downloadedHeight
	for index, chain := range status.PeerChains {
		status.PeerChains[index].ConnectedBlock = headertree.FindFork(chain.Tip, h.Headers().Get(cmp.Or(h.indexedBranchTip, status.Tip).Hash))
	}
	return status
}

func (h *harness) FilterBlock(hash chainhash.Hash, _ func([]byte) bool) (*wire.MsgBlock, error) {
	if block := h.chain.External.GetBlock(hash); block.Ref.Height >= h.firstBodyHeight {
		return block.MsgBlock, nil
	}
	return nil, errkind.ErrUnavailable
}

func (h *harness) restartScanner() {
	var err error
	h.announcedTip = h.Headers().Genesis()
	h.scanner, err = Open(Config{Network: h.network, Observer: h, FS: h.fileSystem, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(h.t, err)
}

// anchorChange ends the true chain's epoch, and returns the proof.
func (h *harness) anchorChange(lastHeight protocol.Height) *protocol.EpochEnd {
	epoch := h.chain.AppendEpoch(h.t, lastHeight, 4).Epoch
	next := h.chain.Network.Epochs.Latest().Load()
	h.chain.MineDeepAnchor(anchorscript.Anchor{Epoch: epoch, CertifiedCheckpoint: next.ParentCheckpoint})
	return next.PreviousEnd
}

func (h *harness) mineAndCheck(blockCount int) error {
	h.chain.MineEmptyBlocks(blockCount)
	require.NoError(h.t, h.scanner.ScanChain(h.t.Context(), h.chain.GetTipNode()))
	return h.scanner.CheckEpochs()
}

func TestDeepEndAnchorSuspendsANodeUntilItHasThatEnd(t *testing.T) {
	h := newHarness(t)
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable, "no external peer has announced a chain")
	firstEnd := h.anchorChange(10)
	require.NoError(t, h.mineAndCheck(2))
	require.ErrorIs(t, h.mineAndCheck(1), ErrEpochEnded)

	secondEnd := h.anchorChange(20)
	require.NoError(t, h.network.Epochs.Append(firstEnd, nil))
	require.ErrorIs(t, h.mineAndCheck(3), ErrEpochEnded)
	h.restartScanner()
	require.ErrorIs(t, h.scanner.CheckEpochs(), ErrEpochEnded)

	require.NoError(t, h.network.Epochs.Append(secondEnd, nil))
	h.chain.MineDeepAnchor(h.chain.SignCheckpoint(0, protocol.Checkpoint{Height: 30, ChangeHash: [32]byte{1}}))
	uncertified := h.chain.SignCheckpoint(2, protocol.Checkpoint{Height: 30})
	uncertified.ChangeHash[0]++
	h.chain.MineDeepAnchor(uncertified)
	require.NoError(t, h.mineAndCheck(3), "neither retired keys nor junk suspend a node")
}

func TestEarliestEndAnchorDecidesUntilAReorgRemovesIt(t *testing.T) {
	h := newHarness(t)
	h.anchorChange(10)
	forged := h.chain.EndEpoch(t, 12, protocoltest.DeriveKeys(50, 1)).Network
	require.NoError(t, h.network.Epochs.Append(forged.PreviousEnd, nil))
	h.chain.MineDeepAnchor(anchorscript.Anchor{CertifiedCheckpoint: forged.ParentCheckpoint})
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable, "a starting node waits for the scan")
	require.ErrorIs(t, h.mineAndCheck(3), ErrEpochEnded)
	h.chain.ReplaceBlocks(int(h.chain.Tip.Ref.Height))
	require.NoError(t, h.mineAndCheck(0))
}

func TestSkippedBlocksAreDownloadedOnlyForAnUnverifiableAnchor(t *testing.T) {
	for _, isHidden := range []bool{false, true} {
		h := newHarness(t)
		if end := h.anchorChange(10); !isHidden {
			require.NoError(t, h.network.Epochs.Append(end, nil))
		}
		h.firstBodyHeight = h.chain.Tip.Ref.Height + 1
		h.chain.MineAnchors(h.chain.CertifyHeight(20))
		h.scanner.config.Peers = []string{peerstest.StartPeer(t, h.chain.External, h.chain.Tip).Address()}
		if err := h.mineAndCheck(3); isHidden {
			require.ErrorIs(t, err, ErrEpochEnded)
		} else {
			require.NoError(t, err)
			require.NotZero(t, h.scanner.BeforeGap)
		}
	}
}
