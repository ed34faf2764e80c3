package execution

import (
	"errors"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetBlockHash returns false if the chain holds neither the block at height nor its hash in the history contract.
func (c *Chain) GetBlockHash(height protocol.Height) (common.Hash, bool, error) {
	header, err := c.GetHeader(height)
	if errors.Is(err, errkind.ErrUnavailable) {
		return c.readAncestorHash(height)
	}
	if err != nil {
		return common.Hash{}, false, err
	}
	return header.Hash(), true, nil
}

func (c *Chain) readAncestorHash(height protocol.Height) (hash common.Hash, isKnown bool, err error) {
	err = c.readHeadState(func(head *Block, stateDB vm.StateDB) error {
		hash, isKnown = system.GetAncestorHash(stateDB, head.Height(), height)
		return nil
	})
	return hash, isKnown, err
}

// FindRecordedBlock returns the highest block up to limit whose hash the head state records: in the history contract,
// in the archive of rules version 3, or in an accepted anchor. Its height is 0 if there is none.
func (c *Chain) FindRecordedBlock(limit protocol.Height) (block protocol.Checkpoint, err error) {
	err = c.readHeadState(func(head *Block, stateDB vm.StateDB) error {
		if hash, isRecent := system.GetAncestorHash(stateDB, head.Height(), limit); isRecent {
			block = protocol.Checkpoint{Height: limit, BlockHash: hash}
		} else {
			block = findArchivedBlock(system.NewRecords(stateDB), limit)
		}
		return nil
	})
	return block, err
}

// findArchivedBlock is FindRecordedBlock below the history contract. Near orphaned anchors, which are out of order,
// the result may not be the highest.
func findArchivedBlock(records anchor.Reader, limit protocol.Height) protocol.Checkpoint {
	if hash, isArchived := anchor.GetArchivedBlockHash(records, limit); isArchived {
		return protocol.Checkpoint{Height: limit, BlockHash: hash}
	}
	lowerCount := sort.Search(int(anchor.CountRecords(records)), func(index int) bool { return anchor.GetRecord(records, uint64(index)).Height > limit })
	if lowerCount == 0 {
		return protocol.Checkpoint{}
	}
	return anchor.GetRecord(records, uint64(lowerCount-1)).Checkpoint
}

// ReadHead calls read with the last executed block and its system storage.
func (c *Chain) ReadHead(read func(protocol.PayloadHeader, anchor.Reader) error) error {
	return c.readHeadState(func(head *Block, stateDB vm.StateDB) error { return read(head.Payload, system.NewRecords(stateDB)) })
}

func (c *Chain) readHeadState(read func(*Block, vm.StateDB) error) error {
	for {
		head := c.Head().Load()
		var readErr error
		state, err := c.GetState(head.Height())
		if err == nil {
			err = state.readStateDB(func(stateDB vm.StateDB) { readErr = read(head, stateDB) })
		}
		// During a replay, execution can prune the state of head before it is read.
		if !errors.Is(err, ErrStatePruned) || head == c.Head().Load() {
			return errors.Join(err, readErr)
		}
	}
}

// WatchHead returns a channel that is closed at the next change of Head.
func (c *Chain) WatchHead() <-chan struct{} {
	_, changed := c.Head().Watch()
	return changed
}
