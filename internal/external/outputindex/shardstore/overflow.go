package shardstore

import (
	"hash/maphash"
	"slices"

	"github.com/pinchain/pinchain/internal/external"
)

// maxDirectEntries is the number of a tag's oldest run entries that a lookup follows by tag alone. Miners
// can put one tag in every run, by grinding txids or by spending one large transaction gradually. So
// the records of its later entries are indexed again in shard.overflowEntries, by id and by txid.
const maxDirectEntries = 3

// overflowSeed is random, so that nobody can choose keys that collide. No result depends on it.
var overflowSeed = maphash.MakeSeed()

func hashOverflowKey(idOrTxid []byte) shardKey {
	return shardKey(maphash.Bytes(overflowSeed, idOrTxid))
}

// addOverflowEntries indexes the records of overflowing, which are entries of the newest run.
func (s *shard) addOverflowEntries(overflowing []runEntry) error {
	var added []runEntry
	runIndex := len(s.runs) - 1
	for _, entry := range overflowing {
		var previousTxid []byte
		for run, recordIndex := s.locateRunRecords(entry); recordIndex < run.recordCount; recordIndex++ {
			id := *run.getRecord(recordIndex).getID()
			if err := run.verifyRecord(recordIndex); err != nil {
				return err
			}
			if shardIndex, key := locateID(&id, s.shardCount); shardIndex != s.index || getTag(key) != getTag(entry) {
				break
			}
			added = append(added, newRunEntry(hashOverflowKey(id[:]), runIndex, recordIndex))
			if txid := id[:external.OutputIDPrefixBytes]; !slices.Equal(txid, previousTxid) {
				added, previousTxid = append(added, newRunEntry(hashOverflowKey(txid), runIndex, recordIndex)), txid
			}
		}
	}
	if len(added) > 0 {
		slices.Sort(added)
		s.overflowEntries = mergeRunEntries(s.overflowEntries, added)
	}
	return nil
}

func mergeRunEntries(existing, added []runEntry) []runEntry {
	merged := make([]runEntry, 0, len(existing)+len(added))
	for _, entry := range added {
		for len(existing) > 0 && existing[0] < entry {
			merged, existing = append(merged, existing[0]), existing[1:]
		}
		merged = append(merged, entry)
	}
	return append(merged, existing...)
}

// appendRunEntries appends the entries whose records may start with idOrTxid, oldest run first. key
// locates it in s, and voutMask has its getVoutBit, or all bits for a txid.
func (s *shard) appendRunEntries(selected []runEntry, key shardKey, idOrTxid []byte, voutMask runEntry) []runEntry {
	for rank, entry := range s.seekRunEntries(key) {
		switch {
		case getTag(entry) != getTag(key):
			return selected
		case rank == maxDirectEntries:
			return s.appendOverflowEntries(selected, key, hashOverflowKey(idOrTxid), entry.getRunIndex())
		case entry&voutMask != 0:
			selected = append(selected, entry)
		}
	}
	return selected
}

// appendOverflowEntries gives the entries the tag of key. A collision of hashes adds a search that finds
// nothing, or the same versions again.
func (s *shard) appendOverflowEntries(selected []runEntry, key, hash shardKey, firstRunIndex int) []runEntry {
	start, _ := slices.BinarySearch(s.overflowEntries, newRunEntry(hash, firstRunIndex, 0))
	for _, entry := range s.overflowEntries[start:] {
		if getTag(entry) != getTag(hash) {
			break
		}
		_, recordIndex := s.locateRunRecords(entry)
		selected = append(selected, newRunEntry(key, entry.getRunIndex(), recordIndex))
	}
	return selected
}
