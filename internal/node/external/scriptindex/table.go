package scriptindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/platform/mappedfile"
)

// A table is a sequence of pages, whose entries are in strictly ascending key order. A page has
//
//	| CRC-32C, 4 | entry count, 2 | count and value of the totals of all earlier pages, 8 each | first key, 48 | entries | zeros |
//
// with little-endian integers. In an entry, the first of a page omits the parts of its key, and any other a repeated tag:
//
//	| flags, 1 | tag, 12 | height, varint | txid, 24 | vout, varint | txid tail, 4 | value, varint |
const (
	pageBytes        = 1024
	entryCountOffset = crc32.Size
	totalsOffset     = entryCountOffset + 2
	firstKeyOffset   = totalsOffset + 16
	pageHeaderBytes  = firstKeyOffset + keyBytes
	maxEntryBytes    = 1 + keyBytes + 2 + binary.MaxVarintLen64

	flagRemoval = 1
	flagNewTag  = 2
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// errDamaged marks damage to this package's own files, which it repairs.
var errDamaged = errors.New("the script index is damaged")

// table is immutable. The garbage collector unmaps its file unless unmapFile has, so it must be read under guardReads.
type table struct {
	data []byte
	// checksumSeed differs between files, so that a misdirected read is detected.
	checksumSeed uint32
	isMapped     bool
	cleanup      runtime.Cleanup
}

// unmapFile must follow the last read of t.
func (t *table) unmapFile() {
	if t.isMapped {
		t.cleanup.Stop()
		_ = unix.Munmap(t.data) // It fails only for an address that is not mapped.
		runtime.KeepAlive(t)    // Stop has no effect on an unreachable table.
	}
}

func (t *table) countPages() int { return len(t.data) / pageBytes }

// getFirstKey does not verify the page.
func (t *table) getFirstKey(pageIndex int) *key {
	return (*key)(t.data[pageIndex*pageBytes+firstKeyOffset:])
}

func (t *table) readPage(pageIndex int) ([]byte, error) {
	page := t.data[pageIndex*pageBytes:][:pageBytes]
	if binary.LittleEndian.Uint32(page) != computeChecksum(page, t.checksumSeed, pageIndex) {
		return nil, fmt.Errorf("%w: page %d of a table fails its checksum", errDamaged, pageIndex)
	}
	return page, nil
}

func computeChecksum(page []byte, seed uint32, pageIndex int) uint32 {
	return crc32.Update(seed+uint32(pageIndex), castagnoliTable, page[crc32.Size:])
}

// guardReads must be deferred around every read of a table that owner references:
//
//	defer guardReads(debug.SetPanicOnFault(true), owner, &err)
func guardReads(previousPanicOnFault bool, owner any, err *error) {
	debug.SetPanicOnFault(previousPanicOnFault)
	runtime.KeepAlive(owner)
	if address, isFault := mappedfile.GetFaultAddress(recover()); isFault {
		*err = fmt.Errorf("%w: reading a mapped table failed at address %#x", errDamaged, address)
	}
}

// tableWriter takes entries in ascending key order, and sums those with equal keys.
type tableWriter struct {
	output       io.Writer
	checksumSeed uint32
	// pending is the sum of the entries with the latest key.
	pending entry

	page           []byte
	pageEntryCount uint16
	previousTag    tag
	totals         totals
	pageCount      int
}

// writeTable writes the entries that fill adds to output.
func writeTable(output io.Writer, checksumSeed uint32, fill func(*tableWriter) error) error {
	writer := &tableWriter{output: output, checksumSeed: checksumSeed, page: make([]byte, 0, pageBytes+maxEntryBytes)}
	if err := fill(writer); err != nil {
		return err
	}
	if err := writer.writePending(); err != nil {
		return err
	}
	return writer.writePage()
}

// buildMemoryTable is writeTable on the heap. expectedBytes is only a hint.
func buildMemoryTable(expectedBytes int, fill func(*tableWriter) error) (*table, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, expectedBytes))
	err := writeTable(buffer, 0, fill)
	return &table{data: buffer.Bytes()}, err
}

func (w *tableWriter) addEntry(added *entry) error {
	if w.pending.sign != 0 && added.key == w.pending.key {
		w.pending.sign += added.sign
		return nil
	}
	err := w.writePending()
	w.pending = *added
	return err
}

func (w *tableWriter) writePending() error {
	if w.pending.sign == 0 {
		return nil
	}
	if w.pending.sign != 1 && w.pending.sign != -1 {
		return fmt.Errorf("%w: the signs of one key add up to %d", errDamaged, w.pending.sign)
	}
	if w.pageEntryCount > 0 {
		previousLength := len(w.page)
		if w.appendPending(); len(w.page) <= pageBytes {
			w.countPending()
			return nil
		}
		w.page = w.page[:previousLength]
		if err := w.writePage(); err != nil {
			return err
		}
	}
	w.page = binary.LittleEndian.AppendUint64(w.page[:totalsOffset], w.totals.count)
	w.page = append(binary.LittleEndian.AppendUint64(w.page, w.totals.value), w.pending.key[:]...)
	w.appendPending()
	w.countPending()
	return nil
}

func (w *tableWriter) appendPending() {
	page, added, flagsOffset := w.page, &w.pending.key, len(w.page)
	page = append(page, 0)
	if w.pending.sign < 0 {
		page[flagsOffset] = flagRemoval
	}
	if w.pageEntryCount > 0 {
		if added.getTag() != w.previousTag {
			page[flagsOffset] |= flagNewTag
			page = append(page, added[:heightOffset]...)
		}
		page = binary.AppendUvarint(page, uint64(binary.BigEndian.Uint32(added[heightOffset:])))
		page = append(page, added[txidOffset:voutOffset]...)
		page = binary.AppendUvarint(page, uint64(binary.BigEndian.Uint32(added[voutOffset:])))
		page = append(page, added[txidTailOffset:]...)
	}
	w.page = binary.AppendUvarint(page, w.pending.value)
}

func (w *tableWriter) countPending() {
	w.pageEntryCount++
	w.previousTag = w.pending.key.getTag()
	w.totals.addEntry(&w.pending)
}

func (w *tableWriter) writePage() error {
	if w.pageEntryCount == 0 {
		return nil
	}
	page := w.page[:pageBytes]
	clear(page[len(w.page):])
	binary.LittleEndian.PutUint16(page[entryCountOffset:], w.pageEntryCount)
	binary.LittleEndian.PutUint32(page, computeChecksum(page, w.checksumSeed, w.pageCount))
	w.pageEntryCount = 0
	w.pageCount++
	_, err := w.output.Write(page)
	return err
}
