package scriptindex

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/longwork"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	spenderSuffix = ".spenders"
	// spenderMargin is the number of blocks below the spent window whose tables are kept, for calls at earlier pins.
	spenderMargin = 64
	// maxOpenSpenderTables stays well below the 65,530 mappings that Linux allows a process.
	maxOpenSpenderTables = 8192
	// memorySpenderTableCount is the number of tables without a file that are kept for readers, in 0.4 MB for a full block.
	memorySpenderTableCount = 64
)

// spenderStore has a table for each block of the spent window that has inputs. The value of an entry is the index of an
// input in its transaction, and its key is
//
//	| tag of the spent output's id, 12 | number of the input in the block, 4 | txid, 32 |
//
// The files are not synced. The output index says which block spent an output, so a lost entry is noticed like a damaged one.
type spenderStore struct {
	config    Config
	directory *directory
	tables    *tableCache
	// memoryTables has the tables that readSpender has built.
	memoryTables *lru.Cache[chainhash.Hash, *table]
	// followedHeight is that of the last pin for whose spent window followPins has written the tables.
	followedHeight atomic.Uint32
	// writeMutex allows one write at a time.
	writeMutex sync.Mutex
}

func newSpenderStore(config Config, directory *directory) *spenderStore {
	return &spenderStore{
		config: config, directory: directory, tables: newTableCache(min(int(config.SpentWindow)+spenderMargin, maxOpenSpenderTables)),
		memoryTables: lru.NewCache[chainhash.Hash, *table](memorySpenderTableCount),
	}
}

func formatSpenderName(block *headertree.Node) string {
	return fmt.Sprintf("%d-%s%s", block.Height(), block.Hash(), spenderSuffix)
}

// followPins writes the missing tables of the spent window of each target, and deletes old ones. It leaves a table whose
// body is missing to a later sweep, or to the first query.
func (s *spenderStore) followPins(ctx context.Context, target *watch.Value[*headertree.Node]) error {
	previous, sweptHeight := s.config.Headers.Genesis(), bitcoin.Height(0)
	for {
		pin, err := target.WaitUntil(ctx, func(pin *headertree.Node) bool { return pin != nil && pin != previous })
		if err != nil {
			return err
		}
		windowStart := pin.Ancestor(pin.Height() - min(pin.Height(), bitcoin.Height(s.config.SpentWindow)))
		start := pin.Ancestor(max(windowStart.Height(), headertree.FindFork(previous, pin).Height()))
		if pin.Height() >= sweptHeight+spenderMargin {
			start, sweptHeight = windowStart, pin.Height()
			if err := s.removeOldTables(windowStart.Height()); err != nil {
				return err
			}
		}
		pace := newPacer(ctx, func() bool { return false })
		for _, block := range headertree.ListPath(start, pin) {
			if _, err := s.directory.fileSystem.Stat(s.directory.getPath(formatSpenderName(block))); err == nil {
				continue
			}
			if err := s.writeTable(block); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
				return err
			}
			if err := pace(); err != nil {
				return err
			}
		}
		previous = pin
		s.followedHeight.Store(uint32(pin.Height()))
	}
}

func (s *spenderStore) removeOldTables(windowStartHeight bitcoin.Height) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.directory.removeFiles(func(name string) bool {
		heightText, _, _ := strings.Cut(name, "-")
		height, err := strconv.ParseUint(heightText, 10, 32)
		return strings.HasSuffix(name, spenderSuffix) && err == nil && height+spenderMargin < uint64(windowStartHeight)
	})
}

func (s *spenderStore) listEntries(body *rawblock.Block) []entry {
	hasher, entries := s.directory.newHasher(), make([]entry, 0, len(body.Inputs))
	for position := 1; position < len(body.Transactions); position++ { // The inputs of the coinbase spend nothing.
		transaction := &body.Transactions[position]
		for inputIndex, input := range body.GetInputs(transaction) {
			id := [32]byte(bitcoin.NewOutputID(input.Outpoint))
			added := entry{key: newHeightKey(hasher.computeTag(&id), 0), value: uint64(inputIndex), sign: 1}
			binary.BigEndian.PutUint32(added.key[heightOffset:], uint32(len(entries)))
			copy(added.key[txidOffset:], transaction.Txid[:])
			entries = append(entries, added)
		}
	}
	return entries
}

// writeTable replaces the file of block.
func (s *spenderStore) writeTable(block *headertree.Node) error {
	body, err := s.config.LoadBlock(block.Hash())
	if err != nil {
		return err
	}
	entries, name, fileSystem := s.listEntries(body), formatSpenderName(block), s.directory.fileSystem
	if len(entries) == 0 {
		return nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	temporaryPath := s.directory.getPath("spenders.tmp")
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, min(writeBufferBytes, pageBytes+len(entries)*maxEntryBytes))
	err = writeTable(buffer, s.directory.getChecksumSeed(name), func(writer *tableWriter) error { return writeSorted(writer, entries) })
	if err = errors.Join(err, buffer.Flush(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	return fileSystem.Rename(temporaryPath, s.directory.getPath(name))
}

// findSpender returns the txid and input index of the spender of id, which block spent. It returns errkind.ErrUnavailable
// if it needs the body of block, and that is missing.
func (s *spenderStore) findSpender(block *headertree.Node, id bitcoin.OutputID) (bitcoin.Spender, error) {
	spender, err := s.searchFile(block, id)
	if !errors.Is(err, errDamaged) {
		return spender, err
	}
	if err := s.writeTable(block); err != nil {
		return spender, err
	}
	s.tables.removeTable(block.Hash())
	return s.searchFile(block, id)
}

// readSpender is findSpender for a client, who pays no fee and may name any block. It builds a missing table in memory.
func (s *spenderStore) readSpender(ctx context.Context, block *headertree.Node, id bitcoin.OutputID) (bitcoin.Spender, error) {
	if built, isCached := s.memoryTables.Get(block.Hash()); isCached {
		return s.searchTable(built, block, id)
	}
	if spender, err := s.searchFile(block, id); !errors.Is(err, errDamaged) {
		return spender, err
	}
	if err := longwork.Declare(ctx); err != nil {
		return bitcoin.Spender{}, err
	}
	body, err := s.config.LoadBlock(block.Hash())
	if err != nil {
		return bitcoin.Spender{}, err
	}
	built, err := buildSortedTable(s.listEntries(body))
	if err != nil {
		return bitcoin.Spender{}, err
	}
	s.memoryTables.Add(block.Hash(), built)
	return s.searchTable(built, block, id)
}

func (s *spenderStore) searchFile(block *headertree.Node, id bitcoin.OutputID) (bitcoin.Spender, error) {
	source, err := s.tables.acquireTable(block.Hash(), func() (*table, error) { return s.directory.openTable(formatSpenderName(block)) })
	if err != nil {
		return bitcoin.Spender{}, err
	}
	defer source.releaseReference()
	return s.searchTable(source.table, block, id)
}

func (s *spenderStore) searchTable(source *table, block *headertree.Node, id bitcoin.OutputID) (_ bitcoin.Spender, err error) {
	defer guardReads(debug.SetPanicOnFault(true), source, &err)
	start := newHeightKey(s.directory.newHasher().computeTag((*[32]byte)(&id)), 0)
	var position iterator
	if err := position.openTable(source, &start); err != nil {
		return bitcoin.Spender{}, err
	}
	if position.isAtEnd || position.entry.key.getTag() != start.getTag() {
		return bitcoin.Spender{}, fmt.Errorf("%w: %s lacks output %x", errDamaged, formatSpenderName(block), id)
	}
	return bitcoin.Spender{Txid: chainhash.Hash(position.entry.key[txidOffset:]), InputIndex: uint32(position.entry.value)}, nil
}
