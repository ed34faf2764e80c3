package pebbleindex

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const (
	// A commit is split into key ranges that are written in parallel and compacted independently.
	maxTablesPerCommit = 4
	minRecordsPerTable = 1 << 16

	// partitionCount is the number of commits over which one scan for obsolete versions is spread.
	partitionCount = 32

	compactionPollInterval = 20 * time.Millisecond
)

// tableFiller adds the keys of one table in ascending order.
type tableFiller func(*sstable.Writer) error

// Commit implements recordstore.Store.
func (s *Store) Commit(branch recordstore.BranchID, records []*recordstore.Record, metadata []byte) error {
	fillers := []tableFiller{func(table *sstable.Writer) error { return table.Set([]byte{metadataTag}, metadata) }}
	tableCount := min(max(len(records)/minRecordsPerTable, 1), maxTablesPerCommit)
	for index := range tableCount {
		end := 256 * (index + 1) / tableCount
		count := sort.Search(len(records), func(i int) bool { return int(records[i].ID[0]) >= end })
		tableRecords := records[:count]
		records = records[count:]
		fillers = append(fillers, func(table *sstable.Writer) error { return addRecords(table, branch, tableRecords) })
	}
	return s.ingestTables(fillers...)
}

func addRecords(table *sstable.Writer, branch recordstore.BranchID, records []*recordstore.Record) error {
	var key, value []byte
	for _, record := range records {
		key, value = appendKey(key[:0], record, branch), appendValue(value[:0], record)
		if err := table.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}

// ScheduleCompactions implements recordstore.Store. A compaction writes the tombstones of one partition.
func (s *Store) ScheduleCompactions(bool) int { return 1 }

// Compact implements recordstore.Store.
func (s *Store) Compact(_ int, isObsolete recordstore.ObsoletePredicate) error {
	start, end := 256*s.nextPartition/partitionCount, 256*(s.nextPartition+1)/partitionCount
	s.nextPartition = (s.nextPartition + 1) % partitionCount
	bounds := &pebble.IterOptions{LowerBound: getBoundaryKey(start), UpperBound: getBoundaryKey(end)}
	return s.ingestTables(func(table *sstable.Writer) error {
		return s.runCursor(s.db, bounds, func(cursor *cursor) error { return addTombstones(table, cursor, isObsolete) })
	})
}

func addTombstones(table *sstable.Writer, cursor *cursor, isObsolete func([]recordstore.Version, int) bool) error {
	var key []byte
	for cursor.iterator.First(); cursor.iterator.Valid(); {
		versions, err := cursor.readVersions()
		if err != nil {
			return err
		}
		for index := range versions {
			if !isObsolete(versions, index) {
				continue
			}
			key = appendKey(key[:0], &versions[index].Record, versions[index].Branch)
			if err := table.Delete(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// ingestTables writes one table for each filler, and adds all of them to the database atomically.
// The tables must not overlap. Pebble skips empty ones.
func (s *Store) ingestTables(fillers ...tableFiller) error {
	var group errgroup.Group
	paths := make([]string, len(fillers))
	for index, fill := range fillers {
		paths[index] = s.getPath(stagingDirectory, fmt.Sprintf("%d.sst", index))
		group.Go(func() error { return s.writeTable(paths[index], fill) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("write table: %w", err)
	}
	if err := s.waitForCompaction(); err != nil {
		return fmt.Errorf("compact tables: %w", err)
	}
	if err := s.db.Ingest(context.Background(), paths); err != nil {
		return fmt.Errorf("ingest tables: %w", s.classifyError(err))
	}
	return nil
}

func (s *Store) writeTable(path string, fill tableFiller) error {
	file, err := s.config.FileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := s.options.MakeWriterOptions(0, s.db.TableFormat())
	options.DisableValueBlocks = true // as the span policy does for compactions
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	// Close syncs the file, as Ingest requires.
	return errors.Join(fill(table), table.Close())
}

// waitForCompaction bounds the read amplification, because Pebble never stalls an ingestion.
func (s *Store) waitForCompaction() error {
	for {
		if err := s.backgroundError.Load(); err != nil {
			return *err
		}
		if s.db.Metrics().Levels[0].Sublevels < maxL0Sublevels {
			return nil
		}
		time.Sleep(compactionPollInterval)
	}
}
