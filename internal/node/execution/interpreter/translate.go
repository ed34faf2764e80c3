package interpreter

import (
	"slices"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/meter"
)

const (
	// A trace ends at the first JUMPDEST after preferredTraceInstructions, so that traces share their successors.
	preferredTraceInstructions = 256
	maxTraceInstructions       = 384
	// maxTraceDepth bounds the words that a trace reads below its entry height, and maxTraceSteps the work of its translation.
	maxTraceDepth = 128
	maxTraceSteps = 4096
	// maxInstructionDepth is that of SWAP16.
	maxInstructionDepth = 17
	// entryIndex is the index in translator.stack of the entry height.
	entryIndex = maxTraceDepth + maxInstructionDepth

	// temporaryCount allows one result for each instruction, and discardedWord.
	temporaryCount = maxTraceInstructions + 1
	// discardedWord receives the result of an instruction that has none, and breaks a cycle of moves.
	discardedWord = operand(0)

	// A step of the translator is one instruction, or one stack word at an exit. It must be paid for by translationGasPerStep
	// of simple instructions in the baseline tier, so that translation adds a small fraction to the time of any code.
	translationGasPerStep = 400
	// minTraceSteps covers the allocations of a trace, and tableEntriesPerStep that of program.traces.
	minTraceSteps       = 16
	tableEntriesPerStep = 16
	// maxCreditGas bounds a burst of translations.
	maxCreditGas = maxTraceSteps * translationGasPerStep
)

// translator builds one trace at a time, by running the code on a stack of operands. The zero value is ready.
type translator struct {
	// creditGas must not be negative when a translation starts.
	creditGas int64

	// draft has the buffers of the trace, with its dead operations and unused constants.
	draft  trace
	code   *program
	prices *meter.OpcodePrices
	// stack is valid from lowestIndex to below topIndex.
	stack                 [entryIndex + maxTraceInstructions]operand
	lowestIndex, topIndex int
	// pendingGas and pendingDiscount are not yet in a checkpoint.
	pendingGas, pendingDiscount uint32
	// producers has the operation that sets each temporary.
	producers []operation
	stepCount int
	// readerCounts and isPending belong to appendMoves. They are zero between its calls.
	readerCounts [entryIndex + maxTraceInstructions]uint16
	isPending    [entryIndex + maxTraceInstructions]bool
}

func (t *translator) addCredit(gas uint64) { t.creditGas = min(t.creditGas+int64(gas), maxCreditGas) }

// translateTrace returns the trace of code that starts at entryOffset, and the number of steps that it took.
func (t *translator) translateTrace(code *program, prices *meter.OpcodePrices, entryOffset uint) (*trace, int) {
	draft := &t.draft
	*draft = trace{
		operations: draft.operations[:0], checkpoints: draft.checkpoints[:0], constants: draft.constants[:0],
		operands: draft.operands[:0], unchargedGas: draft.unchargedGas[:0],
	}
	t.code, t.prices, t.lowestIndex, t.topIndex, t.pendingGas, t.pendingDiscount = code, prices, entryIndex, entryIndex, 0, 0
	t.producers, t.stepCount = append(t.producers[:0], operation{kind: kindGeneral}), minTraceSteps
	for instructionCount, offset, isOpen := 0, entryOffset, true; isOpen; instructionCount++ {
		opcode := vm.STOP
		if offset < uint(len(code.code)) {
			opcode = vm.OpCode(code.code[offset])
		}
		isLoop := instructionCount > 0 && offset == entryOffset
		isLong := instructionCount == maxTraceInstructions || instructionCount >= preferredTraceInstructions && opcode == vm.JUMPDEST
		if isLoop || isLong || entryIndex-t.lowestIndex > maxTraceDepth || t.stepCount > maxTraceSteps {
			t.emitExit(operation{kind: kindExit}, int32(min(offset, uint(len(code.code)))), discardedWord)
			break
		}
		offset, isOpen = t.translateInstruction(opcode, offset+1)
	}
	t.code = nil
	return t.finishTrace(), t.stepCount
}

// translateInstruction takes the offset after opcode, and returns that of the next instruction of the trace, if there is one.
func (t *translator) translateInstruction(opcode vm.OpCode, offset uint) (nextOffset uint, isOpen bool) {
	shape, price := &shapes[opcode], &t.prices[opcode]
	t.stepCount++
	t.pendingGas, t.pendingDiscount = t.pendingGas+uint32(price.Gas), t.pendingDiscount+uint32(price.Discount)
	t.draft.constantGas += uint32(price.Gas)
	deepestIndex := t.topIndex - int(shape.minHeight)
	for ; t.lowestIndex > deepestIndex; t.lowestIndex-- {
		t.stack[t.lowestIndex-1] = getStackOperand(t.lowestIndex - 1)
	}
	switch shape.simpleCase {
	case caseJumpdest:
	case casePop:
		t.popOperand()
	case casePush:
		offset += t.code.loadImmediate(t.pushConstant(), opcode, offset)
	case caseProgramCounter:
		setUint(t.pushConstant(), uint64(offset-1))
	case caseDup:
		t.pushOperand(t.stack[deepestIndex])
	case caseSwap:
		t.stack[t.topIndex-1], t.stack[deepestIndex] = t.stack[deepestIndex], t.stack[t.topIndex-1]
	case caseJump:
		return t.translateJump(t.popOperand())
	case caseJumpi:
		return t.translateBranch(t.popOperand(), t.popOperand(), offset)
	case caseMload:
		t.emitWithResult(operation{kind: kindMload, first: t.popOperand()})
	case caseMstore:
		t.emitOperation(operation{kind: kindMstore, first: t.popOperand(), second: t.popOperand()})
	default:
		t.translateClass(opcode)
		return offset, !shape.class.endsFrame()
	}
	return offset, true
}

func (t *translator) translateClass(opcode vm.OpCode) {
	switch shape := &shapes[opcode]; {
	case t.prices[opcode].Surcharge > 0:
		t.emitGeneral(opcode)
	case shape.class == classUnary:
		first := t.popOperand()
		t.emitArithmetic(opcode, first, first)
	case shape.class == classBinary:
		t.emitArithmetic(opcode, t.popOperand(), t.popOperand())
	case shape.class == classEnvironment:
		t.emitWithResult(operation{kind: kindEnvironment, opcode: opcode})
	case shape.class == classCallDataLoad:
		t.emitWithResult(operation{kind: kindCallDataLoad, first: t.popOperand()})
	default:
		t.emitGeneral(opcode)
	}
}

func getStackOperand(index int) operand { return newOperand(spaceStack, index-entryIndex) }

func (t *translator) popOperand() operand {
	t.topIndex--
	return t.stack[t.topIndex]
}

func (t *translator) pushOperand(word operand) {
	t.stack[t.topIndex] = word
	t.topIndex++
	t.draft.maxGrowth = uint16(max(int(t.draft.maxGrowth), t.topIndex-entryIndex))
}

// pushConstant returns the new constant, which the caller must set.
func (t *translator) pushConstant() *uint256.Int {
	t.pushOperand(newOperand(spaceConstant, len(t.draft.constants)))
	t.draft.constants = append(t.draft.constants, uint256.Int{})
	return &t.draft.constants[len(t.draft.constants)-1]
}

// getConstant returns nil unless word is a constant.
func (t *translator) getConstant(word operand) *uint256.Int {
	if word.getSpace() != spaceConstant {
		return nil
	}
	return &t.draft.constants[word.getIndex()]
}

func (t *translator) pushTemporary(producer operation) operand {
	temporary := newOperand(spaceTemporary, len(t.producers))
	t.producers = append(t.producers, producer)
	t.pushOperand(temporary)
	return temporary
}

func (t *translator) emitOperation(emitted operation) {
	t.draft.operations, t.draft.unchargedGas = append(t.draft.operations, emitted), append(t.draft.unchargedGas, t.pendingGas)
}

func (t *translator) emitWithResult(emitted operation) {
	emitted.result = t.pushTemporary(emitted)
	t.emitOperation(emitted)
}

// emitCheckpoint emits an operation whose checkpoint has the operands of the draft from firstOperandIndex on.
func (t *translator) emitCheckpoint(emitted operation, firstOperandIndex int, word operand) *checkpoint {
	emitted.result = operand(len(t.draft.checkpoints))
	t.emitOperation(emitted)
	t.draft.checkpoints = append(t.draft.checkpoints, checkpoint{gas: t.pendingGas, discount: t.pendingDiscount, operands: t.draft.operands[firstOperandIndex:], word: word})
	return &t.draft.checkpoints[emitted.result]
}

func (t *translator) emitGeneral(opcode vm.OpCode) {
	shape, emitted, result := &shapes[opcode], operation{kind: kindGeneral, opcode: opcode}, discardedWord
	firstOperandIndex := len(t.draft.operands)
	switch {
	case shape.class == classSlotLoad:
		emitted.kind, emitted.first = kindSlotLoad, t.popOperand()
	case shape.class == classGas && t.prices[opcode].Surcharge == 0:
		emitted.kind = kindGas
	default:
		t.topIndex -= int(shape.minHeight)
		t.draft.operands = append(t.draft.operands, t.stack[t.topIndex:][:shape.minHeight]...)
	}
	if shape.hasResult {
		result = t.pushTemporary(emitted)
	}
	t.emitCheckpoint(emitted, firstOperandIndex, result)
	t.pendingGas, t.pendingDiscount = 0, 0
}

var kindByOpcode = map[vm.OpCode]operationKind{
	vm.ADD: kindAdd, vm.SUB: kindSub, vm.MUL: kindMul, vm.AND: kindAnd, vm.OR: kindOr, vm.XOR: kindXor, vm.NOT: kindNot,
	vm.LT: kindLt, vm.EQ: kindEq, vm.ISZERO: kindIszero, vm.SHL: kindShl, vm.SHR: kindShr,
}

func (t *translator) emitArithmetic(opcode vm.OpCode, first, second operand) {
	if firstValue, secondValue := t.getConstant(first), t.getConstant(second); firstValue != nil && secondValue != nil {
		computeArithmetic(opcode, t.pushConstant(), firstValue, secondValue)
		return
	}
	if opcode == vm.GT {
		opcode, first, second = vm.LT, second, first
	}
	kind, hasKind := kindByOpcode[opcode]
	if !hasKind {
		kind = kindArithmetic
	}
	t.emitWithResult(operation{kind: kind, opcode: opcode, first: first, second: second})
}

// getStaticTarget returns dynamicTarget unless target is a constant offset of a JUMPDEST.
func (t *translator) getStaticTarget(target operand) int32 {
	if value := t.getConstant(target); value != nil && t.code.isJumpTarget(value) {
		return int32(value[0])
	}
	return dynamicTarget
}

func (t *translator) translateJump(target operand) (nextOffset uint, isOpen bool) {
	if offset := t.getStaticTarget(target); offset != dynamicTarget {
		return uint(offset), true
	}
	t.emitExit(operation{kind: kindExit}, dynamicTarget, target)
	return 0, false
}

var exitKindByComparison = map[operationKind]operationKind{kindIszero: kindExitIfZero, kindLt: kindExitIfLess, kindEq: kindExitIfEqual}

// translateBranch merges the comparison that computes condition into the exit.
func (t *translator) translateBranch(target, condition operand, offset uint) (nextOffset uint, isOpen bool) {
	if value := t.getConstant(condition); value != nil {
		if value.IsZero() {
			return offset, true
		}
		return t.translateJump(target)
	}
	exit, isNegated := operation{kind: kindExitIfZero, first: condition}, true
	for exit.kind == kindExitIfZero && exit.first.getSpace() == spaceTemporary {
		producer := t.producers[exit.first.getIndex()]
		kind, isComparison := exitKindByComparison[producer.kind]
		if !isComparison {
			break
		}
		// The result of a comparison is zero if the comparison is false.
		exit, isNegated = operation{kind: kind, first: producer.first, second: producer.second}, !isNegated
		t.stepCount++
	}
	if isNegated {
		exit.kind++
	}
	t.emitExit(exit, t.getStaticTarget(target), target)
	return offset, true
}

func (t *translator) emitExit(exit operation, staticTarget int32, target operand) {
	if staticTarget != dynamicTarget {
		target = discardedWord
	}
	firstOperandIndex := len(t.draft.operands)
	t.appendMoves()
	details := t.emitCheckpoint(exit, firstOperandIndex, target)
	details.heightChange, details.staticTarget = int16(t.topIndex-entryIndex), staticTarget
}

// appendMoves adds the moves that store t.stack, in an order in which no word is overwritten before it is read. It takes linear time.
func (t *translator) appendMoves() {
	t.stepCount += t.topIndex - t.lowestIndex
	for index := t.lowestIndex; index < t.topIndex; index++ {
		source := t.stack[index]
		if t.isPending[index] = source != getStackOperand(index); t.isPending[index] && source.getSpace() == spaceStack {
			t.readerCounts[entryIndex+source.getIndex()]++
		}
	}
	for index := t.lowestIndex; index < t.topIndex; index++ {
		t.appendMoveChain(index, discardedWord)
	}
	// Only cycles remain.
	for index := t.lowestIndex; index < t.topIndex; index++ {
		if t.isPending[index] {
			t.draft.operands = append(t.draft.operands, discardedWord, getStackOperand(index))
			t.readerCounts[index] = 0
			t.appendMoveChain(index, getStackOperand(index))
		}
	}
}

// appendMoveChain adds the move to index if nothing else reads that word, and then the moves that this unblocks.
// discardedWord replaces savedSource.
func (t *translator) appendMoveChain(index int, savedSource operand) {
	for t.isPending[index] && t.readerCounts[index] == 0 {
		source := t.stack[index]
		if source == savedSource {
			source = discardedWord
		}
		t.draft.operands, t.isPending[index] = append(t.draft.operands, getStackOperand(index), source), false
		if source.getSpace() != spaceStack {
			return
		}
		index = entryIndex + source.getIndex()
		t.readerCounts[index]--
	}
}

// finishTrace copies the draft without its dead operations, and with each used constant once.
func (t *translator) finishTrace() *trace {
	draft := &t.draft
	finished := &trace{
		checkpoints: make([]checkpoint, len(draft.checkpoints)), operands: slices.Clone(draft.operands),
		minHeight: uint16(entryIndex - t.lowestIndex), maxGrowth: draft.maxGrowth, constantGas: draft.constantGas,
	}
	var isUsed [temporaryCount]bool
	constantByValue := make(map[uint256.Int]operand)
	useOperand := func(word *operand) {
		if value := t.getConstant(*word); value != nil {
			if *word = constantByValue[*value]; word.getSpace() != spaceConstant {
				*word = newOperand(spaceConstant, len(constantByValue))
				constantByValue[*value] = *word
			}
		} else if word.getSpace() == spaceTemporary {
			isUsed[word.getIndex()] = true
		}
	}
	operands := finished.operands
	for index := range draft.checkpoints {
		source, copied := &draft.checkpoints[index], &finished.checkpoints[index]
		copied.gas, copied.discount, copied.word, copied.heightChange, copied.staticTarget = source.gas, source.discount, source.word, source.heightChange, source.staticTarget
		copied.operands, operands = operands[:len(source.operands)], operands[len(source.operands):]
		useOperand(&copied.word)
	}
	for index := range finished.operands {
		useOperand(&finished.operands[index])
	}
	firstLiveIndex := len(draft.operations)
	for index, candidate := range slices.Backward(draft.operations) {
		if candidate.kind >= kindMload || isUsed[candidate.result.getIndex()] {
			useOperand(&candidate.first)
			useOperand(&candidate.second)
			firstLiveIndex--
			draft.operations[firstLiveIndex], draft.unchargedGas[firstLiveIndex] = candidate, draft.unchargedGas[index]
		}
	}
	finished.operations, finished.unchargedGas = slices.Clone(draft.operations[firstLiveIndex:]), slices.Clone(draft.unchargedGas[firstLiveIndex:])
	finished.constants = make([]uint256.Int, len(constantByValue))
	for value, word := range constantByValue {
		finished.constants[word.getIndex()] = value
	}
	return finished
}
