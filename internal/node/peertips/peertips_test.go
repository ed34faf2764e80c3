package peertips

import (
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// buildTree returns a tree that has only the chain of block, and the node of block.
func buildTree(t testing.TB, block *bitcointest.Block) (*headertree.Tree, *headertree.Node) {
	tree := headertree.New(&chaincfg.RegressionNetParams)
	_, err := tree.AddHeaders(block.ListHeadersAbove(0))
	require.NoError(t, err)
	return tree, tree.Get(block.Ref.Hash)
}

func TestTipOfAnyBranchIsReportedAndNotStored(t *testing.T) {
	chain := bitcointest.NewChain(8)
	fork := chain.MineEmptyBlocks(chain.Genesis, 50)
	own := chain.MineEmptyBlocks(fork, 30)
	tree, ownTip := buildTree(t, own)
	fetchTip := func(block *bitcointest.Block) (*headertree.Node, error) {
		peerTree, peerTip := buildTree(t, block)
		encoding, err := buildReply(peerTree, peerTip, protocol.MustEncodeRLP(peers.BuildLocator(ownTip)))
		require.NoError(t, err)
		require.LessOrEqual(t, len(encoding), maxReplyBytes)
		return verifyReply(tree, encoding)
	}
	longest := chain.MineEmptyBlocks(own, maxHeaders)
	for name, block := range map[string]*bitcointest.Block{"equal": own, "ancestor": fork, "fork": chain.MineEmptyBlocks(fork, 4), "descendant": longest} {
		tip, err := fetchTip(block)
		require.NoError(t, err, name)
		require.True(t, tip.Ref().Equal(block.Ref), name)
	}
	require.Len(t, tree.ListTips(0), 1)
	_, err := fetchTip(chain.MineEmptyBlocks(longest, 1))
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func FuzzRequestAndReply(f *testing.F) {
	chain := bitcointest.NewChain(8)
	tree, tip := buildTree(f, chain.MineEmptyBlocks(chain.Genesis, 2))
	peerTree, peerTip := buildTree(f, chain.MineEmptyBlocks(chain.Genesis, 2))
	request := protocol.MustEncodeRLP(peers.BuildLocator(tip))
	encoding, err := buildReply(peerTree, peerTip, request)
	require.NoError(f, err)
	costtest.AddRLPSeeds(f, request)
	costtest.AddRLPSeeds(f, encoding)
	f.Fuzz(func(t *testing.T, message []byte) {
		_ = costtest.Check(t, len(message), func() error {
			_, err := buildReply(peerTree, peerTip, message)
			return err
		})
		_ = costtest.Check(t, len(message), func() error {
			_, err := verifyReply(tree, message)
			return err
		})
	})
}
