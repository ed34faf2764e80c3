package meter

import (
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// OpcodePrice is the constant gas of an opcode, and the difference between that and its work. At most one difference is not zero.
type OpcodePrice struct {
	Gas uint16
	// Discount is in hundredths of a unit of work.
	Discount uint16
	// Surcharge is in whole units.
	Surcharge uint32
}

// OpcodePrices is indexed by opcode. It is immutable.
type OpcodePrices [256]OpcodePrice

// pricesByRates maps a *protocol.WorkRates to its *OpcodePrices.
var pricesByRates sync.Map

// GetOpcodePrices returns the same pointer for all meters with the same rates.
func (m *Meter) GetOpcodePrices() *OpcodePrices {
	prices, isCached := pricesByRates.Load(m.rates)
	if !isCached {
		prices, _ = pricesByRates.LoadOrStore(m.rates, buildOpcodePrices(m.rates))
	}
	return prices.(*OpcodePrices)
}

// AddDiscount adds the discounts of a frame that ended without an exceptional halt. Those of any other frame are
// lost, so that the work does not depend on which instruction ran out of gas.
func (m *Meter) AddDiscount(hundredths uint64) { m.discountHundredths += int64(hundredths) }

// AddSurcharge precedes the execution of an opcode that has a surcharge, once its gas is paid.
func (m *Meter) AddSurcharge(surcharge uint32) { m.addComputation(int64(surcharge)) }

var opcodesByConstantGas = map[uint64][]vm.OpCode{
	params.JumpdestGas: {vm.JUMPDEST},
	vm.GasQuickStep: {
		vm.ADDRESS, vm.ORIGIN, vm.CALLER, vm.CALLVALUE, vm.CALLDATASIZE, vm.CODESIZE, vm.GASPRICE, vm.RETURNDATASIZE, vm.COINBASE, vm.TIMESTAMP,
		vm.NUMBER, vm.PREVRANDAO, vm.GASLIMIT, vm.CHAINID, vm.BASEFEE, vm.BLOBBASEFEE, vm.POP, vm.PC, vm.MSIZE, vm.GAS, vm.PUSH0,
	},
	vm.GasFastestStep: {
		vm.ADD, vm.SUB, vm.LT, vm.GT, vm.SLT, vm.SGT, vm.EQ, vm.ISZERO, vm.AND, vm.OR, vm.XOR, vm.NOT, vm.BYTE, vm.SHL, vm.SHR, vm.SAR,
		vm.CALLDATALOAD, vm.CALLDATACOPY, vm.CODECOPY, vm.RETURNDATACOPY, vm.BLOBHASH, vm.MLOAD, vm.MSTORE, vm.MSTORE8, vm.MCOPY,
	},
	vm.GasFastStep:      {vm.MUL, vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.SIGNEXTEND, vm.CLZ, vm.SELFBALANCE},
	vm.GasMidStep:       {vm.ADDMOD, vm.MULMOD, vm.JUMP},
	vm.GasSlowStep:      {vm.JUMPI, vm.EXP},
	vm.GasExtStep:       {vm.BLOCKHASH},
	params.Keccak256Gas: {vm.KECCAK256},
	params.WarmStorageReadCostEIP2929: {
		vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODECOPY, vm.EXTCODEHASH, vm.TLOAD, vm.TSTORE, vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL,
	},
	params.SelfdestructGasEIP150: {vm.SELFDESTRUCT},
	params.CreateGas:             {vm.CREATE, vm.CREATE2},
}

func buildOpcodePrices(rates *protocol.WorkRates) *OpcodePrices {
	prices := new(OpcodePrices)
	for opcode := vm.PUSH1; opcode <= vm.SWAP16; opcode++ {
		prices[opcode].Gas = uint16(vm.GasFastestStep)
	}
	for gas, opcodes := range opcodesByConstantGas {
		for _, opcode := range opcodes {
			prices[opcode].Gas = uint16(gas)
		}
	}
	for _, rate := range rates.Opcodes {
		for _, name := range rate.Names {
			price := &prices[vm.StringToOp(name)]
			if price.Gas == 0 {
				panic(fmt.Sprintf("the work rates name opcode %q, which has no constant gas", name))
			}
			if gasHundredths := 100 * int64(price.Gas); rate.Hundredths < gasHundredths {
				price.Discount = uint16(gasHundredths - rate.Hundredths)
			} else {
				price.Surcharge = uint32((rate.Hundredths - gasHundredths) / 100)
			}
		}
	}
	return prices
}
