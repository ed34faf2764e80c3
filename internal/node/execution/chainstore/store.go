// Package chainstore stores executed blocks with their receipts, and indexes them by block hash,
// transaction hash and log content.
//
// The store holds the heights from 0 to the last, apart from recorded gaps. A block and its index entries
// are written atomically, and are durable after the next Sync; a power loss undoes only the latest writes.
//
// The transactions stay in the payload log. A read that needs them fails as the read of that payload does.
package chainstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	memTableBytes = 32 << 20
	// walWritebackBytes starts writeback early, so that a Sync has little left to write.
	walWritebackBytes = 512 << 10
)

// Config configures a Store.
type Config struct {
	FS          vfs.FS
	Directory   string
	GenesisHash common.Hash
	ChainConfig *params.ChainConfig
	// GetPayloadEntries reads the payload log. Without it, the store keeps a copy of each transaction.
	GetPayloadEntries func(protocol.Height) ([][]byte, error)
	// ColdDirectory is coldstore.Config.Directory.
	ColdDirectory string
	// CacheBytes is the size of Pebble's block cache.
	CacheBytes int64
	// ReadOnly opens an existing store that has no writer, and modifies no file.
	ReadOnly bool
	Logger   *slog.Logger
}

// Store is safe for one writer and any number of concurrent readers.
type Store struct {
	chainConfig       *params.ChainConfig
	gapTracker        *gaps.Tracker
	cold              *coldstore.Store
	getPayloadEntries func(protocol.Height) ([][]byte, error)
	// hasVersion1Index is false if the store had no key with prefixVersion1Transaction when it was opened.
	hasVersion1Index bool

	// mutex is held exclusively only by Close, because Pebble panics on use after its own Close.
	mutex    sync.RWMutex
	database *pebble.DB // nil once closed
}

// Open opens or creates a store. It refuses the data of another network or format version.
func Open(config Config) (*Store, error) {
	options := &pebble.Options{
		FS:                 config.FS,
		CacheSize:          config.CacheBytes + 2*memTableBytes, // Pebble charges memtables to the cache
		MemTableSize:       memTableBytes,
		WALBytesPerSync:    walWritebackBytes,
		FormatMajorVersion: pebble.FormatNewest,
		ReadOnly:           config.ReadOnly,
		Comparer:           newComparer(),
	}
	kvstore.TuneForRandomKeys(options)
	identity := kvstore.Identity{FormatVersion: formatVersion, OldestFormatVersion: 1, NetworkHash: config.GenesisHash}
	database, err := kvstore.Open(config.Directory, identity, options, config.Logger)
	if err != nil {
		return nil, err
	}
	gapTracker, gapsErr := gaps.LoadTracker(database)
	cold, coldErr := coldstore.Open(coldstore.Config{
		HasUnmovableRecord: func(height protocol.Height) (bool, error) {
			record, err := findVersion1Body(database, height)
			return record != nil, err
		},
		Database: database, Prefix: prefixBody, FS: cmp.Or(config.FS, vfs.Default), Directory: config.ColdDirectory,
		GenesisHash: config.GenesisHash, Name: "receipts", Logger: config.Logger,
	})
	hasVersion1Index, indexErr := findVersion1Index(database)
	if err := cmp.Or(gapsErr, coldErr, indexErr); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Store{
		chainConfig: config.ChainConfig, gapTracker: gapTracker, cold: cold, getPayloadEntries: config.GetPayloadEntries,
		hasVersion1Index: hasVersion1Index, database: database,
	}, nil
}

// AppendBlock stores the child of the last block.
func (s *Store) AppendBlock(block *Block) error {
	return s.writeBlocks([]*Block{block}, commitUnsynced)
}

// EncodedBlock is the stored form of a block and its index entries.
type EncodedBlock struct{ entries []entry }

type entry struct{ key, value []byte }

// EncodeBlock does the part of AppendBlock that can precede the finalization of payload.
func (s *Store) EncodeBlock(block *Block, payload *protocol.SealedPayload) EncodedBlock {
	if s.getPayloadEntries == nil {
		return encodeBlock(block, nil)
	}
	return encodeBlock(block, payload.Transactions)
}

func encodeBlock(block *Block, payloadEntries [][]byte) EncodedBlock {
	height, header := block.Height(), block.ExtractHeader()
	entries := []entry{
		{encodeHeightKey(prefixHeader, height), protocol.MustEncodeRLP(&headerRecord{header.Header, header.Payload, header.TransactionCount, header.QueryCount})},
		{encodeHeightKey(prefixBody, height), newBodyRecord(block, payloadEntries).encode()},
		{encodeHashKey(prefixBlockHash, block.Hash()), protocol.MustEncodeRLP(height)},
	}
	for index, receipt := range block.Receipts {
		entries = append(entries, entry{key: encodeTransactionKey(receipt.TxHash, TransactionLocation{height, uint(index)})})
	}
	if fingerprints := newFingerprintSet(block.Receipts); len(fingerprints) > 0 {
		entries = append(entries, entry{encodeHeightKey(prefixFingerprints, height), fingerprints})
	}
	// A memtable inserts ascending keys faster.
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return EncodedBlock{entries}
}

// AppendEncodedBlock stores the child of the last block, whose payload is in the log.
func (s *Store) AppendEncodedBlock(block EncodedBlock) error {
	return s.writeEntries(block.entries, commitUnsynced)
}

// writeBlocks copies the transactions of a block whose payload is not in the log.
func (s *Store) writeBlocks(blocks []*Block, commit func(*pebble.Batch) error) error {
	var entries []entry
	for _, block := range blocks {
		payloadEntries, err := s.readPayloadEntries(block.Height())
		if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
		entries = append(entries, encodeBlock(block, payloadEntries).entries...)
	}
	return s.writeEntries(entries, commit)
}

func (s *Store) writeEntries(entries []entry, commit func(*pebble.Batch) error) error {
	return s.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		for _, added := range entries {
			if err := batch.Set(added.key, added.value, nil); err != nil {
				return err
			}
		}
		return commit(batch)
	})
}

func commitUnsynced(batch *pebble.Batch) error { return batch.Commit(pebble.NoSync) }

// RemoveLastBlock deletes the block at height, which must be the last.
func (s *Store) RemoveLastBlock(height protocol.Height) error {
	return s.deleteBlock(height, commitUnsynced)
}

func (s *Store) deleteBlock(height protocol.Height, commit func(*pebble.Batch) error) error {
	return s.useDatabase(func(database *pebble.DB) error {
		keys, err := s.listBlockKeys(database, height)
		if err != nil {
			return err
		}
		batch := database.NewBatch()
		defer batch.Close()
		for _, key := range keys {
			if err := batch.Delete(key, nil); err != nil {
				return err
			}
		}
		return commit(batch)
	})
}

// listBlockKeys omits the index entries of transactions that are unavailable. Those mislead no reader.
func (s *Store) listBlockKeys(database *pebble.DB, height protocol.Height) ([][]byte, error) {
	var header headerRecord
	if err := readBlockRecord(database, prefixHeader, height, &header); err != nil {
		return nil, err
	}
	keys := [][]byte{encodeHashKey(prefixBlockHash, header.Header.Hash())}
	for _, prefix := range []byte{prefixHeader, prefixBody, prefixFingerprints, prefixVersion1Body, prefixVersion1Receipts} {
		keys = append(keys, encodeHeightKey(prefix, height))
	}
	body, transactions, err := s.readContent(database, height)
	if errors.Is(err, errkind.ErrUnavailable) {
		return keys, nil
	}
	for index, encoding := range transactions {
		if hash := crypto.Keccak256Hash(encoding); body.isVersion1 {
			keys = append(keys, encodeHashKey(prefixVersion1Transaction, hash))
		} else {
			keys = append(keys, encodeTransactionKey(hash, TransactionLocation{height, uint(index)}))
		}
	}
	return keys, err
}

// MoveReceipts moves the bodies of old blocks to the cold directory, as coldstore.Store.MoveRecords does.
func (s *Store) MoveReceipts(ctx context.Context, limit protocol.Height) error {
	return s.useDatabase(func(*pebble.DB) error { return s.cold.MoveRecords(ctx, limit, s.ListGaps()) })
}

// CheckColdFiles is coldstore.Store.CheckFiles.
func (s *Store) CheckColdFiles() error {
	return s.useDatabase(func(*pebble.DB) error { return s.cold.CheckFiles() })
}

// ScrubColdFiles is coldstore.Store.ScrubFiles.
func (s *Store) ScrubColdFiles(ctx context.Context, limiter *rate.Limiter) error {
	return s.useDatabase(func(*pebble.DB) error { return s.cold.ScrubFiles(ctx, limiter) })
}

// GetColdLoss returns the blocks whose cold files are missing or damaged.
func (s *Store) GetColdLoss() coldstore.Loss { return s.cold.GetLoss() }

// Sync makes every completed write durable.
func (s *Store) Sync() error {
	return s.useDatabase(func(database *pebble.DB) error { return database.LogData(nil, pebble.Sync) })
}

// Close waits for running operations, and makes later ones fail.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	database := s.database
	if database == nil {
		return pebble.ErrClosed
	}
	s.database = nil
	return database.Close()
}

// useDatabase runs operation unless the store is closed. Calls must not nest.
func (s *Store) useDatabase(operation func(*pebble.DB) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.database == nil {
		return pebble.ErrClosed
	}
	return kvstore.ClassifyError(operation(s.database))
}
