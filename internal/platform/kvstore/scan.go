package kvstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// Pebble's readers stop at the first damage. The scans in this file continue after it.
//
// A log consists of blocks of logBlockBytes, each with whole chunks. A batch is one full chunk, or
// a first, any middle and a last one. Numbers are little-endian.
//
//	chunk:        | checksum, 4 | data length, 2 | type, 1 | log number, 4 | data |
//	table block:  | data | compression, 1 | checksum, 4 |
const (
	logBlockBytes    = 32 << 10
	chunkTypeOffset  = 6
	chunkHeaderBytes = 11

	fullChunk  = 5
	firstChunk = 6
	lastChunk  = 8

	// keyTrailerBytes follow each key in a table: its kind, and its sequence number.
	keyTrailerBytes = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// matchesChecksum reports whether stored starts with the masked form of checksum, which Pebble writes.
func matchesChecksum(stored []byte, checksum uint32) bool {
	return binary.LittleEndian.Uint32(stored) == bits.RotateLeft32(checksum, 17)+0xa282ead8
}

// scanLog visits the records that the intact batches of a write-ahead log set.
func scanLog(content []byte, logNumber uint64, visit func(key, value []byte)) {
	var batch []byte // nil unless every chunk since a first one was intact
	for remainder := range slices.Chunk(content, logBlockBytes) {
		for len(remainder) >= chunkHeaderBytes {
			chunk, isIntact := findChunk(remainder, logNumber)
			remainder = remainder[len(chunk):]
			chunkType := chunk[chunkTypeOffset]
			switch {
			case !isIntact:
				batch = nil
			case chunkType == fullChunk || chunkType == firstChunk:
				batch = append([]byte{}, chunk[chunkHeaderBytes:]...)
			case batch != nil:
				batch = append(batch, chunk[chunkHeaderBytes:]...)
			}
			if chunkType == fullChunk || chunkType == lastChunk {
				scanBatch(batch, visit)
				batch = nil
			}
		}
	}
}

// findChunk returns the chunk at the start of content. The checksum does not cover the stored length,
// so after a mismatch the chunk ends where the checksum matches, if it does anywhere. A search for the
// next header instead could accept one that a transaction contains.
func findChunk(content []byte, logNumber uint64) (chunk []byte, isIntact bool) {
	chunk = content[:min(chunkHeaderBytes+int(binary.LittleEndian.Uint16(content[crc32.Size:])), len(content))]
	if binary.LittleEndian.Uint32(chunk[chunkTypeOffset+1:]) != uint32(logNumber) {
		return chunk, false // A recycled file ends with the chunks of an earlier log.
	}
	if matchesChecksum(chunk, crc32.Checksum(chunk[chunkTypeOffset:], castagnoliTable)) {
		return chunk, true
	}
	var checksum uint32
	for end := chunkTypeOffset + 1; end <= len(content); end++ {
		if checksum = crc32.Update(checksum, castagnoliTable, content[end-1:end]); end >= chunkHeaderBytes && matchesChecksum(content, checksum) {
			return content[:end], true
		}
	}
	return chunk, false
}

func scanBatch(batch []byte, visit func(key, value []byte)) {
	reader := batchrepr.Read(batch)
	for {
		kind, key, value, found, err := reader.Next()
		if !found || err != nil {
			return
		}
		if kind == pebble.InternalKeyKindSet {
			visit(key, value)
		}
	}
}

// scanTable visits the records that the intact blocks of a table set.
func scanTable(content []byte, visit func(key, value []byte)) {
	handles, err := listIndexedBlocks(content)
	if err != nil {
		handles = findLeadingBlocks(content)
	}
	for _, handle := range handles {
		data := decodeBlock(content, handle)
		if len(data) < crc32.Size {
			continue
		}
		entries, err := rowblk.NewRawIter(bytes.Compare, data)
		if err != nil {
			continue
		}
		for isValid := entries.First(); isValid; isValid = entries.Next() {
			key := entries.Key().UserKey
			keyLength := len(key) - keyTrailerBytes
			if keyLength < 0 {
				continue
			}
			if kind := pebble.InternalKeyKind(key[keyLength]); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
				visit(key[:keyLength], entries.Value())
			}
		}
	}
}

func listIndexedBlocks(content []byte) (handles []block.Handle, err error) {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	return handles, nil
}

// findLeadingBlocks needs no index or footer: a block ends where the checksum of its bytes follows.
func findLeadingBlocks(content []byte) (handles []block.Handle) {
	var checksum uint32
	for start, end := 0, 0; end+block.TrailerLen <= len(content); {
		if checksum = crc32.Update(checksum, castagnoliTable, content[end:end+1]); !matchesChecksum(content[end+1:], checksum) || !isKnownCompression(content[end]) {
			end++
			continue
		}
		handles = append(handles, block.Handle{Offset: uint64(start), Length: uint64(end - start)})
		start, end, checksum = end+block.TrailerLen, end+block.TrailerLen, 0
	}
	return handles
}

func isKnownCompression(indicator byte) bool {
	known := []block.CompressionIndicator{block.NoCompressionIndicator, block.SnappyCompressionIndicator, block.ZstdCompressionIndicator}
	return slices.Contains(known, block.CompressionIndicator(indicator))
}

// decodeBlock returns nil for a damaged block.
func decodeBlock(content []byte, handle block.Handle) []byte {
	end := handle.Offset + handle.Length
	if end+block.TrailerLen > uint64(len(content)) || !isKnownCompression(content[end]) ||
		!matchesChecksum(content[end+1:], crc32.Checksum(content[handle.Offset:end+1], castagnoliTable)) {
		return nil
	}
	compression, compressed := block.CompressionIndicator(content[end]), content[handle.Offset:end]
	length, err := block.DecompressedLen(compression, compressed)
	if err != nil {
		return nil
	}
	data := make([]byte, length)
	if block.DecompressInto(compression, compressed, data) != nil {
		return nil
	}
	return data
}
