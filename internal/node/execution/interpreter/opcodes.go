package interpreter

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// instructionClass selects a case of executeInstruction. Unlike opcodes, the values are dense enough for a jump table.
type instructionClass uint8

const (
	classInvalid instructionClass = iota
	classUnary
	classBinary
	classModular
	classExponentiation
	// classEnvironment pushes a value without a side effect, and does not depend on the remaining gas.
	classEnvironment
	classGas
	classBlockHash
	classCallDataLoad
	classHash
	classCopy
	classMemory
	classAccount
	classAccountCodeCopy
	classSlotLoad
	classSlotStore
	classTransient
	classLog
	classCall
	classCreate
	classStop
	classReturn
	classSelfDestruct
)

var opcodesByClass = map[instructionClass][]vm.OpCode{
	classUnary: {vm.ISZERO, vm.NOT, vm.CLZ, vm.BLOBHASH},
	classBinary: {
		vm.ADD, vm.MUL, vm.SUB, vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.SIGNEXTEND, vm.LT, vm.GT, vm.SLT, vm.SGT, vm.EQ,
		vm.AND, vm.OR, vm.XOR, vm.BYTE, vm.SHL, vm.SHR, vm.SAR,
	},
	classModular:        {vm.ADDMOD, vm.MULMOD},
	classExponentiation: {vm.EXP},
	classEnvironment: {
		vm.ADDRESS, vm.ORIGIN, vm.CALLER, vm.CALLVALUE, vm.CALLDATASIZE, vm.CODESIZE, vm.GASPRICE, vm.RETURNDATASIZE, vm.COINBASE,
		vm.TIMESTAMP, vm.NUMBER, vm.PREVRANDAO, vm.GASLIMIT, vm.CHAINID, vm.BASEFEE, vm.BLOBBASEFEE, vm.MSIZE,
	},
	classGas:             {vm.GAS},
	classBlockHash:       {vm.BLOCKHASH},
	classCallDataLoad:    {vm.CALLDATALOAD},
	classHash:            {vm.KECCAK256},
	classCopy:            {vm.CALLDATACOPY, vm.CODECOPY, vm.RETURNDATACOPY, vm.MCOPY},
	classMemory:          {vm.MLOAD, vm.MSTORE, vm.MSTORE8},
	classAccount:         {vm.BALANCE, vm.SELFBALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH},
	classAccountCodeCopy: {vm.EXTCODECOPY},
	classSlotLoad:        {vm.SLOAD},
	classSlotStore:       {vm.SSTORE},
	classTransient:       {vm.TLOAD, vm.TSTORE},
	classLog:             {vm.LOG0, vm.LOG1, vm.LOG2, vm.LOG3, vm.LOG4},
	classCall:            {vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL},
	classCreate:          {vm.CREATE, vm.CREATE2},
	classStop:            {vm.STOP},
	classReturn:          {vm.RETURN, vm.REVERT},
	classSelfDestruct:    {vm.SELFDESTRUCT},
}

// endsFrame reports whether no instruction follows one of class c. The opcodes without a class must have been excluded.
func (c instructionClass) endsFrame() bool { return c == classInvalid || c >= classStop }

// simpleCase selects a case of runSimpleInstructions, and of the translator for the instructions without a class.
type simpleCase uint8

const (
	caseNone simpleCase = iota
	caseJumpdest
	casePop
	casePush
	caseProgramCounter
	caseEnvironment
	caseDup
	caseSwap
	caseJump
	caseJumpi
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

var simpleCaseByOpcode = map[vm.OpCode]simpleCase{
	vm.JUMPDEST: caseJumpdest, vm.POP: casePop, vm.PC: caseProgramCounter,
	vm.JUMP: caseJump, vm.JUMPI: caseJumpi, vm.ISZERO: caseIszero, vm.NOT: caseNot, vm.MLOAD: caseMload, vm.MSTORE: caseMstore,
	vm.ADD: caseAdd, vm.SUB: caseSub, vm.AND: caseAnd, vm.OR: caseOr, vm.XOR: caseXor, vm.LT: caseLt, vm.GT: caseGt, vm.EQ: caseEq,
}

// shape describes an opcode under all rules versions.
type shape struct {
	// The stack must have from minHeight to minHeight+heightRange words. minHeight is also the number of operands.
	minHeight, heightRange uint16
	simpleCase             simpleCase
	class                  instructionClass
	hasResult              bool
	// byteCount includes the immediate operand.
	byteCount uint8
}

var shapes = buildShapes()

func buildShapes() (table [256]shape) {
	operations, err := vm.LookupInstructionSet(params.Rules{IsOsaka: true})
	if err != nil {
		panic(err) // go-ethereum implements Osaka.
	}
	for value, operation := range operations {
		opcode, entry := vm.OpCode(value), &table[value]
		minHeight, maxHeight := operation.Stack()
		entry.minHeight, entry.heightRange = uint16(minHeight), uint16(maxHeight-minHeight)
		entry.simpleCase, entry.hasResult = simpleCaseByOpcode[opcode], uint(entry.heightRange) < stackLimit
		entry.byteCount = 1
		switch {
		case opcode.IsPush():
			entry.simpleCase, entry.byteCount = casePush, 1+uint8(opcode-vm.PUSH0)
		case opcode >= vm.DUP1 && opcode <= vm.DUP16:
			entry.simpleCase = caseDup
		case opcode >= vm.SWAP1 && opcode <= vm.SWAP16:
			entry.simpleCase = caseSwap
		}
	}
	for class, opcodes := range opcodesByClass {
		for _, opcode := range opcodes {
			if table[opcode].class = class; class == classEnvironment {
				table[opcode].simpleCase = caseEnvironment
			}
		}
	}
	return table
}
