package observer

import (
	"slices"

	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/node/external/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
)

// findPruneHorizon returns the highest ancestor of executedPin whose body is not retained.
func (o *Observer) findPruneHorizon(executedPin *headertree.Node) *headertree.Node {
	retainedCount := external.Height(max(o.config.SpentWindow, outputindex.MaxUnflushedBlocks))
	if o.config.Archive || executedPin.Height() < retainedCount {
		return o.Headers().Genesis()
	}
	return executedPin.Ancestor(executedPin.Height() - retainedCount)
}

// PruneForkBodies deletes the old bodies of forks that were never pinned. orphanedHeights must hold
// every height at which a reorg removed a block from the pinned chain, up to the finalized pin at
// pinHeight. Heights identify those blocks even if a snapshot skipped the headers of their pins.
//
// It keeps every body at such a height, with an unknown header, or on a branch whose tip exceeds the
// prune horizon in height or work. Those branches include the chains of all later pins.
func (o *Observer) PruneForkBodies(pinHeight external.Height, orphanedHeights map[external.Height]bool) error {
	o.mutex.Lock()
	executedPin := o.Headers().Get(o.scheduler.executedPinHash)
	o.mutex.Unlock()
	if executedPin == nil || executedPin.Height() > pinHeight {
		return nil
	}
	horizon := o.findPruneHorizon(executedPin)
	var candidates []*headertree.Node
	for _, hash := range o.store.ListBodies() {
		node := o.Headers().Get(hash)
		if node != nil && node.Height() <= horizon.Height() && !orphanedHeights[node.Height()] && !horizon.Contains(node) {
			candidates = append(candidates, node)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	for _, tip := range o.Headers().ListTips(0) {
		if tip.Height() > horizon.Height() || tip.HasMoreWork(horizon) {
			candidates = slices.DeleteFunc(candidates, tip.Contains)
		}
	}
	for _, node := range candidates {
		if err := o.store.DeleteBody(node.Hash()); err != nil {
			return err
		}
	}
	return nil
}
