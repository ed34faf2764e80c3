// Package chainstore stores executed blocks with their receipts, and indexes them by block hash,
// transaction hash and log content.
//
// The store holds the heights from 0 to the last, apart from recorded gaps. A block and its index entries
// are written atomically, and are durable after the next Sync; a power loss undoes only the latest writes.
package chainstore

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	memTableBytes   = 32 << 20
	bloomBitsPerKey = 10
	// walWritebackBytes starts writeback early, so that a Sync has little left to write.
	walWritebackBytes = 512 << 10
)

// Config configures a Store.
type Config struct {
	FS          vfs.FS
	Directory   string
	GenesisHash common.Hash
	ChainConfig *params.ChainConfig
	// CacheBytes is the size of Pebble's block cache.
	CacheBytes int64
	// ReadOnly opens an existing store that has no writer, and modifies no file.
	ReadOnly bool
	Logger   *slog.Logger
}

// Store is safe for one writer and any number of concurrent readers.
type Store struct {
	chainConfig *params.ChainConfig
	gapTracker  *gaps.Tracker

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
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // deeper levels inherit it
	identity := kvstore.Identity{FormatVersion: formatVersion, NetworkHash: config.GenesisHash}
	database, err := kvstore.Open(config.Directory, identity, options, config.Logger)
	if err != nil {
		return nil, err
	}
	gapTracker, err := gaps.LoadTracker(database)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Store{chainConfig: config.ChainConfig, gapTracker: gapTracker, database: database}, nil
}

// AppendBlock stores the child of the last block.
func (s *Store) AppendBlock(block *Block) error { return s.AppendEncodedBlock(EncodeBlock(block)) }

// EncodedBlock is the stored form of a block and its index entries.
type EncodedBlock struct{ entries []entry }

// EncodeBlock does the part of AppendBlock that can precede the block's finalization.
func EncodeBlock(block *Block) EncodedBlock {
	entries := encodeBlock(block)
	// A memtable inserts ascending keys faster.
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return EncodedBlock{entries}
}

// AppendEncodedBlock stores the child of the last block.
func (s *Store) AppendEncodedBlock(block EncodedBlock) error {
	return s.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		for _, added := range block.entries {
			if err := setEntry(batch, added); err != nil {
				return err
			}
		}
		return commitUnsynced(batch)
	})
}

// RemoveLastBlock deletes the block at height, which must be the last.
func (s *Store) RemoveLastBlock(height protocol.Height) error {
	return s.deleteBlock(height, commitUnsynced)
}

func (s *Store) deleteBlock(height protocol.Height, commit func(*pebble.Batch) error) error {
	block, err := s.GetBlock(height)
	if err != nil {
		return err
	}
	return s.useBatch([]*Block{block}, func(batch *pebble.Batch, deleted entry) error { return batch.Delete(deleted.key, nil) }, commit)
}

func setEntry(batch *pebble.Batch, added entry) error { return batch.Set(added.key, added.value, nil) }

func commitUnsynced(batch *pebble.Batch) error { return batch.Commit(pebble.NoSync) }

// useBatch calls commit with one batch, to which write has added an operation for each entry of blocks.
func (s *Store) useBatch(blocks []*Block, write func(*pebble.Batch, entry) error, commit func(*pebble.Batch) error) error {
	return s.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		for _, block := range blocks {
			for _, entry := range encodeBlock(block) {
				if err := write(batch, entry); err != nil {
					return err
				}
			}
		}
		return commit(batch)
	})
}

type entry struct{ key, value []byte }

func encodeBlock(block *Block) []entry {
	var entries []entry
	addRecord := func(key []byte, record any) { entries = append(entries, entry{key, protocol.MustEncodeRLP(record)}) }

	height, header := block.Height(), block.ExtractHeader()
	receipts := make([]receiptRecord, len(block.Receipts))
	for index, receipt := range block.Receipts {
		receipts[index] = receiptRecord{receipt.TxHash, (*types.ReceiptForStorage)(receipt)}
		addRecord(encodeHashKey(prefixTransaction, receipt.TxHash), TransactionLocation{height, uint(index)})
	}
	addRecord(encodeHeightKey(prefixHeader, height), &headerRecord{header.Header, header.Payload, header.TransactionCount, header.QueryCount})
	addRecord(encodeHeightKey(prefixBody, height), &bodyRecord{block.Transactions(), block.Senders})
	addRecord(encodeHeightKey(prefixReceipts, height), receipts)
	addRecord(encodeHashKey(prefixBlockHash, block.Hash()), height)
	if fingerprints := newFingerprintSet(block.Receipts); len(fingerprints) > 0 {
		entries = append(entries, entry{encodeHeightKey(prefixFingerprints, height), fingerprints})
	}
	return entries
}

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
