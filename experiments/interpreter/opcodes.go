package interpreter

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// loopCase selects a case of runSimpleInstructions. Unlike opcodes, the values are dense enough for a jump table.
type loopCase uint16

const (
	_ loopCase = iota
	caseJumpdest
	casePop
	casePush0
	casePush1
	casePush2
	caseDup
	caseSwap
	caseJumpi
	caseJump
	caseIszero
	caseNot
	caseMload
	caseMstore
	caseAdd
	caseSub
	caseAnd
	caseOr
	caseXor
	caseLt
	caseGt
	caseEq
)

func getLoopCase(opcode vm.OpCode) loopCase {
	switch {
	case opcode >= vm.DUP1 && opcode <= vm.DUP16:
		return caseDup
	case opcode >= vm.SWAP1 && opcode <= vm.SWAP16:
		return caseSwap
	}
	return map[vm.OpCode]loopCase{
		vm.JUMPDEST: caseJumpdest, vm.POP: casePop, vm.PUSH0: casePush0, vm.PUSH1: casePush1, vm.PUSH2: casePush2, vm.JUMPI: caseJumpi, vm.JUMP: caseJump,
		vm.ISZERO: caseIszero, vm.NOT: caseNot, vm.MLOAD: caseMload, vm.MSTORE: caseMstore, vm.ADD: caseAdd, vm.SUB: caseSub, vm.AND: caseAnd,
		vm.OR: caseOr, vm.XOR: caseXor, vm.LT: caseLt, vm.GT: caseGt, vm.EQ: caseEq,
	}[opcode]
}

// requirement is what an instruction needs before it starts.
type requirement struct {
	constantGas uint16
	loopCase    loopCase
	// The stack must have from minHeight to minHeight+heightRange words.
	minHeight, heightRange uint16
}

var requirements = buildRequirements()

func buildRequirements() (table [256]requirement) {
	opcodesByGas := map[uint64][]vm.OpCode{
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
	for opcode := vm.PUSH1; opcode <= vm.SWAP16; opcode++ {
		table[opcode].constantGas = uint16(vm.GasFastestStep)
	}
	for gas, opcodes := range opcodesByGas {
		for _, opcode := range opcodes {
			table[opcode].constantGas = uint16(gas)
		}
	}
	operations, err := vm.LookupInstructionSet(params.Rules{IsOsaka: true})
	if err != nil {
		panic(err) // go-ethereum implements Osaka.
	}
	for opcode, operation := range operations {
		table[opcode].loopCase = getLoopCase(vm.OpCode(opcode))
		minHeight, maxHeight := operation.Stack()
		table[opcode].minHeight, table[opcode].heightRange = uint16(minHeight), uint16(maxHeight-minHeight)
	}
	return table
}
