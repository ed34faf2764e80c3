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

// runSimpleInstructions runs instructions that need neither the meter nor the state, with its variables in registers. It returns
// the first other opcode, after checking the stack, charging its constant gas and advancing the program counter.
func (f *frame) runSimpleInstructions() (vm.OpCode, error) {
	code, table := f.program.paddedCode, &f.instructions
	nextOffset, height, budget := f.programCounter, f.height, newCostLimit(f.gas)
	for next := table.instructions[code.getOpcode(nextOffset)]; ; {
		current := next
		if height-current.getMinHeight() > current.getHeightRange() {
			return current.getOpcode(), stackError{current.getOpcode(), uint16(height)}
		}
		if budget -= table.costs[current.getOpcode()]; budget < 0 {
			return current.getOpcode(), vm.ErrOutOfGas
		}
		// These loads overlap the recovery from a mispredicted dispatch, which then delays the next dispatch less.
		nextOffset += current.getLength()
		next = table.instructions[code.getOpcode(nextOffset)]
		switch current.getCase() {
		case caseJumpdest:
			continue
		case casePop:
			height--
			continue
		case casePush: // Masking the word that ends with the operand needs no branch on its length.
			top := f.getWord(height)
			loadWord(top, code.getWordBefore(nextOffset))
			top.And(top, &immediateMasks[current.getLength()-1])
			height++
			continue
		case caseProgramCounter:
			setUint(f.getWord(height), uint64(nextOffset-1))
			height++
			continue
		case caseEnvironment:
			f.readEnvironment(current.getOpcode(), f.getWord(height))
			height++
			continue
		case caseDup:
			copyWord(f.getWord(height), f.getWord(height-current.getMinHeight()))
			height++
			continue
		case caseSwap:
			swapWords(f.getWord(height-1), f.getWord(height-current.getMinHeight()))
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
		used := newCostLimit(f.gas) - budget
		f.programCounter, f.height, f.gas, f.discount = nextOffset, height, f.gas-used.getGas(), f.discount+used.getDiscount()
		return current.getOpcode(), nil
	}
}

// getWord returns the word at an index below stackLimit, without a bounds check.
func (f *frame) getWord(index uint) *uint256.Int { return &f.stack[index%stackLimit] }
