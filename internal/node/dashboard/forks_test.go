package dashboard

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

type testTree struct {
	*headertree.Tree
	t     require.TestingT
	chain *bitcointest.Chain
}

func newTestTree(t require.TestingT) testTree {
	return testTree{headertree.New(&chaincfg.RegressionNetParams), t, bitcointest.NewChain(1024)}
}

func (tree testTree) extendBranch(parent *headertree.Node, count int) *headertree.Node {
	headers := tree.chain.MineEmptyBlocks(tree.chain.GetBlock(parent.Hash()), count).ListHeadersAbove(parent.Height())
	nodes, err := tree.AddHeaders(headers)
	require.NoError(tree.t, err)
	return nodes[count-1]
}

func TestValidatorsAreGroupedByTheBranchOfTheirTip(t *testing.T) {
	tree := newTestTree(t)
	pin := tree.extendBranch(tree.Genesis(), 10)
	ownTip, otherTip := tree.extendBranch(pin, 60), tree.extendBranch(pin, 5)
	tips := []*headertree.Node{ownTip.Ancestor(42), otherTip.Ancestor(12), nil, pin.Ancestor(7), tree.extendBranch(pin.Ancestor(2), 1), pin}
	graph := newForkGraph(tree.Tree, convertNode(ownTip), convertNode(pin), tips)
	require.Equal(t, []validator{
		{State: stateFollowing, BranchIndex: 0, TipHeight: 42},
		{State: stateFollowing, BranchIndex: 1, TipHeight: 12},
		{State: stateUnknownBranch},
		{State: stateBehind, TipHeight: 7},
		{State: stateFollowing, BranchIndex: 2, TipHeight: 3},
		{State: stateDisconnected},
	}, graph.classifyValidators(make([]string, len(tips)), tips, []quorum.ValidatorIndex{0, 1, 2, 3, 4}))
}

func TestValidatorBelowTheOthersIsNotCountedAtTheirTip(t *testing.T) {
	tree := newTestTree(t)
	tip := tree.extendBranch(tree.Genesis(), 20)
	tips := []*headertree.Node{tip, tip.Ancestor(19), tip.Ancestor(18), tip.Ancestor(10)}
	graph := newForkGraph(tree.Tree, convertNode(tip), convertNode(tip.Ancestor(7)), tips)
	require.Equal(t, []validator{
		{State: stateFollowing, TipHeight: 20}, {State: stateFollowing, TipHeight: 19}, {State: "trailing", TipHeight: 18}, {State: "trailing", TipHeight: 10},
	}, graph.classifyValidators(make([]string, len(tips)), tips, []quorum.ValidatorIndex{0, 1, 2, 3}))
}

func TestOrphanedAnchorIsDrawnOnTheOldBranch(t *testing.T) {
	tree := newTestTree(t)
	fork := tree.extendBranch(tree.Genesis(), 5)
	oldPin, newPin := tree.extendBranch(fork, 8), tree.extendBranch(fork, 9)
	anchors := []pinapi.Anchor{{LocalHeight: 40, ExternalHeight: 6, PinHeight: 11, Orphaned: true}, {LocalHeight: 41, ExternalHeight: 6}}
	graph := newForkGraph(tree.Tree, convertNode(newPin), convertNode(newPin), nil)
	graph.addAnchors(anchors, &reorgHistory{latest: []pinapi.Reorg{{LocalHeight: 90, OldPin: convertNode(oldPin), ForkPoint: convertNode(fork), Deep: true}}})
	branches := graph.listBranches()
	require.Equal(t, block{convertNode(newPin.Ancestor(6)), 9, &anchors[1]}, branches[0].Blocks[6])
	require.Equal(t, block{convertNode(oldPin.Ancestor(6)), 0, &anchors[0]}, branches[1].Blocks[0])
}

// Each branch mines the same anchor again, and the next deep reorg orphans it.
func TestAnchorThatIsOrphanedRepeatedlyIsDrawnOnEachBranchThatHeldIt(t *testing.T) {
	const branchCount = 2*maxListedReorgs + 3
	tree := newTestTree(t)
	fork := tree.extendBranch(tree.Genesis(), 5)
	var history reorgHistory
	var pins []*headertree.Node
	var anchors []pinapi.Anchor
	for index := range branchCount {
		pin := tree.extendBranch(fork, 8+index)
		if index > 0 {
			history.addReorg(pinapi.Reorg{LocalHeight: uint64(90 + index), OldPin: convertNode(pins[index-1]), ForkPoint: convertNode(fork), Deep: true})
		}
		pins = append(pins, pin)
		anchors = append(anchors, pinapi.Anchor{LocalHeight: 40, ExternalHeight: uint32(6 + index%2), PinHeight: uint32(pin.Height()), Orphaned: index < branchCount-1})
	}
	graph := newForkGraph(tree.Tree, convertNode(pins[branchCount-1]), convertNode(pins[branchCount-1]), nil)
	graph.addAnchors(anchors, &history)
	// The first two reorgs are no longer listed.
	require.Len(t, graph.anchorByHash, branchCount-2)
	for index := 2; index < branchCount; index++ {
		require.Equal(t, &anchors[index], graph.anchorByHash[pins[index].Ancestor(bitcoin.Height(anchors[index].ExternalHeight)).Hash()], "branch %d", index)
	}
}

// The page's layout relies on each of these properties.
func TestBranchesOfAnyTreeAreBoundedDisjointAndConnected(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		tree := newTestTree(t)
		tips := []*headertree.Node{tree.Genesis()}
		drawNode := func() *headertree.Node {
			tip := tips[rapid.IntRange(0, len(tips)-1).Draw(t, "tip index")]
			return tip.Ancestor(tip.Height() - bitcoin.Height(rapid.IntRange(0, int(tip.Height())).Draw(t, "depth")))
		}
		for range rapid.IntRange(0, 12).Draw(t, "branch count") {
			tips = append(tips, tree.extendBranch(drawNode(), rapid.IntRange(1, 40).Draw(t, "length")))
		}
		observerTip, pin := convertNode(drawNode()), convertNode(drawNode())
		branches := newForkGraph(tree.Tree, observerTip, pin, []*headertree.Node{drawNode(), drawNode()}).listBranches()

		require.LessOrEqual(t, len(branches), maxBranches)
		var listed []pinapi.ExternalBlock
		for index, branch := range branches {
			require.Equal(t, index > 0, branch.Fork != nil && slices.Contains(listed, *branch.Fork))
			require.NotEmpty(t, branch.Blocks)
			require.LessOrEqual(t, len(branch.Blocks), recentHeightCount+pinnedHeightCount+3*maxBranches)
			for _, block := range branch.Blocks {
				require.False(t, slices.Contains(listed, block.ExternalBlock))
				listed = append(listed, block.ExternalBlock)
			}
		}
		require.Subset(t, listed, []pinapi.ExternalBlock{observerTip, pin})
	})
}
