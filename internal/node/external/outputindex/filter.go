package outputindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// recordsPerFilterWord gives a txidFilter about 1% of false positives, or less.
const recordsPerFilterWord = 4

// txidFilter is a blocked Bloom filter with 4 bits in one word per txid, so that a probe costs one
// memory access. A txid is its own hash; a ground one only costs a binary search. The length is a
// power of two.
type txidFilter []uint64

// filterKey is the position of a txid in every txidFilter.
type filterKey struct{ wordIndex, mask uint64 }

func newFilterKey(id *bitcoin.OutputID) filterKey {
	hash := binary.LittleEndian.Uint64(id[8:])
	return filterKey{wordIndex: hash >> 32, mask: 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)}
}

func getFilterLength(recordCount int) int {
	return 1 << bits.Len(uint(recordCount/recordsPerFilterWord))
}

func (f txidFilter) addRecords(records []recordstore.Record) {
	for index := range records {
		key := newFilterKey(&records[index].ID)
		f[key.wordIndex&uint64(len(f)-1)] |= key.mask
	}
}

func (f txidFilter) mayContainKey(key filterKey) bool {
	return f[key.wordIndex&uint64(len(f)-1)]&key.mask == key.mask
}
