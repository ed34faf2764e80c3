package shardstore

import (
	"hash/maphash"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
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

// isOverflowing reports whether entry, which follows preceding, is beyond the maxDirectEntries of its tag.
func isOverflowing(preceding []runEntry, entry runEntry) bool {
	return len(preceding) >= maxDirectEntries && getTag(preceding[len(preceding)-maxDirectEntries]) == getTag(entry)
}

// deferOverflowEntries returns a function that builds the overflow entries of the current runs. That
// reads records from all over them, so Open leaves it to the first lookup that needs the entries.
func (s *shard) deferOverflowEntries() func() ([]runEntry, error) {
	var overflowing []runEntry
	for index, entry := range s.runEntries {
		if isOverflowing(s.runEntries[:index], entry) {
			overflowing = append(overflowing, entry)
		}
	}
	source := shard{runs: s.runs, index: s.index, shardCount: s.shardCount}
	return func() ([]runEntry, error) { return source.buildOverflowEntries(overflowing) }
}

// buildOverflowEntries indexes the records of overflowing.
func (s *shard) buildOverflowEntries(overflowing []runEntry) ([]runEntry, error) {
	var added []runEntry
	for _, entry := range overflowing {
		var previousTxid []byte
		runIndex := entry.getRunIndex()
		for run, recordIndex := s.locateRunRecords(entry); recordIndex < run.recordCount; recordIndex++ {
			id := *run.getRecord(recordIndex).getID()
			if err := run.verifyRecord(recordIndex); err != nil {
				return nil, err
			}
			if shardIndex, key := locateID(&id, s.shardCount); shardIndex != s.index || getTag(key) != getTag(entry) {
				break
			}
			added = append(added, newRunEntry(hashOverflowKey(id[:]), runIndex, recordIndex))
			if txid := id[:bitcoin.OutputIDPrefixBytes]; !slices.Equal(txid, previousTxid) {
				added, previousTxid = append(added, newRunEntry(hashOverflowKey(txid), runIndex, recordIndex)), txid
			}
		}
	}
	slices.Sort(added)
	return added, nil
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
func (s *shard) appendRunEntries(selected []runEntry, key shardKey, idOrTxid []byte, voutMask runEntry) ([]runEntry, error) {
	for rank, entry := range s.seekRunEntries(key) {
		switch {
		case getTag(entry) != getTag(key):
			return selected, nil
		case rank == maxDirectEntries:
			return s.appendOverflowEntries(selected, key, hashOverflowKey(idOrTxid), entry.getRunIndex())
		case entry&voutMask != 0:
			selected = append(selected, entry)
		}
	}
	return selected, nil
}

// appendOverflowEntries gives the entries the tag of key. A collision of hashes adds a search that finds
// nothing, or the same versions again.
func (s *shard) appendOverflowEntries(selected []runEntry, key, hash shardKey, firstRunIndex int) (_ []runEntry, err error) {
	var loaded []runEntry
	if s.getLoadedOverflow != nil {
		loaded, err = s.getLoadedOverflow()
	}
	for _, entries := range [...][]runEntry{loaded, s.overflowEntries} {
		start, _ := slices.BinarySearch(entries, newRunEntry(hash, firstRunIndex, 0))
		for _, entry := range entries[start:] {
			if getTag(entry) != getTag(hash) {
				break
			}
			_, recordIndex := s.locateRunRecords(entry)
			selected = append(selected, newRunEntry(key, entry.getRunIndex(), recordIndex))
		}
	}
	return selected, err
}
