package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/node/execution/state/lthash"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Importer builds a database from records.
type Importer struct {
	config     Config
	disk       *pebble.DB
	tableCount atomic.Uint64
}

// OpenImporter starts an import in a new directory, or resumes the one in it.
func OpenImporter(config Config) (*Importer, error) {
	disk, err := config.openPebble()
	if err != nil {
		return nil, err
	}
	return &Importer{config: config, disk: disk}, nil
}

// AddRecords stores records, which have strictly ascending keys, atomically and durably. Calls may be
// concurrent, in any order, and repeated. Records that no Export returns are errkind.ErrInvalid.
func (i *Importer) AddRecords(ctx context.Context, records []Record) error {
	for index, record := range records {
		word, isValid := decodeRecord(record)
		switch {
		case !isValid || len(record.Value) == 0:
			return errkind.Invalidf("state record %d with key %.53x is malformed", index, record.Key)
		case word.code != nil && crypto.Keccak256Hash(word.code) != word.value:
			return errkind.Invalidf("state record %d has code that does not match its hash %s", index, word.value)
		case index > 0 && bytes.Compare(records[index-1].Key, record.Key) >= 0:
			return errkind.Invalidf("state record %d has key %x, expected one above %x", index, record.Key, records[index-1].Key)
		}
	}
	if len(records) == 0 {
		return nil
	}
	path := i.config.FS.PathJoin(i.config.Directory, fmt.Sprintf("import-%d", i.tableCount.Add(1)))
	if err := i.writeTable(path, records); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return kvstore.ClassifyError(i.disk.Ingest(ctx, []string{path}))
}

func (i *Importer) writeTable(path string, records []Record) error {
	file, err := i.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := i.config.buildOptions()
	options.EnsureDefaults()
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, i.disk.TableFormat()))
	for _, record := range records {
		if err := writer.Set(record.Key, record.Value); err != nil {
			return errors.Join(err, writer.Close())
		}
	}
	return writer.Close()
}

// Commit durably makes the stored records the state of the block at height, and returns its root. It
// hashes what the database holds, so the root proves that no record is missing, wrong or extra.
func (i *Importer) Commit(height protocol.Height) (common.Hash, error) {
	sum := newParallelSum(new(lthash.Sum))
	insertElements := func(elements []element) {
		sum.startUpdate(func(difference *lthash.Sum) {
			for index := range elements {
				difference.InsertElement(elements[index][:])
			}
		})
	}
	var pending []element
	err := scanWords(i.disk, nil, nil, func(_ Record, word *decodedRecord) bool {
		if pending = append(pending, newElement(&word.key, &word.value)); len(pending) == hashChunkWords {
			insertElements(pending)
			pending = make([]element, 0, hashChunkWords)
		}
		return true
	})
	insertElements(pending)
	head := headRecord{Height: height, Sum: *sum.waitForResult()}
	if err != nil {
		return common.Hash{}, err
	}
	record := head.encodeRecord()
	return head.Sum.ComputeDigest(), i.disk.Set(record.Key, record.Value, pebble.Sync)
}

// Close releases the database. No other call may overlap or follow it.
func (i *Importer) Close() error { return i.disk.Close() }
