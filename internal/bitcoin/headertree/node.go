package headertree

import (
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Node is a verified header with its position in the tree. It is immutable.
type Node struct {
	ref    bitcoin.BlockRef
	header wire.BlockHeader
	parent *Node
	// jump is a skew-binary skip pointer: it spans 2^k-1 headers, which makes Ancestor O(log n).
	// Its height depends only on the height of the node. The genesis node points to itself.
	jump *Node
}

func newGenesisNode(header wire.BlockHeader) *Node {
	node := &Node{
		ref:    bitcoin.BlockRef{Hash: header.BlockHash(), Work: blockchain.CalcWork(header.Bits)},
		header: header,
	}
	node.jump = node
	return node
}

func newChildNode(parent *Node, header wire.BlockHeader, hash chainhash.Hash) *Node {
	work := blockchain.CalcWork(header.Bits)
	node := &Node{
		ref:    bitcoin.BlockRef{Hash: hash, Height: parent.Height() + 1, Work: work.Add(work, parent.ref.Work)},
		header: header,
		parent: parent,
		jump:   parent,
	}
	if middle := parent.jump; parent.Height()-middle.Height() == middle.Height()-middle.jump.Height() {
		node.jump = middle.jump
	}
	return node
}

// Ref returns the hash, height and cumulative work of n.
func (n *Node) Ref() bitcoin.BlockRef { return n.ref }

// Hash returns the block hash of n.
func (n *Node) Hash() chainhash.Hash { return n.ref.Hash }

// Height returns the height of n.
func (n *Node) Height() bitcoin.Height { return n.ref.Height }

// Header returns the header of n.
func (n *Node) Header() wire.BlockHeader { return n.header }

// ComputeMedianTime returns the median timestamp of n and its last 10 ancestors (BIP 113), which no single miner controls.
func (n *Node) ComputeMedianTime() time.Time { return blockchain.CalcPastMedianTime(headerContext{n}) }

// Parent returns the parent of n, or nil for the genesis node.
func (n *Node) Parent() *Node { return n.parent }

// Ancestor returns the node at height on the chain that ends at n, or nil if height is above n.
func (n *Node) Ancestor(height bitcoin.Height) *Node {
	if height > n.Height() {
		return nil
	}
	for n.Height() > height {
		if n.jump.Height() >= height {
			n = n.jump
		} else {
			n = n.parent
		}
	}
	return n
}

// Contains reports whether other is n or one of its ancestors.
func (n *Node) Contains(other *Node) bool {
	ancestor := n.Ancestor(other.Height())
	return ancestor != nil && ancestor.Hash() == other.Hash()
}

// HasMoreWork reports whether the cumulative work of n exceeds that of other.
func (n *Node) HasMoreWork(other *Node) bool {
	return n.ref.Work.Cmp(other.ref.Work) > 0
}

// FindFork returns the highest node that is on the chains of both a and b.
func FindFork(a, b *Node) *Node {
	height := min(a.Height(), b.Height())
	a, b = a.Ancestor(height), b.Ancestor(height)
	for a.Hash() != b.Hash() {
		if a.jump.Hash() != b.jump.Hash() {
			a, b = a.jump, b.jump
		} else {
			a, b = a.parent, b.parent
		}
	}
	return a
}

// ListPath returns the nodes after ancestor up to and including tip, lowest first.
// tip must contain ancestor.
func ListPath(ancestor, tip *Node) []*Node {
	path := make([]*Node, tip.Height()-ancestor.Height())
	for i := len(path) - 1; i >= 0; i-- {
		path[i], tip = tip, tip.parent
	}
	return path
}
