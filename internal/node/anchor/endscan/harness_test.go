package endscan

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

// harness is the Observer of a node whose epochs are those of network. The true ones are those of chain.
// The node performs a step only when a test calls one.
type harness struct {
	t       *testing.T
	chain   *anchortest.Chain
	network *protocol.Network
	tip     watch.Value[*headertree.Node]
	peers   []observer.PeerChain
	// firstBodyHeight is the first external block that the node holds.
	firstBodyHeight bitcoin.Height
	hasLease        bool
	clockCorrection time.Duration
	config          GateConfig
	gate            *Gate
}

// newHarness returns a node of a devnet, unless edits change that.
func newHarness(t *testing.T, edits ...func(*protocol.Genesis)) *harness {
	chain := anchortest.NewChain(anchortest.NewFixture(t, 4, edits...))
	h := &harness{t: t, chain: chain, network: chain.Network.CopyGenesisEpoch(), hasLease: true}
	h.config = GateConfig{
		Config:           Config{Network: h.network, Observer: h, FS: vfs.NewMem(), Directory: "/", Logger: slog.New(slog.DiscardHandler)},
		IsDiskContinuous: true, IsAnswering: func() bool { return h.hasLease && h.gate.CheckEpochs() == nil },
	}
	h.restartNode()
	t.Cleanup(func() { h.gate.scanner.stopDownloader() })
	return h
}

// runWithClock runs test with a fake clock on a network that is no devnet. The node has answered at the tip of 20 blocks.
func runWithClock(t *testing.T, test func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(genesis *protocol.Genesis) {
			genesis.ChainID = 4711
			genesis.Timestamp = protocol.Timestamp(chaincfg.RegressionNetParams.GenesisBlock.Header.Timestamp.UnixMilli())
		})
		h.mineOnTime(20)
		require.NoError(t, h.syncAndCheck())
		test(t, h)
	})
}

func (h *harness) Headers() *headertree.Tree           { return h.chain.Headers }
func (h *harness) Tip() *watch.Value[*headertree.Node] { return &h.tip }

func (h *harness) GetStatus() observer.Status {
	return observer.Status{HeaderHeight: h.chain.Tip.Ref.Height, Tip: h.tip.Load().Ref(), PeerChains: h.peers, ClockCorrection: h.clockCorrection}
}

func (h *harness) FilterBlock(hash chainhash.Hash, _ func([]byte) bool) (*wire.MsgBlock, error) {
	if block := h.chain.External.GetBlock(hash); block.Ref.Height >= h.firstBodyHeight {
		return block.MsgBlock, nil
	}
	return nil, errkind.ErrUnavailable
}

// restartNode leaves the node with one peer, which has not connected.
func (h *harness) restartNode() {
	var err error
	h.tip.Store(h.Headers().Genesis())
	h.peers = []observer.PeerChain{{Tip: h.Headers().Genesis()}}
	h.gate, err = OpenGate(h.config)
	require.NoError(h.t, err)
}

// anchorChange ends the true chain's epoch in the new tip, and returns the proof.
func (h *harness) anchorChange(lastHeight protocol.Height) *protocol.EpochEnd {
	epoch := h.chain.Network.Epochs.Latest().Load()
	h.chain.AppendEpoch(h.t, lastHeight, 4)
	next := h.chain.Network.Epochs.Latest().Load()
	h.chain.MineBlock(h.chain.NewEpochAnchor(epoch, next.ParentCheckpoint))
	return next.PreviousEnd
}

func (h *harness) mineUncertifiedEnd(anchor anchorscript.Anchor) {
	anchor.ChangeHash[0]++
	h.chain.MineDeepAnchor(anchor)
}

// mineOnTime mines blocks, and advances the clock to the timestamp of the last.
func (h *harness) mineOnTime(blockCount int) {
	h.chain.MineEmptyBlocks(blockCount)
	time.Sleep(time.Until(h.chain.Tip.Header.Timestamp))
}

// receiveChain has the first peer announce and deliver the chain of tip.
func (h *harness) receiveChain(tip *headertree.Node) {
	h.tip.Store(tip)
	h.peers[0] = observer.PeerChain{Tip: tip, IsComplete: true}
}

// checkWithoutMainScan stands for a node whose scan is delayed by uncertified anchors.
func (h *harness) checkWithoutMainScan() error {
	require.NoError(h.t, h.gate.scanMissedBlocks(h.t.Context(), h.tip.Load()))
	require.NoError(h.t, h.gate.advanceState(h.tip.Load()))
	return h.gate.CheckEpochs()
}

func (h *harness) scanAndCheck() error {
	require.NoError(h.t, h.gate.scanner.ScanChain(h.t.Context(), h.tip.Load()))
	return h.checkWithoutMainScan()
}

func (h *harness) syncAndCheck() error {
	h.receiveChain(h.chain.GetTipNode())
	return h.scanAndCheck()
}

func (h *harness) requestSkip() { require.NoError(h.t, RequestSkip(h.config.FS, h.config.Directory)) }
