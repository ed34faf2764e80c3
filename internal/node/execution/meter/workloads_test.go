package meter_test

import (
	"bytes"
	stdcrypto "crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	bn256 "github.com/ethereum/go-ethereum/crypto/bn256/cloudflare"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// loopReserveGas exceeds the gas of most loop bodies, so that a workload succeeds and its effects are stored.
const loopReserveGas = 400_000

var (
	// target has the code of a workload, and helper the code that it calls.
	target, helper = common.Address{0xa1}, common.Address{0xa2}

	// The operands have no pattern that arithmetic could exploit.
	largestOperand = common.HexToHash("0xfedcba9876543211f123456789abcdeffdb97531eca86421f02468ace13579bd").Bytes()
	largeOperand   = common.HexToHash("0x7edcba9876543217e123456789abcdefedb97531eca86423e02468ace13579bf").Bytes()
)

// workload is a contract that repeats one operation until little gas is left, and the input that it needs.
type workload struct {
	name             string
	code, helperCode []byte
	input            []byte
}

func compareNames(a, b workload) int { return strings.Compare(a.name, b.name) }

// compileLoop copies the input to memory, and repeats body while more than reservedGas is left.
func compileLoop(body *program.Program, reservedGas int) []byte {
	code, start := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).Jumpdest()
	return code.Append(body.Bytes()).Push(reservedGas).Op(vm.GAS, vm.GT).Push(start).Op(vm.JUMPI).Bytes()
}

// newLoop unrolls body, which leaves the stack as it is.
func newLoop(name string, unrollCount int, body *program.Program) workload {
	return workload{name: name, code: compileLoop(program.New().Append(bytes.Repeat(body.Bytes(), unrollCount)), loopReserveGas)}
}

// newHelperLoop calls helperCode repeatedly, so that it need not pay for popping its results.
func newHelperLoop(name string, callOpcode vm.OpCode, helperCode []byte) workload {
	body := program.New().Op(vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0)
	if callOpcode == vm.CALL || callOpcode == vm.CALLCODE {
		body.Op(vm.PUSH0)
	}
	loop := newLoop(name, 1, body.Push(helper).Op(vm.GAS, callOpcode, vm.POP))
	loop.helperCode, loop.input = helperCode, largestOperand
	return loop
}

// newOpcodeLoop runs opcode on operands, of which the first is on top of the stack.
func newOpcodeLoop(name string, opcode vm.OpCode, repeatCount int, operands ...any) workload {
	code := program.New()
	for _, operand := range slices.Backward(operands) {
		code.Push(operand)
	}
	step := program.New()
	if keepsOperands := opcode >= vm.DUP1 && opcode <= vm.SWAP16; !keepsOperands && len(operands) > 0 {
		step.Append(bytes.Repeat([]byte{byte(vm.DUP1) + byte(len(operands)) - 1}, len(operands)))
	}
	step.Op(opcode)
	if opcode.IsPush() {
		step.Append(largestOperand[:opcode-vm.PUSH0])
	}
	if inputCount, outputCount := countStackItems(opcode); inputCount > 0 && outputCount == 1 {
		step.Op(vm.POP)
	}
	return newHelperLoop(name, vm.CALL, code.Append(bytes.Repeat(step.Bytes(), repeatCount)).Bytes())
}

var instructionSet, _ = vm.LookupInstructionSet(params.Rules{IsOsaka: true})

func countStackItems(opcode vm.OpCode) (inputCount, outputCount int) {
	minStack, maxStack := instructionSet[opcode].Stack()
	return minStack, int(params.StackLimit) + minStack - maxStack
}

// pushUniqueWord pushes a word that differs in each iteration and block.
func pushUniqueWord(code *program.Program) *program.Program {
	return code.Op(vm.PREVRANDAO, vm.GAS, vm.ADD, vm.ORIGIN, vm.ADD)
}

func newLogLoop(topicCount, dataBytes int) workload {
	body := program.New()
	for range topicCount {
		body.Op(vm.GAS)
	}
	loop := newLoop(fmt.Sprintf("LOG%d/%dB", topicCount, dataBytes), 1, body.Push(dataBytes).Op(vm.PUSH0, vm.LOG0+vm.OpCode(topicCount)))
	loop.input = drawBytes(dataBytes)
	return loop
}

// drawBytes returns fixed bytes that do not compress.
func drawBytes(count int) (data []byte) {
	for len(data) < count {
		data = append(data, crypto.Keccak256(data[max(0, len(data)-32):])...)
	}
	return data[:count]
}

// listOpcodeWorkloads covers every opcode. The name of a workload starts with its opcode.
func listOpcodeWorkloads() []workload {
	code := program.New
	chainedProducts := code().Push(largeOperand).Push(largestOperand).
		Append(bytes.Repeat([]byte{byte(vm.DUP2)}, 1000)).Op(vm.DUP1).Append(bytes.Repeat([]byte{byte(vm.MULMOD)}, 500))
	largestCode := append(code().Push(3).Op(vm.JUMP, vm.JUMPDEST, vm.STOP).Bytes(), bytes.Repeat([]byte{byte(vm.PUSH1)}, params.MaxCodeSize-5)...)
	withHelper := func(loop workload) workload { loop.helperCode, loop.input = largestCode, largestCode; return loop }
	workloads := []workload{
		newHelperLoop("MULMOD/chained", vm.CALL, chainedProducts.Bytes()),
		newOpcodeLoop("EXP/32B", vm.EXP, 100, largeOperand, common.MaxHash.Bytes()),
		newOpcodeLoop("EXP/1B", vm.EXP, 700, largeOperand, 255),
		newOpcodeLoop("CALLDATALOAD/padded", vm.CALLDATALOAD, 700, 1),
		newLoop("BLOCKHASH/parent", 64, code().Push(1).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH, vm.POP)),
		newLoop("JUMP/next", 64, code().Push(3).Op(vm.PC, vm.ADD, vm.JUMP, vm.JUMPDEST)),
		newLoop("JUMPI/next", 64, code().Op(vm.GAS).Push(3).Op(vm.PC, vm.ADD, vm.JUMPI, vm.JUMPDEST)),
		newLoop("SLOAD/cold", 16, pushUniqueWord(code()).Op(vm.SLOAD, vm.POP)),
		newLoop("SLOAD/warm", 16, code().Op(vm.PUSH0, vm.SLOAD, vm.POP, vm.ADDRESS, vm.SLOAD, vm.POP)),
		newLoop("SSTORE/new", 4, pushUniqueWord(code().Op(vm.PREVRANDAO)).Op(vm.SSTORE)),
		newLoop("SSTORE/dirty", 16, code().Op(vm.GAS, vm.PUSH0, vm.SSTORE, vm.GAS, vm.ADDRESS, vm.SSTORE)),
		newLoop("TLOAD/new", 16, code().Op(vm.GAS, vm.TLOAD, vm.POP)),
		newLoop("TSTORE/new", 16, code().Op(vm.GAS, vm.GAS, vm.TSTORE)),
		newLoop("CALL/value", 4, pushUniqueWord(code().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(1)).Op(vm.GAS, vm.CALL, vm.POP)),
		newLoop("CALL/cold", 4, pushUniqueWord(code().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0)).Op(vm.GAS, vm.CALL, vm.POP)),
		newHelperLoop("STOP/call", vm.CALL, code().Op(vm.STOP).Bytes()),
		newHelperLoop("SELFDESTRUCT/cold", vm.CALL, pushUniqueWord(code()).Op(vm.SELFDESTRUCT).Bytes()),
		withHelper(newLoop("EXTCODECOPY/24KB", 4, code().Push(params.MaxCodeSize).Op(vm.PUSH0, vm.PUSH0).Push(helper).Op(vm.EXTCODECOPY))),
		newHelperLoop("RETURNDATACOPY/32B", vm.CALL, code().StaticCall(nil, 4, 0, 32, 0, 0).
			Append(bytes.Repeat(code().Op(vm.RETURNDATASIZE, vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY).Bytes(), 700)).Bytes()),
	}
	// These frames fail after go-ethereum has done work that their gas does not cover.
	for name, helperCode := range map[string]*program.Program{
		"INVALID/call": code().Op(vm.INVALID), "SLOAD/unpaid": code().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD), "BALANCE/unpaid": code().Op(vm.PUSH0, vm.CALLDATALOAD, vm.BALANCE),
	} {
		gas := map[string]int{"SLOAD/unpaid": 5, "BALANCE/unpaid": 105}[name]
		loop := newLoop(name, 4, code().Op(vm.GAS, vm.PUSH0, vm.MSTORE, vm.PUSH0, vm.PUSH0, vm.MSIZE, vm.PUSH0).Push(helper).Push(gas).Op(vm.STATICCALL, vm.POP))
		loop.helperCode = helperCode.Bytes()
		workloads = append(workloads, loop)
	}
	for _, opcode := range []vm.OpCode{vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL} {
		workloads = append(workloads, newHelperLoop(opcode.String()+"/24KB", opcode, largestCode))
	}
	for _, opcode := range []vm.OpCode{vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH} {
		workloads = append(workloads, newLoop(opcode.String()+"/cold", 16, pushUniqueWord(code()).Op(opcode, vm.POP)))
	}
	for _, opcode := range []vm.OpCode{vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.ADDMOD, vm.MULMOD} {
		for _, divisorBytes := range []int{8, 9, 17, 25} {
			operands := []any{largestOperand, append([]byte{0x81}, largestOperand[1:]...), largeOperand[:divisorBytes]}
			inputCount, _ := countStackItems(opcode)
			workloads = append(workloads, newOpcodeLoop(fmt.Sprintf("%s/%dB", opcode, divisorBytes), opcode, 700, operands[3-inputCount:]...))
		}
	}
	for _, size := range []int{0, 32, 136, 8192, 32768} {
		getName := func(opcode vm.OpCode) string { return fmt.Sprintf("%s/%dB", opcode, size) }
		repeatCount := min(700, 1_000_000/(size+1))
		workloads = append(workloads, newOpcodeLoop(getName(vm.KECCAK256), vm.KECCAK256, repeatCount, 0, size), newLogLoop(0, size),
			withHelper(newLoop(getName(vm.CREATE), 1, code().Push(size).Op(vm.PUSH0, vm.PUSH0, vm.CREATE, vm.POP))),
			withHelper(newLoop(getName(vm.CREATE2), 1, pushUniqueWord(code()).Push(size).Op(vm.PUSH0, vm.PUSH0, vm.CREATE2, vm.POP))))
		for _, opcode := range []vm.OpCode{vm.CALLDATACOPY, vm.CODECOPY, vm.MCOPY} {
			workloads = append(workloads, newOpcodeLoop(getName(opcode), opcode, repeatCount, 0, 1, size))
		}
		for _, opcode := range []vm.OpCode{vm.RETURN, vm.REVERT} { // Each frame also expands its memory.
			workloads = append(workloads, newHelperLoop(getName(opcode), vm.CALL, code().Push(size).Op(vm.PUSH0, opcode).Bytes()))
		}
	}
	for topicCount := range 4 {
		workloads = append(workloads, newLogLoop(topicCount+1, 0))
	}
	for value, operation := range instructionSet {
		opcode := vm.OpCode(value)
		isCovered := slices.ContainsFunc(workloads, func(w workload) bool { return strings.HasPrefix(w.name, opcode.String()+"/") })
		if inputCount, _ := countStackItems(opcode); operation.HasCost() && !isCovered {
			operands := append([]any{13}, slices.Repeat([]any{largestOperand}, inputCount)...) // 13 is a valid offset or shift.
			workloads = append(workloads, newOpcodeLoop(opcode.String(), opcode, 700, operands[:inputCount]...))
		}
	}
	slices.SortFunc(workloads, compareNames)
	return workloads
}

func newPrecompileLoop(name string, address common.Address, input []byte) workload {
	loop := newLoop(name, 1, program.New().Op(vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).Push(address).Op(vm.GAS, vm.STATICCALL, vm.POP))
	loop.input = input
	return loop
}

func getPrecompileAddress(t testing.TB, name string) common.Address {
	for address, contract := range vm.PrecompiledContractsOsaka {
		if contract.Name() == name {
			return address
		}
	}
	require.FailNow(t, "unknown precompile", name)
	return common.Address{}
}

// runPrecompile fails t unless the standard precompile with the given name accepts input.
func runPrecompile(t testing.TB, name string, input ...[]byte) []byte {
	output, err := vm.PrecompiledContractsOsaka[getPrecompileAddress(t, name)].Run(slices.Concat(input...))
	require.NoError(t, err, name)
	require.NotEmpty(t, output, name)
	return output
}

func newBLSMultiplicationLoop(t testing.TB) workload {
	point := runPrecompile(t, "BLS12_MAP_FP_TO_G1", common.LeftPadBytes(largeOperand, 64))
	return newPrecompileLoop("BLS12_G1MSM/1", getPrecompileAddress(t, "BLS12_G1MSM"), slices.Concat(point, largestOperand))
}

func buildPointEvaluationInput(t testing.TB) []byte {
	blob, point := &kzg4844.Blob{31: 1}, kzg4844.Point(bytes.Repeat([]byte{0x55}, 32))
	commitment, err := kzg4844.BlobToCommitment(blob)
	require.NoError(t, err)
	proof, claim, err := kzg4844.ComputeProof(blob, point)
	require.NoError(t, err)
	versionedHash := kzg4844.CalcBlobHashV1(sha256.New(), &commitment)
	return slices.Concat(versionedHash[:], point[:], claim[:], commitment[:], proof[:])
}

func buildP256Input(t testing.TB) []byte {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), largeOperand)
	require.NoError(t, err)
	encoding, err := key.Sign(nil, largeOperand, stdcrypto.SHA256) // deterministic
	require.NoError(t, err)
	var signature struct{ R, S *big.Int }
	_, err = asn1.Unmarshal(encoding, &signature)
	require.NoError(t, err)
	publicKey, err := key.PublicKey.Bytes()
	require.NoError(t, err)
	return slices.Concat(largeOperand, common.BigToHash(signature.R).Bytes(), common.BigToHash(signature.S).Bytes(), publicKey[1:])
}

// listPrecompileWorkloads covers every precompile. The name of a workload starts with that of its precompile.
func listPrecompileWorkloads(t testing.TB) []workload {
	workloads := []workload{newBLSMultiplicationLoop(t)}
	addWorkload := func(name string, variant any, input ...[]byte) {
		runPrecompile(t, name, input...)
		workloads = append(workloads, newPrecompileLoop(fmt.Sprint(name, "/", variant), getPrecompileAddress(t, name), slices.Concat(input...)))
	}
	signature, err := crypto.Sign(largestOperand, crypto.ToECDSAUnsafe(largeOperand))
	require.NoError(t, err)
	addWorkload("ECREC", 1, largestOperand, abiword.Join(abiword.FromUint(27+signature[64])), signature[:64])
	for _, size := range []int{1, 64, 8192} {
		for _, name := range []string{"SHA256", "RIPEMD160", "ID"} {
			addWorkload(name, size, drawBytes(size))
		}
	}
	for _, size := range []uint64{8, 32, 40, 256, 1024} {
		for _, exponentBytes := range []uint64{1, 4, 9, 32} {
			for _, lastByte := range []byte{0xfd, 0xfe} { // An even modulus needs another algorithm.
				if size*size*exponentBytes < 1<<21 { // The gas fits within the reserve of a loop.
					addWorkload("MODEXP", fmt.Sprintf("%dB^%dB-%x", size, exponentBytes, lastByte), abiword.Join(abiword.FromUint(size), abiword.FromUint(exponentBytes), abiword.FromUint(size)),
						drawBytes(int(size)), common.MaxHash[:exponentBytes], drawBytes(int(size))[1:], []byte{lastByte})
				}
			}
		}
	}
	scalar := new(big.Int).SetBytes(largeOperand)
	bnG1, bnG2 := new(bn256.G1).ScalarBaseMult(scalar).Marshal(), new(bn256.G2).ScalarBaseMult(scalar).Marshal()
	addWorkload("BN254_ADD", 1, bnG1, runPrecompile(t, "BN254_ADD", bnG1, bnG1))
	addWorkload("BN254_MUL", 1, bnG1, largestOperand)
	for _, roundCount := range []byte{1, 255} {
		addWorkload("BLAKE2F", roundCount, []byte{0, 0, roundCount - 1, roundCount}, drawBytes(208), []byte{1})
	}
	addWorkload("KZG_POINT_EVALUATION", 1, buildPointEvaluationInput(t))
	addWorkload("P256VERIFY", 1, buildP256Input(t))
	element := common.LeftPadBytes(largeOperand, 64)
	addWorkload("BLS12_MAP_FP_TO_G1", 1, element)
	addWorkload("BLS12_MAP_FP2_TO_G2", 1, element, element)
	blsG1, blsG2 := runPrecompile(t, "BLS12_MAP_FP_TO_G1", element), runPrecompile(t, "BLS12_MAP_FP2_TO_G2", element, element)
	addWorkload("BLS12_G1ADD", 1, blsG1, blsG1)
	addWorkload("BLS12_G2ADD", 1, blsG2, blsG2)
	for _, count := range []int{1, 2, 8} {
		addWorkload("BN254_PAIRING", count, bytes.Repeat(slices.Concat(bnG1, bnG2), count))
		addWorkload("BLS12_PAIRING_CHECK", count, bytes.Repeat(slices.Concat(blsG1, blsG2), count))
		addWorkload("BLS12_G1MSM", 2*count, bytes.Repeat(slices.Concat(blsG1, largestOperand), 2*count))
		addWorkload("BLS12_G2MSM", count, bytes.Repeat(slices.Concat(blsG2, largestOperand), count))
	}
	// The view is small here. BenchmarkExecute times lookups in a large index.
	binding := contracts.NewIExternalChain()
	return append(workloads,
		newPrecompileLoop("EXTERNAL_CHAIN/malformed", system.Address, []byte{1}),
		newPrecompileLoop("EXTERNAL_CHAIN/getPin", system.Address, binding.PackGetPin()),
		newPrecompileLoop("EXTERNAL_CHAIN/getHeader", system.Address, binding.PackGetHeader(0)),
		newPrecompileLoop("EXTERNAL_CHAIN/getOutputById", system.Address, binding.PackGetOutputById([32]byte{1})),
		newPrecompileLoop("EXTERNAL_CHAIN/getOutputByIdBatch", system.Address, binding.PackGetOutputByIdBatch(make([][32]byte, 256))),
		newPrecompileLoop("EXTERNAL_CHAIN/sumStoredSpendable", system.Address, binding.PackSumStoredSpendable(target, [32]byte{}, 128, common.Big1)),
	)
}

// newHarness returns a chain that has the contracts of w.
func newHarness(t testing.TB, w workload, threadCount int) *executiontest.Harness {
	h := executiontest.NewHarness(t, func(genesis *protocol.Genesis) {
		genesis.Accounts = append(genesis.Accounts,
			protocol.Account{Address: target, Code: w.code, Balance: uint256.NewInt(params.Ether)}, protocol.Account{Address: helper, Nonce: 1, Code: w.helperCode})
	})
	h.Config.ThreadCount, h.Config.CacheBytes = threadCount, 256<<20
	h.Reopen()
	return h
}

// tip is the priority fee of the transactions of signCall, in wei.
const tip = 3

func signCall(h *executiontest.Harness, senderIndex int, recipient common.Address, gasLimit uint64, input []byte) []byte {
	sender := h.Accounts[senderIndex%len(h.Accounts)]
	sender.Nonce++
	return h.SignTransaction(sender, &types.DynamicFeeTx{
		Nonce: sender.Nonce - 1, Gas: gasLimit, GasFeeCap: big.NewInt(executiontest.GasFeeCap), GasTipCap: big.NewInt(tip), To: &recipient, Data: input,
	})
}

func signCalls(h *executiontest.Harness, count int, recipient common.Address, gasLimit uint64, input []byte) (transactions [][]byte) {
	for index := range count {
		transactions = append(transactions, signCall(h, index, recipient, gasLimit, input))
	}
	return transactions
}
