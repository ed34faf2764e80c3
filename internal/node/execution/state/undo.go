package state

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxRestoredBytes bounds the undo records that Open loads: about 300 blocks of 750 transactions.
const maxRestoredBytes = 32 << 20

// writeLayer atomically writes the changes from parent to head, and the records that undo them.
// The first undo record is the parent's headRecord.
func (d *Database) writeLayer(parent *Snapshot, written *layer, head *headRecord) error {
	entries, parentReader := written.changes.entries, parent.newReader()
	records := append(make([]Record, 0, len(entries)+3), head.encodeRecord())
	undoRecords := append(make([]Record, 0, len(entries)+1), parent.head.encodeRecord())
	for index := range entries {
		key, changed := &entries[index].key, &entries[index].value
		if changed.current == changed.previous {
			continue
		}
		var code, previousCode []byte
		if key.getKind() == kindCode {
			code = written.codeByHash[changed.current]
			if changed.previous != (common.Hash{}) {
				var err error
				if previousCode, err = parentReader.readCode(key, changed.previous); err != nil {
					return err
				}
			}
		}
		records = append(records, encodeRecord(key, &changed.current, code))
		undoRecords = append(undoRecords, encodeRecord(key, &changed.previous, previousCode))
	}
	records = append(records, Record{Key: encodeUndoKey(head.Height), Value: protocol.MustEncodeRLP(undoRecords)})
	if head.Height > RecentStateCount {
		records = append(records, Record{Key: encodeUndoKey(head.Height - RecentStateCount)})
	}
	historyRecords, err := d.updateHistory(head.Height, undoRecords[1:])
	if err != nil {
		return err
	}
	records = append(records, historyRecords...)
	// A memtable inserts ascending keys faster.
	slices.SortFunc(records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	return d.writeRecords(records)
}

func (d *Database) writeRecords(records []Record) (err error) {
	batch := d.disk.NewBatch()
	defer batch.Close()
	for _, record := range records {
		if len(record.Value) == 0 {
			err = batch.Delete(record.Key, nil)
		} else {
			err = batch.Set(record.Key, record.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (d *Database) readMetadata(key []byte, decoded any) (found bool, err error) {
	value, found, err := kvstore.Get(d.disk, key)
	if err != nil || !found {
		return false, err
	}
	if err := rlp.DecodeBytes(value, decoded); err != nil {
		return false, errkind.Corruptf("decode state key %x: %w", key, err)
	}
	return true, nil
}

// undoBlocksAbove returns the resulting head.
func (d *Database) undoBlocksAbove(maxHeight protocol.Height) (*headRecord, error) {
	for {
		head := new(headRecord)
		switch found, err := d.readMetadata([]byte{prefixHead}, head); {
		case err != nil:
			return nil, err
		case !found:
			return nil, errkind.Corruptf("the head record is missing")
		case head.Height <= maxHeight:
			return head, nil
		}
		var records []Record
		switch found, err := d.readMetadata(encodeUndoKey(head.Height), &records); {
		case err != nil:
			return nil, err
		case !found:
			return nil, errkind.Corruptf("the state of block %d is above the last block %d, and has no undo data", head.Height, maxHeight)
		}
		deletions, err := d.listHistoryDeletions(head.Height)
		if err != nil {
			return nil, err
		}
		if err := d.writeRecords(slices.Concat(records, deletions, []Record{{Key: encodeUndoKey(head.Height)}})); err != nil {
			return nil, err
		}
	}
}

// restoreAncestors returns consecutive states that end with head. Pebble snapshots do not survive a
// restart, so each ancestor is a layer of undo data on its child.
func (d *Database) restoreAncestors(head *Snapshot) ([]*Snapshot, error) {
	restored := []*Snapshot{head}
	for restoredBytes := 0; len(restored) < RecentStateCount && restoredBytes < maxRestoredBytes; {
		var records []Record
		child := restored[len(restored)-1]
		if found, err := d.readMetadata(encodeUndoKey(child.Height()), &records); err != nil {
			return nil, err
		} else if !found {
			break
		}
		parent, err := d.restoreParent(child, records)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			restoredBytes += len(record.Key) + len(record.Value)
		}
		restored = append(restored, parent)
	}
	slices.Reverse(restored)
	return restored, nil
}

func (d *Database) restoreParent(child *Snapshot, undoRecords []Record) (*Snapshot, error) {
	head, undoLayer := new(headRecord), newLayer()
	if len(undoRecords) == 0 || rlp.DecodeBytes(undoRecords[0].Value, head) != nil || head.Height+1 != child.Height() {
		return nil, errkind.Corruptf("undo data of block %d does not start with the parent's head record", child.Height())
	}
	for _, record := range undoRecords[1:] {
		word, isValid := decodeRecord(record)
		if !isValid {
			return nil, newMalformedRecordError(record)
		}
		undoLayer.insertChange(&word.key).current = word.value
		if word.code != nil {
			undoLayer.codeByHash[word.value] = word.code
		}
	}
	return d.newSnapshot(head, snapshotSource{layer: undoLayer, parent: child}), nil
}
