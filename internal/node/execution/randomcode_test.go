package execution_test

import (
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

const (
	// Random contracts use so few slots that transactions conflict. The last one holds the address
	// that the contract created most recently.
	randomSlotCount = 4
	createdSlot     = randomSlotCount - 1
)

// codeGenerator builds random contracts from statements that leave the stack empty.
type codeGenerator struct {
	*rand.Rand
	addresses []common.Address
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (g codeGenerator) pushAddress(code *program.Program) *program.Program {
	switch g.IntN(6) {
	case 0:
		return code.Op(drawElement(g.Rand, vm.ADDRESS, vm.CALLER, vm.ORIGIN, vm.COINBASE))
	case 1:
		return code.Push(createdSlot).Op(vm.SLOAD)
	default:
		return code.Push(drawElement(g.Rand, g.addresses...))
	}
}

func (g codeGenerator) pushValue(code *program.Program) *program.Program {
	switch g.IntN(7) {
	case 0, 1:
		return code.Push(g.IntN(randomSlotCount)).Op(drawElement(g.Rand, vm.SLOAD, vm.SLOAD, vm.TLOAD)).Push(g.IntN(2)).Op(vm.ADD)
	case 2, 3:
		return g.pushAddress(code).Op(drawElement(g.Rand, vm.BALANCE, vm.BALANCE, vm.EXTCODEHASH, vm.EXTCODESIZE))
	case 4:
		return code.Op(drawElement(g.Rand, vm.SELFBALANCE, vm.GAS, vm.CALLDATASIZE, vm.CALLVALUE))
	default:
		return code.Push(g.IntN(2))
	}
}

func logTopOfStack(code *program.Program) { code.Op(vm.PUSH0, vm.PUSH0, vm.LOG1) }

func (g codeGenerator) appendCall(code *program.Program) {
	opcode := drawElement(g.Rand, vm.CALL, vm.CALL, vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL)
	code.Op(vm.PUSH0, vm.PUSH0).Push(g.IntN(3)).Op(vm.PUSH0)
	if opcode == vm.CALL || opcode == vm.CALLCODE {
		code.Push(g.IntN(2))
	}
	logTopOfStack(g.pushAddress(code).Push(drawElement(g.Rand, 3000, 40_000, 200_000)).Op(opcode))
}

// appendCreation also calls the new contract, which may then self-destruct for good.
func (g codeGenerator) appendCreation(code *program.Program, depth int) {
	runtimeCode := g.generateCode(depth - 1).Bytes()
	initCode := g.generateCode(depth-1).Mstore(runtimeCode, 0).Return(0, len(runtimeCode)).Bytes()
	opcode := drawElement(g.Rand, vm.CREATE, vm.CREATE2)
	if code.Mstore(initCode, 0); opcode == vm.CREATE2 {
		code.Op(vm.PUSH0)
	}
	code.Push(len(initCode)).Op(vm.PUSH0).Push(g.IntN(2)).Op(opcode).Push(createdSlot).Op(vm.SSTORE)
	logTopOfStack(code.Op(vm.PUSH0, vm.PUSH0).Push(g.IntN(3)).Op(vm.PUSH0, vm.PUSH0).Push(createdSlot).Op(vm.SLOAD).Push(100_000).Op(vm.CALL))
}

func (g codeGenerator) generateStatement(depth int) *program.Program {
	code := program.New()
	switch choice := g.IntN(22); {
	case choice < 6:
		g.pushValue(code).Push(g.IntN(randomSlotCount)).Op(drawElement(g.Rand, vm.SSTORE, vm.SSTORE, vm.TSTORE))
	case choice < 11:
		g.appendCall(code)
	case choice < 13 && depth > 0:
		g.appendCreation(code, depth)
	case choice == 13:
		g.pushValue(code.Mstore(binding.PackIsUnspent([32]byte{})[:4], 0)).Push(4).Op(vm.MSTORE).StaticCall(nil, system.Address, 0, 36, 0, 0).Op(vm.POP)
	case choice == 14:
		g.pushAddress(code).Op(vm.SELFDESTRUCT)
	case choice == 15:
		code.Op(vm.PUSH0, vm.PUSH0, drawElement(g.Rand, vm.REVERT, vm.REVERT, vm.INVALID))
	case choice == 16 || choice == 17:
		input := binding.PackSumStoredSpendable(common.Address{}, abiword.FromUint(g.Uint64N(2)), uint8(g.IntN(randomSlotCount)), common.Big0)
		g.pushAddress(code.Mstore(input, 0)).Push(4).Op(vm.MSTORE).StaticCall(nil, system.Address, 0, len(input), 0, 0).Op(vm.POP)
	default:
		logTopOfStack(g.pushValue(code))
	}
	return code
}

// generateCode returns a contract in which each statement is skipped for some lengths of the input.
// depth bounds the nesting of creations.
func (g codeGenerator) generateCode(depth int) *program.Program {
	const jumpBytes = 3 // PC, ADD and JUMPI
	code := program.New()
	for range 1 + g.IntN(4+4*depth) {
		statement := g.generateStatement(depth).Bytes()
		code.Push(g.IntN(3)).Op(vm.CALLDATASIZE, drawElement(g.Rand, vm.EQ, vm.XOR))
		code.Push(len(statement)+jumpBytes).Op(vm.PC, vm.ADD, vm.JUMPI).Append(statement).Op(vm.JUMPDEST)
	}
	return code
}
