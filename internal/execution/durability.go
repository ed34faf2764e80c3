package execution

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution/chainstore"
	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Both stores are synced in the background after syncIntervalBlocks blocks or syncInterval.
const (
	syncIntervalBlocks = 32
	syncInterval       = 2 * time.Second
	// maxUnsyncedBlocks follows from waiting for one sync before starting the next.
	maxUnsyncedBlocks = 2 * syncIntervalBlocks

	// MaxRewindBlocks bounds the number of executed blocks that a crash or power loss discards.
	// The last term is the layer that the state database may still be writing.
	MaxRewindBlocks = state.MemoryLayerCount + maxUnsyncedBlocks + 1
	// RecentStateCount is the least number of heights, ending at the head, that GetState serves.
	// After a crash it has fewer, until the discarded blocks have been executed again.
	RecentStateCount = state.MemoryLayerCount - maxSpeculationDepth
)

// A state must not reach the disk before its block is durable. This fails to compile if one could.
const _ = uint(RecentStateCount - maxUnsyncedBlocks)

// stores keeps the block store and the state database consistent across crashes. Only the
// goroutine that executes finalized payloads calls its methods.
type stores struct {
	blocks *chainstore.Store
	states *state.Database

	durablePin     atomic.Pointer[chainhash.Hash]
	backgroundSync errgroup.Group
	lastSyncHeight protocol.Height
	lastSyncTime   time.Time
}

// recoverHead returns the highest block whose state survived, and removes the blocks above it.
func (s *stores) recoverHead(lastHeight protocol.Height) (*Block, error) {
	height, err := s.findLastState(lastHeight)
	if err != nil {
		return nil, err
	}
	for ; lastHeight > height; lastHeight-- {
		if err := s.blocks.RemoveLastBlock(lastHeight); err != nil {
			return nil, err
		}
	}
	if err := s.syncToDisk(); err != nil {
		return nil, err
	}
	s.lastSyncHeight, s.lastSyncTime = height, time.Now()
	return s.blocks.GetBlock(height)
}

func (s *stores) findLastState(lastHeight protocol.Height) (protocol.Height, error) {
	maxDepth := min(lastHeight, MaxRewindBlocks)
	for depth := range maxDepth + 1 {
		header, err := s.blocks.GetHeader(lastHeight - depth)
		if err != nil {
			return 0, err
		}
		if s.states.HasState(header.Root) {
			return lastHeight - depth, nil
		}
	}
	return 0, errkind.Corruptf("the state database matches none of blocks %d to %d", lastHeight-maxDepth, lastHeight)
}

// appendBlock stores a block whose state is committed, and starts a sync if one is due.
func (s *stores) appendBlock(block *Block) error {
	if err := s.blocks.AppendBlock(block); err != nil {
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

func (s *stores) syncToDisk() error {
	if err := s.blocks.Sync(); err != nil {
		return fmt.Errorf("sync block store: %w", err)
	}
	durableHeight, err := s.states.Sync()
	if err != nil {
		return fmt.Errorf("sync state database: %w", err)
	}
	header, err := s.blocks.GetHeader(durableHeight)
	if err != nil {
		return err
	}
	s.durablePin.Store(&header.Payload.Pin.Hash)
	return nil
}

// saveHead makes the next Open resume from head. No block may follow.
func (s *stores) saveHead(head *Block) error {
	if err := s.backgroundSync.Wait(); err != nil {
		return err
	}
	if err := s.syncToDisk(); err != nil {
		return err
	}
	return s.states.SaveLayers(head.Root())
}
