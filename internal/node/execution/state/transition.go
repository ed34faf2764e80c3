package state

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/state/lthash"
)

// Effects is what one transaction wrote, and what that result depends on.
type Effects struct {
	// Logs lack their position fields.
	Logs []*types.Log

	writes []entry[overlayWord]
	// codes has the code of each non-zero code hash in writes, in order.
	codes [][]byte
	// reads covers each word that was only read.
	reads []keyRange
}

// ExtractEffects overwrites effects with those of the finalized transaction, and resets o.
func (o *Overlay) ExtractEffects(effects *Effects) {
	*effects = Effects{Logs: o.logs, writes: effects.writes[:0], reads: effects.reads[:0]}
	effects.reads = append(slices.Grow(effects.reads, len(o.slotRanges)+len(o.words.entries)), o.slotRanges...)
	for index := range o.words.entries {
		accessed := &o.words.entries[index]
		switch kind, word := accessed.key.getKind(), &accessed.value; {
		case !kind.isPersistent():
		case word.current != word.original:
			effects.writes = append(effects.writes, *accessed)
			if hasCode(accessed) {
				effects.codes = append(effects.codes, o.codeByHash[word.current])
			}
		case !isCommutative(accessed):
			effects.reads = append(effects.reads, keyRange{accessed.key, 1})
		}
	}
	o.Reset()
}

// isCommutative reports whether accessed is a balance on whose value the transaction did not depend.
func isCommutative(accessed *entry[overlayWord]) bool {
	return accessed.key.getKind() == kindBalance && !accessed.value.isObserved
}

func hasCode(accessed *entry[overlayWord]) bool {
	return accessed.key.getKind() == kindCode && accessed.value.current != common.Hash{}
}

// Transition accumulates the effects of one block. It and the overlays of NewOverlay belong to one goroutine.
type Transition struct {
	parent *Snapshot
	layer  *layer
	reader *reader
	// senderOverlay is that of ValidateSender and IsCodelessSinceFork.
	senderOverlay *Overlay
}

// BeginTransition starts a child of s.
func (s *Snapshot) BeginTransition() *Transition {
	layer := newLayer()
	layer.changes.reserveEntries(s.changeCount + s.changeCount/8)
	reader := s.newReader(layer)
	return &Transition{parent: s, layer: layer, reader: reader, senderOverlay: reader.newOverlay()}
}

// BeginQueryTransition is BeginTransition for a repetition of a block that pays no fee. Its reads evict nothing from the caches.
func (s *Snapshot) BeginQueryTransition() *Transition {
	transition := s.BeginTransition()
	transition.reader.isQuery = true
	return transition
}

// NewOverlay returns an overlay in which each transaction sees all effects applied before its start.
func (t *Transition) NewOverlay() *Overlay { return t.reader.newOverlay() }

// Fork returns overlayCount overlays on the current state, which see no later effect, and so may run
// in other goroutines. It is called at most once.
func (t *Transition) Fork(overlayCount int) []*Overlay {
	changes := &t.layer.changes
	for index := range changes.entries {
		changes.entries[index].value.isForked = true
	}
	forked := t.parent.newReader(&layer{
		changes:    table[change]{buckets: slices.Clone(changes.buckets), entries: slices.Clone(changes.entries)},
		filter:     t.layer.filter,
		codeByHash: maps.Clone(t.layer.codeByHash),
	})
	overlays := make([]*Overlay, overlayCount)
	for index := range overlays {
		overlays[index] = forked.newOverlay()
	}
	return overlays
}

// ApplyEffects applies effects that come from an overlay of NewOverlay, or passed IsIndependent.
func (t *Transition) ApplyEffects(effects *Effects) {
	codes := effects.codes
	for index := range effects.writes {
		write := &effects.writes[index]
		changed := t.layer.changes.findValue(&write.key)
		if changed == nil {
			changed = t.layer.insertChange(&write.key)
			changed.previous, changed.current = write.value.original, write.value.original
		}
		changed.isForked = false
		if isCommutative(write) {
			var original, difference uint256.Int
			addToWord(&changed.current, difference.Sub(difference.SetBytes32(write.value.current[:]), original.SetBytes32(write.value.original[:])))
		} else {
			changed.current = write.value.current
		}
		if hasCode(write) {
			t.layer.codeByHash[changed.current], codes = codes[0], codes[1:]
		}
	}
}

// Commit returns the resulting state. No effect may follow.
func (t *Transition) Commit() *Snapshot {
	entries, sum := t.layer.changes.entries, newParallelSum(&t.parent.head.Sum)
	for chunk := range slices.Chunk(entries, hashChunkWords) {
		sum.startUpdate(func(difference *lthash.Sum) {
			for index := range chunk {
				hashChange(difference, &chunk[index].key, &chunk[index].value)
			}
		})
	}
	head := &headRecord{Height: t.parent.Height() + 1, Sum: *sum.waitForResult()}
	snapshot := t.parent.database.newSnapshot(head, snapshotSource{layer: t.layer, parent: t.parent})
	snapshot.changeCount = len(entries)
	return snapshot
}
