package outputindex

import (
	"cmp"
	"fmt"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/outputindex/recordstore"
)

// startFlushIfDue starts a flush of the chain that ends at tip, unless one is running or the chain
// has too few deltas. The caller holds the mutex.
func (x *Index) startFlushIfDue(tip *headertree.Node) {
	current := x.state.Load()
	deltas := current.listDeltas(tip)
	if x.flushing || len(deltas) < x.limits.retainedBlocks+x.limits.minFlushBlocks {
		return
	}
	x.flushing = true
	go x.flushDeltas(current.catalog, deltas[x.limits.retainedBlocks:], x.executedPin)
}

// waitForFlush returns when no flush is running. The caller holds the mutex.
func (x *Index) waitForFlush() {
	for x.flushing {
		x.flushEnded.Wait()
	}
}

// flushDeltas moves deltas, which are consecutive and newest first, into the base.
func (x *Index) flushDeltas(previous catalog, deltas []*delta, executedPin *headertree.Node) {
	next, err := x.writeDeltas(previous, deltas, executedPin)

	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.flushing = false
	x.flushEnded.Broadcast()
	if err != nil {
		x.failure = cmp.Or(x.failure, fmt.Errorf("flush output index at block %s: %w", deltas[0].node.Ref(), err))
		return
	}
	replaced := x.state.Load()
	x.state.Store(replaced.replaceBase(next, newSharedSnapshot(x.store.NewSnapshot())))
	replaced.base.Release()
}

// writeDeltas commits deltas, and returns the catalog that describes the result. Whenever a floor
// rises it also prunes the next partition, so obsolete records last for one cycle of partitions.
func (x *Index) writeDeltas(previous catalog, deltas []*delta, executedPin *headertree.Node) (catalog, error) {
	tip, parent := deltas[0].node, deltas[len(deltas)-1].node.Parent()
	// The generation serves views up to its highest possible delta, and is kept for the margin after that.
	lastUsedHeight := max(tip.Height()+external.Height(x.limits.maxUnflushedBlocks), executedPin.Height())
	next := previous.addBlocks(parent, tip, lastUsedHeight+x.limits.viewMargin)
	next = next.dropGenerations(func(candidate generation) bool { return candidate.expiryHeight < executedPin.Height() })

	floorRaised := false
	if depth := external.Height(x.config.SpentWindow) + x.limits.viewMargin; executedPin.Height() > depth {
		next, floorRaised = next.raiseFloors(executedPin.Ancestor(executedPin.Height() - depth))
	}
	if floorRaised {
		next.prunedPartition = (next.prunedPartition + 1) % x.limits.prunePartitionCount
	}

	metadata, err := encodeCatalog(next)
	if err != nil {
		return catalog{}, err
	}
	if err := x.store.Commit(previous.selectBranch(parent), mergeDeltas(deltas), metadata); err != nil || !floorRaised {
		return next, err
	}
	partition := recordstore.Partition{Index: next.prunedPartition, Count: x.limits.prunePartitionCount}
	return next, x.store.Prune(partition, newRetentionRule(next).isObsolete)
}
