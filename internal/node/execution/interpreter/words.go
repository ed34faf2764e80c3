package interpreter

import (
	"encoding/binary"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

const (
	wordBytes = 32
	wordBits  = 8 * wordBytes
)

// copyWord moves 8 bytes at a time. A wider load of a word that was just computed would stall until the stores complete.
func copyWord(destination, source *uint256.Int) {
	destination[0], destination[1], destination[2], destination[3] = source[0], source[1], source[2], source[3]
}

func swapWords(first, second *uint256.Int) {
	first[0], second[0] = second[0], first[0]
	first[1], second[1] = second[1], first[1]
	first[2], second[2] = second[2], first[2]
	first[3], second[3] = second[3], first[3]
}

func setUint(word *uint256.Int, value uint64) { word[0], word[1], word[2], word[3] = value, 0, 0, 0 }

func setBool(word *uint256.Int, isTrue bool) {
	var value uint64
	if isTrue {
		value = 1
	}
	setUint(word, value)
}

func areEqual(first, second *uint256.Int) bool {
	return (first[0]^second[0])|(first[1]^second[1])|(first[2]^second[2])|(first[3]^second[3]) == 0
}

func loadWord(word *uint256.Int, source *[wordBytes]byte) {
	word[3], word[2] = binary.BigEndian.Uint64(source[0:]), binary.BigEndian.Uint64(source[8:])
	word[1], word[0] = binary.BigEndian.Uint64(source[16:]), binary.BigEndian.Uint64(source[24:])
}

func storeWord(destination *[wordBytes]byte, word *uint256.Int) {
	binary.BigEndian.PutUint64(destination[0:], word[3])
	binary.BigEndian.PutUint64(destination[8:], word[2])
	binary.BigEndian.PutUint64(destination[16:], word[1])
	binary.BigEndian.PutUint64(destination[24:], word[0])
}

// containsWord reports whether data has wordBytes bytes at offset.
func containsWord(data []byte, offset *uint256.Int) bool {
	return offset[0]>>63|offset[1]|offset[2]|offset[3] == 0 && offset[0]+wordBytes <= uint64(len(data))
}

// getWordBytes requires containsWord.
func getWordBytes(data []byte, offset *uint256.Int) *[wordBytes]byte {
	return (*[wordBytes]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(data)), offset[0]))
}

func convertToAddress(word *uint256.Int) common.Address { return word.Bytes20() }

func limitShift(shift *uint256.Int) uint {
	if shift.LtUint64(wordBits) {
		return uint(shift[0])
	}
	return wordBits
}

// computeArithmetic implements classUnary, which ignores second, and classBinary. first is the top of the stack.
// result may alias second, or first for classUnary.
func computeArithmetic(opcode vm.OpCode, result, first, second *uint256.Int) {
	switch opcode {
	case vm.ADD:
		result.Add(first, second)
	case vm.MUL:
		result.Mul(first, second)
	case vm.SUB:
		result.Sub(first, second)
	case vm.DIV:
		result.Div(first, second)
	case vm.SDIV:
		result.SDiv(first, second)
	case vm.MOD:
		result.Mod(first, second)
	case vm.SMOD:
		result.SMod(first, second)
	case vm.SIGNEXTEND:
		result.ExtendSign(second, first)
	case vm.LT:
		setBool(result, first.Lt(second))
	case vm.GT:
		setBool(result, first.Gt(second))
	case vm.SLT:
		setBool(result, first.Slt(second))
	case vm.SGT:
		setBool(result, first.Sgt(second))
	case vm.EQ:
		setBool(result, areEqual(first, second))
	case vm.ISZERO:
		setBool(result, first.IsZero())
	case vm.AND:
		result.And(first, second)
	case vm.OR:
		result.Or(first, second)
	case vm.XOR:
		result.Xor(first, second)
	case vm.NOT:
		result.Not(first)
	case vm.BYTE:
		copyWord(result, second)
		result.Byte(first)
	case vm.SHL:
		result.Lsh(second, limitShift(first))
	case vm.SHR:
		result.Rsh(second, limitShift(first))
	case vm.SAR:
		result.SRsh(second, min(limitShift(first), wordBits-1))
	case vm.CLZ:
		setUint(result, uint64(wordBits-first.BitLen()))
	case vm.BLOBHASH: // No transaction has blobs.
		setUint(result, 0)
	}
}

func (f *frame) computeModular(opcode vm.OpCode) {
	if first, second, modulus := f.popWord(), f.popWord(), f.peekWord(); opcode == vm.ADDMOD {
		modulus.AddMod(first, second, modulus)
	} else {
		modulus.MulMod(first, second, modulus)
	}
}

func (f *frame) computePower() error {
	base, exponent := f.popWord(), f.peekWord()
	if !f.chargeGas(uint64(exponent.ByteLen()) * params.ExpByteEIP158) {
		return vm.ErrOutOfGas
	}
	exponent.Exp(base, exponent)
	return nil
}
