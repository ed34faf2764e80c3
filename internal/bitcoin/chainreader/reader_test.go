package chainreader_test

import (
	"log/slog"
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// linkChecker is a Scanner that requires each block to be the child of the last one.
type linkChecker struct {
	t              *testing.T
	chain          *bitcointest.Chain
	tip            *bitcointest.Block
	cursor         chainreader.Cursor
	connectedCount int
}

// newLinkChecker returns a linkChecker at height 5 of a new chain.
func newLinkChecker(t *testing.T) *linkChecker {
	chain := bitcointest.NewChain(10)
	start := chain.MineEmptyBlocks(chain.Genesis, 5)
	return &linkChecker{t: t, chain: chain, tip: start, cursor: chainreader.NewCursor(start.Ref)}
}

func (c *linkChecker) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	require.Equal(c.t, c.tip.Ref.Hash, block.MsgBlock().Header.PrevBlock)
	c.tip = c.chain.GetBlock(*block.Hash())
	require.Equal(c.t, c.tip.Ref.Height, height)
	c.connectedCount++
}

func (c *linkChecker) DisconnectBlocks(forkHeight bitcoin.Height) {
	c.tip = c.tip.Ancestor(forkHeight)
}

func (c *linkChecker) requireScan(f *chainreader.Reader, expectedTip *bitcointest.Block, expectedCount int, expectedErr error) {
	c.t.Helper()
	c.connectedCount = 0
	tip, err := f.Scan(c.t.Context(), &c.cursor, c)
	require.ErrorIs(c.t, err, expectedErr)
	require.Equal(c.t, expectedTip.Ref.Hash, tip.Hash())
	require.Same(c.t, expectedTip, c.tip)
	require.Equal(c.t, expectedCount, c.connectedCount)
}

func TestScanFollowsReorgsAndKeepsItsBranchAtEqualWork(t *testing.T) {
	c := newLinkChecker(t)
	first := c.chain.MineEmptyBlocks(c.tip, wire.MaxBlockHeadersPerMsg)
	f := readertest.StartReader(t, c.chain, first)
	c.requireScan(f.Reader, first, wire.MaxBlockHeadersPerMsg, nil)

	second := c.chain.MineEmptyBlocks(first.Ancestor(first.Ref.Height-40), 41)
	f.SetTip(second.Parent)
	c.requireScan(f.Reader, first, 0, nil)
	f.SetTip(second)
	c.requireScan(f.Reader, second, 41, nil)
	c.cursor.Height -= 7
	c.requireScan(f.Reader, second, 7, nil)
}

func TestScanResumesFromACursorThatThePeersHaveForgotten(t *testing.T) {
	c := newLinkChecker(t)
	orphan := c.chain.MineEmptyBlocks(c.tip, 30)
	c.requireScan(readertest.StartReader(t, c.chain, orphan).Reader, orphan, 30, nil)

	fork := orphan.Parent.Parent
	restarted := readertest.StartReader(t, c.chain, fork)
	_, err := restarted.Scan(t.Context(), &c.cursor, c)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "at height 33, expected at least 35")
	tip := c.chain.MineEmptyBlocks(fork, 3)
	restarted.SetTip(tip)
	c.requireScan(restarted.Reader, tip, 3, nil)
}

func TestScanReturnsFromAHeavierBranchWithoutBodies(t *testing.T) {
	c := newLinkChecker(t)
	complete, withheld := c.chain.MineEmptyBlocks(c.tip, 4), c.chain.MineEmptyBlocks(c.tip, 9)
	f := readertest.StartReader(t, c.chain, complete)
	c.requireScan(f.Reader, complete, 4, nil)

	for _, block := range complete.ListBlocksAbove(5) {
		f.Peer.SetBodyReply(block, block.MsgBlock)
	}
	missing := withheld.Ancestor(8)
	f.Peer.SetBodyReply(missing, &wire.MsgNotFound{InvList: []*wire.InvVect{{Type: wire.InvTypeBlock, Hash: missing.Ref.Hash}}})
	f.SetTip(withheld)
	c.requireScan(f.Reader, complete, 2+4, errkind.ErrUnavailable)
	f.Peer.SetBodyReply(missing, missing.MsgBlock)
	c.requireScan(f.Reader, withheld, 9, nil)
}

func TestBodyThatContradictsItsHeaderIsFetchedFromTheNextPeer(t *testing.T) {
	c := newLinkChecker(t)
	liar, honest := peerstest.StartPeer(t, c.chain, c.tip), peerstest.StartPeer(t, c.chain, c.tip)
	liar.SetBodyReply(c.tip, &wire.MsgBlock{Header: c.tip.Header, Transactions: c.tip.Parent.Transactions})
	f, err := chainreader.Start(chainreader.Config{Params: c.chain.Params, Peers: []string{liar.Address(), honest.Address()}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer f.Stop()
	tip, err := f.WaitForHeaders(t.Context())
	require.NoError(t, err)
	for range 2 {
		block, err := f.FetchBlock(t.Context(), tip)
		require.NoError(t, err)
		require.Equal(t, c.tip.Transactions[0].TxHash(), *block.Transactions()[0].Hash())
	}
	require.Equal(t, 1, liar.CountRequests(c.tip))
}
