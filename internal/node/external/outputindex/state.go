package outputindex

import (
	"slices"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// state is an immutable set of connected blocks.
type state struct {
	catalog catalog
	// base holds the records that catalog describes.
	base *sharedSnapshot
	// deltas are in connection order. The parent of each is an earlier delta, or is in the base.
	deltas []*delta
}

func (s *state) hasBlock(node *headertree.Node) bool {
	return s.hasDelta(node) || s.catalog.hasBlock(node)
}

func (s *state) hasDelta(node *headertree.Node) bool {
	return slices.ContainsFunc(s.deltas, func(candidate *delta) bool { return candidate.node.Hash() == node.Hash() })
}

// listDeltas returns the deltas from node down to the base, newest first.
func (s *state) listDeltas(node *headertree.Node) []*delta {
	var chain []*delta
	for _, candidate := range slices.Backward(s.deltas) {
		if candidate.node.Hash() == node.Hash() {
			chain = append(chain, candidate)
			node = node.Parent()
		}
	}
	return chain
}

func (s *state) findConnectedAncestor(target *headertree.Node) *headertree.Node {
	highest := s.catalog.findAncestor(target)
	for _, candidate := range slices.Backward(s.deltas) {
		if candidate.node.Height() > highest.Height() && target.Contains(candidate.node) {
			highest = candidate.node
		}
	}
	return highest
}

// newReader returns a reader at node, which is connected. The caller has acquired s.base for it.
func (s *state) newReader(node *headertree.Node) *reader {
	result := &reader{base: s.base}
	result.setDeltas(s.listDeltas(node))
	if len(result.deltas) > 0 {
		node = result.deltas[len(result.deltas)-1].node.Parent()
	}
	if index := s.catalog.findGeneration(node); index >= 0 {
		holder := s.catalog.generations[index]
		result.lineage, result.floorHeight = holder.getLineage(node), holder.floor.Height()
	}
	return result
}

// addDelta returns s with added, and without one stale delta if there would be more than maxCount.
func (s *state) addDelta(added *delta, maxCount int, executedPin *headertree.Node) *state {
	deltas := append(slices.Clip(s.deltas), added)
	if len(deltas) > maxCount {
		index := findStaleLeaf(deltas, executedPin)
		deltas = slices.Delete(deltas, index, index+1)
	}
	return &state{catalog: s.catalog, base: s.base, deltas: deltas}
}

// findStaleLeaf returns the index of the oldest delta that has no child, is not executedPin and does
// not have the most work. limits.getMaxDeltaCount ensures that there is one.
func findStaleLeaf(deltas []*delta, executedPin *headertree.Node) int {
	needed := map[chainhash.Hash]bool{executedPin.Hash(): true}
	best := deltas[0].node
	for _, candidate := range deltas {
		needed[candidate.node.Parent().Hash()] = true
		if candidate.node.HasMoreWork(best) {
			best = candidate.node
		}
	}
	needed[best.Hash()] = true
	return slices.IndexFunc(deltas, func(candidate *delta) bool { return !needed[candidate.node.Hash()] })
}

// replaceBase returns s on another base, without the deltas that it holds or no longer supports.
func (s *state) replaceBase(catalog catalog, base *sharedSnapshot) *state {
	next := &state{catalog: catalog, base: base}
	for _, candidate := range s.deltas {
		if !catalog.hasBlock(candidate.node) && next.hasBlock(candidate.node.Parent()) {
			next.deltas = append(next.deltas, candidate)
		}
	}
	return next
}

// sharedSnapshot counts the references to a snapshot: one for each reader, and one while it is the
// base of the published state.
type sharedSnapshot struct {
	recordstore.Snapshot
	referenceCount atomic.Int64
}

func newSharedSnapshot(snapshot recordstore.Snapshot) *sharedSnapshot {
	shared := &sharedSnapshot{Snapshot: snapshot}
	shared.referenceCount.Store(1)
	return shared
}

// tryAcquire adds a reference, unless the last one has been released.
func (s *sharedSnapshot) tryAcquire() bool {
	for {
		count := s.referenceCount.Load()
		if count == 0 {
			return false
		}
		if s.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// Release removes a reference.
func (s *sharedSnapshot) Release() {
	if s.referenceCount.Add(-1) == 0 {
		s.Snapshot.Release()
	}
}
