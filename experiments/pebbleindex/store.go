// Package pebbleindex implements recordstore.Store on Pebble. It lost to shardstore (see
// journal/decisions/output-index-shards.md), and is the reference for its differential test and benchmark.
//
// Every write is an ingestion of sorted tables. That is atomic and durable, and bypasses the
// write-ahead log and the memtable. The data is recomputable, so a store in which corruption was
// detected is emptied by the next Open.
package pebbleindex

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
)

// The entries of Config.Directory.
const (
	databaseDirectory = "pebble"
	// stagingDirectory holds tables until they are ingested.
	stagingDirectory = "staging"
	// corruptionMarker is an empty file whose presence makes Open discard the database.
	corruptionMarker = "CORRUPT"
)

// Pebble's configuration; journal/decisions/output-index.md has the measurements.
const (
	targetFileBytes = 64 << 20
	dataBlockBytes  = 16 << 10
	// indexBlockBytes holds the whole index of a table, which saves a lookup one block.
	indexBlockBytes = 1 << 20
	// baseLevelBytes is a few times the size of an L0 compaction, each of which rewrites the
	// whole base level because keys are uniform.
	baseLevelBytes           = 1 << 30
	bloomBitsPerTransaction  = 16
	maxConcurrentCompactions = 3
	// l0CompactionSublevels and maxL0Sublevels are the L0 read amplification at which compaction
	// has its normal priority, and at which writes wait for it.
	l0CompactionSublevels = 4
	maxL0Sublevels        = 24
)

// Config configures a Store.
type Config struct {
	FileSystem vfs.FS
	Directory  string
	CacheBytes int64
	// NetworkHash is the external genesis hash. Open refuses the data of another network.
	NetworkHash [32]byte
	Logger      *slog.Logger
}

// Store is a recordstore.Store.
type Store struct {
	config  Config
	options *pebble.Options
	db      *pebble.DB
	// nextPartition is the range of the next Compact.
	nextPartition int
	// referenceCount counts the snapshots, plus one until Close.
	referenceCount atomic.Int64
	// backgroundError is the first failure of a compaction. It fails every later write.
	backgroundError atomic.Pointer[error]
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	store := &Store{config: config}
	err := store.openDatabase()
	if errors.Is(err, errkind.ErrCorrupt) {
		store = &Store{config: config}
		err = store.openDatabase()
	}
	if err != nil {
		return nil, err
	}
	store.referenceCount.Store(1)
	if err := store.resetStagingDirectory(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) openDatabase() error {
	if err := s.discardIfCorrupt(); err != nil {
		return err
	}
	s.options = s.newOptions()
	identity := kvstore.Identity{FormatVersion: formatVersion, NetworkHash: s.config.NetworkHash}
	db, err := kvstore.Open(s.getPath(databaseDirectory), identity, s.options, s.config.Logger)
	if err != nil {
		return s.classifyError(err)
	}
	s.db = db
	if _, err := s.ReadMetadata(); err != nil {
		return errors.Join(err, db.Close())
	}
	return nil
}

func (s *Store) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                         s.config.FileSystem,
		CacheSize:                  s.config.CacheBytes,
		Comparer:                   newComparer(),
		FormatMajorVersion:         pebble.FormatTableFormatV6, // the first with a checksummed table footer
		L0CompactionThreshold:      l0CompactionSublevels,
		L0StopWritesThreshold:      maxL0Sublevels,
		LBaseMaxBytes:              baseLevelBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxConcurrentCompactions },
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				err = s.classifyError(err)
				s.backgroundError.CompareAndSwap(nil, &err)
			}
		}},
	}
	// With uniform keys every table is read equally often, so read-triggered compaction only adds work.
	options.Experimental.ReadSamplingMultiplier = -1
	// Pebble takes keys with one prefix for old versions, and would move their values to separate blocks.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	for level := range options.Levels {
		options.TargetFileSizes[level] = targetFileBytes
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      dataBlockBytes,
			IndexBlockSize: indexBlockBytes,
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
			FilterPolicy:   bloom.FilterPolicy(bloomBitsPerTransaction),
		}
	}
	options.EnsureDefaults()
	return options
}

func (s *Store) discardIfCorrupt() error {
	fileSystem, marker := s.config.FileSystem, s.getPath(corruptionMarker)
	if _, err := fileSystem.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.config.Logger.Warn("discarding the corrupt output index", "directory", s.config.Directory)
	if err := fileSystem.RemoveAll(s.getPath(databaseDirectory)); err != nil {
		return err
	}
	return fileSystem.Remove(marker)
}

func (s *Store) resetStagingDirectory() error {
	if err := s.config.FileSystem.RemoveAll(s.getPath(stagingDirectory)); err != nil {
		return err
	}
	return s.config.FileSystem.MkdirAll(s.getPath(stagingDirectory), 0o755)
}

// classifyError wraps errkind.ErrCorrupt around a corruption error, and creates the marker.
// The marker needs no fsync: if it is lost, the corruption is detected again.
func (s *Store) classifyError(err error) error {
	if !errors.Is(err, errkind.ErrCorrupt) {
		err = kvstore.ClassifyError(err)
	}
	if !errors.Is(err, errkind.ErrCorrupt) {
		return err
	}
	marker, markerError := s.config.FileSystem.Create(s.getPath(corruptionMarker), vfs.WriteCategoryUnspecified)
	if markerError == nil {
		markerError = marker.Close()
	}
	return errors.Join(err, markerError)
}

func (s *Store) getPath(elements ...string) string {
	return s.config.FileSystem.PathJoin(append([]string{s.config.Directory}, elements...)...)
}

// ReadMetadata implements recordstore.Store.
func (s *Store) ReadMetadata() ([]byte, error) {
	metadata, _, err := kvstore.Get(s.db, []byte{metadataTag})
	if err != nil {
		return nil, fmt.Errorf("read metadata: %w", s.classifyError(err))
	}
	return metadata, nil
}

// NewSnapshot implements recordstore.Store.
func (s *Store) NewSnapshot() recordstore.Snapshot {
	s.referenceCount.Add(1)
	return &snapshot{store: s, reader: s.db.NewSnapshot()}
}

// Close implements recordstore.Store.
func (s *Store) Close() error {
	return s.releaseReference()
}

func (s *Store) releaseReference() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	return s.db.Close()
}
