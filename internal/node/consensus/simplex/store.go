package simplex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The key schema. Numbers are 8 bytes big-endian, and values are RLP.
//
//	| 'a' | height |                   ArchiveEntry
//	| 'd' |                            WriteLog.HasLostData of the last write
//	| 'e' | validator index |          Evidence
//	| 'l' | view | 'b' | digest, 32 |  storedRecord with a block
//	| 'l' | view | 'c' | vote kind |   storedRecord with a certificate
//	| 'l' | view | 'v' | vote kind |   storedRecord with an own vote
//	| 'm' |                            continuity.Mark of the last write
//	| 'r' |                            WriteLog.HasLostVotes, from a release without marks
//
// The key of a nullification or nullify vote ends with its first nullified view.
const (
	archivePrefix  = 'a'
	dataLossPrefix = 'd'
	evidencePrefix = 'e'
	logPrefix      = 'l'
	markPrefix     = 'm'
	recoveryPrefix = 'r'

	// Version 2 adds terms. The records of version 1 are a subset, but its program would misread a nullify vote.
	// Version 3 adds payload files.
	storeFormatVersion = 3
	// memTableBytes is large enough that most logged payloads are pruned before they reach a table.
	memTableBytes = 64 << 20
)

// store holds the write-ahead log, the archive and the evidence. Only writeLog and writeArchive
// are not safe for concurrent use with themselves, nor writeLog with loadRecords.
type store struct {
	db               *pebble.DB
	files            payloadFiles
	prunedBelow      View
	archiveRetention kvstore.Retention
}

func openStore(filesystem vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) (*store, error) {
	identity := kvstore.Identity{FormatVersion: storeFormatVersion, OldestFormatVersion: 1, NetworkHash: network.GenesisHash}
	db, err := kvstore.Open(directory, identity, &pebble.Options{FS: filesystem, MemTableSize: memTableBytes}, logger)
	if err != nil {
		return nil, errkind.MarkIrreplaceable(err)
	}
	files := newPayloadFiles(payloadfile.Directory{FS: filesystem, Path: directory})
	return &store{db: db, files: files, archiveRetention: kvstore.Retention{Prefix: archivePrefix}}, nil
}

func (s *store) Close() error { return errors.Join(s.files.writer.Close(), s.db.Close()) }

func encodeKey[T ~uint64](prefix byte, number T) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(number))
}

func appendBallotKey(key []byte, ballot Ballot) []byte {
	if key = append(key, byte(ballot.Kind)); ballot.Kind == Nullify {
		return binary.BigEndian.AppendUint64(key, uint64(ballot.FirstNullifiedView()))
	}
	return key
}

func encodeRecordKey(record Record) []byte {
	key := encodeKey(logPrefix, record.View())
	switch {
	case record.Vote != nil:
		return appendBallotKey(append(key, 'v'), record.Vote.Ballot)
	case record.Certificate != nil:
		return appendBallotKey(append(key, 'c'), record.Certificate.Ballot)
	default:
		return append(append(key, 'b'), record.Block.Header.ComputeRef().Digest.Bytes()...)
	}
}

func (s *store) writeLog(write WriteLog, mark continuity.Mark) error {
	lowestView := max(write.PruneBelow, s.prunedBelow)
	records := slices.DeleteFunc(slices.Clone(write.Records), func(record Record) bool { return record.View() < lowestView })
	stored, err := s.files.storePayloads(records)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	for index, record := range records {
		if err := batch.Set(encodeRecordKey(record), protocol.MustEncodeRLP(&stored[index]), nil); err != nil {
			return err
		}
	}
	if err := batch.Set([]byte{markPrefix}, protocol.MustEncodeRLP(&mark), nil); err != nil {
		return err
	}
	if err := batch.Set([]byte{dataLossPrefix}, protocol.MustEncodeRLP(write.HasLostData), nil); err != nil {
		return err
	}
	if write.PruneBelow > s.prunedBelow {
		if err := batch.DeleteRange(encodeKey(logPrefix, s.prunedBelow), encodeKey(logPrefix, write.PruneBelow), nil); err != nil {
			return err
		}
		s.prunedBelow = write.PruneBelow
	}
	startTime := time.Now()
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.files.recordSyncTime(time.Since(startTime))
	return s.files.removeFiles(lowestView)
}

// loadRecords returns the write-ahead log.
func (s *store) loadRecords() ([]Record, error) {
	stored, err := readValues[storedRecord](s, logPrefix)
	if err != nil {
		return nil, err
	}
	return s.files.loadPayloads(stored)
}

// loadMark returns the zero Mark if no write has stored one.
func (s *store) loadMark() (continuity.Mark, error) {
	stored, err := readValues[continuity.Mark](s, markPrefix)
	if len(stored) == 0 {
		return continuity.Mark{}, err
	}
	return stored[0], err
}

// isLegacy reports whether only releases without marks have written the log, and found no loss of votes.
func (s *store) isLegacy() (bool, error) {
	if mark, err := s.loadMark(); err != nil || mark.WriteCount > 0 {
		return false, err
	}
	if hasLostVotes, err := readValues[bool](s, recoveryPrefix); err != nil || len(hasLostVotes) > 0 {
		return slices.Equal(hasLostVotes, []bool{false}), err
	}
	records, err := s.loadRecords()
	return len(records) > 0, err
}

// loadLostData returns HasLostData of the last write.
func (s *store) loadLostData() (bool, error) {
	stored, err := readValues[bool](s, dataLossPrefix)
	return slices.Contains(stored, true), err
}

func (s *store) writeArchive(segments ...*Segment) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, segment := range segments {
		for _, entry := range segment.ListArchiveEntries() {
			if err := batch.Set(encodeKey(archivePrefix, entry.Header.Height()), protocol.MustEncodeRLP(&entry), nil); err != nil {
				return err
			}
		}
	}
	// The last header may belong to a payload that the application does not hold yet.
	if err := s.archiveRetention.DeleteExpired(batch, uint64(segments[0].FirstHeight())); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

func (s *store) readArchiveEntry(height protocol.Height) (entry ArchiveEntry, err error) {
	key := encodeKey(archivePrefix, height)
	value, found, err := kvstore.Get(s.db, key)
	if err != nil {
		return entry, fmt.Errorf("read header %d: %w", height, errkind.MarkIrreplaceable(err))
	}
	if !found {
		return entry, errkind.Unavailablef("header %d is not in the archive", height)
	}
	return decodeValue[ArchiveEntry](key, value)
}

// writeEvidence replaces any earlier evidence against the same validator.
func (s *store) writeEvidence(evidence Evidence) error {
	return s.db.Set(encodeKey(evidencePrefix, uint64(evidence.Signer)), protocol.MustEncodeRLP(&evidence), pebble.Sync)
}

func decodeValue[T any](key, encoding []byte) (value T, err error) {
	if err := rlp.DecodeBytes(encoding, &value); err != nil {
		return value, errkind.MarkIrreplaceable(errkind.Corruptf("consensus record %x: %w", key, err))
	}
	return value, nil
}

// readValues returns the values of all keys that start with prefix.
func readValues[T any](s *store, prefix byte) ([]T, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return nil, err
	}
	var values []T
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := decodeValue[T](iterator.Key(), iterator.Value())
		if err != nil {
			return nil, errors.Join(err, iterator.Close())
		}
		values = append(values, value)
	}
	return values, errkind.MarkIrreplaceable(kvstore.ClassifyError(iterator.Close()))
}
