package shardstore

import (
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// runPart indexes the records of one shard in one run. The run index of its entries is 0.
type runPart struct {
	entries     []runEntry
	recordCount int
}

// runDirectory has the part of each shard of the store. It follows the records of a run, so that Open
// need not read them. Each field is a 32-bit word, and empty parts are omitted:
//
//	| shard index | record count | entry count | low and high half of each entry | ...
type runDirectory []runPart

const runPartHeaderWords = 3

// addRecord indexes the next record of the run.
func (d runDirectory) addRecord(id *bitcoin.OutputID, recordIndex int) {
	shardIndex, key := locateID(id, len(d))
	part := &d[shardIndex]
	if len(part.entries) == 0 || getTag(part.entries[len(part.entries)-1]) != getTag(key) {
		part.entries = append(part.entries, newRunEntry(key, 0, recordIndex))
	}
	part.entries[len(part.entries)-1] |= getVoutBit(id)
	part.recordCount++
}

func (d runDirectory) encodeWords() (words []uint32) {
	for shardIndex, part := range d {
		if part.recordCount > 0 {
			words = append(words, uint32(shardIndex), uint32(part.recordCount), uint32(len(part.entries)))
		}
		for _, entry := range part.entries {
			words = append(words, uint32(entry), uint32(entry>>32))
		}
	}
	return words
}

func decodeRunDirectory(words []uint32, shardCount int) (runDirectory, error) {
	decoded := make(runDirectory, shardCount)
	for len(words) > 0 {
		if len(words) < runPartHeaderWords || int(words[0]) >= shardCount || 2*int(words[2]) > len(words)-runPartHeaderWords {
			return nil, errkind.Corruptf("a run directory is malformed %d words before its end", len(words))
		}
		part := runPart{recordCount: int(words[1]), entries: make([]runEntry, words[2])}
		decoded[words[0]], words = part, words[runPartHeaderWords:]
		for index := range part.entries {
			part.entries[index], words = runEntry(words[0])|runEntry(words[1])<<32, words[2:]
		}
	}
	return decoded, nil
}

// loadRunDirectory computes the directory of a run that has none, as those of release 0.1.0.
func loadRunDirectory(run *table, shardCount int) (runDirectory, error) {
	if run.description.DirectoryLength > 0 {
		words, err := run.readDirectory()
		if err != nil {
			return nil, err
		}
		return decodeRunDirectory(words, shardCount)
	}
	computed := make(runDirectory, shardCount)
	for index := range run.recordCount {
		computed.addRecord(run.getRecord(index).getID(), index)
		if err := run.verifyRecord(index); err != nil {
			return nil, err
		}
	}
	return computed, nil
}

// loadRuns is like addRun for each of runs, on a shard without runs. It reads no record.
func (s *shard) loadRuns(runs []*table, directories []runDirectory) {
	entryCount := 0
	for _, directory := range directories {
		entryCount += len(directory[s.index].entries)
		s.recordCount += directory[s.index].recordCount
	}
	// A counting sort by bucket leaves only the few entries of each bucket to compare.
	s.runs, s.runEntries, s.runBuckets = runs, make([]runEntry, entryCount), newBucketDirectory(entryCount, runEntriesPerBucket)
	for _, directory := range directories {
		for _, entry := range directory[s.index].entries {
			s.runBuckets.countKey(truncateToTag(shardKey(entry)))
		}
	}
	s.runBuckets.sumCounts()
	ends := slices.Clone(s.runBuckets)
	for runIndex, directory := range directories {
		for _, entry := range directory[s.index].entries {
			end := &ends[s.runBuckets.getBucket(truncateToTag(shardKey(entry)))]
			s.runEntries[*end] = entry | newRunEntry(0, runIndex, 0)
			*end++
		}
	}
	for bucket, start := range s.runBuckets {
		slices.Sort(s.runEntries[start:ends[bucket]])
	}
	s.getLoadedOverflow = sync.OnceValues(s.deferOverflowEntries())
}
