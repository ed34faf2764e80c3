package state

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
)

// filterWordCount gives a layer of 2,500 changes a filter of 8 KiB, with under 0.5% of false positives.
const filterWordCount = 1 << 10

// layer is the difference between two states.
type layer struct {
	changes table[change]
	// filter is a Bloom filter of the key hashes in changes. Most reads miss every layer, and a
	// false positive costs two cache misses.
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

// locateFilterBits returns three bits of one word, which consecutive slots share.
func locateFilterBits(keyHash uint32) (wordIndex uint32, mask uint64) {
	return keyHash / 64 % filterWordCount, bits.RotateLeft64(1|1<<(keyHash>>16%64)|1<<(keyHash>>22%64), int(keyHash%64))
}

func (l *layer) mayContainHash(keyHash uint32) bool {
	wordIndex, mask := locateFilterBits(keyHash)
	return l.filter[wordIndex]&mask == mask
}

// insertChange adds a key that is absent, and returns its zero change.
func (l *layer) insertChange(key *wordKey) *change {
	wordIndex, mask := locateFilterBits(key.hash)
	l.filter[wordIndex] |= mask
	return l.changes.insertKey(key)
}
