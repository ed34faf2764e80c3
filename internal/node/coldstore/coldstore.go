// Package coldstore moves old records of a Pebble database into immutable files, and reads a record
// from wherever it is.
//
// Invariants:
//   - A record leaves the database only after its file is durable and has been read back.
//   - No file is ever deleted.
//   - A missing or damaged file, or one with other records than were moved, is errkind.ErrUnavailable, so it never stops the node.
package coldstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// FileBlocks is the number of heights in a file. The last one is a multiple of it.
	FileBlocks = 1024
	// movedHeightKey holds the RLP of the highest height that was moved.
	movedHeightKey = "C"
	// damagedHeightsKey holds the RLP of Store.damaged.
	damagedHeightsKey = "D"
	// scrubbedHeightKey holds the RLP of the last height of the last file that ScrubFiles has read in its current pass.
	scrubbedHeightKey  = "V"
	failureLogInterval = time.Minute
)

// errNotInDatabase means that a height has no record although it is in no gap.
var errNotInDatabase = errors.New("the record is not in the database")

// UnreadableError accompanies errkind.ErrUnavailable from a read of a missing or damaged file.
type UnreadableError struct {
	// Name is Config.Name.
	Name string
	// Heights are consecutive unreadable records of one file.
	Heights gaps.Range
	// NeededHeight is the one of Heights that was read.
	NeededHeight protocol.Height
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("the file with %s %d to %d is unreadable", e.Name, e.Heights.First, e.Heights.Last)
}

// Config describes the records with the keys | Prefix | height, 8 big-endian |, and their files.
type Config struct {
	Database *pebble.DB
	Prefix   byte
	FS       vfs.FS
	// Directory must exist before records are moved, so that an unmounted disk receives none. It may
	// be empty if none ever was.
	Directory string
	// GenesisHash and Name select the subdirectory.
	GenesisHash common.Hash
	Name        string
	Logger      *slog.Logger
	// FindRecord, unless nil, replaces the read of the value at a height from Database.
	FindRecord func(protocol.Height) (record []byte, found bool, err error)
	// HasUnmovableRecord, unless nil, reports whether the database has the record at a height under another key.
	HasUnmovableRecord func(protocol.Height) (bool, error)
}

// Store is safe for concurrent use, with one call of MoveRecords at a time.
type Store struct {
	config      Config
	movedHeight atomic.Uint64
	failureLog  rate.Sometimes
	directories directoryCache
	// unmovable has the heights of the files for which a record outside the gaps is neither in the database nor in an older file.
	unmovable gaps.Set
	// hasNewRecords is set from RecordBackfill until MoveRecords has cleared unmovable.
	hasNewRecords atomic.Bool

	// scanMutex serializes verifyRecords, RecordBackfill and the changes of movedHeight.
	scanMutex sync.Mutex
	// damaged has the heights that failed in a file that could be opened, which a listing of the files cannot find
	// after a restart. It may have repaired ones. scanMutex guards it.
	damaged   gaps.Set
	lossMutex sync.Mutex
	loss      Loss
	isChecked bool
}

// RecordBackfill follows the insertion of the old records at heights, which may have completed a file.
func (s *Store) RecordBackfill(heights gaps.Range) {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	s.updateLoss(func(loss *Loss) { loss.Heights = loss.Heights.RemoveRange(heights) })
	s.hasNewRecords.Store(true)
}

// Open reads no file.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, failureLog: rate.Sometimes{Interval: failureLogInterval}}
	if config.FindRecord == nil {
		s.config.FindRecord = func(height protocol.Height) ([]byte, bool, error) {
			return kvstore.Get(config.Database, s.encodeKey(height))
		}
	}
	var movedHeight uint64
	if err := errors.Join(s.readMetadata(movedHeightKey, &movedHeight), s.readMetadata(damagedHeightsKey, &s.damaged)); err != nil {
		return nil, err
	}
	s.loss.Heights = s.damaged // CheckFiles verifies them again.
	s.directories.entries = lru.NewBasicLRU[string, *zipDirectory](cachedDirectoryCount)
	s.movedHeight.Store(movedHeight)
	return s, nil
}

// readMetadata leaves target unchanged if the database lacks key.
func (s *Store) readMetadata(key string, target any) error {
	encoding, found, err := kvstore.Get(s.config.Database, []byte(key))
	if err != nil || !found {
		return err
	}
	if err := rlp.DecodeBytes(encoding, target); err != nil {
		return errkind.Corruptf("decode key %q of the cold %s: %w", key, s.config.Name, err)
	}
	return nil
}

func (s *Store) encodeKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{s.config.Prefix}, uint64(height))
}

// ReadMovedRecord returns the record at a height that the database lacks, or false if it cannot have been moved.
func (s *Store) ReadMovedRecord(height protocol.Height) (record []byte, found bool, err error) {
	if height == 0 || uint64(height) > s.movedHeight.Load() {
		return nil, false, nil
	}
	heights := getFileHeights(height)
	if record, err = s.readRecord(height); err != nil {
		s.failureLog.Do(func() {
			s.config.Logger.Error("cannot read old history: check sync.cold_directory, or copy the file from a backup or another node",
				"path", s.getPath(heights), "error", err)
		})
		unreadable := gaps.Range{First: height, Last: height}
		if err := s.recordLoss(unreadable); err != nil {
			return nil, false, err
		}
		for _, lost := range s.listRecordedLoss(heights) {
			if lost.First <= height && height <= lost.Last {
				unreadable = lost
			}
		}
		// The text goes to clients and peers, so it names no path.
		return nil, false, errkind.Unavailablef("%w", &UnreadableError{Name: s.config.Name, Heights: unreadable, NeededHeight: height})
	}
	return record, true, nil
}

// FindHighestRecord returns the highest readable record of heights, or height 0. An earlier database may have written its file.
func (s *Store) FindHighestRecord(heights gaps.Range) (protocol.Height, []byte) {
	for height := heights.Last; height >= max(heights.First, 1) && s.config.Directory != ""; height-- {
		if record, err := s.readRecord(height); err == nil {
			return height, record
		} else if failure, isPathError := errors.AsType[*fs.PathError](err); isPathError && failure.Op == "open" {
			height = getFileHeights(height).First
		}
	}
	return 0, nil
}

// RegisterFiles makes a rebuilt database use the existing files. It returns the heights of absent that are in none.
func (s *Store) RegisterFiles(absent gaps.Set) (gaps.Set, error) {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	missing := absent
	for _, gap := range absent {
		for heights := getFileHeights(gap.First); s.config.Directory != "" && heights.First <= gap.Last; heights = getFileHeights(heights.Last + 1) {
			if s.hasFile(heights) {
				missing = missing.RemoveRange(heights)
				s.movedHeight.Store(max(s.movedHeight.Load(), uint64(heights.Last)))
			}
		}
	}
	return missing, s.config.Database.Set([]byte(movedHeightKey), protocol.MustEncodeRLP(s.movedHeight.Load()), pebble.NoSync)
}

// FindLastRecord returns the highest readable record of bounds, in the consecutive files that start with that
// of bounds.First. Those exist if the database is older than Config.Directory.
func (s *Store) FindLastRecord(bounds gaps.Range) (record []byte, found bool) {
	var lastHeight protocol.Height
	for heights := getFileHeights(bounds.First); heights.First <= bounds.Last && s.hasFile(heights); heights = getFileHeights(heights.Last + 1) {
		lastHeight = heights.Last
	}
	height, record := s.FindHighestRecord(gaps.Range{First: bounds.First, Last: min(lastHeight, bounds.Last)})
	return record, height > 0
}

func (s *Store) hasFile(heights gaps.Range) bool {
	if s.config.Directory == "" {
		return false
	}
	_, err := s.config.FS.Stat(s.getPath(heights))
	return err == nil
}

// MoveRecords moves the records of each file that ends at or below limit, and has no height in missing.
func (s *Store) MoveRecords(ctx context.Context, limit protocol.Height, missing gaps.Set) error {
	if s.hasNewRecords.Swap(false) {
		s.unmovable = nil
	}
	for next := protocol.Height(1); ; {
		height, found, err := s.findRecord(next)
		heights := getFileHeights(height)
		if err != nil || !found || heights.Last > limit {
			return err
		}
		next = heights.Last + 1
		if missing.CheckStored(heights.First, heights.Last) != nil || s.unmovable.CheckStored(heights.First, heights.Last) != nil {
			continue
		}
		if err := s.moveFile(ctx, heights); errors.Is(err, errNotInDatabase) {
			s.unmovable = s.unmovable.AddRange(heights)
		} else if err != nil {
			return fmt.Errorf("move %s %d to %d: %w", s.config.Name, heights.First, heights.Last, err)
		}
	}
}

// findRecord returns the lowest height in the database from minHeight on.
func (s *Store) findRecord(minHeight protocol.Height) (height protocol.Height, found bool, err error) {
	iterator, err := s.config.Database.NewIter(&pebble.IterOptions{LowerBound: s.encodeKey(minHeight), UpperBound: []byte{s.config.Prefix + 1}})
	if err != nil {
		return 0, false, err
	}
	if found = iterator.First(); found {
		height = protocol.Height(binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return height, found, kvstore.ClassifyError(iterator.Close())
}

func (s *Store) moveFile(ctx context.Context, heights gaps.Range) error {
	checksums, err := s.writeFile(ctx, heights)
	if err != nil {
		return err
	}
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	// First, so that a reader who misses the record looks for its file.
	movedHeight := max(s.movedHeight.Load(), uint64(heights.Last))
	s.movedHeight.Store(movedHeight)
	batch := s.config.Database.NewBatch()
	defer batch.Close()
	if err := errors.Join(
		batch.Set([]byte(movedHeightKey), protocol.MustEncodeRLP(movedHeight), nil),
		batch.Set(encodeChecksumsKey(heights), checksums, nil),
		batch.DeleteRange(s.encodeKey(heights.First), s.encodeKey(heights.Last+1), nil),
	); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
