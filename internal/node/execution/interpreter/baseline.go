package interpreter

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// runUntilJump interprets the code from f.programCounter, and returns nil after a jump.
func (f *frame) runUntilJump() error {
	for {
		initialGas := f.gas
		opcode, err := f.runSimpleInstructions()
		f.translator.addCredit(initialGas - f.gas)
		switch simpleCase := shapes[opcode].simpleCase; {
		case err != nil:
		case simpleCase == casePush:
			f.programCounter += f.program.loadImmediate(f.pushWord(), opcode, f.programCounter)
		case simpleCase == caseJump || simpleCase == caseJumpi:
			target := f.popWord()
			if simpleCase == caseJumpi {
				f.popWord()
			}
			f.programCounter = uint(target[0])
			return f.checkJump(target)
		default:
			err = f.executeInstruction(opcode)
		}
		if err != nil {
			return err
		}
	}
}

func (f *frame) checkJump(target *uint256.Int) error {
	if !f.program.isJumpTarget(target) {
		return vm.ErrInvalidJump
	}
	if f.Meter.IsCanceled() {
		return errCanceled
	}
	return nil
}

// runSimpleInstructions runs instructions that need no function call, so that its variables stay in registers. It returns
// the first other opcode, after checking the stack, charging its constant gas and advancing the program counter.
func (f *frame) runSimpleInstructions() (vm.OpCode, error) {
	code, prices := f.program.code, f.prices
	programCounter, height, gas := f.programCounter, f.height, f.gas
	for {
		opcode := vm.STOP
		if programCounter < uint(len(code)) {
			opcode = vm.OpCode(code[programCounter])
		}
		shape, price := &shapes[opcode], &prices[opcode]
		if height-uint(shape.minHeight) > uint(shape.heightRange) {
			return opcode, stackError{opcode, uint16(height)}
		}
		if gas < uint64(price.Gas) {
			return opcode, vm.ErrOutOfGas
		}
		programCounter, gas = programCounter+1, gas-uint64(price.Gas)
		f.discount += uint64(price.Discount)
		switch shape.simpleCase {
		case caseJumpdest:
			continue
		case casePop:
			height--
			continue
		case casePush0:
			setUint(f.getWord(height), 0)
			height++
			continue
		case casePush1:
			if programCounter < uint(len(code)) { // Otherwise no instruction follows, and the value does not matter.
				setUint(f.getWord(height), uint64(code[programCounter]))
			}
			programCounter, height = programCounter+1, height+1
			continue
		case casePush2:
			if programCounter+1 < uint(len(code)) {
				setUint(f.getWord(height), uint64(code[programCounter])<<8|uint64(code[programCounter+1]))
			}
			programCounter, height = programCounter+2, height+1
			continue
		case casePush: // Masking the word that ends with the operand needs no branch on its length.
			byteCount := uint(opcode - vm.PUSH0)
			if end := programCounter + byteCount; end >= wordBytes && end <= uint(len(code)) {
				top := f.getWord(height)
				loadWord(top, (*[wordBytes]byte)(code[end-wordBytes:]))
				top.And(top, &immediateMasks[byteCount])
				programCounter, height = end, height+1
				continue
			}
		case caseProgramCounter:
			setUint(f.getWord(height), uint64(programCounter-1))
			height++
			continue
		case caseDup:
			copyWord(f.getWord(height), f.getWord(height-uint(shape.minHeight)))
			height++
			continue
		case caseSwap:
			swapWords(f.getWord(height-1), f.getWord(height-uint(shape.minHeight)))
			continue
		case caseJumpi:
			if f.getWord(height - 2).IsZero() {
				height -= 2
				continue
			}
		case caseIszero:
			top := f.getWord(height - 1)
			setBool(top, top.IsZero())
			continue
		case caseNot:
			top := f.getWord(height - 1)
			top.Not(top)
			continue
		case caseMload:
			if top := f.getWord(height - 1); containsWord(f.memory, top) {
				loadWord(top, getWordBytes(f.memory, top))
				continue
			}
		case caseMstore:
			if top := f.getWord(height - 1); containsWord(f.memory, top) {
				storeWord(getWordBytes(f.memory, top), f.getWord(height-2))
				height -= 2
				continue
			}
		case caseAdd:
			height--
			f.getWord(height-1).Add(f.getWord(height), f.getWord(height-1))
			continue
		case caseSub:
			height--
			f.getWord(height-1).Sub(f.getWord(height), f.getWord(height-1))
			continue
		case caseAnd:
			height--
			f.getWord(height-1).And(f.getWord(height), f.getWord(height-1))
			continue
		case caseOr:
			height--
			f.getWord(height-1).Or(f.getWord(height), f.getWord(height-1))
			continue
		case caseXor:
			height--
			f.getWord(height-1).Xor(f.getWord(height), f.getWord(height-1))
			continue
		case caseLt:
			height--
			setBool(f.getWord(height-1), f.getWord(height).Lt(f.getWord(height-1)))
			continue
		case caseGt:
			height--
			setBool(f.getWord(height-1), f.getWord(height-1).Lt(f.getWord(height)))
			continue
		case caseEq:
			height--
			setBool(f.getWord(height-1), areEqual(f.getWord(height), f.getWord(height-1)))
			continue
		}
		f.programCounter, f.height, f.gas = programCounter, height, gas
		return opcode, nil
	}
}

// getWord returns the word at an index below stackLimit, without a bounds check.
func (f *frame) getWord(index uint) *uint256.Int { return &f.stack[index%stackLimit] }
