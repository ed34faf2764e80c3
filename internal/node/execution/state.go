package execution

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrStatePruned reports a state that is too far below the head; see Config.CountHistoryBlocks.
var ErrStatePruned = state.ErrPruned

// State is the state after one block. It is safe for concurrent use and needs no release. Once the
// head is too far ahead, its methods return ErrStatePruned.
type State struct {
	processor *processor
	header    *Header
	snapshot  *state.Snapshot
	overrides map[common.Address]AccountOverride
}

// AccountOverride replaces parts of an account; see State.OverrideAccounts.
type AccountOverride = state.AccountOverride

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

// OverrideAccounts returns a copy of s whose reads and calls see overrides. New code for a
// precompile would never run, and is a *CallError.
func (s *State) OverrideAccounts(overrides map[common.Address]AccountOverride) (*State, error) {
	for _, address := range s.listPrecompiles() {
		if overrides[address].Code != nil {
			return nil, &CallError{fmt.Errorf("the code of precompile %s cannot be overridden", address)}
		}
	}
	overridden := *s
	overridden.overrides = overrides
	return &overridden, nil
}

func (s *State) listPrecompiles() []common.Address {
	rules := s.processor.chainConfig.Rules(s.header.Number, true, s.header.Time)
	return append(slices.Clip(vm.ActivePrecompiles(rules)), system.Address)
}

func (s *State) newOverlay() *state.Overlay {
	overlay := s.snapshot.NewOverlay()
	for address, override := range s.overrides {
		overlay.OverrideAccount(address, override)
	}
	return overlay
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

// SenderState is the result of State.GetSender.
type SenderState = state.Sender

// GetSender returns the nonce and the balance of address, and whether it has code. It ignores OverrideAccounts.
func (s *State) GetSender(address common.Address) (SenderState, error) {
	return s.snapshot.GetSender(address)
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
	overlay := s.newOverlay()
	read(overlay)
	return overlay.CheckReads()
}
