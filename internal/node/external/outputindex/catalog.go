package outputindex

import (
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// catalog says which blocks the base holds, and under which branch ids. It is immutable.
type catalog struct {
	// generations has more than one element only during and shortly after a rebuild.
	generations []generation
	// nextBranch exceeds every id ever committed, so the records of a dropped branch stay invisible.
	nextBranch recordstore.BranchID
}

// generation is a tree of branches that starts at height 1. Generations share no records.
type generation struct {
	// floor is the lowest block that can be read. Every block of the generation is an ancestor or a
	// descendant of it.
	floor *headertree.Node
	// branches are in ascending order of id. A branch has a higher id than the one it forks from.
	branches []branch
	// expiryHeight is the height of the oldest view above which the generation is dropped. Each
	// flush raises it, so only a replaced generation or an abandoned rebuild expires.
	expiryHeight bitcoin.Height
	// undo is nil unless the floor can be lowered, and hold unless it has been.
	undo *undoLog
	hold *floorHold
}

// branch holds the ancestors of tip from firstHeight on.
type branch struct {
	id          recordstore.BranchID
	firstHeight bitcoin.Height
	tip         *headertree.Node
}

// isWindowRetained reports whether a floor leaves every record that a view at pinHeight shows.
func isWindowRetained(floorHeight, pinHeight bitcoin.Height, spentWindow uint32) bool {
	return floorHeight == 0 || pinHeight >= floorHeight+bitcoin.Height(spentWindow)
}

// hasBlock reports whether the base can be read at node. The genesis block needs no records.
func (c catalog) hasBlock(node *headertree.Node) bool {
	return node.Height() == 0 || c.findGeneration(node) >= 0
}

// findGeneration returns the index of the generation that can be read at node, or -1.
func (c catalog) findGeneration(node *headertree.Node) int {
	return slices.IndexFunc(c.generations, func(candidate generation) bool { return candidate.hasBlock(node) })
}

// findAncestor returns the highest block on the chain of target at which the base can be read.
func (c catalog) findAncestor(target *headertree.Node) *headertree.Node {
	highest := target.Ancestor(0)
	for _, candidate := range c.generations {
		if fork := candidate.findFork(target); fork.Height() > highest.Height() && candidate.hasBlock(fork) {
			highest = fork
		}
	}
	return highest
}

// selectBranch returns the branch that stores a child of parent: the one that ends at parent, or a
// new one. A branch that another one continues was truncated, and may have stale records above its tip.
func (c catalog) selectBranch(parent *headertree.Node) recordstore.BranchID {
	if index := c.findGeneration(parent); index >= 0 {
		branches := c.generations[index].branches
		isContinued := slices.ContainsFunc(branches, func(candidate branch) bool {
			return candidate.firstHeight == parent.Height()+1 && candidate.tip.Contains(parent)
		})
		for _, candidate := range branches {
			if candidate.tip.Hash() == parent.Hash() && !isContinued {
				return candidate.id
			}
		}
	}
	return c.nextBranch
}

// addBlocks returns c with the blocks above parent up to tip in selectBranch(parent). c has parent.
// If that is the genesis block, they start a generation.
func (c catalog) addBlocks(parent, tip *headertree.Node, expiryHeight bitcoin.Height) catalog {
	id, index := c.selectBranch(parent), c.findGeneration(parent)
	c.generations = slices.Clone(c.generations)
	if index < 0 {
		index = len(c.generations)
		c.generations = append(c.generations, generation{floor: parent})
	}
	extended := &c.generations[index]
	extended.expiryHeight = max(extended.expiryHeight, expiryHeight)
	extended.branches = slices.Clone(extended.branches)
	if id == c.nextBranch {
		c.nextBranch++
		extended.branches = append(extended.branches, branch{id: id, firstHeight: parent.Height() + 1})
	}
	position := slices.IndexFunc(extended.branches, func(candidate branch) bool { return candidate.id == id })
	extended.branches[position].tip = tip
	return c
}

func (c catalog) dropGenerations(shouldDrop func(generation) bool) catalog {
	c.generations = slices.DeleteFunc(slices.Clone(c.generations), shouldDrop)
	return c
}

// raiseFloors returns c with each floor that has no hold as close to target as the generation's blocks reach.
func (c catalog) raiseFloors(target *headertree.Node) catalog {
	return c.editGenerations(func(edited *generation) {
		if floor := edited.findFork(target); floor.Height() > edited.floor.Height() && edited.hold == nil {
			*edited = edited.raiseFloor(floor)
		}
	})
}

// editGenerations returns c after a call of edit for each generation.
func (c catalog) editGenerations(edit func(*generation)) catalog {
	c.generations = slices.Clone(c.generations)
	for index := range c.generations {
		edit(&c.generations[index])
	}
	return c
}

func (g generation) hasBlock(node *headertree.Node) bool {
	return node.Height() >= max(g.floor.Height(), 1) &&
		slices.ContainsFunc(g.branches, func(candidate branch) bool { return candidate.tip.Contains(node) })
}

// findFork returns the highest block on the chain of target that g holds, even below the floor.
func (g generation) findFork(target *headertree.Node) *headertree.Node {
	highest := target.Ancestor(0)
	for _, candidate := range g.branches {
		if fork := headertree.FindFork(candidate.tip, target); fork.Height() > highest.Height() {
			highest = fork
		}
	}
	return highest
}

// raiseFloor returns g without the blocks that are neither ancestors nor descendants of floor.
func (g generation) raiseFloor(floor *headertree.Node) generation {
	var retained []branch
	for _, candidate := range g.branches {
		if !candidate.tip.Contains(floor) {
			candidate.tip = headertree.FindFork(candidate.tip, floor)
		}
		if candidate.tip.Height() >= candidate.firstHeight {
			retained = append(retained, candidate)
		}
	}
	g.floor, g.branches = floor, retained
	return g
}

// getLineage returns the parts of g's branches that form the chain of node.
func (g generation) getLineage(node *headertree.Node) lineage {
	var result lineage
	for _, candidate := range g.branches {
		if height := headertree.FindFork(candidate.tip, node).Height(); height >= candidate.firstHeight {
			result = append(result, segment{branch: candidate.id, lastHeight: height})
		}
	}
	return result
}
