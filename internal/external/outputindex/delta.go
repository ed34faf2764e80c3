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
	// Sorting 16-byte keys is several times faster than sorting records.
	type sortKey struct {
		leadingWord uint64
		index       int
	}
	keys := make([]sortKey, len(writes))
	for index := range writes {
		keys[index] = sortKey{binary.BigEndian.Uint64(writes[index].ID[:]), index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.leadingWord != b.leadingWord {
			return cmp.Compare(a.leadingWord, b.leadingWord)
		}
		return cmp.Or(recordstore.CompareRecords(&writes[a.index], &writes[b.index]), b.index-a.index)
	})
	result := &delta{node: node, records: make([]recordstore.Record, 0, len(writes)), filter: newTxidFilter(len(writes))}
	for position, key := range keys {
		record := &writes[key.index]
		if position == 0 || recordstore.CompareRecords(&writes[keys[position-1].index], record) != 0 {
			result.records = append(result.records, *record)
			result.filter.addTxid(record.ID[:])
		}
	}
	return result
}

// listRecords returns the records whose ID starts with idPrefix, which holds at least a txid prefix.
func (d *delta) listRecords(idPrefix []byte) []recordstore.Record {
	if !d.filter.mayContainTxid(idPrefix) {
		return nil
	}
	compareAt := func(index int) int { return bytes.Compare(d.records[index].ID[:len(idPrefix)], idPrefix) }
	start := sort.Search(len(d.records), func(index int) bool { return compareAt(index) >= 0 })
	end := sort.Search(len(d.records), func(index int) bool { return compareAt(index) > 0 })
	return d.records[start:end]
}

// findInDeltas returns the latest record of id in deltas, which are newest first, or nil.
func findInDeltas(deltas []*delta, id *external.OutputID) *recordstore.Record {
	for _, candidate := range deltas {
		if records := candidate.listRecords(id[:]); len(records) > 0 {
			return &records[len(records)-1]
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
