package outputindex

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// blocksPerGroup is the number of consecutive heights whose deltas a lookup skips with one probe.
const blocksPerGroup = 16

// delta holds the records that one block created or spent. It is immutable.
type delta struct {
	filter txidFilter
	// records are in strictly ascending order of recordstore.CompareRecords.
	records []recordstore.Record
	// bucketStarts[i] is the index of the first record for which getBucket is at least i.
	bucketStarts []uint32
	// groupFilter also has the txids of the ancestors in the block's group that were deltas when it
	// was connected. groupDepth is their number.
	groupFilter txidFilter
	groupDepth  int
	node        *headertree.Node
}

// newDelta returns the delta of writes, which needs a call of joinGroup. Among writes with equal ID
// and Height, the last one wins.
func newDelta(node *headertree.Node, writes []recordstore.Record) *delta {
	sorted := sortRecords([][]recordstore.Record{writes})
	result := &delta{
		node:         node,
		records:      make([]recordstore.Record, len(sorted)),
		bucketStarts: make([]uint32, len(sorted)+2),
		filter:       make(txidFilter, getFilterLength(len(sorted))),
	}
	for index, record := range sorted {
		result.records[index] = *record
		result.bucketStarts[result.getBucket(&record.ID)+1]++
	}
	for bucket, start := range result.bucketStarts[:len(result.bucketStarts)-1] {
		result.bucketStarts[bucket+1] += start
	}
	result.filter.addRecords(result.records)
	return result
}

// joinGroup sets the group filter of d, for a child of the block that parent reads.
func (d *delta) joinGroup(parent *reader) {
	var group deltaGroup
	if len(parent.groups) > 0 && d.node.Height()%blocksPerGroup != 0 {
		group = parent.groups[0]
	}
	if length := blocksPerGroup * len(d.filter); length <= len(group.filter) {
		d.groupFilter = slices.Clone(group.filter)
	} else {
		d.groupFilter = make(txidFilter, length)
		for _, ancestor := range group.deltas {
			d.groupFilter.addRecords(ancestor.records)
		}
	}
	d.groupFilter.addRecords(d.records)
	d.groupDepth = len(group.deltas)
}

func getLeadingWord(id *bitcoin.OutputID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// getBucket divides the ids into equal ranges of about one record.
func (d *delta) getBucket(id *bitcoin.OutputID) uint64 {
	return uint64(getLeadingWord(id)) * uint64(len(d.bucketStarts)-1) >> 32
}

// findRange returns the records whose ID is in ids.
func (d *delta) findRange(ids *recordstore.IDRange) []recordstore.Record {
	start, end := d.bucketStarts[d.getBucket(&ids.First)], d.bucketStarts[d.getBucket(&ids.Last)+1]
	records := d.records[start:max(start, end)]
	records = records[sort.Search(len(records), func(index int) bool { return recordstore.CompareIDs(&records[index].ID, &ids.First) >= 0 }):]
	return records[:sort.Search(len(records), func(index int) bool { return recordstore.CompareIDs(&records[index].ID, &ids.Last) > 0 })]
}

// findFirst returns the first record of id, which d must hold.
func (d *delta) findFirst(id *bitcoin.OutputID) *recordstore.Record {
	bucket := d.getBucket(id)
	records := d.records[d.bucketStarts[bucket]:d.bucketStarts[bucket+1]]
	return &records[sort.Search(len(records)-1, func(index int) bool { return recordstore.CompareIDs(&records[index].ID, id) >= 0 })]
}

// findLast returns the last record of id, or nil.
func (d *delta) findLast(id *bitcoin.OutputID) *recordstore.Record {
	bucket := d.getBucket(id)
	records := d.records[d.bucketStarts[bucket]:d.bucketStarts[bucket+1]]
	end := sort.Search(len(records), func(index int) bool { return recordstore.CompareIDs(&records[index].ID, id) > 0 })
	if end == 0 || records[end-1].ID != *id {
		return nil
	}
	return &records[end-1]
}

// mergeDeltas returns the sorted records in ids of deltas, which are newest first. The newest record wins.
func mergeDeltas(deltas []*delta, ids recordstore.IDRange) []*recordstore.Record {
	var batches [][]recordstore.Record
	for _, source := range slices.Backward(deltas) {
		batches = append(batches, source.findRange(&ids))
	}
	return sortRecords(batches)
}

// mergeAllRecords is mergeDeltas for all ids. It sorts one range at a time, which fits the CPU cache.
func mergeAllRecords(deltas []*delta) []*recordstore.Record {
	count := 0
	for _, source := range deltas {
		count += len(source.records)
	}
	merged := make([]*recordstore.Record, 0, count)
	for firstByte := range RangeCount {
		merged = append(merged, mergeDeltas(deltas, recordstore.NewPrefixRange([]byte{byte(firstByte)}))...)
	}
	return merged
}
