package outputindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/outputindex/recordstore"
)

// delta holds the records that one block created or spent. It is immutable.
type delta struct {
	node *headertree.Node
	// records are in strictly ascending order of recordstore.CompareRecords.
	records []recordstore.Record
	filter  txidFilter
}

// newDelta returns the delta of writes. Among writes with equal ID and Height, the last one wins.
func newDelta(node *headertree.Node, writes []recordstore.Record) *delta {
	result := &delta{node: node, records: sortRecords(writes), filter: newTxidFilter(len(writes))}
	result.records = slices.CompactFunc(result.records, func(a, b recordstore.Record) bool {
		return a.ID == b.ID && a.Height == b.Height
	})
	for index := range result.records {
		result.filter.addTxid(result.records[index].ID[:])
	}
	return result
}

// sortRecords returns a sorted copy of records, with equal ones in reverse order. It sorts the
// integers | first 4 bytes of the ID | index |, and compares records only to break ties.
func sortRecords(records []recordstore.Record) []recordstore.Record {
	keys := make([]uint64, len(records))
	for index := range records {
		keys[index] = uint64(binary.BigEndian.Uint32(records[index].ID[:]))<<32 | uint64(index)
	}
	slices.Sort(keys)
	for start, end := 0, 0; start < len(keys); start = end {
		for end < len(keys) && keys[end]>>32 == keys[start]>>32 {
			end++
		}
		slices.SortFunc(keys[start:end], func(a, b uint64) int {
			return cmp.Or(recordstore.CompareRecords(&records[uint32(a)], &records[uint32(b)]), cmp.Compare(b, a))
		})
	}
	sorted := make([]recordstore.Record, len(records))
	for position, key := range keys {
		sorted[position] = records[uint32(key)]
	}
	return sorted
}

// findLastRecord returns the index of the last record whose ID starts with idPrefix, or -1.
// idPrefix holds at least a txid prefix.
func (d *delta) findLastRecord(idPrefix []byte) int {
	if !d.filter.mayContainTxid(idPrefix) {
		return -1
	}
	end := sort.Search(len(d.records), func(index int) bool {
		return bytes.Compare(d.records[index].ID[:len(idPrefix)], idPrefix) > 0
	})
	if end == 0 || !bytes.HasPrefix(d.records[end-1].ID[:], idPrefix) {
		return -1
	}
	return end - 1
}

// findInDeltas returns the latest record of id in deltas, which are newest first, or nil.
func findInDeltas(deltas []*delta, id *external.OutputID) *recordstore.Record {
	for _, candidate := range deltas {
		if index := candidate.findLastRecord(id[:]); index >= 0 {
			return &candidate.records[index]
		}
	}
	return nil
}

// mergeDeltas returns the sorted union of deltas, which are newest first. The newest record wins.
func mergeDeltas(deltas []*delta) []*recordstore.Record {
	if len(deltas) == 1 {
		records := make([]*recordstore.Record, len(deltas[0].records))
		for index := range records {
			records[index] = &deltas[0].records[index]
		}
		return records
	}
	newer, older := mergeDeltas(deltas[:len(deltas)/2]), mergeDeltas(deltas[len(deltas)/2:])
	merged := make([]*recordstore.Record, 0, len(newer)+len(older))
	for len(newer) > 0 && len(older) > 0 {
		switch order := recordstore.CompareRecords(newer[0], older[0]); {
		case order < 0:
			merged, newer = append(merged, newer[0]), newer[1:]
		case order > 0:
			merged, older = append(merged, older[0]), older[1:]
		default:
			older = older[1:]
		}
	}
	return append(append(merged, newer...), older...)
}

// recordsPerFilterWord gives a txidFilter about 1% of false positives, or less.
const recordsPerFilterWord = 4

// txidFilter is a blocked Bloom filter with 3 bits in one word per txid, so that a lookup skips a
// delta with one memory access. A txid is its own hash; a ground one only costs a binary search.
type txidFilter []uint64

func newTxidFilter(recordCount int) txidFilter {
	return make(txidFilter, recordCount/recordsPerFilterWord+1)
}

func (f txidFilter) locateBits(idPrefix []byte) (word *uint64, mask uint64) {
	hash := binary.LittleEndian.Uint64(idPrefix)
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f txidFilter) addTxid(idPrefix []byte) {
	word, mask := f.locateBits(idPrefix)
	*word |= mask
}

func (f txidFilter) mayContainTxid(idPrefix []byte) bool {
	word, mask := f.locateBits(idPrefix)
	return *word&mask == mask
}
