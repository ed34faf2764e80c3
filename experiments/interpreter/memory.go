package interpreter

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// go-ethereum halts a call whose memory exceeds the first limit, and a copy whose memory exceeds the second, before it
// accesses the account. For a smaller size that the gas does not cover, it halts after the access.
const (
	maxRepresentableMemoryBytes = 1<<64 - wordBytes
	// maxPricedMemoryBytes is the largest size for which computeMemoryGas does not overflow.
	maxPricedMemoryBytes = (1<<32 - 1) * wordBytes
)

// exceedsLimit reports whether a range is not empty and ends above maxBytes.
func exceedsLimit(offset, size *uint256.Int, maxBytes uint64) bool {
	return !size.IsZero() && (size.GtUint64(maxBytes) || offset.GtUint64(maxBytes-size[0]))
}

func countWords(byteCount uint64) uint64 { return (byteCount + wordBytes - 1) / wordBytes }

func computeMemoryGas(wordCount uint64) uint64 {
	return wordCount*params.MemoryGas + wordCount*wordCount/params.QuadCoeffDiv
}

func (f *frame) hasMemoryWord(offset *uint256.Int) bool {
	return offset.LtUint64(uint64(len(f.memory))) && offset[0]+wordBytes <= uint64(len(f.memory))
}

// expandMemory charges for and allocates the memory up to the end of a range.
func (f *frame) expandMemory(offset, size *uint256.Int) bool {
	if size.IsZero() {
		return true
	}
	if exceedsLimit(offset, size, maxPricedMemoryBytes) {
		return false
	}
	oldCount, newCount := uint64(len(f.memory)/wordBytes), countWords(offset[0]+size[0])
	if newCount <= oldCount {
		return true
	}
	if !f.chargeGas(computeMemoryGas(newCount) - computeMemoryGas(oldCount)) {
		return false
	}
	f.memory = append(f.memory, make([]byte, (newCount-oldCount)*wordBytes)...)
	return true
}

// getMemoryRange follows expandMemory. The result is valid until the next expansion.
func (f *frame) getMemoryRange(offset, size *uint256.Int) []byte {
	if size.IsZero() {
		return nil
	}
	end := offset[0] + size[0]
	return f.memory[offset[0]:end:end]
}

func (f *frame) popMemoryRange() (content []byte, isPaid bool) {
	offset, size := f.popWord(), f.popWord()
	if !f.expandMemory(offset, size) {
		return nil, false
	}
	return f.getMemoryRange(offset, size), true
}

func (f *frame) accessMemory(opcode vm.OpCode) bool {
	offset, size := f.popWord(), uint256.Int{wordBytes}
	if opcode == vm.MSTORE8 {
		size.SetOne()
	}
	if !f.expandMemory(offset, &size) {
		return false
	}
	switch content := f.getMemoryRange(offset, &size); opcode {
	case vm.MLOAD:
		loadWord(f.pushWord(), (*[wordBytes]byte)(content))
	case vm.MSTORE:
		storeWord((*[wordBytes]byte)(content), f.popWord())
	default:
		content[0] = byte(f.popWord()[0])
	}
	return true
}

// popCopyOperands charges for a copy into memory.
func (f *frame) popCopyOperands() (destination []byte, sourceOffset *uint256.Int, isPaid bool) {
	offset, sourceOffset, size := f.popWord(), f.popWord(), f.popWord()
	if !f.expandMemory(offset, size) || !f.chargeGas(countWords(size[0])*params.CopyGas) {
		return nil, nil, false
	}
	return f.getMemoryRange(offset, size), sourceOffset, true
}

func (f *frame) copyToMemory(opcode vm.OpCode) bool {
	if opcode == vm.MCOPY && !f.expandMemory(f.getWord(f.height-2), f.getWord(f.height-3)) {
		return false
	}
	destination, sourceOffset, isPaid := f.popCopyOperands()
	if !isPaid {
		return false
	}
	var source []byte
	switch opcode {
	case vm.CALLDATACOPY:
		source = f.input
	case vm.CODECOPY:
		source = f.code
	case vm.MCOPY:
		source = f.memory
	default:
		if source = f.returnData; len(destination) > len(source) || sourceOffset.GtUint64(uint64(len(source)-len(destination))) {
			return false
		}
	}
	copyPadded(destination, source, sourceOffset)
	return true
}

// copyPadded fills destination from source at offset, and with zeros beyond the end of source.
func copyPadded(destination, source []byte, offset *uint256.Int) {
	if offset.LtUint64(uint64(len(source))) {
		destination = destination[copy(destination, source[offset[0]:]):]
	}
	clear(destination)
}

func (f *frame) hashMemory() bool {
	preimage, isPaid := f.popMemoryRange()
	if !isPaid || !f.chargeGas(countWords(uint64(len(preimage)))*params.Keccak256WordGas) {
		return false
	}
	hash := f.hashes.ComputeHash(preimage)
	f.state.AddPreimage(*hash, preimage)
	loadWord(f.pushWord(), (*[wordBytes]byte)(hash))
	return true
}
