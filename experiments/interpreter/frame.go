package interpreter

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

const (
	wordBytes  = 32
	stackLimit = uint(params.StackLimit)
	// maxRetainedMemoryBytes bounds the buffer that a frame keeps for the next call at its depth.
	maxRetainedMemoryBytes = 64 << 10
)

// callContext is what a caller passes to a frame.
type callContext struct {
	caller, address common.Address
	value           uint256.Int
	input           []byte
	// gas is the remaining gas.
	gas      uint64
	isStatic bool
}

// frame is the state of the calls at one depth. Each method that returns only a bool returns false for an exceptional halt.
type frame struct {
	*Interpreter
	callContext
	depth   int
	code    []byte
	targets jumpTargets
	memory  []byte
	// returnData may alias the memory of the next deeper frame.
	returnData []byte

	programCounter, height uint
	stack                  [stackLimit]uint256.Int
}

// runCode runs code in f.callContext. The output is valid until the next call.
func (f *frame) runCode(code []byte, codeHash common.Hash) ([]byte, error) {
	if len(code) == 0 {
		return nil, nil
	}
	f.code, f.targets = code, f.analyses.getJumpTargets(code, codeHash)
	f.programCounter, f.height, f.memory, f.returnData = 0, 0, f.memory[:0], nil
	defer f.releaseBuffers() // The work meter may panic.
	return f.runInstructions()
}

func (f *frame) releaseBuffers() {
	if f.input, f.returnData = nil, nil; cap(f.memory) > maxRetainedMemoryBytes {
		f.memory = nil
	}
}

func (f *frame) runInstructions() ([]byte, error) {
	for {
		switch opcode := f.runSimpleInstructions(); opcode {
		case vm.STOP:
			return nil, nil
		case vm.RETURN, vm.REVERT:
			output, isPaid := f.popMemoryRange()
			if !isPaid {
				return nil, errExceptionalHalt
			} else if opcode == vm.REVERT {
				return output, vm.ErrExecutionReverted
			}
			return output, nil
		default:
			if !f.executeInstruction(opcode) {
				return nil, errExceptionalHalt
			} else if opcode == vm.SELFDESTRUCT || f.evm.Cancelled() {
				return nil, nil
			}
		}
	}
}

// executeInstruction completes an instruction that runSimpleInstructions returned.
func (f *frame) executeInstruction(opcode vm.OpCode) bool {
	switch opcode {
	case vm.MUL, vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.ADDMOD, vm.MULMOD, vm.EXP, vm.SIGNEXTEND, vm.SLT, vm.SGT, vm.BYTE, vm.SHL, vm.SHR, vm.SAR:
		return f.executeArithmetic(opcode)
	case vm.CLZ:
		f.peekWord().SetUint64(uint64(8*wordBytes - f.peekWord().BitLen()))
	case vm.KECCAK256:
		return f.hashMemory()
	case vm.CALLDATALOAD:
		var word [wordBytes]byte
		copyPadded(word[:], f.input, f.peekWord())
		loadWord(f.peekWord(), &word)
	case vm.CALLDATACOPY, vm.CODECOPY, vm.RETURNDATACOPY, vm.MCOPY:
		return f.copyToMemory(opcode)
	case vm.MLOAD, vm.MSTORE, vm.MSTORE8:
		return f.accessMemory(opcode)
	case vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH:
		return f.readAccount(opcode)
	case vm.EXTCODECOPY:
		return f.copyAccountCode()
	case vm.SLOAD:
		return f.loadSlot()
	case vm.SSTORE:
		return !f.isStatic && f.storeSlot()
	case vm.TLOAD:
		f.peekWord().SetBytes32(f.state.GetTransientState(f.address, f.peekWord().Bytes32()).Bytes())
	case vm.TSTORE:
		if f.isStatic {
			return false
		}
		f.state.SetTransientState(f.address, f.popWord().Bytes32(), f.popWord().Bytes32())
	case vm.LOG0, vm.LOG1, vm.LOG2, vm.LOG3, vm.LOG4:
		return f.emitLog(uint64(opcode - vm.LOG0))
	case vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL:
		return f.callAccount(opcode)
	case vm.CREATE, vm.CREATE2:
		return !f.isStatic && f.createContract(opcode)
	case vm.SELFDESTRUCT:
		return !f.isStatic && f.destroyContract()
	default:
		if !opcode.IsPush() {
			return f.readEnvironment(opcode)
		}
		f.pushImmediate(uint(opcode - vm.PUSH0))
	}
	return true
}

// pushImmediate ignores an immediate that the end of the code truncates, because no instruction can follow it.
func (f *frame) pushImmediate(byteCount uint) {
	if f.programCounter += byteCount; f.programCounter <= uint(len(f.code)) {
		f.pushWord().SetBytes(f.code[f.programCounter-byteCount : f.programCounter])
	}
}

func (f *frame) chargeGas(gas uint64) bool {
	if f.gas < gas {
		return false
	}
	f.gas -= gas
	return true
}

// popWord returns a word that is valid until the next pushWord.
func (f *frame) popWord() *uint256.Int {
	f.height--
	return &f.stack[f.height]
}

func (f *frame) peekWord() *uint256.Int { return &f.stack[f.height-1] }

// pushWord returns the new top of the stack, which the caller must set.
func (f *frame) pushWord() *uint256.Int {
	f.height++
	return f.peekWord()
}
