package coldstore

import (
	"slices"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Loss describes the moved records that cannot be read.
type Loss struct {
	Heights gaps.Set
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

// CheckFiles finds the files that are missing, and those that have become readable again. It must not run beside MoveRecords.
func (s *Store) CheckFiles() error {
	filesystem := s.config.FS
	_, directoryErr := filesystem.Stat(s.config.Directory)
	var (
		previous        gaps.Set
		listedDirectory string
		names           []string
	)
	s.updateLoss(func(loss *Loss) { previous = loss.Heights })
	for heights := getFileHeights(1); uint64(heights.Last) <= s.movedHeight.Load(); heights = getFileHeights(heights.Last + 1) {
		path := s.getPath(heights)
		if directory := filesystem.PathDir(path); directory != listedDirectory {
			listedDirectory = directory
			names, _ = filesystem.List(directory) // A directory that cannot be listed has no readable file.
			slices.Sort(names)
		}
		if _, exists := slices.BinarySearch(names, filesystem.PathBase(path)); !exists {
			if err := s.recordLoss(heights); err != nil {
				return err
			}
		} else if previous.CheckStored(heights.First, heights.Last) != nil {
			if _, err := s.readEntries(path, heights); err == nil {
				s.updateLoss(func(loss *Loss) { loss.Heights = loss.Heights.RemoveRange(heights) })
			}
		}
	}
	s.updateLoss(func(loss *Loss) {
		s.isChecked, loss.IsRestorable = true, s.config.Directory != "" && directoryErr == nil
	})
	return nil
}

// recordLoss adds those heights of an unreadable file that the database lacks. RecordBackfill maintains them afterwards.
func (s *Store) recordLoss(heights gaps.Range) error {
	var recorded, lost gaps.Set
	if s.updateLoss(func(loss *Loss) { recorded = loss.Heights }); recorded.CheckStored(heights.First, heights.Last) != nil {
		return nil
	}
	for absent := heights; !absent.IsEmpty(); absent = (gaps.Range{First: absent.Last + 2, Last: heights.Last}) {
		storedHeight, found, err := s.findRecord(absent.First)
		if err != nil {
			return err
		}
		if found {
			absent.Last = min(absent.Last, storedHeight-1)
		}
		lost = lost.AddRange(absent)
	}
	for _, absent := range lost {
		if isStored, err := s.hasUnmovableRecord(absent.Last); err != nil {
			return err
		} else if !isStored {
			s.updateLoss(func(loss *Loss) { loss.Heights = loss.Heights.AddRange(absent) })
		}
	}
	return nil
}

func (s *Store) hasUnmovableRecord(height protocol.Height) (bool, error) {
	if s.config.HasUnmovableRecord == nil {
		return false, nil
	}
	return s.config.HasUnmovableRecord(height)
}
