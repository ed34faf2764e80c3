package state

import (
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/execution/abiword"
	"github.com/pinchain/pinchain/internal/execution/state/lthash"
)

// Effects is what one transaction wrote, and what that result depends on.
type Effects struct {
	// Logs lack their position fields.
	Logs []*types.Log

	writes []entry[overlayWord]
	// codes has the code of each non-zero code hash in writes, in order.
	codes [][]byte
	// readHashes has the key hash of each word that was only read.
	readHashes []uint32
}

// AssumeNonce makes a transaction that has not started see nonce as that of sender, whose earlier
// transactions may be missing from the state. Transition.ValidateEffects checks the assumption.
func (o *Overlay) AssumeNonce(sender common.Address, nonce uint64) {
	word := o.loadField(kindNonce, &sender)
	word.original, word.current = abiword.FromUint(nonce), abiword.FromUint(nonce)
}

// ExtractEffects overwrites effects with those of the finalized transaction, and resets o.
func (o *Overlay) ExtractEffects(effects *Effects) {
	*effects = Effects{Logs: o.logs, writes: effects.writes[:0], readHashes: effects.readHashes[:0]}
	effects.readHashes = append(slices.Grow(effects.readHashes, len(o.slotHashes)+len(o.words.entries)), o.slotHashes...)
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
			effects.readHashes = append(effects.readHashes, accessed.key.hash)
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
}

// BeginTransition starts a child of s.
func (s *Snapshot) BeginTransition() *Transition {
	layer := newLayer()
	return &Transition{parent: s, layer: layer, reader: s.newReader(layer)}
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

// ValidateSender reports whether sender now has the given nonce, and a balance of at least cost.
func (t *Transition) ValidateSender(sender common.Address, nonce uint64, cost *big.Int) (bool, error) {
	overlay := t.NewOverlay()
	isValid := overlay.GetNonce(sender) == nonce && overlay.GetBalance(sender).CmpBig(cost) >= 0
	return isValid, overlay.CheckReads()
}

// ValidateEffects reports whether a transaction that was accepted in an overlay of Fork, and that passes
// ValidateSender, would have the same effects now. A collision of key hashes can cause a false negative,
// but nothing causes a false positive.
func (t *Transition) ValidateEffects(effects *Effects) (bool, error) {
	if slices.ContainsFunc(effects.readHashes, t.hasWriteSinceFork) {
		return false, nil
	}
	var current common.Hash
	for index := range effects.writes {
		if write := &effects.writes[index]; !isCommutative(write) {
			if err := t.reader.readWord(&write.key, &current); err != nil || current != write.value.original {
				return false, err
			}
		}
	}
	return true, nil
}

func (t *Transition) hasWriteSinceFork(keyHash uint32) bool {
	if !t.layer.mayContainHash(keyHash) {
		return false
	}
	changes := &t.layer.changes
	for link := changes.getFirstLink(keyHash); link != 0; link = changes.entries[link-1].next {
		if changed := &changes.entries[link-1]; changed.key.hash == keyHash && !changed.value.isForked {
			return true
		}
	}
	return false
}

// ApplyEffects applies effects that come from an overlay of NewOverlay, or passed ValidateEffects.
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
		sum.startUpdate(func(accumulator *lthash.Accumulator) {
			for index := range chunk {
				hashChange(accumulator, &chunk[index].key, &chunk[index].value)
			}
		})
	}
	head := &headRecord{Height: t.parent.Height() + 1, Sum: *sum.waitForResult()}
	return t.parent.database.newSnapshot(head, snapshotSource{layer: t.layer, parent: t.parent})
}
