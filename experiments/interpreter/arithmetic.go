package interpreter

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

func (f *frame) executeArithmetic(opcode vm.OpCode) bool {
	first, second := f.popWord(), f.peekWord()
	switch opcode {
	case vm.MUL:
		second.Mul(first, second)
	case vm.DIV:
		second.Div(first, second)
	case vm.SDIV:
		second.SDiv(first, second)
	case vm.MOD:
		second.Mod(first, second)
	case vm.SMOD:
		second.SMod(first, second)
	case vm.ADDMOD:
		f.popWord()
		f.peekWord().AddMod(first, second, f.peekWord())
	case vm.MULMOD:
		f.popWord()
		f.peekWord().MulMod(first, second, f.peekWord())
	case vm.EXP:
		if !f.chargeGas(uint64(second.ByteLen()) * params.ExpByteEIP158) {
			return false
		}
		second.Exp(first, second)
	case vm.SIGNEXTEND:
		second.ExtendSign(second, first)
	case vm.SLT:
		setBool(second, first.Slt(second))
	case vm.SGT:
		setBool(second, first.Sgt(second))
	case vm.BYTE:
		second.Byte(first)
	case vm.SHL:
		second.Lsh(second, limitShift(first))
	case vm.SHR:
		second.Rsh(second, limitShift(first))
	case vm.SAR:
		second.SRsh(second, limitShift(first))
	default:
		return false
	}
	return true
}

func limitShift(bitCount *uint256.Int) uint {
	if bitCount.LtUint64(8 * wordBytes) {
		return uint(bitCount[0])
	}
	return 8 * wordBytes
}
