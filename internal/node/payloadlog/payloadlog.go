// Package payloadlog stores the finalized payloads, from which every local block can be derived.
//
// The log is a hash chain from the genesis hash, with gaps only where a snapshot skipped payloads or
// they were pruned. It does not depend on the consensus engine. Keys are | 'p' | height, 8 big-endian |,
// and a value is the payload's encoding or its location in a file of package payloadfile. Old payloads may have
// moved to a cold directory.
package payloadlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// formatVersion 2 may have payloads in cold files, and version 3 in payload files.
	formatVersion = 3
	keyPrefix     = 'p'
	coldName      = "payloads"
	// memTableBytes holds several full payloads, so that an append does not wait for a flush.
	memTableBytes = 32 << 20
)

// Log is the durable sequence of finalized payloads. It is safe for concurrent use.
type Log struct {
	db         *pebble.DB
	last       watch.Value[*protocol.SealedPayload]
	gapTracker *gaps.Tracker
	cold       *coldstore.Store
	coldChain  coldChain
	logger     *slog.Logger

	files          payloadfile.Directory
	catalog        payloadfile.Catalog
	linkFailureLog rate.Sometimes
	// removalMutex is held shared from the lookup of a location until its payload is read.
	removalMutex sync.RWMutex

	// appendMutex guards the changes of last, lastLink, and skippedHeight, which is that of the last SkipTo or AdoptColdPayloads.
	appendMutex   sync.Mutex
	skippedHeight protocol.Height
	lastLink      fileLink
}

// Open opens or creates the log in directory. coldDirectory is coldstore.Config.Directory.
func Open(filesystem vfs.FS, directory, coldDirectory string, network *protocol.Network, logger *slog.Logger) (*Log, error) {
	return openWithOptions(directory, coldDirectory, network, buildOptions(filesystem), logger)
}

func buildOptions(filesystem vfs.FS) *pebble.Options {
	options := &pebble.Options{FS: filesystem, MemTableSize: memTableBytes}
	// A flush writes one table. Compactions only move tables, so the default of 2 MiB would leave 60,000 files a day.
	options.TargetFileSizes[0] = 2 * memTableBytes
	// A flush compresses in the background. Deeper levels inherit the setting.
	compression := *sstable.ZstdCompression
	compression.DataBlocks = sstable.BalancedCompression.DataBlocks // Zstandard level 1
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression }
	return options
}

func getIdentity(network *protocol.Network) kvstore.Identity {
	return kvstore.Identity{FormatVersion: formatVersion, OldestFormatVersion: 1, NetworkHash: network.GenesisHash}
}

func buildColdConfig(db *pebble.DB, filesystem vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) coldstore.Config {
	return coldstore.Config{
		Database: db, Prefix: keyPrefix, FS: filesystem, Directory: directory, GenesisHash: network.GenesisHash, Name: coldName, Logger: logger,
	}
}

// OpenReadOnly opens the log of a stopped node, and modifies no file.
func OpenReadOnly(directory, coldDirectory string, network *protocol.Network, logger *slog.Logger) (*Log, error) {
	return openWithOptions(directory, coldDirectory, network, &pebble.Options{FS: vfs.Default, ReadOnly: true}, logger)
}

func openWithOptions(directory, coldDirectory string, network *protocol.Network, options *pebble.Options, logger *slog.Logger) (*Log, error) {
	db, err := kvstore.Open(directory, getIdentity(network), options, logger)
	if err != nil {
		return nil, classifyLogError(err)
	}
	log := &Log{db: db, logger: logger, files: payloadfile.Directory{FS: options.FS, Path: directory}, linkFailureLog: rate.Sometimes{Interval: time.Hour}}
	coldConfig := buildColdConfig(db, options.FS, coldDirectory, network, logger)
	coldConfig.FindRecord = log.findEncoding
	var gapsErr, coldErr error
	log.gapTracker, gapsErr = gaps.LoadTracker(db)
	log.cold, coldErr = coldstore.Open(coldConfig)
	var last *protocol.SealedPayload
	if err = cmp.Or(gapsErr, coldErr); err == nil {
		last, err = log.readLast(network)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read the payload log in %s: %w", directory, classifyLogError(err)), db.Close())
	}
	log.last.Store(last)
	return log, nil
}

func (l *Log) readLast(network *protocol.Network) (*protocol.SealedPayload, error) {
	iterator, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyPrefix}})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	if !iterator.Last() {
		return network.GenesisPayload(), kvstore.ClassifyError(iterator.Error())
	}
	return readPayload(l, protocol.Height(binary.BigEndian.Uint64(iterator.Key()[1:])), protocol.DecodePayload)
}

// readPayload returns the result of decode for the stored payload at height.
func readPayload[Result any](l *Log, height protocol.Height, decode func([]byte) (Result, error)) (result Result, err error) {
	encoding, found, err := l.findEncoding(height)
	if err == nil && !found {
		encoding, found, err = l.cold.ReadMovedRecord(height)
	}
	if err != nil {
		return result, fmt.Errorf("read payload %d: %w", height, err)
	}
	if !found {
		return result, errkind.Corruptf("payload %d is missing from the log", height)
	}
	if result, err = decode(encoding); err != nil {
		return result, errkind.Corruptf("payload %d: %s", height, err.Error())
	}
	return result, nil
}

func encodeKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyPrefix}, uint64(height))
}

// Last returns the highest durable payload, which is the genesis payload in an empty log.
func (l *Log) Last() *watch.Value[*protocol.SealedPayload] { return &l.last }

// Append stores a chain of descendants of the last payload with one sync, and another for each new link. It returns
// once they are durable. It ignores a payload that SkipTo has passed.
func (l *Log) Append(payloads ...*protocol.SealedPayload) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	last := l.last.Load()
	var added []*protocol.SealedPayload
	for _, payload := range payloads {
		if l.skippedHeight > 0 && payload.Height <= l.skippedHeight {
			continue
		}
		if payload.Height != last.Height+1 || payload.ParentHash != last.Hash {
			return errkind.Invalidf("payload %d with parent %s does not follow payload %d with hash %s",
				payload.Height, payload.ParentHash, last.Height, last.Hash)
		}
		added, last = append(added, payload), payload
	}
	if len(added) == 0 {
		return nil
	}
	batch := l.db.NewBatch()
	defer batch.Close()
	for _, payload := range added {
		if err := batch.Set(encodeKey(payload.Height), l.buildValue(payload), nil); err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("write payload %d: %w", last.Height, err)
	}
	l.last.Store(last)
	return nil
}

// GetPayload returns the payload at height, or errkind.ErrUnavailable if it is not stored.
func (l *Log) GetPayload(height protocol.Height) (*protocol.SealedPayload, error) {
	if last := l.last.Load(); height > 0 && height == last.Height {
		return last, nil
	}
	return readIfStored(l, height, protocol.DecodePayload)
}

// GetTransactions is GetPayload for a caller that needs only the transactions. It is faster.
func (l *Log) GetTransactions(height protocol.Height) ([][]byte, error) {
	return readIfStored(l, height, protocol.SplitTransactions)
}

func readIfStored[Result any](l *Log, height protocol.Height, decode func([]byte) (Result, error)) (result Result, err error) {
	if lastHeight := l.last.Load().Height; height == 0 || height > lastHeight {
		return result, errkind.Unavailablef("payload %d is outside the finalized heights 1..%d", height, lastHeight)
	}
	err = l.gapTracker.ReadRange(height, height, func() (err error) {
		result, err = readPayload(l, height, decode)
		return classifyLogError(err)
	})
	return result, err
}

// WaitPayload returns the payload at height, which is at least 1, once it is appended or backfilled.
// It is for execution, so it also checks that a cold file belongs to this history.
func (l *Log) WaitPayload(ctx context.Context, height protocol.Height) (*protocol.SealedPayload, error) {
	if _, err := l.last.WaitUntil(ctx, func(last *protocol.SealedPayload) bool { return last.Height >= height }); err != nil {
		return nil, err
	}
	if _, err := l.gapTracker.Gaps().WaitUntil(ctx, func(set gaps.Set) bool { return set.CheckStored(height, height) == nil }); err != nil {
		return nil, err
	}
	if err := l.verifyColdChain(ctx, height); err != nil {
		return nil, err
	}
	return l.GetPayload(height)
}

// MovePayloads moves payloads up to limit, which is below the last one, to the cold directory.
func (l *Log) MovePayloads(ctx context.Context, limit protocol.Height) error {
	return classifyLogError(errors.Join(l.cold.MoveRecords(ctx, limit, l.ListGaps()), l.removeUnusedLinks(limit)))
}

// Close closes the log.
func (l *Log) Close() error { return l.db.Close() }

// CheckColdFiles is coldstore.Store.CheckFiles.
func (l *Log) CheckColdFiles() error { return classifyLogError(l.cold.CheckFiles()) }

// ScrubColdFiles is coldstore.Store.ScrubFiles.
func (l *Log) ScrubColdFiles(ctx context.Context, limiter *rate.Limiter) error {
	return classifyLogError(l.cold.ScrubFiles(ctx, limiter))
}

// GetColdLoss returns the payloads whose cold files are missing or damaged.
func (l *Log) GetColdLoss() coldstore.Loss { return l.cold.GetLoss() }

// FindColdPayload is coldstore.Store.FindHighestRecord. The caller must verify the encoding.
func (l *Log) FindColdPayload(heights gaps.Range) (protocol.Height, []byte) {
	return l.cold.FindHighestRecord(heights)
}
