package outputindex

import (
	"context"
	"errors"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// RetainViews keeps the views from pinHeight on available, however far the executed pin advances. It
// replaces the previous value, and restores nothing that has expired.
func (x *Index) RetainViews(pinHeight bitcoin.Height) { x.retainedHeight.Store(&pinHeight) }

// RetainChanges is RetainViews for ListChanges of the blocks above parentHeight.
func (x *Index) RetainChanges(parentHeight bitcoin.Height) {
	x.changesParentHeight.Store(&parentHeight)
}

// getOldestViewHeight returns the height from which the floor's distance counts.
func (x *Index) getOldestViewHeight(executedPin *headertree.Node) bitcoin.Height {
	height := executedPin.Height()
	if retained := x.retainedHeight.Load(); retained != nil {
		height = min(height, *retained+x.limits.viewMargin)
	}
	if parent := x.changesParentHeight.Load(); parent != nil {
		height = min(height, *parent+bitcoin.Height(x.config.SpentWindow)+x.limits.viewMargin)
	}
	return height
}

// GetHistoricalView is GetView, and also serves an orphaned pin whose deltas an eviction or a restart has
// discarded. It rebuilds them from the results of loadBlock, for this view only.
func (x *Index) GetHistoricalView(ctx context.Context, pin *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) (View, error) {
	source, err := x.openHistoricalReader(ctx, pin, loadBlock)
	if err != nil {
		return nil, err
	}
	if !isWindowRetained(source.floorHeight, pin.Height(), x.config.SpentWindow) {
		source.release()
		return nil, newExpiredError(pin)
	}
	return x.newView(source, pin), nil
}

// openHistoricalReader is openReader, and rebuilds up to limits.maxUnflushedBlocks deltas that are not connected.
// It calls longwork.Declare before each.
func (x *Index) openHistoricalReader(ctx context.Context, node *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) (*reader, error) {
	source, err := x.openReader(node)
	if !errors.Is(err, errkind.ErrUnavailable) {
		return source, err
	}
	ancestor := x.FindConnectedAncestor(node)
	if int(node.Height()-ancestor.Height()) > x.limits.maxUnflushedBlocks {
		return nil, err
	}
	if source, err = x.openReader(ancestor); err != nil {
		return nil, err
	}
	for _, block := range headertree.ListPath(ancestor, node) {
		rebuilt, isCached := x.orphanedDeltas.Get(block.Hash())
		if !isCached {
			if rebuilt, err = x.computeDelta(ctx, source, block, loadBlock); err != nil {
				source.release()
				return nil, err
			}
			x.orphanedDeltas.Add(block.Hash(), rebuilt)
		}
		source.setDeltas(append([]*delta{rebuilt}, source.deltas...))
	}
	return source, nil
}
