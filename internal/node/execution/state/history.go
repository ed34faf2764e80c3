package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The history index serves the states that are older than the recent ones. For each change of a word it has the
// previous value. So the word after a block is the previous value of its next change, or else its current value.
//
// Invariant: the index has every change of the blocks above Database.oldestIndexedHeight, and is written
// atomically with them.

// maxExpiredBlocks bounds the blocks that one write removes from the index, after the result of Config.CountHistoryBlocks has fallen.
const maxExpiredBlocks = 4

func encodeChangeKey(wordKey []byte, height protocol.Height) []byte {
	key := append(make([]byte, 0, 1+len(wordKey)+8), prefixChange)
	return binary.BigEndian.AppendUint64(append(key, wordKey...), uint64(height))
}

func encodeChangedWordsKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixChangedWords}, uint64(height))
}

func (d *Database) countRetainedStates(height protocol.Height) uint64 {
	if d.countHistoryBlocks == nil {
		return 0
	}
	return d.countHistoryBlocks(height)
}

// openHistory deletes an index that is no longer configured, because it would miss the next blocks.
func (d *Database) openHistory(headHeight protocol.Height) error {
	d.hasHistoryIndex.Store(d.countRetainedStates(headHeight) > RecentStateCount)
	first, err := seekRecord(d.disk, []byte{prefixChangedWords}, []byte{prefixChangedWords + 1})
	switch {
	case err != nil:
		return err
	case first.Key == nil:
		d.oldestIndexedHeight.Store(uint64(headHeight))
	case d.hasHistoryIndex.Load():
		d.oldestIndexedHeight.Store(binary.BigEndian.Uint64(first.Key[1:]) - 1)
	default:
		return d.disk.DeleteRange([]byte{prefixChange}, []byte{prefixChangedWords + 1}, pebble.NoSync)
	}
	return nil
}

// updateHistory returns the records that add the block at height to the index, and remove expired blocks.
// It starts the index at the first block that needs one. Only openHistory ends it.
func (d *Database) updateHistory(height protocol.Height, previousWords []Record) ([]Record, error) {
	stateCount := d.countRetainedStates(height)
	if !d.hasHistoryIndex.Load() {
		if stateCount <= RecentStateCount {
			return nil, nil
		}
		d.oldestIndexedHeight.Store(uint64(height - 1))
		d.hasHistoryIndex.Store(true)
	}
	records, wordKeys := make([]Record, len(previousWords), 2*len(previousWords)+2), make([][]byte, len(previousWords))
	for index, word := range previousWords {
		records[index], wordKeys[index] = Record{Key: encodeChangeKey(word.Key, height), Value: slices.Concat([]byte{0}, word.Value)}, word.Key
	}
	records = append(records, Record{Key: encodeChangedWordsKey(height), Value: protocol.MustEncodeRLP(wordKeys)})
	for count := 0; count < maxExpiredBlocks && uint64(height)-d.oldestIndexedHeight.Load() >= max(stateCount, RecentStateCount); count++ {
		// Readers learn of the expiry before the records are deleted.
		deletions, err := d.listHistoryDeletions(protocol.Height(d.oldestIndexedHeight.Add(1)))
		if err != nil {
			return nil, err
		}
		records = append(records, deletions...)
	}
	return records, nil
}

// listHistoryDeletions returns the records that remove the block at height from the index, if it is there.
func (d *Database) listHistoryDeletions(height protocol.Height) ([]Record, error) {
	var wordKeys [][]byte
	deletions := []Record{{Key: encodeChangedWordsKey(height)}}
	_, err := d.readMetadata(deletions[0].Key, &wordKeys)
	for _, wordKey := range wordKeys {
		deletions = append(deletions, Record{Key: encodeChangeKey(wordKey, height)})
	}
	return deletions, err
}

// GetOldestHeight returns the lowest height that GetSnapshot serves.
func (d *Database) GetOldestHeight() protocol.Height {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasHistoryIndex.Load() {
		return min(d.recent[0].Height(), protocol.Height(d.oldestIndexedHeight.Load()))
	}
	return d.recent[0].Height()
}

// getIndexedSnapshot returns the state at a persisted height. It has no root.
func (d *Database) getIndexedSnapshot(height protocol.Height) (*Snapshot, error) {
	if err := d.checkIndexed(height); err != nil {
		return nil, err
	}
	version := &diskVersion{height: height, history: d}
	version.isClosed.Store(true)
	return d.newSnapshot(&headRecord{Height: height}, snapshotSource{version: version}), nil
}

func (d *Database) checkIndexed(height protocol.Height) error {
	if !d.hasHistoryIndex.Load() || uint64(height) < d.oldestIndexedHeight.Load() || d.isClosing.Load() {
		return newPrunedError(height)
	}
	return nil
}

// readIndexedValue returns the Record.Value of a word at height. It reads the current value first: if a
// concurrent block changes the word, the index then has that change.
func (d *Database) readIndexedValue(wordKey []byte, height protocol.Height) ([]byte, error) {
	d.historyReaders.RLock()
	defer d.historyReaders.RUnlock()
	if err := d.checkIndexed(height); err != nil {
		return nil, err
	}
	value, _, currentErr := kvstore.Get(d.disk, wordKey)
	next, nextErr := seekRecord(d.disk, encodeChangeKey(wordKey, height+1), encodeChangeKey(wordKey, ^protocol.Height(0)))
	if next.Key != nil {
		value = bytes.TrimPrefix(next.Value, []byte{0})
	}
	return value, errors.Join(currentErr, nextErr, d.checkIndexed(height))
}

// seekRecord returns the first record with a key in [start, end), or the zero Record.
func seekRecord(source pebble.Reader, start, end []byte) (first Record, err error) {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return first, kvstore.ClassifyError(err)
	}
	if iterator.First() {
		first = Record{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(iterator.Value())}
	}
	return first, kvstore.ClassifyError(iterator.Close())
}
