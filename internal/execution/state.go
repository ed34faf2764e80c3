package execution

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrStatePruned reports a state that is too far below the head; see RecentStateCount.
var ErrStatePruned = state.ErrPruned

// State is the state after one block. It is safe for concurrent use and needs no release. Once the
// head is too far ahead, its methods return ErrStatePruned.
type State struct {
	processor *processor
	header    *Header
	snapshot  *state.Snapshot
}

// GetState returns the state after the block at height, errkind.ErrUnavailable above the head, or ErrStatePruned.
func (c *Chain) GetState(height protocol.Height) (*State, error) {
	header, err := c.GetHeader(height)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.getStates().GetSnapshot(height)
	if err != nil {
		return nil, err
	}
	return &State{processor: c.processor, header: header, snapshot: snapshot}, nil
}

// GetNonce returns the nonce of address.
func (s *State) GetNonce(address common.Address) (nonce uint64, err error) {
	err = s.readStateDB(func(stateDB vm.StateDB) { nonce = stateDB.GetNonce(address) })
	return nonce, err
}

// GetBalance returns the balance of address in wei.
func (s *State) GetBalance(address common.Address) (balance *uint256.Int, err error) {
	err = s.readStateDB(func(stateDB vm.StateDB) { balance = stateDB.GetBalance(address) })
	return balance, err
}

// GetCode returns the code of address. The caller must not modify it.
func (s *State) GetCode(address common.Address) (code []byte, err error) {
	err = s.readStateDB(func(stateDB vm.StateDB) { code = stateDB.GetCode(address) })
	return code, err
}

// GetStorage returns one storage word of address.
func (s *State) GetStorage(address common.Address, key common.Hash) (value common.Hash, err error) {
	err = s.readStateDB(func(stateDB vm.StateDB) { value = stateDB.GetState(address, key) })
	return value, err
}

// ReadRecords runs read on the pin, reorg and anchor records. After an error the caller must
// discard what read obtained.
func (s *State) ReadRecords(read func(system.Records)) error {
	return s.readStateDB(func(stateDB vm.StateDB) { read(system.NewRecords(stateDB)) })
}

func (s *State) readStateDB(read func(vm.StateDB)) error {
	overlay := s.snapshot.NewOverlay()
	read(overlay)
	return overlay.CheckReads()
}
