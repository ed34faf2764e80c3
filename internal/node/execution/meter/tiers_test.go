package meter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// bodyBytes leaves room for a loop in a contract of the largest size.
	bodyBytes = params.MaxCodeSize - 1000
	// workingHeight lets every DUP and SWAP run.
	workingHeight = 18
)

// pushOpaque pushes a value that the translator cannot treat as a constant.
func pushOpaque(code *program.Program, value any) *program.Program {
	return code.Push(value).Op(vm.CALLVALUE, vm.ADD)
}

// newTierLoops runs body on operands, of which the last is on top, as a contract and as initialization code, which is never translated.
func newTierLoops(name string, body []byte, operands ...any) []workload {
	code := program.New().Op(vm.PUSH0).Push(64).Op(vm.MSTORE)
	for _, operand := range operands {
		pushOpaque(code, operand)
	}
	loop := compileLoop(code.Append(body).Op(slices.Repeat([]vm.OpCode{vm.POP}, len(operands))...), loopReserveGas)
	creator := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CREATE)
	return []workload{{name: name + "/traces", code: loop}, {name: name + "/baseline", code: creator.Bytes(), input: loop}}
}

// drawSequence returns random steps, too many for a branch predictor to learn. It balances the stack with POP and DUP.
func drawSequence(steps ...[]vm.OpCode) []byte {
	random, code, excessHeight := rand.New(rand.NewPCG(1, 1)), program.New(), 0
	for code.Size() < bodyBytes {
		step := steps[random.IntN(len(steps))]
		if excessHeight < 0 {
			step = []vm.OpCode{vm.DUP1 + vm.OpCode(random.IntN(16))}
		} else if random.IntN(16) < excessHeight {
			step = []vm.OpCode{vm.POP}
		}
		for index := 0; index < len(step); index++ {
			inputCount, outputCount := countStackItems(step[index])
			if excessHeight += outputCount - inputCount; step[index].IsPush() {
				index += int(step[index] - vm.PUSH0)
			}
		}
		code.Op(step...)
	}
	return code.Op(slices.Repeat([]vm.OpCode{vm.POP}, max(0, excessHeight))...).Op(slices.Repeat([]vm.OpCode{vm.DUP1}, max(0, -excessHeight))...).Bytes()
}

func listSteps(opcodes ...vm.OpCode) (steps [][]vm.OpCode) {
	for _, opcode := range opcodes {
		steps = append(steps, []vm.OpCode{opcode})
		if opcode.IsPush() {
			steps[len(steps)-1] = append(steps[len(steps)-1], slices.Repeat([]vm.OpCode{1}, int(opcode-vm.PUSH0))...)
		}
	}
	return steps
}

// newScatteredEntryLoop jumps to pseudorandom copies of step, so that almost every trace is translated for one run.
// Each copy starts with a JUMPDEST, and leaves the trace at once if exitsEarly.
func newScatteredEntryLoop(name string, step *program.Program, exitsEarly bool) workload {
	const firstCopyOffset = 256
	code := program.New().Op(slices.Repeat([]vm.OpCode{vm.GAS}, 140)...)
	_, start := code.Jumpdest()
	entry := program.New().Op(vm.JUMPDEST)
	if exitsEarly {
		entry.Op(vm.ADDRESS).Push(start).Op(vm.JUMPI)
	}
	stride := entry.Append(step.Bytes()).Size()
	code.Push(loopReserveGas).Op(vm.GAS, vm.GT).Push(4).Op(vm.PC, vm.ADD, vm.JUMPI, vm.STOP, vm.JUMPDEST)
	code.Push(bodyBytes/stride).Op(vm.GAS, vm.DUP1, vm.MUL, vm.MOD).Push(stride).Op(vm.MUL).Push(firstCopyOffset).Op(vm.ADD, vm.JUMP)
	code.Append(make([]byte, firstCopyOffset-code.Size())).Append(bytes.Repeat(entry.Bytes(), bodyBytes/stride)).Push(start).Op(vm.JUMP)
	return workload{name: "translation/" + name, code: code.Bytes()}
}

// listTierWorkloads has the worst cases of each tier of the interpreter, and of its translator.
func listTierWorkloads() []workload {
	code, repeat := program.New, slices.Repeat[[]vm.OpCode]
	workloads := []workload{
		newScatteredEntryLoop("empty", code(), false),
		newScatteredEntryLoop("short", code().Op(vm.PC).Op(vm.POP).Push(140).Op(vm.JUMP), false),
		newScatteredEntryLoop("exits", code().Op(vm.SWAP16, vm.SWAP3, vm.SWAP9), true),
		newScatteredEntryLoop("deep exits", code().Op(repeat([]vm.OpCode{vm.PC}, 12)...), true),
		newScatteredEntryLoop("constants", code().Op(repeat([]vm.OpCode{vm.PC, vm.XOR}, 12)...), true),
		newScatteredEntryLoop("folded divisions", code().Push(largeOperand[:17]).Op(repeat([]vm.OpCode{vm.DUP1, vm.PC, vm.NOT, vm.MOD, vm.POP}, 10)...), true),
		newScatteredEntryLoop("checkpoints", code().Op(repeat([]vm.OpCode{vm.GAS, vm.POP}, 12)...), true),
	}
	stackSteps := listSteps(vm.JUMPDEST, vm.PUSH0, vm.PUSH1, vm.PUSH2, vm.DUP7, vm.SWAP1, vm.SWAP9, vm.POP)
	for name, steps := range map[string][][]vm.OpCode{
		"stack":      stackSteps,
		"arithmetic": listSteps(vm.ADD, vm.SUB, vm.AND, vm.OR, vm.XOR, vm.NOT, vm.LT, vm.GT, vm.EQ, vm.ISZERO, vm.DUP3, vm.SWAP5, vm.CALLVALUE),
		"unary":      listSteps(vm.NOT, vm.ISZERO, vm.SWAP1, vm.JUMPDEST),
		"shifts":     listSteps(vm.SHL, vm.SHR, vm.SAR, vm.SLT, vm.SGT, vm.BYTE, vm.MUL, vm.SIGNEXTEND, vm.CALLDATALOAD, vm.CALLVALUE),
		"pushes":     listSteps(vm.PUSH3, vm.PUSH4, vm.PUSH5, vm.PUSH8, vm.PUSH20, vm.PUSH32),
		"context":    listSteps(vm.ADDRESS, vm.CALLER, vm.CALLVALUE, vm.CALLDATASIZE, vm.RETURNDATASIZE, vm.NUMBER, vm.MSIZE, vm.GAS),
		"memory":     {{vm.PUSH0, vm.MLOAD}, {vm.PUSH1, 33, vm.MSTORE}, {vm.PUSH1, 7, vm.MSTORE8}, {vm.SWAP2}},
		"jumps": {
			{vm.PUSH1, 3, vm.PC, vm.ADD, vm.JUMP, vm.JUMPDEST},
			{vm.PUSH1, 3, vm.PC, vm.ADD, vm.JUMPI, vm.JUMPDEST},
			{vm.CALLVALUE, vm.PUSH1, 4, vm.PC, vm.ADD, vm.ADD, vm.JUMP, vm.JUMPDEST},
			{vm.CALLVALUE, vm.DUP1, vm.JUMPI},
			{vm.ISZERO},
		},
	} {
		workloads = append(workloads, newTierLoops("random/"+name, drawSequence(steps...), slices.Repeat([]any{largeOperand}, workingHeight)...)...)
	}
	for _, opcode := range []vm.OpCode{vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.ADDMOD, vm.MULMOD} {
		inputCount, _ := countStackItems(opcode)
		// MSTORE keeps the result from being dead code.
		step := code().Op(repeat([]vm.OpCode{vm.DUP1 + vm.OpCode(inputCount) - 1}, inputCount)...).Op(opcode, vm.PUSH0, vm.MSTORE)
		for _, divisorBytes := range []int{9, 17, 25} {
			operands := []any{largeOperand[:divisorBytes], append([]byte{0x81}, largestOperand[1:]...), largestOperand}
			workloads = append(workloads, newTierLoops(fmt.Sprintf("%s/%dB", opcode, divisorBytes), bytes.Repeat(step.Bytes(), 200), operands[:inputCount]...)...)
		}
	}
	slices.SortFunc(workloads, compareNames)
	return workloads
}
