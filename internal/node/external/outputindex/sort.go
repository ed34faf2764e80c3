package outputindex

import (
	"slices"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// sortKey stands for batches[batchIndex][recordIndex] in sortRecords.
type sortKey struct {
	leadingWord, batchIndex, recordIndex uint32
}

// sortRecords returns the records of batches in strictly ascending order of
// recordstore.CompareRecords. Among equal records, the last one wins.
func sortRecords(batches [][]recordstore.Record) []*recordstore.Record {
	keys := sortKeys(batches)
	sorted := make([]*recordstore.Record, 0, len(keys))
	for start, end := 0, 0; start < len(keys); start = end {
		for end < len(keys) && keys[end].leadingWord == keys[start].leadingWord {
			end++
		}
		first := len(sorted)
		for _, key := range keys[start:end] {
			sorted = append(sorted, &batches[key.batchIndex][key.recordIndex])
		}
		if tied := sorted[first:]; len(tied) > 1 {
			slices.SortStableFunc(tied, recordstore.CompareRecords)
			sorted = sorted[:first+removeOverwritten(tied)]
		}
	}
	return sorted
}

// removeOverwritten keeps the last of each sequence of equal records, and returns the new length.
func removeOverwritten(sorted []*recordstore.Record) int {
	length := 0
	for _, record := range sorted {
		if length == 0 || recordstore.CompareRecords(sorted[length-1], record) != 0 {
			length++
		}
		sorted[length-1] = record
	}
	return length
}

// sortKeys returns the keys of batches after a stable radix sort by leadingWord.
func sortKeys(batches [][]recordstore.Record) []sortKey {
	count := 0
	for _, batch := range batches {
		count += len(batch)
	}
	keys, scratch := make([]sortKey, 0, count), make([]sortKey, count)
	for batchIndex, batch := range batches {
		for index := range batch {
			keys = append(keys, sortKey{getLeadingWord(&batch[index].ID), uint32(batchIndex), uint32(index)})
		}
	}
	for shift := uint(0); shift < 32; shift += 8 {
		var offsets [256]int
		for _, key := range keys {
			offsets[byte(key.leadingWord>>shift)]++
		}
		sum := 0
		for digit, digitCount := range &offsets {
			offsets[digit], sum = sum, sum+digitCount
		}
		for _, key := range keys {
			digit := byte(key.leadingWord >> shift)
			scratch[offsets[digit]] = key
			offsets[digit]++
		}
		keys, scratch = scratch, keys
	}
	return keys
}
