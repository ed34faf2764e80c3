package shardstore

import (
	"bytes"
	"math"
	"runtime/debug"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

func (s *snapshot) ScanRange(ids recordstore.IDRange, visit func([]recordstore.Version) bool) (err error) {
	defer s.directory.recoverFault(debug.SetPanicOnFault(true), &err)
	firstShard, _ := locateID(&ids.First, len(s.shards))
	lastShard, _ := locateID(&ids.Last, len(s.shards))
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	if err := buffers.prepareProbes(s.shards, []bitcoin.OutputID{ids.First}); err != nil { // only for its prefetches
		return err
	}
	for index := firstShard; index <= lastShard; index++ {
		if isComplete, err := s.shards[index].scanRange(buffers, ids, visit); err != nil || !isComplete {
			return err
		}
	}
	return nil
}

// cursor is a position in a table.
type cursor struct {
	table      *table
	index, end int
	// record is a verified copy of the record at index, if index is below end.
	record encodedRecord
}

func (c *cursor) seekID(id *bitcoin.OutputID) (err error) {
	if c.index, err = c.table.seekID(id, c.index, c.end); err != nil {
		return err
	}
	return c.loadRecord()
}

func (c *cursor) loadRecord() error {
	if c.index == c.end {
		return nil
	}
	c.record = *c.table.getRecord(c.index)
	return c.table.verifyRecord(c.index)
}

// scanner merges the tables of a shard. The run entries are in key order, so only the runs that hold
// the current tag need a cursor, and no heap is needed.
type scanner struct {
	*readBuffers
	shard *shard
	ids   recordstore.IDRange
	base  cursor
	// runEntries have no cursor yet. Those above lastTag are outside ids.
	runEntries []runEntry
	// tag is that of readBuffers.cursors, which are oldest first.
	tag, lastTag uint32
}

// scanRange visits the outputs of s in ids, and reports whether visit always returned true.
func (s *shard) scanRange(buffers *readBuffers, ids recordstore.IDRange, visit func([]recordstore.Version) bool) (bool, error) {
	buffers.cursors = buffers.cursors[:0]
	firstKey, lastKey := s.clampID(&ids.First), s.clampID(&ids.Last)
	scan := scanner{
		readBuffers: buffers, shard: s, ids: ids, base: cursor{table: s.base},
		runEntries: s.seekRunEntries(firstKey), lastTag: getTag(lastKey),
	}
	txid := ids.First[:bitcoin.OutputIDPrefixBytes]
	isTransaction := bytes.HasPrefix(ids.Last[:], txid)
	if isTransaction {
		var err error
		if buffers.runEntries, err = s.appendRunEntries(buffers.runEntries[:0], firstKey, txid, math.MaxUint8); err != nil {
			return false, err
		}
		scan.runEntries = buffers.runEntries
	} else if s.base.lacksReadahead.Load() { // A merge or an export reads sequentially.
		s.base.setReadahead(true)
		defer s.base.setReadahead(false)
	}
	if !isTransaction {
		s.startRunReads(scan.runEntries)
	}
	scan.base.index, _ = s.baseBuckets.getBounds(firstKey)
	_, scan.base.end = s.baseBuckets.getBounds(max(firstKey, lastKey))
	if isTransaction {
		scan.base.index, scan.base.end = s.getBaseBounds(firstKey, &ids.First)
	}
	if err := scan.base.seekID(&ids.First); err != nil {
		return false, err
	}
	for {
		if err := scan.readNextOutput(); err != nil || len(scan.versions) == 0 {
			return true, err
		}
		if !visit(scan.versions) {
			return false, nil
		}
	}
}

// clampID returns the key of s that is closest to id.
func (s *shard) clampID(id *bitcoin.OutputID) shardKey {
	switch index, key := locateID(id, s.shardCount); {
	case index < s.index:
		return 0
	case index > s.index:
		return math.MaxUint64
	default:
		return key
	}
}

// readNextOutput replaces s.versions by those of the next id, or by none at the end of the range.
func (s *scanner) readNextOutput() error {
	s.versions = s.versions[:0]
	if err := s.openRunCursors(); err != nil {
		return err
	}
	id := s.ids.Last
	if s.base.index < s.base.end && isLess(s.base.record.getID(), &id) {
		id = *s.base.record.getID()
	}
	isInRun := false
	for index := range s.cursors {
		if candidate := s.cursors[index].record.getID(); !isLess(&id, candidate) {
			id, isInRun = *candidate, true
		}
	}
	if err := s.consumeVersions(&s.base, &id); err != nil || !isInRun {
		return err
	}
	remaining := s.cursors[:0]
	for index := range s.cursors {
		run := &s.cursors[index]
		if err := s.consumeVersions(run, &id); err != nil {
			return err
		}
		if s.isAtCurrentTag(run) {
			remaining = append(remaining, *run)
		}
	}
	s.cursors = remaining
	return nil
}

// openRunCursors moves to the next tag that has records, if those of the current one are consumed.
func (s *scanner) openRunCursors() error {
	for ; len(s.runEntries) > 0; s.runEntries = s.runEntries[1:] {
		tag := getTag(s.runEntries[0])
		if tag > s.lastTag || (len(s.cursors) > 0 && tag != s.tag) {
			break
		}
		s.tag = tag
		run, start := s.shard.locateRunRecords(s.runEntries[0])
		opened := cursor{table: run, index: start, end: run.recordCount}
		if err := opened.seekID(&s.ids.First); err != nil {
			return err
		}
		if s.isAtCurrentTag(&opened) {
			s.cursors = append(s.cursors, opened)
		}
	}
	return nil
}

func (s *scanner) isAtCurrentTag(run *cursor) bool {
	shardIndex, key := locateID(run.record.getID(), s.shard.shardCount)
	return run.index < run.end && shardIndex == s.shard.index && getTag(key) == s.tag
}

// consumeVersions adds the versions of id at source, and moves source past them.
func (s *scanner) consumeVersions(source *cursor, id *bitcoin.OutputID) error {
	for source.index < source.end && *source.record.getID() == *id {
		s.addVersion(&source.record)
		source.index++
		if err := source.loadRecord(); err != nil {
			return err
		}
	}
	return nil
}
