package state

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// ReadSlots stores the current value of slot firstSlot+i, modulo 2^256, in values[i]. It equals a call
// of GetState for each, but adds no entry to o.words, and its cache misses overlap.
func (o *Overlay) ReadSlots(address common.Address, firstSlot common.Hash, values []common.Hash) {
	if len(values) == 0 {
		return
	}
	keys := slices.Grow(o.slotKeys[:0], len(values))[:len(values)]
	o.slotKeys = keys
	keys[0].setFields(kindStorage, &address, &firstSlot)
	for index := 1; index < len(keys); index++ {
		keys[index] = keys[0]
		keys[index].advanceSlot(uint64(index))
	}
	if o.isStorageReplaced[address] {
		clear(values)
	} else if err := o.reader.readWords(keys, values); err != nil {
		o.readErr = cmp.Or(o.readErr, err)
	}
	if o.hasSlotChange {
		for index := range keys {
			if word := o.words.findValue(&keys[index]); word != nil {
				values[index] = word.current
			}
		}
	}
	o.slotRanges = append(o.slotRanges, keyRange{keys[0], uint32(len(keys))})
	o.monitor.addReads(keys...)
}

// PrefetchSlots overlaps the cache misses of later reads of slots. It reads no word.
func (o *Overlay) PrefetchSlots(address *common.Address, slots []common.Hash) {
	keys := slices.Grow(o.slotKeys[:0], len(slots))[:len(slots)]
	for index := range slots {
		keys[index].setFields(kindStorage, address, &slots[index])
	}
	o.slotKeys = keys
	o.reader.database.words.prefetchWords(keys, readaheadSlotCount, &o.prefetches)
}

// advanceSlot adds distance to the slot of k, modulo 2^256.
func (k *wordKey) advanceSlot(distance uint64) {
	if lastByte := &k.encoding[storageKeyBytes-1]; uint64(*lastByte)+distance <= 0xff {
		*lastByte += byte(distance)
		k.hash += uint32(distance)
		return
	}
	addToWord(k.getSlot(), uint256.NewInt(distance))
	k.updateHash()
}
