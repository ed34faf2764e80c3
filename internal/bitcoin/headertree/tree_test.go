package headertree_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestAncestorQueriesMatchParentWalk(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		chain := bitcointest.NewChain(1)
		tree := headertree.New(chain.Params)
		nodes := []*headertree.Node{tree.Genesis()}
		drawNode := func() *headertree.Node { return nodes[len(nodes)-rapid.IntRange(1, len(nodes)).Draw(t, "node")] }
		for range 6 {
			parent := drawNode()
			tip := chain.MineEmptyBlocks(chain.GetBlock(parent.Hash()), rapid.IntRange(1, 70).Draw(t, "length"))
			added, err := tree.AddHeaders(tip.ListHeadersAbove(parent.Height()))
			require.NoError(t, err)
			last := tree.Get(tip.Ref.Hash)
			require.True(t, tip.Ref.Equal(last.Ref()))
			require.Equal(t, added, headertree.ListPath(parent, last))
			require.Nil(t, last.Ancestor(last.Height()+1))
			nodes = append(nodes, added...)

			isAncestor := make(map[*headertree.Node]bool)
			for node := last; node != nil; node = node.Parent() {
				isAncestor[node] = true
				require.Same(t, node, last.Ancestor(node.Height()))
			}
			for _, other := range nodes {
				fork := other
				for !isAncestor[fork] {
					fork = fork.Parent()
				}
				require.Same(t, fork, headertree.FindFork(last, other))
				require.Equal(t, isAncestor[other], last.Contains(other))
			}
		}
	})
}

func TestListTipsReturnsChildlessNodes(t *testing.T) {
	chain := bitcointest.NewChain(1)
	tree := headertree.New(chain.Params)
	fork := chain.MineEmptyBlocks(chain.Genesis, 2)
	short, long := chain.MineEmptyBlocks(fork, 1), chain.MineEmptyBlocks(fork, 2)
	for _, tip := range []*bitcointest.Block{fork, short, long, fork} {
		_, err := tree.AddHeaders(tip.ListHeadersAbove(0))
		require.NoError(t, err)
	}
	require.ElementsMatch(t, []*headertree.Node{tree.Get(short.Ref.Hash), tree.Get(long.Ref.Hash)}, tree.ListTips(0))
	require.Equal(t, []*headertree.Node{tree.Get(long.Ref.Hash)}, tree.ListTips(4))
}

func TestVerifyHeadersDoesNotInsertOrReadClock(t *testing.T) {
	chain := bitcointest.NewChain(1)
	tree := headertree.New(chain.Params)
	tip := chain.MineCustomBlock(chain.MineEmptyBlocks(chain.Genesis, 4), func(block *wire.MsgBlock) {
		block.Header.Timestamp = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	})
	verified, err := tree.VerifyHeaders(tree.Genesis(), tip.ListHeadersAbove(0))
	require.NoError(t, err)
	require.Nil(t, tree.Get(tip.Ref.Hash))
	_, err = tree.AddHeaders(tip.ListHeadersAbove(1))
	require.ErrorIs(t, err, errkind.ErrUnavailable)

	added, err := tree.AddHeaders(tip.ListHeadersAbove(0))
	require.NoError(t, err)
	require.True(t, added[4].Contains(verified[2]))
	require.Equal(t, added[2].Hash(), headertree.FindFork(verified[2], added[4]).Hash())
	repeated, err := tree.AddHeaders(tip.ListHeadersAbove(0))
	require.NoError(t, err)
	require.Same(t, added[4], repeated[4])
}

func TestInvalidHeaderRejectsWholeChain(t *testing.T) {
	chain := bitcointest.NewChain(1)
	parent := chain.MineEmptyBlocks(chain.Genesis, 7)
	mineHeader := func(customize func(*wire.BlockHeader)) wire.BlockHeader {
		return chain.MineCustomBlock(parent, func(block *wire.MsgBlock) { customize(&block.Header) }).Header
	}
	unsolved := chain.MineBlock(parent).Header
	for blockchain.HashToBig(new(unsolved.BlockHash())).Cmp(chain.Params.PowLimit) <= 0 {
		unsolved.Nonce++
	}
	for expectedError, header := range map[string]wire.BlockHeader{
		"has parent":               chain.MineBlock(parent.Parent).Header,
		"higher than expected max": unsolved,
		"not the expected value":   mineHeader(func(header *wire.BlockHeader) { header.Bits-- }),
		"is not after expected":    mineHeader(func(header *wire.BlockHeader) { header.Timestamp = parent.Ancestor(4).Header.Timestamp }),
		"with version 1":           mineHeader(func(header *wire.BlockHeader) { header.Version = 1 }),
	} {
		tree := headertree.New(chain.Params)
		_, err := tree.AddHeaders(append(parent.ListHeadersAbove(0), header))
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expectedError)
		require.Nil(t, tree.Get(parent.Ref.Hash))
	}
}

func TestRetargetRejectsUnadjustedDifficulty(t *testing.T) {
	params, err := bitcoin.Retarget.Params()
	require.NoError(t, err)
	chain := bitcointest.NewChain(1)
	tip := chain.Genesis
	for range 8 {
		tip = chain.MineCustomBlock(tip, func(block *wire.MsgBlock) { block.Header.Timestamp = tip.Header.Timestamp.Add(time.Second) })
	}
	_, err = headertree.New(params).AddHeaders(tip.ListHeadersAbove(0))
	require.ErrorIs(t, err, errkind.ErrInvalid)
	var violation blockchain.RuleError
	require.ErrorAs(t, err, &violation)
	require.Equal(t, blockchain.ErrUnexpectedDifficulty, violation.ErrorCode)
	require.ErrorContains(t, err, "at height 8")
}
