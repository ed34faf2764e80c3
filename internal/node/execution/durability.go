package execution

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Both stores are synced in the background after syncIntervalBlocks blocks or syncInterval.
const (
	syncIntervalBlocks = 32
	syncInterval       = 2 * time.Second
	// maxUnsyncedBlocks follows from waiting for one sync before starting the next.
	maxUnsyncedBlocks = 2 * syncIntervalBlocks

	// MaxRewindBlocks bounds the number of executed blocks that a crash or power loss discards.
	MaxRewindBlocks = maxUnsyncedBlocks + state.MaxUnwrittenLayers
	// RecentStateCount is the number of heights, ending at the head, that GetState serves. It may have
	// fewer just after a restart or an import.
	RecentStateCount = state.RecentStateCount

	misplacedStoreAdvice = "if a store was moved, or its disk is not mounted, put it back"
)

// The state must be able to undo the blocks that the block store can lose. This fails to compile otherwise.
const _ = uint(RecentStateCount - maxUnsyncedBlocks)

// stores keeps the block store and the state database consistent across crashes. Either may lose
// more unsynced blocks, and recovery rewinds the other to match. A difference that no crash explains is
// errkind.ErrCorrupt, and changes neither store, because each may be the only copy. Only the goroutine that
// executes finalized payloads calls its methods.
type stores struct {
	blocks *chainstore.Store
	states *state.Database
	config Config

	durablePin     atomic.Pointer[chainhash.Hash]
	backgroundSync errgroup.Group
	lastSyncHeight protocol.Height
	lastSyncTime   time.Time
}

// ReadLastHeight returns the height of the last stored block of a closed chain, or 0. It creates no store.
func ReadLastHeight(config Config) (protocol.Height, error) {
	storeConfig := config.buildBlockStoreConfig()
	if isCreated, err := kvstore.IsCreated(cmp.Or(config.FS, vfs.Default), storeConfig.Directory); err != nil || !isCreated {
		return 0, err
	}
	blocks, err := chainstore.Open(storeConfig)
	if err != nil {
		return 0, err
	}
	height, _, err := blocks.GetLastHeight()
	return height, errors.Join(err, blocks.Close())
}

func openStores(config Config) (*stores, *derivedBlock, error) {
	if err := checkMissingBlockStore(config); err != nil {
		return nil, nil, err
	}
	// The block store is opened first: it locks the directory and checks the network.
	blocks, err := chainstore.Open(config.buildBlockStoreConfig())
	if err != nil {
		return nil, nil, err
	}
	lastHeight, err := ensureGenesis(config, blocks)
	if err != nil {
		return nil, nil, errors.Join(err, blocks.Close())
	}
	states, err := openStates(config, blocks, lastHeight)
	if err != nil {
		return nil, nil, errors.Join(err, blocks.Close())
	}
	opened := &stores{blocks: blocks, states: states, config: config}
	head, err := opened.recoverHead(lastHeight)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("recover %s: %w", config.Directory, err), states.Close(), blocks.Close())
	}
	if head.Height() < lastHeight {
		config.Logger.Info("rewound to the last durable state", "from_height", lastHeight, "to_height", head.Height())
	}
	return opened, head, nil
}

func openStates(config Config, blocks *chainstore.Store, lastHeight protocol.Height) (*state.Database, error) {
	importedHeight, err := blocks.GetImportedHeight()
	if err != nil {
		return nil, err
	}
	stateConfig := config.buildStateConfig(importedHeight)
	stateHeight, found, err := state.ReadHeight(stateConfig)
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, errkind.Corruptf("the block store ends at height %d, but its state %s is missing or empty; %s", lastHeight, stateConfig.Directory, misplacedStoreAdvice)
	case max(stateHeight, lastHeight)-min(stateHeight, lastHeight) > MaxRewindBlocks:
		return nil, errkind.Corruptf("the block store ends at height %d and %s at height %d, but a crash separates them by at most %d blocks; %s",
			lastHeight, stateConfig.Directory, stateHeight, MaxRewindBlocks, misplacedStoreAdvice)
	}
	return state.Open(stateConfig, lastHeight)
}

// checkMissingBlockStore keeps chainstore.Open from creating an empty store where the operator must put the right one back.
func checkMissingBlockStore(config Config) error {
	if isCreated, err := kvstore.IsCreated(cmp.Or(config.FS, vfs.Default), config.buildBlockStoreConfig().Directory); err != nil || isCreated {
		return err
	}
	return checkNoExecutedState(config)
}

// checkNoExecutedState applies if there is no block. The only state can then be that of an unfinished genesis import.
func checkNoExecutedState(config Config) error {
	genesisConfig := config.buildStateConfig(0)
	names, err := genesisConfig.FS.List(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, stateDirectoryPrefix) {
			continue
		}
		stateConfig := genesisConfig
		stateConfig.Directory = filepath.Join(config.Directory, name)
		if height, _, err := state.ReadHeight(stateConfig); err != nil {
			return err
		} else if height > 0 {
			return errkind.Corruptf("%s has the state of block %d, but the block store %s is missing or empty; %s",
				stateConfig.Directory, height, config.buildBlockStoreConfig().Directory, misplacedStoreAdvice)
		}
	}
	return nil
}

// removeOtherStates deletes the state databases that an import replaced or did not finish.
func (s *stores) removeOtherStates() error {
	// The record of an import must be durable before the state that it replaced is deleted.
	if err := s.blocks.Sync(); err != nil {
		return err
	}
	importedHeight, err := s.blocks.GetImportedHeight()
	if err != nil {
		return err
	}
	current := s.config.buildStateConfig(importedHeight)
	names, err := current.FS.List(s.config.Directory)
	for _, name := range names {
		if path := filepath.Join(s.config.Directory, name); strings.HasPrefix(name, stateDirectoryPrefix) && path != current.Directory {
			err = errors.Join(err, current.FS.RemoveAll(path))
		}
	}
	return err
}

// ensureGenesis returns the last stored height. Block 0 is the commit record of the genesis import.
func ensureGenesis(config Config, blocks *chainstore.Store) (protocol.Height, error) {
	if lastHeight, found, err := blocks.GetLastHeight(); found || err != nil {
		return lastHeight, err
	}
	if err := checkNoExecutedState(config); err != nil {
		return 0, err
	}
	config.Logger.Info("importing the genesis state", "directory", config.Directory)
	genesis, err := importGenesis(config.Network, config.buildStateConfig(0))
	if err != nil {
		return 0, err
	}
	return 0, blocks.AppendBlock(genesis)
}

// recoverHead returns the block of the state that survived, and removes the blocks above it.
func (s *stores) recoverHead(lastHeight protocol.Height) (*derivedBlock, error) {
	snapshot := s.states.GetHead()
	head, err := s.readHead(snapshot.Height())
	if err != nil {
		return nil, err
	}
	if root := snapshot.ComputeRoot(); root != head.Root() {
		return nil, errkind.Corruptf("the stored state has root %s, but block %d has %s", root, head.Height(), head.Root())
	}
	for ; lastHeight > head.Height(); lastHeight-- {
		if err := s.blocks.RemoveLastBlock(lastHeight); err != nil {
			return nil, err
		}
	}
	if err := s.removeOtherStates(); err != nil {
		return nil, err
	}
	s.lastSyncHeight, s.lastSyncTime = head.Height(), time.Now()
	return &derivedBlock{Block: head, state: snapshot}, s.syncToDisk()
}

// readHead omits the transactions and receipts if the payload log is older than the chain. Its
// child needs only the header.
func (s *stores) readHead(height protocol.Height) (*Block, error) {
	if block, err := s.blocks.GetBlock(height); !errors.Is(err, errkind.ErrUnavailable) {
		return block, err
	}
	header, err := s.blocks.GetHeader(height)
	if err != nil {
		return nil, err
	}
	return &Block{Block: types.NewBlockWithHeader(header.Header), Payload: header.Payload, QueryCount: header.QueryCount}, nil
}

// appendBlock stores a finalized block and its state, and starts a sync if one is due.
func (s *stores) appendBlock(block *derivedBlock, payload *protocol.SealedPayload) error {
	if err := s.blocks.AppendEncodedBlock(block.getEncoding(s.blocks, payload)); err != nil {
		return err
	}
	if err := s.states.FinalizeSnapshot(block.state); err != nil {
		return err
	}
	if block.Height()-s.lastSyncHeight < syncIntervalBlocks && time.Since(s.lastSyncTime) < syncInterval {
		return nil
	}
	if err := s.backgroundSync.Wait(); err != nil {
		return err
	}
	s.lastSyncHeight, s.lastSyncTime = block.Height(), time.Now()
	s.backgroundSync.Go(s.syncToDisk)
	return nil
}

// syncToDisk syncs the state first: a block is appended before its state, so the second sync covers it.
func (s *stores) syncToDisk() error {
	durableHeight, err := s.states.Sync()
	if err != nil {
		return fmt.Errorf("sync state database: %w", err)
	}
	if err := s.blocks.Sync(); err != nil {
		return fmt.Errorf("sync block store: %w", err)
	}
	header, err := s.blocks.GetHeader(durableHeight)
	if errors.Is(err, gaps.ErrMissing) {
		return nil // Pruning does not wait for this sync. The previous pin is durable too.
	} else if err != nil {
		return err
	}
	s.durablePin.Store(&header.Payload.Pin.Hash)
	return nil
}

// closeStores makes the next Open resume from the last appended block.
func (s *stores) closeStores() error {
	return errors.Join(s.backgroundSync.Wait(), s.blocks.Sync(), s.states.Close(), s.blocks.Close())
}
