package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/mappedfile"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const tableSuffix = ".table"

// tableNumber names a table file. 0 is the empty table, which has no file.
type tableNumber uint64

func (n tableNumber) getFileName() string { return fmt.Sprintf("%09d%s", n, tableSuffix) }

// table is an immutable, memory-mapped file of records in key order. A directory follows the records:
// a bucketDirectory in the base table of a shard, and a runDirectory in a run. A base table may end with a baseFilter.
//
// A reader first uses a record and then calls verifyRecord, all under directory.recoverFault.
type table struct {
	data        []byte
	description tableDescription
	recordCount int
	isMapped    bool
	// lacksReadahead is the last advice for the mapping.
	lacksReadahead atomic.Bool
	// referenceCount counts the snapshots that contain the table, and the write that created it.
	referenceCount atomic.Int64
}

// openTable returns the table that description names, with one reference.
func (d *directory) openTable(description tableDescription) (*table, error) {
	result := &table{description: description, recordCount: int(description.RecordCount)}
	result.referenceCount.Store(1)
	if description == (tableDescription{}) {
		return result, nil
	}
	path := d.getPath(description.Number.getFileName())
	file, err := d.FileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errkind.Corruptf("table %s is missing", path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := result.recordCount*recordBytes + 4*int(description.DirectoryLength) + 4*int(description.FilterLength)
	if info.Size() != int64(size) {
		return nil, errkind.Corruptf("table %s has %d bytes, expected %d", path, info.Size(), size)
	}
	if result.data, result.isMapped, err = mappedfile.MapFile(file, size); err != nil {
		return nil, fmt.Errorf("map table %s: %w", path, err)
	}
	if result.isMapped {
		process.ReservePageCache(size)
	}
	return result, nil
}

// openTables opens existing tables, and reserves their numbers.
func (d *directory) openTables(descriptions []tableDescription) ([]*table, error) {
	var tables []*table
	for _, description := range descriptions {
		opened, err := d.openTable(description)
		if err != nil {
			releaseTables(tables...)
			return nil, err
		}
		tables = append(tables, opened)
		startRead(opened.getPages(opened.recordCount*recordBytes, len(opened.data)))
		d.lastTableNumber.Store(max(d.lastTableNumber.Load(), uint64(description.Number)))
	}
	return tables, nil
}

// releaseTables removes a reference from each table that is not nil.
func releaseTables(tables ...*table) {
	for _, released := range tables {
		if released != nil && released.referenceCount.Add(-1) == 0 && released.isMapped {
			// Unmapping a deleted file frees its pages and extents, for which a reader must not wait.
			go released.unmapFile()
		}
	}
}

func (t *table) unmapFile() {
	process.ReservePageCache(-len(t.data))
	if err := unix.Munmap(t.data); err != nil {
		panic(fmt.Sprintf("unmap table %d: %v", t.description.Number, err))
	}
}

// readDirectory copies the table's directory to the heap, where one verification is enough.
func (t *table) readDirectory() ([]uint32, error) {
	return t.readWords("directory", 0, t.description.DirectoryLength, t.description.DirectoryChecksum)
}

// readFilter is like readDirectory. The result is empty if the table has no filter.
func (t *table) readFilter() (baseFilter, error) {
	return t.readWords("filter", t.description.DirectoryLength, t.description.FilterLength, t.description.FilterChecksum)
}

// readWords returns wordCount of the words that follow the records.
func (t *table) readWords(partName string, firstWord, wordCount, checksum uint32) ([]uint32, error) {
	encoded := slices.Clone(t.data[t.recordCount*recordBytes+4*int(firstWord):][:4*int(wordCount)])
	if crc32.Checksum(encoded, castagnoliTable) != checksum {
		return nil, errkind.Corruptf("the %s of table %s fails its checksum", partName, t.description.Number.getFileName())
	}
	words := make([]uint32, wordCount)
	_, err := binary.Decode(encoded, binary.LittleEndian, words)
	return words, err
}

func (t *table) getRecord(index int) *encodedRecord {
	return (*encodedRecord)(t.data[index*recordBytes:])
}

func (t *table) verifyRecord(index int) error {
	record := t.getRecord(index)
	if binary.LittleEndian.Uint32(record[checksumOffset:]) != record.computeChecksum(t.description.Number, index) {
		return errkind.Corruptf("record %d of table %s fails its checksum", index, t.description.Number.getFileName())
	}
	return nil
}

// seekID returns the first index from start to end whose id is at least id, or end. The exponential
// search takes logarithmic time in a bucket that ground txids or one large transaction have filled.
//
// The table was sorted when it was written, so the records on both sides of the result prove it,
// whatever else the search read. seekID verifies the lower one, and the caller the upper one.
func (t *table) seekID(id *bitcoin.OutputID, start, end int) (int, error) {
	low, high := start, end
	for low < high {
		probe := low + min(low-start, high-low)/2
		if isLess(t.getRecord(probe).getID(), id) {
			low = probe + 1
		} else {
			high = probe
		}
	}
	if low == start {
		return low, nil
	}
	return low, t.verifyRecord(low - 1)
}
