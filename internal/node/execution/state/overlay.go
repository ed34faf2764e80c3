package state

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

// maxRetainedCodes bounds the contracts whose code an Overlay keeps for its next transaction.
const maxRetainedCodes = 8

// Overlay is the private, mutable state of one transaction. It implements vm.StateDB under the Osaka
// rules. A failed read yields a zero value, so the caller must call CheckReads before it uses any
// result. It is not safe for concurrent use.
type Overlay struct {
	reader  *reader
	readErr error
	// monitor is nil unless the transaction runs ahead of its turn.
	monitor *ReadMonitor

	// words has every word that the transaction accessed outside ReadSlots, also in reverted frames.
	words table[overlayWord]
	// lastIndex is the most recently loaded entry. The EVM names a slot three times for one SLOAD.
	lastIndex int
	// slotRanges has the arguments of ReadSlots. slotKeys is its buffer.
	slotRanges []keyRange
	slotKeys   []wordKey
	prefetches prefetch.Queue
	codeByHash map[common.Hash][]byte
	journal    []journalEntry
	revisions  []revision
	logs       []*types.Log
	refund     uint64

	precompiles []common.Address
	// lastWarmIndex is the entry of the address that was most recently looked up in the access list.
	lastWarmIndex   int
	hasSelfDestruct bool
	// hasSlotChange is false while every slot in words has the value of reader.
	hasSlotChange bool
	// isStorageReplaced marks the accounts whose stored slots OverrideAccount hides.
	isStorageReplaced map[common.Address]bool
}

type overlayWord struct {
	original, current common.Hash
	// isMarked means that a slot is in the access list. It is the whole value of a per-address flag.
	isMarked bool
	// isObserved means that the transaction read a balance, and did not only add to or subtract from it.
	isObserved bool
	// isLoaded means that LoadCode has returned the code of the account.
	isLoaded bool
}

// journalEntry is the content of a word before a modification.
type journalEntry struct {
	current  common.Hash
	index    uint32
	isMarked bool
}

type revision struct {
	journalLength, logCount int
	refund                  uint64
}

func (r *reader) newOverlay() *Overlay {
	return &Overlay{reader: r, readErr: r.version.checkReadable(), codeByHash: make(map[common.Hash][]byte)}
}

// CheckReads returns an error if any read since the creation of o has failed.
func (o *Overlay) CheckReads() error { return o.readErr }

// Reset discards the transaction, so that o can run another.
func (o *Overlay) Reset() {
	o.words.removeAll()
	if len(o.codeByHash) > maxRetainedCodes {
		clear(o.codeByHash)
	}
	o.journal, o.revisions, o.slotRanges, o.monitor = o.journal[:0], o.revisions[:0], o.slotRanges[:0], nil
	o.logs, o.refund, o.precompiles, o.hasSelfDestruct, o.hasSlotChange, o.isStorageReplaced = nil, 0, nil, false, false, nil
}

// hasKeyAt reports whether an entry exists at index, and has the given key.
func (o *Overlay) hasKeyAt(index int, kind wordKind, address *common.Address, slot *common.Hash) bool {
	if index >= len(o.words.entries) {
		return false
	}
	key := &o.words.entries[index].key
	return key.getKind() == kind && *key.getSlot() == *slot && *key.getAddress() == *address
}

// loadWord returns a word, after reading it on first access, and sets lastIndex to its entry. The
// pointer is valid until the next call.
func (o *Overlay) loadWord(kind wordKind, address *common.Address, slot *common.Hash) *overlayWord {
	if !o.hasKeyAt(o.lastIndex, kind, address, slot) {
		var key wordKey
		key.setFields(kind, address, slot)
		if o.lastIndex = o.words.findIndex(&key); o.lastIndex < 0 {
			o.lastIndex = len(o.words.entries)
			isHidden := o.isStorageReplaced != nil && kind == kindStorage && o.isStorageReplaced[*address]
			if word := o.words.insertKey(&key); kind.isPersistent() && !isHidden {
				if err := o.reader.readWord(&key, &word.original); err != nil {
					o.readErr = cmp.Or(o.readErr, err)
				}
				word.current = word.original
				if kind != kindBalance { // Only GetBalance depends on one.
					o.monitor.addReads(key)
				}
			}
		}
	}
	return &o.words.entries[o.lastIndex].value
}

func (o *Overlay) loadField(kind wordKind, address *common.Address) *overlayWord {
	return o.loadWord(kind, address, &common.Hash{})
}

// journalLastWord must precede each modification of the word that loadWord returned.
func (o *Overlay) journalLastWord() {
	word := &o.words.entries[o.lastIndex].value
	o.journal = append(o.journal, journalEntry{word.current, uint32(o.lastIndex), word.isMarked})
}

// storeWord returns the previous value.
func (o *Overlay) storeWord(kind wordKind, address *common.Address, slot *common.Hash, value common.Hash) common.Hash {
	word := o.loadWord(kind, address, slot)
	previous := word.current
	if previous != value {
		o.journalLastWord()
		word.current = value
	}
	return previous
}

func (o *Overlay) markWord(kind wordKind, address *common.Address, slot *common.Hash) {
	if word := o.loadWord(kind, address, slot); !word.isMarked {
		o.journalLastWord()
		word.isMarked = true
	}
}

// Snapshot implements vm.StateDB.
func (o *Overlay) Snapshot() int {
	o.revisions = append(o.revisions, revision{len(o.journal), len(o.logs), o.refund})
	return len(o.revisions) - 1
}

// RevertToSnapshot implements vm.StateDB.
func (o *Overlay) RevertToSnapshot(id int) {
	target := o.revisions[id]
	for index := len(o.journal) - 1; index >= target.journalLength; index-- {
		undone := &o.journal[index]
		word := &o.words.entries[undone.index].value
		word.current, word.isMarked = undone.current, undone.isMarked
	}
	o.journal, o.revisions = o.journal[:target.journalLength], o.revisions[:id]
	o.logs, o.refund = o.logs[:target.logCount], target.refund
}
