package calibration

import (
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Component names a field of protocol.Work by its flag in `pinchain genesis` and `pinchain network propose`.
type Component string

// The components of work.
const (
	Total  Component = "total-work-rate"
	Serial Component = "serial-work-rate"
	Bytes  Component = "stored-byte-rate"
)

// SelectFrom returns the field of work that c names.
func (c Component) SelectFrom(work protocol.Work) int64 {
	return map[Component]int64{Total: work.Total, Serial: work.Serial, Bytes: work.Bytes}[c]
}

// workload is a block of calls of code, in which component is the scarcest.
type workload struct {
	name             string
	component        Component
	code             []byte
	gasLimit         uint64
	transactionCount int
	// initCode, unless nil, makes each transaction a creation that runs it and then calls code.
	initCode []byte
}

// compileLoop runs prefix once, and then body iterationCount times. body must leave the stack as it is.
func compileLoop(prefix, body *program.Program, iterationCount int) []byte {
	code, start := program.New().Append(prefix.Bytes()).Push(iterationCount).Jumpdest()
	return code.Append(body.Bytes()).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(start).Op(vm.JUMPI).Bytes()
}

// drawOpcodes returns more simple opcodes than a branch predictor can learn. They leave the stack as it is.
func drawOpcodes() *program.Program {
	const opcodeCount = 24_000
	opcodes, random := []vm.OpCode{vm.NOT, vm.ISZERO, vm.SWAP1, vm.JUMPDEST}, rand.New(rand.NewPCG(1, 1))
	code := program.New().Op(vm.PUSH0, vm.PUSH0)
	for range opcodeCount {
		code.Op(opcodes[random.IntN(len(opcodes))])
	}
	return code.Op(vm.POP, vm.POP)
}

// listWorkloads returns the slowest known code for each unit of work, in parallel and with conflicts, and the fastest ways to store data.
func listWorkloads() []workload {
	const loopGasLimit, loopCallCount = 4_000_000, 24
	// Every transaction changes slot 0, so it depends on the one before.
	conflict, none := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE), program.New()
	large := uint256.MustFromBig(math.MaxBig256)
	// The operands depend on the loop counter, and the result is stored, so that the interpreter cannot fold the operation.
	multiplication := program.New().Push(new(uint256.Int).Div(large, uint256.NewInt(3))).Op(vm.DUP2, vm.NOT, vm.DUP1, vm.MULMOD, vm.PUSH0, vm.MSTORE)
	hashing := program.New().Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE)
	// The slot and the value are the hash of the block, the sender and the loop counter.
	storing := program.New().Op(vm.DUP1, vm.CALLER, vm.XOR, vm.PREVRANDAO, vm.XOR, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.DUP1, vm.SSTORE)
	// The interpreter never translates initialization code.
	randomOpcodes := compileLoop(none, drawOpcodes(), 40)
	return []workload{
		{"random opcodes with conflicts", Serial, conflict.Bytes(), loopGasLimit, loopCallCount, randomOpcodes},
		{"modular multiplication with conflicts", Serial, compileLoop(conflict, multiplication, 15_000), loopGasLimit, loopCallCount, nil},
		{"hashing with conflicts", Serial, compileLoop(conflict, hashing, 10_000), loopGasLimit, loopCallCount, nil},
		{"random opcodes", Total, nil, loopGasLimit, loopCallCount, randomOpcodes},
		{"modular multiplication", Total, compileLoop(none, multiplication, 15_000), loopGasLimit, loopCallCount, nil},
		{"hashing", Total, compileLoop(none, hashing, 10_000), loopGasLimit, loopCallCount, nil},
		{"signature recovery", Total, nil, params.TxGas, senderCount, nil},
		{"logs", Bytes, program.New().Push(32<<10).Op(vm.PUSH0, vm.LOG0).Bytes(), 500_000, 64, nil},
		{"new storage slots", Bytes, compileLoop(none, storing, 40), 1_000_000, 256, nil},
	}
}
