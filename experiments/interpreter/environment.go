package interpreter

import "github.com/ethereum/go-ethereum/core/vm"

// blockHashWindow is the number of ancestors that BLOCKHASH serves.
const blockHashWindow = 256

// readEnvironment executes an instruction that reads the call, the transaction or the block. It returns false for any other opcode.
func (f *frame) readEnvironment(opcode vm.OpCode) bool {
	switch block := &f.evm.Context; opcode {
	case vm.ADDRESS:
		f.pushWord().SetBytes20(f.address[:])
	case vm.CALLER:
		f.pushWord().SetBytes20(f.caller[:])
	case vm.CALLVALUE:
		f.pushWord().Set(&f.value)
	case vm.CALLDATASIZE:
		f.pushWord().SetUint64(uint64(len(f.input)))
	case vm.CODESIZE:
		f.pushWord().SetUint64(uint64(len(f.code)))
	case vm.RETURNDATASIZE:
		f.pushWord().SetUint64(uint64(len(f.returnData)))
	case vm.PC:
		f.pushWord().SetUint64(uint64(f.programCounter - 1))
	case vm.MSIZE:
		f.pushWord().SetUint64(uint64(len(f.memory)))
	case vm.GAS:
		f.pushWord().SetUint64(f.gas)
	case vm.SELFBALANCE:
		f.pushWord().Set(f.state.GetBalance(f.address))
	case vm.ORIGIN:
		f.pushWord().SetBytes20(f.evm.Origin[:])
	case vm.GASPRICE:
		f.pushWord().Set(f.evm.GasPrice)
	case vm.BLOBHASH: // No transaction has blobs.
		f.peekWord().Clear()
	case vm.CHAINID:
		f.pushWord().SetFromBig(f.evm.ChainConfig().ChainID)
	case vm.COINBASE:
		f.pushWord().SetBytes20(block.Coinbase[:])
	case vm.TIMESTAMP:
		f.pushWord().SetUint64(block.Time)
	case vm.NUMBER:
		f.pushWord().SetFromBig(block.BlockNumber)
	case vm.PREVRANDAO:
		f.pushWord().SetBytes32(block.Random[:])
	case vm.GASLIMIT:
		f.pushWord().SetUint64(block.GasLimit)
	case vm.BASEFEE:
		f.pushWord().SetFromBig(block.BaseFee)
	case vm.BLOBBASEFEE:
		f.pushWord().SetFromBig(block.BlobBaseFee)
	case vm.BLOCKHASH:
		if number, current := f.peekWord(), block.BlockNumber.Uint64(); number.LtUint64(current) && current-number[0] <= blockHashWindow {
			number.SetBytes32(block.GetHash(number[0]).Bytes())
		} else {
			number.Clear()
		}
	default:
		return false
	}
	return true
}
