package precompile

import (
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// standardContracts has Ethereum's precompiles.
var standardContracts = func() vm.PrecompiledContracts {
	contracts := maps.Clone(vm.PrecompiledContractsOsaka)
	contracts[pointEvaluationAddress] = pointEvaluation{contracts[pointEvaluationAddress]}
	return contracts
}()

// FindStandard returns Ethereum's precompile at address, or nil.
func FindStandard(address *common.Address) vm.PrecompiledContract {
	if [16]byte(address[:]) != [16]byte{} || *address == system.Address {
		return nil
	}
	return standardContracts[*address]
}

// Install adds a new precompile to go-ethereum's evm. The caller keeps ownership of view.
func Install(evm *vm.EVM, view bitcoin.View, records system.Records) *Contract {
	contract := New(view, singleSlotReader{evm.StateDB}, records, evm.Cancel)
	contract.AttachEVM(evm)
	return contract
}

// AttachEVM adds c to go-ethereum's evm, and makes its address warm in every transaction. It returns the map of precompiles that evm uses.
func (c *Contract) AttachEVM(evm *vm.EVM) vm.PrecompiledContracts {
	precompiles := maps.Clone(standardContracts)
	precompiles[system.Address] = c
	evm.SetPrecompiles(precompiles)
	// go-ethereum does not pass a call's value to a precompile, so c observes the transfer.
	transfer := evm.Context.Transfer
	evm.Context.Transfer = func(stateDB vm.StateDB, sender, recipient common.Address, value *uint256.Int, rules *params.Rules) {
		c.hasValue = recipient == system.Address && !value.IsZero()
		transfer(stateDB, sender, recipient, value, rules)
	}
	c.hasValue, evm.StateDB = false, observedStateDB{evm.StateDB, c}
	return precompiles
}

type observedStateDB struct {
	vm.StateDB
	contract *Contract
}

// Prepare extends EIP-2929 to the precompile: core.ApplyMessage warms only the standard ones.
func (s observedStateDB) Prepare(rules params.Rules, sender, coinbase common.Address, destination *common.Address, precompiles []common.Address, accesses types.AccessList) {
	s.StateDB.Prepare(rules, sender, coinbase, destination, precompiles, accesses)
	s.AddAddressToAccessList(system.Address)
}

// RevertToSnapshot clears Contract.hasValue, also after a call that had too little gas to reach Contract.Run.
func (s observedStateDB) RevertToSnapshot(id int) {
	s.contract.hasValue = false
	s.StateDB.RevertToSnapshot(id)
}

// Name implements vm.PrecompiledContract.
func (*Contract) Name() string { return "EXTERNAL_CHAIN" }

// RequiredGas implements vm.PrecompiledContract.
func (c *Contract) RequiredGas(input []byte) uint64 { return c.ParseQuery(input).Gas }

// Run implements vm.PrecompiledContract.
func (c *Contract) Run(input []byte) ([]byte, error) {
	query := c.ParseQuery(input)
	return c.AnswerQuery(&query, c.hasValue)
}

// singleSlotReader implements SlotReader on any vm.StateDB.
type singleSlotReader struct{ vm.StateDB }

func (r singleSlotReader) ReadSlots(address common.Address, firstSlot common.Hash, values []common.Hash) {
	slot := new(uint256.Int).SetBytes32(firstSlot[:])
	for index := range values {
		values[index] = r.GetState(address, slot.Bytes32())
		slot.AddUint64(slot, 1)
	}
}
