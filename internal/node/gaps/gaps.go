// Package gaps records the heights that a store of local history lacks, because a snapshot skipped
// them or because they were pruned.
//
// The record is committed atomically with the entries that it describes. The published Set covers a
// height from before its deletion until after its insertion, so a reader that misses an entry can
// tell a gap from corruption.
package gaps

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// recordKey holds the RLP of the Set.
const recordKey = "G"

// ErrMissing accompanies errkind.ErrUnavailable from a read whose result could be in a gap.
var ErrMissing = errors.New("skipped by a snapshot or pruned")

// MissingError is ErrMissing with its heights.
type MissingError struct {
	Gap Range
	// NeededHeight is the height that backfill, which descends, must reach before a retry can succeed.
	NeededHeight protocol.Height
}

func (e *MissingError) Error() string {
	return fmt.Sprintf("this node lacks blocks %d to %d, which were %v", e.Gap.First, e.Gap.Last, ErrMissing)
}

func (*MissingError) Unwrap() error { return ErrMissing }

// Range is the heights from First to Last, inclusive. It is empty if First exceeds Last.
type Range struct {
	First, Last protocol.Height
}

// AlignRange returns the range of length heights that has height and ends at a multiple of length.
// Height 0 counts as 1.
func AlignRange(height, length protocol.Height) Range {
	first := (max(height, 1)-1)/length*length + 1
	return Range{first, first + length - 1}
}

// IsEmpty reports whether r has no height.
func (r Range) IsEmpty() bool { return r.First > r.Last }

// Set is an immutable list of ascending ranges, none of them empty or adjacent to another.
type Set []Range

// RemoveRange returns s without the heights of removed.
func (s Set) RemoveRange(removed Range) Set {
	if removed.IsEmpty() {
		return s
	}
	var result Set
	for _, member := range s {
		if member.First < removed.First {
			result = append(result, Range{member.First, min(member.Last, removed.First-1)})
		}
		if member.Last > removed.Last {
			result = append(result, Range{max(member.First, removed.Last+1), member.Last})
		}
	}
	return result
}

// AddRange returns s with the heights of added.
func (s Set) AddRange(added Range) Set {
	if added.IsEmpty() {
		return s
	}
	var below, above Set
	for _, member := range s {
		switch {
		case member.Last+1 < added.First:
			below = append(below, member)
		case member.First > added.Last+1:
			above = append(above, member)
		default:
			added = Range{min(added.First, member.First), max(added.Last, member.Last)}
		}
	}
	return slices.Concat(below, Set{added}, above)
}

// AddSet returns s with the heights of added, whose ranges may be in any order.
func (s Set) AddSet(added []Range) Set {
	for _, member := range added {
		s = s.AddRange(member)
	}
	return s
}

// RemoveSet returns s without the heights of removed.
func (s Set) RemoveSet(removed Set) Set {
	for _, member := range removed {
		s = s.RemoveRange(member)
	}
	return s
}

// IntersectSet returns the heights that are in both s and other.
func (s Set) IntersectSet(other Set) Set { return s.RemoveSet(s.RemoveSet(other)) }

// LimitHeights returns the heights of s up to limit.
func (s Set) LimitHeights(limit protocol.Height) Set { return s.IntersectSet(Set{{0, limit}}) }

// CountHeights returns the number of heights in s.
func (s Set) CountHeights() (count uint64) {
	for _, member := range s {
		count += uint64(member.Last-member.First) + 1
	}
	return count
}

// GetHighest returns the last range of s, or an empty one that ends at 0.
func (s Set) GetHighest() Range {
	if len(s) == 0 {
		return Range{First: 1}
	}
	return s[len(s)-1]
}

// CheckStored returns an error that wraps a *MissingError if s has a height from first to last.
func (s Set) CheckStored(first, last protocol.Height) error {
	for _, member := range s {
		if member.First <= last && first <= member.Last {
			return errkind.Unavailablef("%w", &MissingError{Gap: member, NeededHeight: max(first, member.First)})
		}
	}
	return nil
}

// CheckEmpty is CheckStored for a search that any one height could satisfy.
func (s Set) CheckEmpty() error {
	highest := s.GetHighest().Last
	return s.CheckStored(highest, highest)
}

// FindLowestStored returns the lowest consecutive heights from 1 to limit that are not in s.
func (s Set) FindLowestStored(limit protocol.Height) Range {
	stored := Range{1, limit}
	for _, member := range s {
		if member.First > stored.First {
			return Range{stored.First, min(limit, member.First-1)}
		}
		stored.First = member.Last + 1
	}
	return stored
}

// Tracker keeps the Set of one database. It is safe for concurrent use.
type Tracker struct {
	mutex     sync.Mutex
	published watch.Value[Set]
}

// LoadTracker reads the gaps of database.
func LoadTracker(database *pebble.DB) (*Tracker, error) {
	encoding, found, err := kvstore.Get(database, []byte(recordKey))
	if err != nil {
		return nil, fmt.Errorf("read the list of gaps: %w", err)
	}
	var set Set
	if found {
		if err := rlp.DecodeBytes(encoding, &set); err != nil {
			return nil, errkind.Corruptf("decode the list of gaps: %w", err)
		}
	}
	tracker := &Tracker{}
	tracker.published.Store(set)
	return tracker, nil
}

// Gaps holds the current set. The caller must not store to it.
func (t *Tracker) Gaps() *watch.Value[Set] { return &t.published }

// CommitGap commits batch, after which the database has no entry for heights.
func (t *Tracker) CommitGap(batch *pebble.Batch, heights Range, options *pebble.WriteOptions) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := t.published.Load().AddRange(heights)
	t.published.Store(next)
	return commitSet(batch, next, options)
}

// CommitBackfill commits batch, which has the entries for heights, without syncing it.
func (t *Tracker) CommitBackfill(batch *pebble.Batch, heights Range) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := t.published.Load().RemoveRange(heights)
	if err := commitSet(batch, next, pebble.NoSync); err != nil {
		return err
	}
	t.published.Store(next)
	return nil
}

// WriteSet replaces the record that LoadTracker reads, without syncing it.
func WriteSet(writer pebble.Writer, set Set) error {
	return writer.Set([]byte(recordKey), protocol.MustEncodeRLP(set), pebble.NoSync)
}

func commitSet(batch *pebble.Batch, set Set, options *pebble.WriteOptions) error {
	if err := WriteSet(batch, set); err != nil {
		return err
	}
	return batch.Commit(options)
}

// ReadRange returns the error of read, or ErrMissing if a height from first to last was in a gap
// before or after the call.
func (t *Tracker) ReadRange(first, last protocol.Height, read func() error) error {
	if err := t.published.Load().CheckStored(first, last); err != nil {
		return err
	}
	readErr := read()
	if err := t.published.Load().CheckStored(first, last); err != nil {
		return err
	}
	return readErr
}
