package interpreter

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// runSimpleInstructions runs stack, jump, memory and bitwise instructions, and returns the first other opcode with its
// requirement met and charged. It returns INVALID for an exceptional halt, and STOP if the EVM is canceled.
//
// Every call in the loop must be inlined: otherwise the compiler keeps the local variables in memory.
func (f *frame) runSimpleInstructions() vm.OpCode {
	code, counter, height, gas := f.code, f.programCounter, f.height, int64(f.gas)
	for counter < uint(len(code)) {
		opcode := vm.OpCode(code[counter])
		required := &requirements[opcode]
		if gas -= int64(required.constantGas); gas < 0 || height-uint(required.minHeight) > uint(required.heightRange) {
			return vm.INVALID
		}
		counter++
		switch required.loopCase {
		case caseJumpdest:
			continue
		case casePop:
			height--
			continue
		case casePush0:
			f.getWord(height).Clear()
			height++
			continue
		case casePush1:
			if counter < uint(len(code)) {
				f.getWord(height).SetUint64(uint64(code[counter]))
			}
			height, counter = height+1, counter+1
			continue
		case casePush2:
			if counter+1 < uint(len(code)) {
				f.getWord(height).SetUint64(uint64(code[counter])<<8 | uint64(code[counter+1]))
			}
			height, counter = height+1, counter+2
			continue
		case caseDup:
			copyWord(f.getWord(height), f.getWord(height-1-uint(opcode-vm.DUP1)))
			height++
			continue
		case caseSwap:
			swapWords(f.getWord(height-1), f.getWord(height-2-uint(opcode-vm.SWAP1)))
			continue
		case caseJumpi:
			if f.getWord(height - 2).IsZero() {
				height -= 2
				continue
			}
			fallthrough
		case caseJump:
			target := f.getWord(height - 1)
			if !f.targets.containsOffset(target) {
				return vm.INVALID
			} else if f.evm.Cancelled() {
				return vm.STOP
			}
			counter, height = uint(target[0]), height-uint(required.minHeight)
			continue
		case caseIszero:
			setBool(f.getWord(height-1), f.getWord(height-1).IsZero())
			continue
		case caseNot:
			f.getWord(height - 1).Not(f.getWord(height - 1))
			continue
		case caseMload:
			if offset := f.getWord(height - 1); f.hasMemoryWord(offset) {
				loadWord(offset, (*[wordBytes]byte)(f.memory[offset[0]:]))
				continue
			}
			return f.suspendLoop(opcode, counter, height, gas)
		case caseMstore:
			if offset := f.getWord(height - 1); f.hasMemoryWord(offset) {
				height -= 2
				storeWord((*[wordBytes]byte)(f.memory[offset[0]:]), f.getWord(height))
				continue
			}
			return f.suspendLoop(opcode, counter, height, gas)

		// The remaining cases replace two operands by one result.
		case caseAdd:
			f.getWord(height-2).Add(f.getWord(height-1), f.getWord(height-2))
		case caseSub:
			f.getWord(height-2).Sub(f.getWord(height-1), f.getWord(height-2))
		case caseAnd:
			f.getWord(height-2).And(f.getWord(height-1), f.getWord(height-2))
		case caseOr:
			f.getWord(height-2).Or(f.getWord(height-1), f.getWord(height-2))
		case caseXor:
			f.getWord(height-2).Xor(f.getWord(height-1), f.getWord(height-2))
		case caseLt:
			setBool(f.getWord(height-2), f.getWord(height-1).Lt(f.getWord(height-2)))
		case caseGt:
			setBool(f.getWord(height-2), f.getWord(height-2).Lt(f.getWord(height-1)))
		case caseEq:
			setBool(f.getWord(height-2), f.getWord(height-1).Eq(f.getWord(height-2)))
		default:
			return f.suspendLoop(opcode, counter, height, gas)
		}
		height--
	}
	return f.suspendLoop(vm.STOP, counter, height, gas)
}

func (f *frame) suspendLoop(opcode vm.OpCode, programCounter, height uint, gas int64) vm.OpCode {
	f.programCounter, f.height, f.gas = programCounter, height, uint64(gas)
	return opcode
}

// getWord requires an index below stackLimit. The remainder only removes the bounds check.
func (f *frame) getWord(index uint) *uint256.Int { return &f.stack[index%stackLimit] }

func setBool(word *uint256.Int, isTrue bool) {
	var value uint64
	if isTrue {
		value = 1
	}
	word.SetUint64(value)
}

// copyWord and swapWords move single limbs. An assignment would use wider loads, which stall after the store of a limb.
func copyWord(destination, source *uint256.Int) {
	destination[0] = source[0]
	destination[1] = source[1]
	destination[2] = source[2]
	destination[3] = source[3]
}

func swapWords(first, second *uint256.Int) {
	first[0], second[0] = second[0], first[0]
	first[1], second[1] = second[1], first[1]
	first[2], second[2] = second[2], first[2]
	first[3], second[3] = second[3], first[3]
}

// loadWord and storeWord convert from and to big-endian bytes. Unlike the methods of uint256.Int, they are inlined.
func loadWord(word *uint256.Int, source *[wordBytes]byte) {
	word[3] = binary.BigEndian.Uint64(source[0:])
	word[2] = binary.BigEndian.Uint64(source[8:])
	word[1] = binary.BigEndian.Uint64(source[16:])
	word[0] = binary.BigEndian.Uint64(source[24:])
}

func storeWord(destination *[wordBytes]byte, word *uint256.Int) {
	binary.BigEndian.PutUint64(destination[0:], word[3])
	binary.BigEndian.PutUint64(destination[8:], word[2])
	binary.BigEndian.PutUint64(destination[16:], word[1])
	binary.BigEndian.PutUint64(destination[24:], word[0])
}
