package chainreader

import (
	"context"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// scanBatchBlocks is the number of bodies that a scan downloads at once.
const scanBatchBlocks = 16

// Scanner derives state from one chain of external blocks.
type Scanner interface {
	// ConnectBlock adds the child of the last block.
	ConnectBlock(height bitcoin.Height, block *btcutil.Block)
	// DisconnectBlocks removes the effects of all blocks above forkHeight.
	DisconnectBlocks(forkHeight bitcoin.Height)
}

// Cursor is the position of a Scanner. Stored with the scanner's state, it resumes the scan in
// another process, even if its block has since been orphaned.
type Cursor struct {
	// Height is that of the last connected block. Lowering it repeats the blocks above.
	Height bitcoin.Height
	// Locator lists the last connected block and some of its ancestors, highest first.
	Locator []*chainhash.Hash
}

// NewCursor returns a Cursor after block. If block is unknown to the peers, the scan starts at the
// external genesis block.
func NewCursor(block bitcoin.BlockRef) Cursor {
	return Cursor{Height: block.Height, Locator: []*chainhash.Hash{&block.Hash}}
}

// Scan moves scanner and cursor to the most-work chain whose bodies the peers deliver, and returns
// its tip. If a chain with more work lacks a body, it returns that tip together with
// errkind.ErrUnavailable. The tip is nil if the scan could not start.
func (r *Reader) Scan(ctx context.Context, cursor *Cursor, scanner Scanner) (tip *headertree.Node, err error) {
	candidates, err := r.listSyncedTips()
	if err != nil {
		return nil, err
	}
	if tip, err = r.resolveCursor(*cursor, selectMostWork(candidates)); err != nil {
		return nil, err
	}
	if best := selectMostWork(candidates); tip.HasMoreWork(best) {
		return nil, errkind.Unavailablef("the external peers are at block %s: they lag behind block %s, or have invalidated it", best.Ref(), tip.Ref())
	}
	if tip.Hash() != *cursor.Locator[0] {
		scanner.DisconnectBlocks(tip.Height())
	}
	candidates = append(candidates, tip)
	for target := selectMostWork(candidates); target.HasMoreWork(tip); target = selectMostWork(candidates) {
		fork := headertree.FindFork(tip, target)
		nodes, blocks, fetchErr := r.FetchBatch(ctx, fork, target)
		if len(blocks) > 0 && fork != tip {
			scanner.DisconnectBlocks(fork.Height())
		}
		for index, block := range blocks {
			tip = nodes[index]
			scanner.ConnectBlock(tip.Height(), block)
		}
		if fetchErr != nil {
			err = fetchErr
			truncateCandidates(candidates, nodes[len(blocks)])
		}
	}
	*cursor = Cursor{Height: tip.Height(), Locator: peers.BuildLocator(tip)}
	return tip, err
}

// resolveCursor returns the highest known header on the chain of cursor.
func (r *Reader) resolveCursor(cursor Cursor, best *headertree.Node) (*headertree.Node, error) {
	for _, hash := range cursor.Locator {
		if node := r.headers.Get(*hash); node != nil {
			return node.Ancestor(min(node.Height(), cursor.Height)), nil
		}
		if best.Height() < cursor.Height {
			return nil, errkind.Unavailablef("the external peers are at height %d, expected at least %d", best.Height(), cursor.Height)
		}
	}
	return r.headers.Genesis(), nil
}

// FetchBatch downloads the first blocks above ancestor on the chain of target at once. It returns
// their headers, the blocks up to the first failure, and that failure.
func (r *Reader) FetchBatch(ctx context.Context, ancestor, target *headertree.Node) ([]*headertree.Node, []*btcutil.Block, error) {
	nodes := headertree.ListPath(ancestor, target.Ancestor(min(target.Height(), ancestor.Height()+scanBatchBlocks)))
	blocks, err := r.fetchBlocks(ctx, nodes)
	return nodes, blocks, err
}

// truncateCandidates replaces each tip that descends from missing with the parent of missing.
func truncateCandidates(tips []*headertree.Node, missing *headertree.Node) {
	for index, tip := range tips {
		if tip.Contains(missing) {
			tips[index] = missing.Parent()
		}
	}
}
