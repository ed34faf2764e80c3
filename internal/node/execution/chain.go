// Package execution derives a standard Ethereum block from each payload, and stores the blocks
// and their recent states.
//
// A block is a function of its parent, its payload and the view at the payload's pin. Caches,
// threads, speculation and restarts never change it, and a failed read yields an error, never a block.
// Only Execute makes a block visible. Everything here can be recomputed from the payloads, so
// nothing is synced on the critical path: a crash discards at most MaxRewindBlocks blocks.
package execution

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/node/execution/interpreter"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// blockCacheDivisor gives the block store's share of Config.CacheBytes. The state has the rest.
	blockCacheDivisor = 16
	// maxDefaultThreads is the thread count beyond which the serial part of a block dominates.
	maxDefaultThreads = 8

	stateDirectoryPrefix = "state"
)

// Views supplies the view of the external chain at a pin.
type Views interface {
	// WaitView blocks until the view at a certified pin is available, or until ctx ends.
	WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error)
	// GetHistoricalView waits for no download. It returns errkind.ErrUnavailable for a view that is not available.
	// It and the queries of its view call longwork.Declare before they rebuild anything, and stop when ctx ends.
	GetHistoricalView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error)
}

// Config configures a Chain.
type Config struct {
	Network   *protocol.Network
	Directory string
	// FS is the file system of Directory. Nil selects the operating system's.
	FS vfs.FS
	// GetPayloadEntries reads a log to which each payload is appended before Execute. Without it, the chain
	// stores a copy of each transaction.
	GetPayloadEntries func(protocol.Height) ([][]byte, error)
	// ColdDirectory holds the files of MoveReceipts. It may be empty.
	ColdDirectory string
	// ThreadCount is the number of goroutines that run a block's transactions. Zero selects one for each core.
	ThreadCount int
	// CacheBytes is the total size of the database caches. Zero selects their minimum sizes.
	CacheBytes   int64
	Transactions *TransactionCache
	Views        Views
	Logger       *slog.Logger
	// CountHistoryBlocks is state.Config.CountHistoryBlocks.
	CountHistoryBlocks func(protocol.Height) uint64
	// TraceQuery, if set, receives each precompile call that a block's query digest covers, in call
	// order. It must not retain the slices of call. It implies one thread. Do not combine it with Speculate.
	TraceQuery func(transactionHash common.Hash, call precompile.Call)
}

func (c Config) buildBlockStoreConfig() chainstore.Config {
	return chainstore.Config{
		FS:                c.FS,
		Directory:         filepath.Join(c.Directory, "blocks"),
		GenesisHash:       c.Network.GenesisHash,
		ChainConfig:       NewChainConfig(c.Network),
		GetPayloadEntries: c.GetPayloadEntries,
		ColdDirectory:     c.ColdDirectory,
		CacheBytes:        c.CacheBytes / blockCacheDivisor,
		Logger:            c.Logger,
	}
}

// buildStateConfig describes the state database that began with the import of the block at importedHeight.
func (c Config) buildStateConfig(importedHeight protocol.Height) state.Config {
	name := stateDirectoryPrefix
	if importedHeight > 0 {
		name += fmt.Sprintf("-%d", importedHeight)
	}
	return state.Config{
		FS:          cmp.Or(c.FS, vfs.Default),
		Directory:   filepath.Join(c.Directory, name),
		GenesisHash: c.Network.GenesisHash,
		CacheBytes:  c.CacheBytes - c.CacheBytes/blockCacheDivisor,
		Logger:      c.Logger,

		CountHistoryBlocks: c.CountHistoryBlocks,
	}
}

func (c Config) countThreads() int {
	if c.TraceQuery != nil {
		return 1
	}
	return cmp.Or(c.ThreadCount, min(process.CountCores(), maxDefaultThreads))
}

// Chain is the executed chain. Calls of Execute and Close must not overlap; every other method is
// safe for concurrent use.
type Chain struct {
	processor    *processor
	speculator   *speculator
	stores       *stores
	recentBlocks *sizedCache[protocol.Height, *Block]
	head         watch.Value[*Block]
	// derivedHead is head with its state.
	derivedHead watch.Value[*derivedBlock]
	logger      *slog.Logger
	// statesMutex makes an import replace stores.states and the head in one step.
	statesMutex sync.RWMutex
}

// Open opens the chain in config.Directory, after importing the genesis state if that has not
// completed before. It refuses the data of another network.
func Open(config Config) (*Chain, error) {
	stores, head, err := openStores(config)
	if err != nil {
		return nil, err
	}
	chain := &Chain{
		processor: &processor{
			network:       config.Network,
			chainConfig:   NewChainConfig(config.Network),
			transactions:  config.Transactions,
			views:         config.Views,
			threadCount:   config.countThreads(),
			programs:      interpreter.NewProgramCache(),
			queryPrograms: interpreter.NewProgramCache(),
			traceQuery:    config.TraceQuery,
			unpaidRuns:    newUnpaidRunLimiter(),
		},
		stores:       stores,
		recentBlocks: newSizedCache[protocol.Height](recentBlockBytes, estimateBlockBytes),
		logger:       config.Logger,
	}
	chain.processor.prefetcher = newPrefetcher(chain.processor.threadCount)
	chain.speculator = &speculator{
		processor:       chain.processor,
		blocks:          stores.blocks,
		head:            &chain.derivedHead,
		byPayloadHash:   make(map[common.Hash]*speculation),
		finalizedHeight: head.Height(),
	}
	chain.setHead(head)
	return chain, nil
}

func (c *Chain) getStates() *state.Database {
	c.statesMutex.RLock()
	defer c.statesMutex.RUnlock()
	return c.stores.states
}

func (c *Chain) setHead(head *derivedBlock) {
	c.derivedHead.Store(head)
	c.head.Store(head.Block)
}

// Speculate starts executing a verified payload as soon as its parent has been executed, whether
// speculatively or by Execute. It never blocks, and may ignore the payload.
func (c *Chain) Speculate(payload *protocol.SealedPayload) {
	c.speculator.startSpeculation(payload)
}

// Execute executes the finalized child of the head's payload, stores the block and makes it the
// head. It waits for the view at the payload's pin. After an error the head is unchanged.
func (c *Chain) Execute(ctx context.Context, payload *protocol.SealedPayload) (*Block, error) {
	parent := c.derivedHead.Load()
	if payload.Height != parent.Height()+1 || payload.ParentHash != parent.PayloadHash() {
		return nil, fmt.Errorf("payload %d with parent %s does not follow executed payload %d with hash %s",
			payload.Height, payload.ParentHash, parent.Height(), parent.PayloadHash())
	}
	block, err := c.deriveFinalizedBlock(ctx, parent, payload)
	if err != nil {
		return nil, fmt.Errorf("execute block %d: %w", payload.Height, err)
	}
	if err := c.stores.appendBlock(block, payload); err != nil {
		return nil, fmt.Errorf("store block %d: %w", payload.Height, err)
	}
	c.recentBlocks.addValue(block.Height(), block.Block)
	c.setHead(block)
	return block.Block, nil
}

func (c *Chain) deriveFinalizedBlock(ctx context.Context, parent *derivedBlock, payload *protocol.SealedPayload) (*derivedBlock, error) {
	c.processor.priority.isAwaited.Store(true)
	defer c.processor.priority.isAwaited.Store(false)
	if speculation := c.speculator.finalizePayload(payload); speculation != nil {
		block, err := speculation.waitForBlock(ctx)
		if err == nil || ctx.Err() != nil {
			return block, err
		}
		c.logger.Warn("speculative execution failed; executing again", "height", payload.Height, "error", err)
	}
	decoder := c.processor.newEntryDecoder(payload)
	defer c.processor.startPrefetch(ctx, parent, payload, decoder)()
	return c.processor.deriveBlock(ctx, parent, payload, decoder)
}

// Head holds the last executed block. The caller must not store to it.
func (c *Chain) Head() *watch.Value[*Block] { return &c.head }

// DurablePin returns the pin of the lowest block to which a power loss could rewind the head.
func (c *Chain) DurablePin() chainhash.Hash { return *c.stores.durablePin.Load() }

// WaitForPreload returns once the state cache is loaded. Until then, execution is slower.
func (c *Chain) WaitForPreload() { c.getStates().WaitForPreload() }

// Close stops speculation, and makes every executed block and recent state durable.
func (c *Chain) Close() error {
	c.speculator.stopAll()
	c.processor.workers.Wait()
	return c.stores.closeStores()
}
