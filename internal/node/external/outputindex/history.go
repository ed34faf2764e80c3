package outputindex

import (
	"cmp"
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

// getOldestViewHeight returns the height from which the floor's distance counts.
func (x *Index) getOldestViewHeight(executedPin *headertree.Node) bitcoin.Height {
	if retained := x.retainedHeight.Load(); retained != nil {
		return min(executedPin.Height(), *retained+x.limits.viewMargin)
	}
	return executedPin.Height()
}

// GetHistoricalView is GetView, and also serves an orphaned pin whose deltas an eviction or a restart has
// discarded. It rebuilds them from the results of loadBlock, for this view only.
func (x *Index) GetHistoricalView(pin *headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) (View, error) {
	connected, err := x.GetView(pin)
	if !errors.Is(err, errkind.ErrUnavailable) {
		return connected, err
	}
	ancestor := x.FindConnectedAncestor(pin)
	if int(pin.Height()-ancestor.Height()) > x.limits.maxUnflushedBlocks {
		return nil, err
	}
	source, err := x.openReader(ancestor)
	if err != nil {
		return nil, err
	}
	if err := x.extendReader(source, headertree.ListPath(ancestor, pin), loadBlock); err != nil || !isWindowRetained(source.floorHeight, pin.Height(), x.config.SpentWindow) {
		source.release()
		return nil, cmp.Or(err, newExpiredError(pin))
	}
	return x.newView(source, pin), nil
}

func (x *Index) extendReader(source *reader, path []*headertree.Node, loadBlock func(chainhash.Hash) (*rawblock.Block, error)) error {
	for _, node := range path {
		rebuilt, isCached := x.orphanedDeltas.Get(node.Hash())
		if !isCached {
			var err error
			if rebuilt, err = x.computeDelta(source, node, loadBlock); err != nil {
				return err
			}
			x.orphanedDeltas.Add(node.Hash(), rebuilt)
		}
		source.setDeltas(append([]*delta{rebuilt}, source.deltas...))
	}
	return nil
}
