package coldstore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Loss describes the moved records that cannot be read.
type Loss struct {
	Heights gaps.Set
	// Inaccessible has the heights whose file could not be opened at the last attempt, but may be intact.
	Inaccessible gaps.Set
	// IsRestorable is false while Config.Directory does not exist. Fetched records would then fill the disk of the database.
	IsRestorable bool
}

// GetLoss returns what reads and CheckFiles have found, without the records that were backfilled since.
// Until the first CheckFiles has returned, it has every moved record.
func (s *Store) GetLoss() Loss {
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	if movedHeight := protocol.Height(s.movedHeight.Load()); !s.isChecked && movedHeight > 0 {
		return Loss{Heights: gaps.Set{{First: 1, Last: movedHeight}}}
	}
	return s.loss
}

func (s *Store) updateLoss(update func(*Loss)) {
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	update(&s.loss)
}

// CheckFiles finds the files that are missing, and the records that have become readable again. It must not run beside MoveRecords.
func (s *Store) CheckFiles() error {
	filesystem := s.config.FS
	hasDirectory := s.hasDirectory()
	var (
		listedDirectory string
		names           []string
	)
	for heights := getFileHeights(1); uint64(heights.Last) <= s.movedHeight.Load(); heights = getFileHeights(heights.Last + 1) {
		path := s.getPath(heights)
		if directory := filesystem.PathDir(path); directory != listedDirectory {
			listedDirectory = directory
			names, _ = filesystem.List(directory) // A directory that cannot be listed has no readable file.
			slices.Sort(names)
		}
		suspected := gaps.Set{heights}
		if _, exists := slices.BinarySearch(names, filesystem.PathBase(path)); exists {
			suspected = s.listRecordedLoss(heights)
		}
		s.scanMutex.Lock()
		err := s.verifyRecords(suspected)
		s.scanMutex.Unlock()
		if err != nil {
			return err
		}
	}
	s.updateLoss(func(loss *Loss) {
		s.isChecked, loss.IsRestorable = true, hasDirectory
	})
	return nil
}

func (s *Store) hasDirectory() bool {
	_, err := s.config.FS.Stat(s.config.Directory)
	return s.config.Directory != "" && err == nil
}

func (s *Store) listRecordedLoss(heights gaps.Range) (recorded gaps.Set) {
	s.updateLoss(func(loss *Loss) { recorded = loss.Heights })
	return gaps.Set{heights}.IntersectSet(recorded)
}

// recordLoss verifies the whole file of a record whose read has failed, unless that failure is already recorded.
func (s *Store) recordLoss(failed gaps.Range) error {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	if len(s.listRecordedLoss(failed)) > 0 {
		return nil
	}
	return s.verifyRecords(gaps.Set{getFileHeights(failed.First)})
}

// verifyRecords reads heights, which are in one file. Afterwards the loss has exactly those of them that neither the file nor
// the database supplies, because peers give up a record that every node reports as lost. The caller holds scanMutex.
func (s *Store) verifyRecords(heights gaps.Set) error {
	if len(heights) == 0 {
		return nil
	}
	checksums, err := s.readChecksums(heights[0].First)
	if err != nil {
		return err
	}
	unreadable, readErr := s.readEntries(s.getPath(getFileHeights(heights[0].First)), heights, checksums)
	var lost, inaccessible gaps.Set
	for _, member := range unreadable {
		absent, err := s.listAbsentRecords(member)
		if err != nil {
			return err
		}
		lost = lost.AddSet(absent)
	}
	if errors.Is(readErr, errInaccessible) || !s.hasDirectory() {
		inaccessible = lost
	}
	s.updateLoss(func(loss *Loss) {
		loss.Heights, loss.Inaccessible = loss.Heights.RemoveSet(heights).AddSet(lost), loss.Inaccessible.RemoveSet(heights).AddSet(inaccessible)
	})
	if errors.Is(readErr, errInaccessible) || errors.Is(readErr, fs.ErrNotExist) {
		return nil
	}
	return s.saveDamagedHeights(s.damaged.RemoveSet(heights).AddSet(lost))
}

// saveDamagedHeights does nothing on a read-only database. The caller holds scanMutex.
func (s *Store) saveDamagedHeights(damaged gaps.Set) error {
	if slices.Equal(damaged, s.damaged) {
		return nil
	}
	if err := s.config.Database.Set([]byte(damagedHeightsKey), protocol.MustEncodeRLP(damaged), pebble.Sync); err != nil && !errors.Is(err, pebble.ErrReadOnly) {
		return err
	}
	s.damaged = damaged
	return nil
}

// listAbsentRecords returns those of heights that the database lacks.
func (s *Store) listAbsentRecords(heights gaps.Range) (lost gaps.Set, _ error) {
	for absent := heights; !absent.IsEmpty(); absent = (gaps.Range{First: absent.Last + 2, Last: heights.Last}) {
		storedHeight, found, err := s.findRecord(absent.First)
		if err != nil {
			return nil, err
		}
		if found {
			absent.Last = min(absent.Last, storedHeight-1)
		}
		lost = lost.AddRange(absent)
	}
	for _, absent := range lost {
		if isStored, err := s.hasUnmovableRecord(absent.Last); err != nil {
			return nil, err
		} else if isStored {
			lost = lost.RemoveRange(absent)
		}
	}
	return lost, nil
}

func (s *Store) hasUnmovableRecord(height protocol.Height) (bool, error) {
	if s.config.HasUnmovableRecord == nil {
		return false, nil
	}
	return s.config.HasUnmovableRecord(height)
}
