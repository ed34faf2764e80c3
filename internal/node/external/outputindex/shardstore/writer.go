package shardstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime/debug"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const (
	// writeBufferBytes is a huge page. Aligned writes of that size let the kernel cache and map a
	// table with huge pages, where the file system supports them.
	writeBufferBytes = 2 << 20
	// faultAroundBytes is the range that Linux maps in one page fault.
	faultAroundBytes = 64 << 10
)

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// tableWriter appends records in key order.
type tableWriter struct {
	buffer      *bufio.Writer
	description tableDescription
	record      encodedRecord
}

func (w *tableWriter) addVersion(record *recordstore.Record, branch recordstore.BranchID) error {
	w.record.encodeVersion(record, branch)
	checksum := w.record.computeChecksum(w.description.Number, int(w.description.RecordCount))
	binary.LittleEndian.PutUint32(w.record[checksumOffset:], checksum)
	w.description.RecordCount++
	_, err := w.buffer.Write(w.record[:])
	return err
}

// addDirectory follows the last addVersion.
func (w *tableWriter) addDirectory(words []uint32) error {
	return w.addWords(words, &w.description.DirectoryLength, &w.description.DirectoryChecksum)
}

// addFilter follows addDirectory. filter may be empty.
func (w *tableWriter) addFilter(filter baseFilter) error {
	return w.addWords(filter, &w.description.FilterLength, &w.description.FilterChecksum)
}

func (w *tableWriter) addWords(words []uint32, length, checksum *uint32) error {
	encoded, err := binary.Append(nil, binary.LittleEndian, words)
	if err != nil {
		return err
	}
	*length, *checksum = uint32(len(words)), crc32.Checksum(encoded, castagnoliTable)
	_, err = w.buffer.Write(encoded)
	return err
}

// createTable writes, syncs and maps a table, and returns it with one reference. fill may read
// other tables, and must write at least one byte.
func (d *directory) createTable(fill func(*tableWriter) error) (*table, error) {
	number := tableNumber(d.lastTableNumber.Add(1))
	file, err := d.FileSystem.Create(d.getPath(number.getFileName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Early writeback keeps the final fsync short, and with it the fsyncs of other stores on the disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBufferBytes})
	description, err := d.writeTable(file, number, fill)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("write table %s: %w", number.getFileName(), err)
	}
	created, err := d.openTable(description)
	if err != nil {
		return nil, err
	}
	if err := d.prefaultTable(created); err != nil {
		releaseTables(created)
		return nil, err
	}
	return created, nil
}

func (d *directory) writeTable(file vfs.File, number tableNumber, fill func(*tableWriter) error) (_ tableDescription, err error) {
	defer d.recoverFault(debug.SetPanicOnFault(true), &err)
	writer := &tableWriter{buffer: writeBufferPool.Get().(*bufio.Writer), description: tableDescription{Number: number}}
	defer writeBufferPool.Put(writer.buffer)
	writer.buffer.Reset(file)
	if err := fill(writer); err != nil {
		return tableDescription{}, err
	}
	if err := writer.buffer.Flush(); err != nil {
		return tableDescription{}, err
	}
	return writer.description, file.Sync()
}

// prefaultTable takes the page faults of a new mapping, which would otherwise delay lookups.
func (d *directory) prefaultTable(created *table) (err error) {
	defer d.recoverFault(debug.SetPanicOnFault(true), &err)
	for index := 0; index < created.recordCount && err == nil; index += faultAroundBytes / recordBytes {
		err = created.verifyRecord(index)
	}
	return err
}
