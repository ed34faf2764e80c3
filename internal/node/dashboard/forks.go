package dashboard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	maxBranches = 8
	// recentHeightCount heights are drawn up to the observer's tip, and pinnedHeightCount up to the
	// pin. Elsewhere only the ends of each branch are, so a fork of any depth fits.
	recentHeightCount = 24
	pinnedHeightCount = 8
	// maxTipDistance allows for a block that arrives while the tips are collected.
	maxTipDistance = 1
)

// branch is a run of external blocks that no earlier branch contains. The first has the
// observer's tip.
type branch struct {
	// Fork is the block of an earlier branch on which this one builds; nil for the first.
	Fork *pinapi.ExternalBlock `json:"fork"`
	// Blocks ascend, and may skip heights.
	Blocks []block `json:"blocks"`
}

type block struct {
	pinapi.ExternalBlock
	// Confirmations is counted from the pin, and is 0 outside the pinned chain.
	Confirmations uint32 `json:"confirmations"`
	// Anchor is the last accepted anchor in the block.
	Anchor *pinapi.Anchor `json:"anchor"`
}

type validatorState string

const (
	stateFollowing validatorState = "following"
	// stateUnknownBranch means that the validator reported no tip, or one beyond maxBranches.
	stateUnknownBranch validatorState = "unknown"
	// stateBehind means that the tip is an ancestor of the pin.
	stateBehind validatorState = "behind"
	// stateTrailing means that another validator on the branch has a tip that is over maxTipDistance higher.
	stateTrailing     validatorState = "trailing"
	stateDisconnected validatorState = "disconnected"
)

type validator struct {
	Name  string         `json:"name"`
	State validatorState `json:"state"`
	// BranchIndex is meaningful only with stateFollowing, and TipHeight also with stateBehind and stateTrailing.
	BranchIndex int            `json:"branchIndex"`
	TipHeight   bitcoin.Height `json:"tipHeight"`
}

// forkGraph selects the part of the header tree that the page draws.
type forkGraph struct {
	tree           *headertree.Tree
	observerHeight bitcoin.Height
	// pin is nil until the observer has its header.
	pin *headertree.Node
	// tips and forks have one entry for each branch. The first fork is nil.
	tips, forks  []*headertree.Node
	anchorByHash map[chainhash.Hash]*pinapi.Anchor
}

// newForkGraph prefers the branches of observerTip, pin and validatorTips, then the highest others.
// An element of validatorTips may be nil, or a node outside tree.
func newForkGraph(tree *headertree.Tree, observerTip, pin pinapi.ExternalBlock, validatorTips []*headertree.Node) *forkGraph {
	g := &forkGraph{tree: tree, anchorByHash: make(map[chainhash.Hash]*pinapi.Anchor)}
	tip := cmp.Or(g.getNode(observerTip.Hash), tree.Genesis())
	g.observerHeight, g.pin = tip.Height(), g.getNode(pin.Hash)
	g.tips, g.forks = []*headertree.Node{tip}, []*headertree.Node{nil}

	recentTips := tree.ListTips(max(tip.Height()+1, recentHeightCount) - recentHeightCount)
	slices.SortFunc(recentTips, compareHighestFirst)
	reported := slices.DeleteFunc(slices.Clone(validatorTips), func(node *headertree.Node) bool { return node == nil })
	slices.SortFunc(reported, compareHighestFirst)
	for _, node := range slices.Concat([]*headertree.Node{cmp.Or(g.pin, tip)}, reported, recentTips) {
		if len(g.tips) == maxBranches || g.findBranch(node) >= 0 {
			continue
		}
		if index := findDescendant(recentTips, node); index >= 0 {
			node = recentTips[index]
		}
		g.addBranch(node)
	}
	return g
}

func compareHighestFirst(a, b *headertree.Node) int {
	hashA, hashB := a.Hash(), b.Hash()
	return cmp.Or(cmp.Compare(b.Height(), a.Height()), bytes.Compare(hashA[:], hashB[:]))
}

func (g *forkGraph) getNode(displayHash common.Hash) *headertree.Node {
	return g.tree.Get(bitcoin.FromDisplayOrder(displayHash))
}

func (g *forkGraph) isBehindPin(node *headertree.Node) bool {
	return g.pin != nil && node.Height() < g.pin.Height() && g.pin.Contains(node)
}

// findBranch returns the index of the branch that has node, or -1.
func (g *forkGraph) findBranch(node *headertree.Node) int { return findDescendant(g.tips, node) }

func findDescendant(tips []*headertree.Node, ancestor *headertree.Node) int {
	return slices.IndexFunc(tips, func(tip *headertree.Node) bool { return tip.Contains(ancestor) })
}

// addBranch adds the branch that ends at tip, or extends the one from whose tip it descends: headers
// arrive before their bodies.
func (g *forkGraph) addBranch(tip *headertree.Node) {
	if index := slices.IndexFunc(g.tips, tip.Contains); index >= 0 {
		g.tips[index] = tip
		return
	}
	fork := g.tree.Genesis()
	for _, other := range g.tips {
		if candidate := headertree.FindFork(other, tip); candidate.Height() > fork.Height() {
			fork = candidate
		}
	}
	g.tips, g.forks = append(g.tips, tip), append(g.forks, fork)
}

// addAnchors finds the block of each anchor, whose record has only a height. An orphaned anchor is
// on the chain of the pin before the reorg that removed it.
func (g *forkGraph) addAnchors(anchors []pinapi.Anchor, reorgs *reorgHistory) {
	for _, anchor := range anchors {
		descendant := g.pin
		if anchor.Orphaned {
			reorg, isListed := reorgs.findOrphaningReorg(anchor)
			if !isListed {
				continue
			}
			descendant = g.getNode(reorg.OldPin.Hash)
		}
		if descendant != nil && bitcoin.Height(anchor.ExternalHeight) <= descendant.Height() {
			g.anchorByHash[descendant.Ancestor(bitcoin.Height(anchor.ExternalHeight)).Hash()] = &anchor
		}
	}
}

// selectHeights returns the heights to draw, in ascending order.
func (g *forkGraph) selectHeights() []bitcoin.Height {
	isSelected := make(map[bitcoin.Height]bool)
	selectRange := func(lastHeight, count bitcoin.Height) {
		for offset := range min(count, lastHeight+1) {
			isSelected[lastHeight-offset] = true
		}
	}
	selectRange(g.observerHeight, recentHeightCount)
	if g.pin != nil {
		selectRange(g.pin.Height(), pinnedHeightCount)
	}
	for index, tip := range g.tips {
		selectRange(tip.Height(), 1)
		if fork := g.forks[index]; fork != nil {
			selectRange(fork.Height()+1, 2)
		}
	}
	return slices.Sorted(maps.Keys(isSelected))
}

func (g *forkGraph) listBranches() []branch {
	heights, branches := g.selectHeights(), make([]branch, len(g.tips))
	for index, tip := range g.tips {
		firstHeight := bitcoin.Height(0)
		if fork := g.forks[index]; fork != nil {
			branches[index].Fork, firstHeight = new(convertNode(fork)), fork.Height()+1
		}
		for _, height := range heights {
			if height >= firstHeight && height <= tip.Height() {
				branches[index].Blocks = append(branches[index].Blocks, g.describeBlock(tip.Ancestor(height)))
			}
		}
	}
	return branches
}

func (g *forkGraph) describeBlock(node *headertree.Node) block {
	described := block{ExternalBlock: convertNode(node), Anchor: g.anchorByHash[node.Hash()]}
	if g.pin != nil && g.pin.Contains(node) {
		described.Confirmations = g.pin.Ref().CountConfirmations(node.Height())
	}
	return described
}

func convertNode(node *headertree.Node) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(node.Height()), Hash: bitcoin.ToDisplayOrder(node.Hash())}
}

func (g *forkGraph) classifyValidators(names []string, validatorTips []*headertree.Node, connected []quorum.ValidatorIndex) []validator {
	validators := make([]validator, len(names))
	for index, name := range names {
		entry, tip := validator{Name: name}, validatorTips[index]
		switch {
		case !slices.Contains(connected, quorum.ValidatorIndex(index)):
			entry.State = stateDisconnected
		case tip == nil || g.findBranch(tip) < 0:
			entry.State = stateUnknownBranch
		case g.isBehindPin(tip):
			entry.State, entry.TipHeight = stateBehind, tip.Height()
		default:
			entry.State, entry.BranchIndex, entry.TipHeight = stateFollowing, g.findBranch(tip), tip.Height()
		}
		validators[index] = entry
	}
	var highestTips [maxBranches]bitcoin.Height
	for _, entry := range validators {
		if entry.State == stateFollowing {
			highestTips[entry.BranchIndex] = max(highestTips[entry.BranchIndex], entry.TipHeight)
		}
	}
	for index, entry := range validators {
		if entry.State == stateFollowing && entry.TipHeight+maxTipDistance < highestTips[entry.BranchIndex] {
			validators[index].State = stateTrailing
		}
	}
	return validators
}
