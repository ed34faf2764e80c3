package state

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	memTableBytes = 32 << 20
	// walWritebackBytes starts writeback early, so that a Sync has little left to write.
	walWritebackBytes = 512 << 10
	// blockCacheDivisor gives Pebble's share of Config.CacheBytes. The word cache has the rest.
	blockCacheDivisor = 8
)

// Config configures a Database or an Importer.
type Config struct {
	FS          vfs.FS
	Directory   string
	GenesisHash common.Hash
	// CacheBytes is the total size of the caches. Zero selects their minimum sizes.
	CacheBytes int64
	// CountHistoryBlocks, unless nil, returns the number of states that stay readable while the given height is the latest.
	// RecentStateCount states always do.
	CountHistoryBlocks func(protocol.Height) uint64
	Logger             *slog.Logger
}

func (c Config) buildOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 c.FS,
		CacheSize:          c.CacheBytes/blockCacheDivisor + 2*memTableBytes, // Pebble charges memtables to the cache
		MemTableSize:       memTableBytes,
		WALBytesPerSync:    walWritebackBytes,
		FormatMajorVersion: pebble.FormatNewest,
	}
	kvstore.TuneForRandomKeys(options)
	return options
}

func (c Config) openPebble() (*pebble.DB, error) {
	return kvstore.Open(c.Directory, kvstore.Identity{FormatVersion: formatVersion, NetworkHash: c.GenesisHash}, c.buildOptions(), c.Logger)
}

// ReadHeight returns the height of the stored state, and creates no database. found is false if config.Directory
// is missing, or if its import is unfinished. No Database or Importer may have the directory open.
func ReadHeight(config Config) (height protocol.Height, found bool, err error) {
	if isCreated, err := kvstore.IsCreated(config.FS, config.Directory); err != nil || !isCreated {
		return 0, false, err
	}
	disk, err := config.openPebble()
	if err != nil {
		return 0, false, err
	}
	var head headRecord
	found, err = (&Database{disk: disk}).readMetadata([]byte{prefixHead}, &head)
	return head.Height, found, errors.Join(err, disk.Close())
}

// scanWords calls visit for the words with keys in [start, end) in ascending order, until it returns
// false. An empty bound is no limit. The arguments of visit are valid only during the call.
func scanWords(source pebble.Reader, start, end []byte, visit func(Record, *decodedRecord) bool) error {
	bounds := &pebble.IterOptions{LowerBound: []byte(max(string(start), string(kindBalance)))}
	if len(end) > 0 {
		bounds.UpperBound = []byte(max(string(end), string(bounds.LowerBound)))
	}
	iterator, err := source.NewIter(bounds)
	if err != nil {
		return kvstore.ClassifyError(err)
	}
	var (
		decoded decodedRecord
		isValid bool
	)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		record := Record{Key: iterator.Key(), Value: iterator.Value()}
		if decoded, isValid = decodeRecord(record); !isValid {
			err = newMalformedRecordError(record)
		}
		if !isValid || !visit(record, &decoded) {
			break
		}
	}
	return errors.Join(err, kvstore.ClassifyError(iterator.Close()))
}

func newMalformedRecordError(record Record) error {
	return errkind.Corruptf("state record with key %x is malformed", record.Key)
}

// diskVersion is the Pebble snapshot after one block. It is safe for concurrent use.
type diskVersion struct {
	height protocol.Height
	// The index of history, if it has one, serves the reads while isClosed is set. snapshot may then be nil.
	history *Database
	// mutex is held exclusively only to close snapshot, because Pebble panics on use after that.
	mutex    sync.RWMutex
	snapshot *pebble.Snapshot
	isClosed atomic.Bool
}

func (v *diskVersion) checkOpen() error {
	if v.isClosed.Load() {
		return newPrunedError(v.height)
	}
	return nil
}

func (v *diskVersion) useSnapshot(operation func(pebble.Reader) error) error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if err := v.checkOpen(); err != nil {
		return err
	}
	return operation(v.snapshot)
}

// isCacheable reports whether the word cache covers v. It knows nothing of the blocks before Open.
func (v *diskVersion) isCacheable() bool { return v.snapshot != nil }

func (v *diskVersion) checkReadable() error {
	if v.isClosed.Load() {
		return v.history.checkIndexed(v.height)
	}
	return nil
}

func (v *diskVersion) fillValue(record *Record) error {
	err := v.useSnapshot(func(source pebble.Reader) (err error) {
		record.Value, _, err = kvstore.Get(source, record.Key)
		return err
	})
	if errors.Is(err, ErrPruned) {
		record.Value, err = v.history.readIndexedValue(record.Key, v.height)
	}
	return err
}

func (v *diskVersion) readRecord(key *wordKey) (decodedRecord, error) {
	record := encodeRecord(key, &common.Hash{}, nil)
	if err := v.fillValue(&record); err != nil {
		return decodedRecord{}, fmt.Errorf("read state key %x: %w", record.Key, err)
	}
	decoded, isValid := decodeRecord(record)
	if !isValid {
		return decodedRecord{}, newMalformedRecordError(record)
	}
	return decoded, nil
}

func (v *diskVersion) closeSnapshot() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isClosed.Swap(true) {
		return nil
	}
	return v.snapshot.Close()
}
