package interpreter_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// requireEqualRunsAtLowerLimits also repeats c with gas limits that end it at random instructions.
func (h *harness) requireEqualRunsAtLowerLimits(t testing.TB, g generator, c *testCase, repeatCount int) {
	peakGas := max(h.requireEqualRuns(t, c).PeakGas, params.TxGas)
	for range repeatCount {
		c.message.GasLimit = params.TxGas + g.Uint64N(peakGas-params.TxGas+1)
		h.requireEqualRuns(t, c)
	}
}

func TestRandomMessagesMatchGoEthereum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	propertytest.Check(t, func(property *rapid.T) {
		seed := rapid.Uint64Min(1<<32).Draw(property, "seed")
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		defer func() {
			if t.Failed() {
				t.Logf("the generator's seed is %d", seed)
			}
		}()
		for range 10 {
			h.requireEqualRunsAtLowerLimits(t, g, g.generateCase(400_000, nil), 2)
		}
	})
}

func TestEveryOpcodeMatchesGoEthereumOnBoundaryOperands(t *testing.T) {
	t.Parallel()
	h, g := newHarness(t), generator{rand.New(rand.NewPCG(1, 0))}
	for opcode := range 256 {
		operandCount, _ := operations[opcode].Stack()
		if opcode >= int(vm.DUP1) && opcode <= int(vm.SWAP16) {
			operandCount = 0
		}
		for range 2 + 50*min(operandCount, 3) {
			code := program.New().Mstore(crypto.Keccak256(nil), 1).StaticCall(nil, identity, 0, 33, 0, 0)
			g.appendInstruction(code, vm.OpCode(opcode), g.drawOperand)
			h.requireEqualRuns(t, newCase(200_000, code.Op(vm.MSIZE, vm.PUSH0, vm.RETURN).Bytes()))
		}
	}
}

// A trace charges constant gas late, which must not change the result at any limit.
func TestEveryGasLimitOfALoopMatchesGoEthereum(t *testing.T) {
	t.Parallel()
	h, code := newHarness(t), program.New()
	generator{rand.New(rand.NewPCG(2, 0))}.appendDataflowLoop(code)
	c := newCase(params.MaxTxGas, code.Push(1<<12).Op(vm.MLOAD).Push(uint256.Int{0, 1}).Op(vm.MLOAD).Bytes())
	c.message.Data = nil
	for c.message.GasLimit = params.TxGas; h.requireEqualRuns(t, c).Failure == vm.ErrOutOfGas.Error(); {
		c.message.GasLimit++
	}
	require.Equal(t, vm.ErrGasUintOverflow.Error(), h.requireEqualRuns(t, c).Failure)
}

func TestRareFailuresMatchGoEthereum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	createWith := func(initCode *program.Program) func(*testCase) {
		return func(c *testCase) { c.message.To, c.message.Data = nil, initCode.Bytes() }
	}
	for expected, modify := range map[error]func(*testCase){
		vm.ErrInvalidCode:             createWith(program.New().ReturnData([]byte{0xef})),
		vm.ErrMaxCodeSizeExceeded:     createWith(program.New().Return(0, params.MaxCodeSize+1)),
		vm.ErrMaxInitCodeSizeExceeded: createWith(program.New().Append(make([]byte, params.MaxInitCodeSize+1))),
		core.ErrGasLimitReached:       func(c *testCase) { c.header.GasLimit = params.TxGas },
		core.ErrGasLimitTooHigh:       func(c *testCase) { c.message.GasLimit++ },
		core.ErrIntrinsicGas:          func(c *testCase) { c.message.GasLimit = params.TxGas },
		core.ErrFloorDataGas:          func(c *testCase) { c.message.GasLimit = params.TxGas + 1000 },
		core.ErrTipAboveFeeCap:        func(c *testCase) { c.message.GasTipCap = uint256.NewInt(10) },
		core.ErrNonceMax: func(c *testCase) {
			c.accounts[sender], c.message.Nonce = types.Account{Nonce: math.MaxUint64}, math.MaxUint64
		},
	} {
		c := newCase(params.MaxTxGas)
		modify(c)
		observed := h.requireEqualRuns(t, c)
		require.Contains(t, observed.Rejection+observed.Failure, expected.Error())
	}
}

func TestCallsAndCreationsStopAtTheDepthLimit(t *testing.T) {
	t.Parallel()
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.DELEGATECALL, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.CREATE, vm.PUSH0, vm.PUSH0, vm.LOG2)
	c := newCase(1e13, code.Bytes())
	c.isSimulation, c.header.GasLimit = true, math.MaxUint64
	require.Len(t, newHarness(t).requireEqualRuns(t, c).Effects.Logs, int(params.CallCreateDepth)+1)
}

// FuzzMessagesMatchGoEthereum runs generated contracts. The first is rawCode, unless that is empty.
func FuzzMessagesMatchGoEthereum(f *testing.F) {
	repeat := func(count int, opcodes ...vm.OpCode) []byte {
		return bytes.Repeat(program.New().Op(opcodes...).Bytes(), count)
	}
	for _, code := range []*program.Program{
		program.New(),
		program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.DELEGATECALL, vm.GAS, vm.PUSH0, vm.PUSH0, vm.LOG1),
		program.New().Op(vm.JUMPDEST, vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.JUMP), // stack overflow
		program.New().Op(vm.PUSH0, vm.SWAP1),                                                           // stack underflow
		program.New().Push(4).Op(vm.JUMP, vm.PUSH1, vm.JUMPDEST),                                       // jump into an immediate
		program.New().Push(uint256.Int{11, 1}).Op(vm.JUMP, vm.JUMPDEST),                                // jump beyond 64 bits
		program.New().Op(vm.JUMPDEST).Push(4096).Op(vm.PUSH0, vm.KECCAK256, vm.POP, vm.PUSH0, vm.JUMP), // out of work
		program.New().Push(params.MaxInitCodeSize).Op(vm.PUSH0, vm.PUSH0, vm.CREATE),
		program.New().Push(params.MaxInitCodeSize+1).Op(vm.PUSH0, vm.PUSH0, vm.CREATE),
		program.New().Op(vm.PUSH1), program.New().Op(vm.PUSH2, 1), program.New().Op(vm.PUSH32, 1),
		// These reach the translator's limits on length, depth and steps, and the highest stack.
		program.New().Append(repeat(1023, vm.GAS)).Append(repeat(1000, vm.SWAP16, vm.ADD)).Op(vm.PUSH0, vm.PUSH0, vm.LOG1),
		program.New().Append(repeat(1024, vm.CODESIZE)).Op(vm.POP, vm.POP, vm.DUP16, vm.PUSH0, vm.PUSH0),
		program.New().Append(repeat(120, vm.MSIZE)).Append(repeat(100, vm.SWAP7, vm.RETURNDATASIZE, vm.DUP1, vm.JUMPI)),
		program.New().Append(repeat(900, vm.GAS)).Append(repeat(3, vm.CALL, vm.POP)).Append(repeat(800, vm.POP)).Op(vm.LOG4),
	} {
		f.Add([]byte{}, code.Bytes(), uint32(1_000_000), uint64(1))
	}
	for seed := range uint64(20) {
		f.Add(bytes.Repeat(crypto.Keccak256([]byte{byte(seed)}), 4), []byte{}, uint32(400_000), seed)
	}
	h := newHarness(f)
	f.Fuzz(func(t *testing.T, choices, rawCode []byte, gasLimit uint32, seed uint64) {
		const maxGasLimit = 6_000_000 // above the surcharge that aborts a message
		g := generator{rand.New(&choiceSource{choices, rand.NewPCG(seed, 0)})}
		h.requireEqualRunsAtLowerLimits(t, g, g.generateCase(uint64(gasLimit)%maxGasLimit, rawCode[:min(len(rawCode), params.MaxCodeSize)]), 1)
	})
}

// The loop's hashes come from the lookahead, from the cache where a key repeats, and after a skipped key from neither.
func TestLoopOverCallDataKeysMatchesGoEthereum(t *testing.T) {
	t.Parallel()
	const keyCount = 60
	code, input := program.New().Push(7).Push(32).Op(vm.MSTORE), make([]byte, 4)
	for index := range keyCount {
		if index != keyCount-5 {
			code.Push(len(input)).Op(vm.CALLDATALOAD, vm.PUSH0, vm.MSTORE).Push(64).Op(vm.PUSH0, vm.KECCAK256, vm.SLOAD, vm.POP)
		}
		input = append(input, crypto.Keccak256([]byte{byte(index % 25)})...)
	}
	c := newCase(400_000, code.Bytes())
	c.message.Data = input
	newHarness(t).requireEqualRuns(t, c)
}

func TestWorkBelowTheCallDataFloorMatchesGoEthereum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, lastOpcode := range []vm.OpCode{vm.RETURN, vm.REVERT, vm.INVALID} {
		code := program.New().Sstore(0, 1).Op(vm.PUSH0, vm.PUSH0, lastOpcode).Append(bytes.Repeat([]byte{1}, 8000)).Bytes()
		for _, isCreation := range []bool{false, true} {
			c := newCase(400_000, code)
			if c.message.Data = code; isCreation {
				c.message.To = nil
			}
			observed := h.requireEqualRuns(t, c)
			require.Equal(t, lastOpcode != vm.INVALID, observed.Work.Total < 30_000, "%s, work %d", lastOpcode, observed.Work.Total)
		}
	}
}

// The baseline tier reads the padding at both ends of the code.
func TestPushAtEitherEndOfTheCodeMatchesGoEthereum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for opcode := vm.PUSH0; opcode <= vm.PUSH32; opcode++ {
		push := append([]byte{byte(opcode)}, common.MaxHash[:opcode-vm.PUSH0]...)
		h.requireEqualRuns(t, newCase(100_000, push[:1]))
		h.requireEqualRuns(t, newCase(100_000, program.New().Append(push).Op(vm.PUSH0, vm.SSTORE).Append(push[:len(push)-1]).Bytes()))
	}
}
