package interpreter

import (
	"math"
	"unsafe"

	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/node/execution/meter"
)

// instruction is the part of a shape that the baseline tier needs, in one register. From the lowest bit:
//
//	| simple case, 8 | length in bytes, 8 | minimum height, 8 | opcode, 8 | height range, 32 |
type instruction uint64

func (i instruction) getCase() simpleCase  { return simpleCase(i) }
func (i instruction) getLength() uint      { return uint(uint8(i >> 8)) }
func (i instruction) getMinHeight() uint   { return uint(uint8(i >> 16)) }
func (i instruction) getOpcode() vm.OpCode { return vm.OpCode(i >> 24) }
func (i instruction) getHeightRange() uint { return uint(i >> 32) }

// packedCost has constant gas in its high half and a discount in its low half, so that one operation updates both. A run of
// simple instructions has no jump, so it overflows neither half in code below 8 MB.
type packedCost int64

// newCostLimit returns the highest cost that gas pays for.
func newCostLimit(gas uint64) packedCost {
	return packedCost(min(gas, math.MaxInt32))<<32 | math.MaxUint32
}

func (c packedCost) getGas() uint64      { return uint64(c >> 32) }
func (c packedCost) getDiscount() uint64 { return uint64(uint32(c)) }

// instructionTable is indexed by opcode.
type instructionTable struct {
	instructions [256]instruction
	costs        [256]packedCost
	prices       *meter.OpcodePrices
}

// setPrices rebuilds t unless it has prices.
func (t *instructionTable) setPrices(prices *meter.OpcodePrices) {
	if t.prices == prices {
		return
	}
	t.prices = prices
	for opcode, shape := range shapes {
		t.instructions[opcode] = instruction(shape.simpleCase) | instruction(shape.byteCount)<<8 | instruction(shape.minHeight)<<16 |
			instruction(opcode)<<24 | instruction(shape.heightRange)<<32
		t.costs[opcode] = packedCost(prices[opcode].Gas)<<32 | packedCost(prices[opcode].Discount)
	}
}

// paddingBytes zeros precede and follow a paddedCode. They cover the operand of a final PUSH32, the STOP that ends the code,
// and the opcode that is fetched ahead of that.
const paddingBytes = wordBytes + 2

// paddedCode points to the first byte of code whose instructions need no bounds check.
type paddedCode struct{ start unsafe.Pointer }

// copyWithPadding returns a copy of code, both as a slice and as a paddedCode.
func copyWithPadding(code []byte) ([]byte, paddedCode) {
	padded := make([]byte, len(code)+2*paddingBytes)[paddingBytes:]
	return padded[:copy(padded, code)], paddedCode{unsafe.Pointer(&padded[0])}
}

func (c paddedCode) getOpcode(offset uint) vm.OpCode {
	return *(*vm.OpCode)(unsafe.Add(c.start, offset))
}

func (c paddedCode) getWordBefore(offset uint) *[wordBytes]byte {
	return (*[wordBytes]byte)(unsafe.Add(c.start, int(offset)-wordBytes))
}
