package interpreter

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// The work meter observes the calls of the state database. So each instruction makes them in go-ethereum's order relative to its gas checks.

const (
	warmAccessGas = params.WarmStorageReadCostEIP2929
	// coldAccountSurcharge is added to warmAccessGas.
	coldAccountSurcharge = params.ColdAccountAccessCostEIP2929 - warmAccessGas
)

// accessAccount adds address to the access list, and charges coldGas if it was absent.
func (f *frame) accessAccount(address common.Address, coldGas uint64) bool {
	if f.state.AddressInAccessList(address) {
		return true
	}
	f.state.AddAddressToAccessList(address)
	return f.chargeGas(coldGas)
}

func (f *frame) readAccount(opcode vm.OpCode) bool {
	word := f.peekWord()
	switch address := common.Address(word.Bytes20()); {
	case !f.accessAccount(address, coldAccountSurcharge):
		return false
	case opcode == vm.BALANCE:
		word.Set(f.state.GetBalance(address))
	case opcode == vm.EXTCODESIZE:
		word.SetUint64(uint64(f.state.GetCodeSize(address)))
	case f.state.Empty(address):
		word.Clear()
	default:
		word.SetBytes32(f.state.GetCodeHash(address).Bytes())
	}
	return true
}

func (f *frame) copyAccountCode() bool {
	address := common.Address(f.popWord().Bytes20())
	if exceedsLimit(f.peekWord(), f.getWord(f.height-3), maxPricedMemoryBytes) || !f.accessAccount(address, coldAccountSurcharge) {
		return false
	}
	destination, sourceOffset, isPaid := f.popCopyOperands()
	if isPaid {
		copyPadded(destination, f.state.GetCode(address), sourceOffset)
	}
	return isPaid
}

func (f *frame) accessSlot(slot common.Hash) (wasWarm bool) {
	if _, wasWarm = f.state.SlotInAccessList(f.address, slot); !wasWarm {
		f.state.AddSlotToAccessList(f.address, slot)
	}
	return wasWarm
}

func (f *frame) loadSlot() bool {
	slot := f.peekWord().Bytes32()
	wasWarm := f.accessSlot(slot)
	f.peekWord().SetBytes32(f.state.GetState(f.address, slot).Bytes())
	if wasWarm {
		return f.chargeGas(warmAccessGas)
	}
	return f.chargeGas(params.ColdSloadCostEIP2929)
}

// storeSlot implements EIP-2200 with the prices of EIP-2929 and EIP-3529.
func (f *frame) storeSlot() bool {
	if f.gas <= params.SstoreSentryGasEIP2200 {
		return false
	}
	slot := f.popWord().Bytes32()
	value, gas := common.Hash(f.popWord().Bytes32()), warmAccessGas
	if current, original := f.state.GetStateAndCommittedState(f.address, slot); value != current {
		gas = f.priceSlotChange(original, current, value)
	}
	if !f.accessSlot(slot) {
		gas += params.ColdSloadCostEIP2929
	}
	if !f.chargeGas(gas) {
		return false
	}
	f.state.SetState(f.address, slot, value)
	return true
}

// priceSlotChange updates the refund, and returns the gas of replacing current by another value in a warm slot.
func (f *frame) priceSlotChange(original, current, value common.Hash) uint64 {
	firstChangeGas := params.SstoreResetGasEIP2200 - params.ColdSloadCostEIP2929
	switch (common.Hash{}) {
	case original:
		firstChangeGas = params.SstoreSetGasEIP2200
	case current:
		f.state.SubRefund(params.SstoreClearsScheduleRefundEIP3529)
	case value:
		f.state.AddRefund(params.SstoreClearsScheduleRefundEIP3529)
	}
	switch original {
	case current:
		return firstChangeGas
	case value:
		f.state.AddRefund(firstChangeGas - warmAccessGas)
	}
	return warmAccessGas
}

func (f *frame) emitLog(topicCount uint64) bool {
	data, isPaid := f.popMemoryRange()
	if f.isStatic || !isPaid || !f.chargeGas(params.LogGas+topicCount*params.LogTopicGas+uint64(len(data))*params.LogDataGas) {
		return false
	}
	topics := make([]common.Hash, topicCount)
	for index := range topics {
		topics[index] = f.popWord().Bytes32()
	}
	f.state.AddLog(&types.Log{Address: f.address, Topics: topics, Data: bytes.Clone(data)})
	return true
}

// destroyContract implements SELFDESTRUCT under EIP-6780.
func (f *frame) destroyContract() bool {
	beneficiary := common.Address(f.popWord().Bytes20())
	if !f.accessAccount(beneficiary, params.ColdAccountAccessCostEIP2929) {
		return false
	}
	if f.state.Empty(beneficiary) && !f.state.GetBalance(f.address).IsZero() && !f.chargeGas(params.CreateBySelfdestructGas) {
		return false
	}
	balance, isNew := f.state.GetBalance(f.address), f.state.IsNewContract(f.address)
	if beneficiary != f.address {
		f.state.AddBalance(beneficiary, balance, tracing.BalanceIncreaseSelfdestruct)
	}
	if beneficiary != f.address || isNew {
		f.state.SubBalance(f.address, balance, tracing.BalanceDecreaseSelfdestruct)
	}
	if isNew {
		f.state.SelfDestruct(f.address)
	}
	return true
}
