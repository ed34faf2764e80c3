package state

import "github.com/ethereum/go-ethereum/common"

// filterWordCount gives a layer of 2,500 changes a filter of 8 KiB, with 4% of false positives.
const filterWordCount = 1 << 10

// layer is the difference between two states.
type layer struct {
	changes table[change]
	// filter has a bit for the low 16 bits of each key hash in changes. Most reads miss every layer, and
	// the filter stays in the L1 cache.
	filter [filterWordCount]uint64
	// codeByHash has the code for every non-zero code hash in changes.
	codeByHash map[common.Hash][]byte
}

type change struct {
	previous, current common.Hash
	// isForked is set while current is the value that Transition.Fork captured.
	isForked bool
}

func newLayer() *layer { return &layer{codeByHash: make(map[common.Hash][]byte)} }

func (l *layer) mayContainHash(keyHash uint32) bool {
	return l.filter[keyHash/64%filterWordCount]>>(keyHash%64)&1 != 0
}

// insertChange adds a key that is absent, and returns its zero change.
func (l *layer) insertChange(key *wordKey) *change {
	l.filter[key.hash/64%filterWordCount] |= 1 << (key.hash % 64)
	return l.changes.insertKey(key)
}
