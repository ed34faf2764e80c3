package interpreter_test

import (
	"errors"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

	"github.com/pinchain/pinchain/experiments/interpreter"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/meter"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

var (
	sender    = common.Address{0x5e}
	contracts = []common.Address{{0xc0}, {0xc1}, {0xc2}}
	identity  = common.Address{19: 4}
	absent    = common.Address{0xab}
	// delegates has the EIP-7702 delegate of each delegating account.
	delegates = map[common.Address]common.Address{{0xd0}: contracts[1], {0xd1}: identity, {0xd2}: absent, {0xd3}: {0xd0}}
)

func openGenesisState(t testing.TB) *state.Snapshot {
	config := state.Config{FS: vfs.NewMem(), Directory: "state", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	_, err := state.ImportGenesis(config, func(visit func(protocol.Account) error) error {
		err := visit(protocol.Account{Address: sender, Balance: uint256.NewInt(params.Ether)})
		for index, address := range contracts {
			err = errors.Join(err, visit(protocol.Account{
				Address: address, Nonce: 1, Balance: uint256.NewInt(uint64(index)), Storage: []protocol.StorageSlot{{Value: common.Hash{31: 1}}},
			}))
		}
		for address, delegate := range delegates {
			err = errors.Join(err, visit(protocol.Account{Address: address, Code: types.AddressToDelegation(delegate)}))
		}
		return err
	})
	require.NoError(t, err)
	database, err := state.Open(config, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	database.WaitForPreload()
	return database.GetHead()
}

// testCase is a message, and the code of the first contracts.
type testCase struct {
	codes           [][]byte
	recipient       common.Address
	gasLimit, value uint64
}

// observation is everything about a message on which a block depends, and its output.
type observation struct {
	result  core.ExecutionResult
	work    protocol.TransactionWork
	effects state.Effects
}

func (c testCase) observeRun(t require.TestingT, genesis *state.Snapshot, isIntercepted bool) (observed observation) {
	overlay, transition := genesis.NewOverlay(), genesis.BeginTransition()
	for index, code := range c.codes {
		overlay.SetCode(contracts[index], code, 0)
	}
	overlay.ExtractEffects(&observed.effects)
	transition.ApplyEffects(&observed.effects)
	overlay = transition.NewOverlay()

	workMeter := meter.New(protocol.GetCurrentRules().Rates, overlay)
	network := new(protocol.Network)
	network.ChainID = 77
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, GetHash: func(number uint64) common.Hash { return common.Hash{1, byte(number)} },
		Coinbase: common.Address{0xcb}, GasLimit: 1e9, BlockNumber: big.NewInt(288), Time: 1234, Difficulty: new(big.Int),
		BaseFee: big.NewInt(7), BlobBaseFee: big.NewInt(3), Random: &common.Hash{0xaa},
	}, workMeter, execution.NewChainConfig(network), vm.Config{})
	defer evm.Release()
	precompiles := vm.ActivePrecompiledContracts(evm.GetRules())
	evm.SetPrecompiles(precompiles)
	workMeter.Attach(evm, precompiles)
	price := uint256.NewInt(9)
	message := &core.Message{
		From: sender, To: &c.recipient, Value: uint256.NewInt(c.value), GasLimit: c.gasLimit,
		GasPrice: price, GasFeeCap: price, GasTipCap: price, Data: append(crypto.Keccak256(nil), 1, 2, 3),
	}
	if isIntercepted {
		in := interpreter.New(evm, workMeter, precompiles, core.NewJumpDestCache())
		defer in.Release()
		in.InterceptMessage(message)
	}
	result, work, err := workMeter.ApplyMessage(message, nil)
	require.NoError(t, err)
	if result.Failed() && !errors.Is(result.Err, vm.ErrExecutionReverted) {
		result.Err = vm.ErrOutOfGas
	}
	overlay.Finalise(evm.GetRules())
	overlay.ExtractEffects(&observed.effects)
	observed.result, observed.work = *result, work
	return observed
}

// minGasLimit covers the calldata of a testCase.
const minGasLimit = 22_400

func (c testCase) requireEqualRuns(t require.TestingT, genesis *state.Snapshot) (usedGas uint64) {
	expected := c.observeRun(t, genesis, false)
	require.Equal(t, expected, c.observeRun(t, genesis, true), "case %x", c)
	return expected.result.MaxUsedGas
}

func TestRandomContractsMatchGoEthereum(t *testing.T) {
	t.Parallel()
	genesis := openGenesisState(t)
	propertytest.Check(t, func(t *rapid.T) {
		g := codeGenerator{rand.New(rand.NewPCG(rapid.Uint64Min(1<<32).Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))}
		for range 50 {
			c := testCase{recipient: g.drawAddress(), gasLimit: 400_000, value: g.Uint64N(2)}
			for range contracts {
				c.codes = append(c.codes, g.generateCode(1))
			}
			// The lower limits end the message at random instructions.
			usedGas := c.requireEqualRuns(t, genesis)
			for range 3 {
				c.gasLimit = minGasLimit + g.Uint64N(max(usedGas, minGasLimit)-minGasLimit+1)
				c.requireEqualRuns(t, genesis)
			}
		}
	})
}

func TestEveryOpcodeMatchesGoEthereumOnBoundaryOperands(t *testing.T) {
	t.Parallel()
	genesis, g := openGenesisState(t), codeGenerator{rand.New(rand.NewPCG(1, 0))}
	for opcode := range 256 {
		operandCount, _ := operations[opcode].Stack()
		if opcode >= int(vm.DUP1) && opcode <= int(vm.SWAP16) {
			operandCount = 0
		}
		for range 3 + 200*min(operandCount, 3) {
			code := program.New().Mstore(crypto.Keccak256(nil), 1).StaticCall(nil, identity, 0, 33, 0, 0)
			g.appendInstruction(code, vm.OpCode(opcode))
			testCase{codes: [][]byte{code.Op(vm.MSIZE, vm.PUSH0, vm.RETURN).Bytes()}, recipient: contracts[0], gasLimit: 200_000}.requireEqualRuns(t, genesis)
		}
	}
}

func FuzzBytecodeMatchesGoEthereum(f *testing.F) {
	recursion := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.DELEGATECALL, vm.GAS, vm.PUSH0, vm.PUSH0, vm.LOG1)
	for _, code := range []*program.Program{
		recursion,
		program.New().Op(vm.JUMPDEST, vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.JUMP),                           // stack overflow
		program.New().Op(vm.PUSH0, vm.SWAP1),                                                           // stack underflow
		program.New().Push(4).Op(vm.JUMP, vm.PUSH1, vm.JUMPDEST),                                       // jump into an immediate
		program.New().Push(uint256.Int{11, 1}).Op(vm.JUMP, vm.JUMPDEST),                                // jump beyond 64 bits
		program.New().Op(vm.JUMPDEST).Push(4096).Op(vm.PUSH0, vm.KECCAK256, vm.POP, vm.PUSH0, vm.JUMP), // out of work
		program.New().Push(params.MaxInitCodeSize).Op(vm.PUSH0, vm.PUSH0, vm.CREATE),
		program.New().Push(params.MaxInitCodeSize+1).Op(vm.PUSH0, vm.PUSH0, vm.CREATE),
		program.New().Op(vm.PUSH1), program.New().Op(vm.PUSH2, 1), program.New().Op(vm.PUSH32, 1),
	} {
		f.Add(code.Bytes(), recursion.Bytes(), uint32(params.MaxTxGas))
	}
	genesis := openGenesisState(f)
	f.Fuzz(func(t *testing.T, first, second []byte, gasLimit uint32) {
		c := testCase{codes: [][]byte{first, second}, recipient: contracts[0], gasLimit: min(max(uint64(gasLimit), minGasLimit), params.MaxTxGas)}
		c.requireEqualRuns(t, genesis)
	})
}
