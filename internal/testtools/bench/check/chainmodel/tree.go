// Package chainmodel is a naive model of the external chain, built from the simulator's blocks.
//
// It has no undo data and no versions. It lists the blocks, on any branch, that create and that spend
// each output, and a query keeps those that are ancestors of the pin. It assumes that the blocks are
// valid. All hashes are in display order.
package chainmodel

import (
	"context"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Source serves the simulator's blocks on all branches. A *powsim.Controller is one. The error for
// an unknown block wraps errkind.ErrUnavailable.
type Source interface {
	GetHeaders(ctx context.Context, tipHash chainhash.Hash, fromHeight bitcoin.Height) ([]wire.BlockHeader, error)
	GetBlock(ctx context.Context, hash chainhash.Hash) (*wire.MsgBlock, error)
}

// Block is a header's position in the tree.
type Block struct {
	pinapi.ExternalBlock
	// Work is cumulative, and includes the genesis block.
	Work *big.Int
	// Parent is nil for the genesis block.
	Parent *Block
	// HeaderTime is in Unix seconds.
	HeaderTime uint64
}

// GetAncestor returns the block at height on the chain of b, or b if it is lower.
func (b *Block) GetAncestor(height uint32) *Block {
	for b.Height > height {
		b = b.Parent
	}
	return b
}

// HasAncestor reports whether other is b or an ancestor of b.
func (b *Block) HasAncestor(other *Block) bool { return b.GetAncestor(other.Height) == other }

// IsSuccessorOf reports whether both the height and the work of b exceed those of other.
func (b *Block) IsSuccessorOf(other *Block) bool {
	return b.Height > other.Height && b.Work.Cmp(other.Work) > 0
}

// FindForkPoint returns the highest common ancestor of b and other.
func (b *Block) FindForkPoint(other *Block) *Block {
	b, other = b.GetAncestor(other.Height), other.GetAncestor(b.Height)
	for b != other {
		b, other = b.Parent, other.Parent
	}
	return b
}

// Tree holds headers by hash.
type Tree struct {
	source    Source
	blocks    map[common.Hash]*Block
	maxHeight uint32
}

// NewTree returns an empty tree.
func NewTree(source Source) *Tree {
	return &Tree{source: source, blocks: make(map[common.Hash]*Block)}
}

// GetBlock returns a loaded block, or nil.
func (t *Tree) GetBlock(hash common.Hash) *Block { return t.blocks[hash] }

// LoadBranch adds the block with hash and its ancestors. It requests twice as many headers each
// time, until they connect to the tree.
func (t *Tree) LoadBranch(ctx context.Context, hash common.Hash) error {
	for depth := uint32(1); t.blocks[hash] == nil; depth *= 2 {
		fromHeight := t.maxHeight - min(t.maxHeight, depth)
		headers, err := t.source.GetHeaders(ctx, bitcoin.FromDisplayOrder(hash), bitcoin.Height(fromHeight))
		if err != nil {
			return fmt.Errorf("headers of external block %s: %w", hash, err)
		}
		for offset, header := range headers {
			t.addHeader(header, fromHeight+uint32(offset))
		}
		if fromHeight == 0 && t.blocks[hash] == nil {
			return fmt.Errorf("the headers of external block %s do not form a chain", hash)
		}
	}
	return nil
}

// addHeader ignores a header that is known, or whose parent is not.
func (t *Tree) addHeader(header wire.BlockHeader, height uint32) {
	hash, parent := common.Hash(bitcoin.ToDisplayOrder(header.BlockHash())), t.blocks[bitcoin.ToDisplayOrder(header.PrevBlock)]
	if t.blocks[hash] != nil || parent == nil && height > 0 {
		return
	}
	work := blockchain.CalcWork(header.Bits)
	if parent != nil {
		work.Add(work, parent.Work)
	}
	t.blocks[hash] = &Block{pinapi.ExternalBlock{Height: height, Hash: hash}, work, parent, uint64(header.Timestamp.Unix())}
	t.maxHeight = max(t.maxHeight, height)
}
