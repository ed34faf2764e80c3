package observer

import (
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
)

// DefaultSpareBodyCount is the distance below the executed pin at which the index can still export a snapshot.
const DefaultSpareBodyCount = 256

// maxRetainedScanLag bounds the bodies that are kept for Config.GetScannedHeight, because anyone can delay that scan.
const maxRetainedScanLag = 2048

// findWindowStart returns the ancestor of pin that precedes its spent window and its unflushed blocks.
func (o *Observer) findWindowStart(pin *headertree.Node) *headertree.Node {
	return pin.Ancestor(pin.Height() - min(pin.Height(), bitcoin.Height(max(o.config.SpentWindow, outputindex.MaxUnflushedBlocks))))
}

// findRequiredHorizon returns the highest ancestor of pin whose body this node does not retain.
func (o *Observer) findRequiredHorizon(pin *headertree.Node) *headertree.Node {
	if o.config.Archive || o.config.RetainsPinnedBodies {
		return pin.Ancestor(0)
	}
	return o.findWindowStart(pin)
}

// findPruneHorizon returns the highest ancestor of executedPin whose body this node deletes. It lists every reader of old bodies.
func (o *Observer) findPruneHorizon(executedPin *headertree.Node) *headertree.Node {
	// Execution, the output index after a restart, and the spender tables need the window of the executed pin. A peer that
	// installs a snapshot needs that of the snapshot's pin to name spenders, and may find those bodies nowhere else.
	pinHeight := executedPin.Height()
	for _, pin := range o.exportedPins.Range {
		pinHeight = min(pinHeight, pin.(*headertree.Node).Height())
	}
	height := o.findRequiredHorizon(executedPin.Ancestor(pinHeight)).Height()
	height -= min(height, o.config.SpareBodyCount)

	// The script index would otherwise be built again.
	height = min(height, o.scripts.FindResumeHeight(executedPin))

	// The scan for end anchors would otherwise need an unpruned external peer.
	if o.config.GetScannedHeight != nil {
		if scannedHeight := o.config.GetScannedHeight(); scannedHeight+maxRetainedScanLag >= executedPin.Height() {
			height = min(height, scannedHeight)
		}
	}
	return executedPin.Ancestor(height)
}

// SetFirstRetainedPin takes the pin height of the first local block that is not pruned. A reorg that forks below it may rebuild the index.
func (o *Observer) SetFirstRetainedPin(height bitcoin.Height) { o.index.SetMinUndoHeight(height) }

// PruneForkBodies deletes the old bodies of forks that were never pinned. orphanedHeights must hold
// every height at which a reorg removed a block from the pinned chain, up to the finalized pin at
// pinHeight. Heights identify those blocks even if a snapshot skipped the headers of their pins.
//
// It keeps every body at such a height, with an unknown header, or on a branch whose tip exceeds the
// prune horizon in height or work. Those branches include the chains of all later pins.
func (o *Observer) PruneForkBodies(pinHeight bitcoin.Height, orphanedHeights map[bitcoin.Height]bool) error {
	o.mutex.Lock()
	executedPin := o.Headers().Get(o.scheduler.executedPinHash)
	o.mutex.Unlock()
	if o.config.Archive || executedPin == nil || executedPin.Height() > pinHeight {
		return nil
	}
	horizon := o.findWindowStart(executedPin)
	var liveTips, expiredTips []*headertree.Node
	for _, tip := range o.Headers().ListTips(0) {
		if tip.Height() > horizon.Height() || tip.HasMoreWork(horizon) {
			liveTips = append(liveTips, tip)
		} else {
			expiredTips = append(expiredTips, tip)
		}
	}
	for _, tip := range expiredTips {
		for _, node := range headertree.ListPath(headertree.FindFork(tip, horizon), tip) {
			if !o.store.HasBody(node.Hash()) || orphanedHeights[node.Height()] ||
				slices.ContainsFunc(liveTips, func(live *headertree.Node) bool { return live.Contains(node) }) {
				continue
			}
			if err := o.store.DeleteBody(node.Hash()); err != nil {
				return err
			}
		}
	}
	return nil
}
