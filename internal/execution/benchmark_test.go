package execution_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/execution/abiword"
	"github.com/pinchain/pinchain/internal/execution/executiontest"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/externaltest"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/outputindex"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	benchmarkAccountCount = 1_000_000
	benchmarkSenderCount  = 100_000
	benchmarkSlotCount    = 5_000_000
	benchmarkOutputCount  = 4_000_000
	benchmarkCacheBytes   = 2 << 30
)

// The addresses of the standard precompiles that do the most work for their gas.
const (
	ecrecover       = 0x01
	modexp          = 0x05
	pointEvaluation = 0x0a
	blsMultiplyG2   = 0x0e
	blsMapToG2      = 0x11
)

// Each contract takes the words (first, end), and runs its loop for first <= i < end.
var (
	// auditor loads the output ids in those slots and queries them in one batch.
	auditor = common.Address{0xb1}
	// lender is auditor, but also flips the low bit of each stored vout.
	lender = common.Address{0xb2}
	// prober is auditor with computed, absent ids: the least gas for each lookup.
	prober = common.Address{0xb4}
	// repeater calls a precompile once for each index. The two words are followed by its address and its input.
	repeater = common.Address{0xb3}
	// hasher computes 16 Keccak hashes of the empty string for each index.
	hasher = common.Address{0xb5}
)

// compileLoop runs body with i on the stack, after copying the rest of the input to memory.
func compileLoop(body func(*program.Program)) *program.Program {
	code, start := program.New().Op(vm.CALLDATASIZE).Push(64).Op(vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.CALLDATALOAD).Jumpdest()
	body(code)
	return code.Push(1).Op(vm.ADD, vm.DUP1).Push(32).Op(vm.CALLDATALOAD, vm.GT).Push(start).Op(vm.JUMPI)
}

// compileBatchQuery returns a contract that queries the id which pushID computes for each i.
func compileBatchQuery(pushID *program.Program) []byte {
	return compileLoop(func(code *program.Program) {
		// memory[68 + 32*(i-first)] = id
		code.Append(pushID.Bytes()).Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP3, vm.SUB).Push(32).Op(vm.MUL).Push(68).Op(vm.ADD, vm.MSTORE)
	}).Op(vm.PUSH0, vm.PUSH0).Push(36).Op(vm.MLOAD).Push(32).Op(vm.MUL).Push(68).Op(vm.ADD, vm.PUSH0).
		Push(system.Address).Op(vm.GAS, vm.STATICCALL, vm.CALLER).Push(64).Op(vm.PUSH0, vm.LOG1).Bytes()
}

// indexOutputs returns a view source on a real output index, its pin, and the ids of its outputs.
func indexOutputs(b *testing.B, chain *externaltest.Chain) (viewsFunc, *externaltest.Block, [][32]byte) {
	headers := headertree.New(chain.Params)
	index, err := outputindex.Open(outputindex.Config{
		Directory: b.TempDir(), SpentWindow: 1024, Params: chain.Params, Headers: headers, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, index.Close()) })
	pin, ids := chain.Genesis, make([][32]byte, 0, benchmarkOutputCount)
	for len(ids) < benchmarkOutputCount {
		pin = chain.MineBlock(pin)
		body := pin.Copy()
		for range 4000 {
			transaction := externaltest.NewTransaction(nil, externaltest.NewOutput(int64(len(ids))), externaltest.NewOutput(1))
			body.Transactions = append(body.Transactions, transaction)
			ids = append(ids, external.NewOutputID(externaltest.GetOutpoint(transaction, 0)), external.NewOutputID(externaltest.GetOutpoint(transaction, 1)))
		}
		nodes, err := headers.AddHeaders([]wire.BlockHeader{pin.Header})
		require.NoError(b, err)
		require.NoError(b, index.ConnectBlock(outputindex.PrepareBlock(nodes[0], externaltest.ParseBlock(body)), outputindex.Certified))
	}
	return func(_ context.Context, hash chainhash.Hash) (external.View, error) {
		return index.GetView(headers.Get(hash))
	}, pin, ids
}

func addBenchmarkState(genesis *protocol.Genesis, ids [][32]byte) (senders []*executiontest.Account) {
	for index := range uint64(benchmarkAccountCount) {
		seed := crypto.Keccak256(binary.BigEndian.AppendUint64(nil, index))
		address := common.BytesToAddress(seed)
		if index < benchmarkSenderCount {
			key := crypto.ToECDSAUnsafe(seed)
			address, senders = crypto.PubkeyToAddress(key.PublicKey), append(senders, &executiontest.Account{Key: key})
		}
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: address, Balance: uint256.NewInt(params.Ether)})
	}
	slots := make([]protocol.StorageSlot, benchmarkSlotCount/2)
	for index := range slots {
		slots[index] = protocol.StorageSlot{Key: abiword.FromUint(uint64(index)), Value: ids[rand.N(len(ids))]}
	}
	genesis.Accounts = append(genesis.Accounts,
		protocol.Account{Address: auditor, Code: compileBatchQuery(program.New().Op(vm.DUP1, vm.SLOAD)), Storage: slots},
		protocol.Account{Address: lender, Code: compileBatchQuery(program.New().Op(vm.DUP1, vm.SLOAD).Push(1).Op(vm.XOR, vm.DUP1, vm.DUP3, vm.SSTORE)), Storage: slots},
		protocol.Account{Address: prober, Code: compileBatchQuery(program.New().Push(crypto.Keccak256(nil)).Op(vm.DUP2, vm.MUL))},
		protocol.Account{Address: repeater, Code: compileLoop(func(code *program.Program) {
			code.Op(vm.PUSH0, vm.PUSH0).Push(96).Op(vm.CALLDATASIZE, vm.SUB).Push(32).Op(vm.PUSH0, vm.MLOAD, vm.GAS, vm.STATICCALL, vm.POP)
		}).Bytes()},
		protocol.Account{Address: hasher, Code: compileLoop(func(code *program.Program) {
			code.Append(bytes.Repeat(program.New().Op(vm.PUSH0, vm.PUSH0, vm.KECCAK256, vm.POP).Bytes(), 16))
		}).Bytes()},
	)
	return senders
}

// packLoop returns the input for a loop over count slots from a random one.
func packLoop(count uint64, rest []byte) []byte {
	first := rand.N(benchmarkSlotCount/2 - count)
	return append(abiword.Join(abiword.FromUint(first), abiword.FromUint(first+count)), rest...)
}

func packAudit(count uint64) []byte {
	return packLoop(count, binding.PackGetOutputByIdBatch(make([][32]byte, count))[:68])
}

// runPrecompile fails b unless the standard precompile with the given address accepts input.
func runPrecompile(b *testing.B, address uint8, input []byte) []byte {
	output, err := vm.PrecompiledContractsOsaka[common.BytesToAddress([]byte{address})].Run(input)
	require.NoError(b, err)
	require.NotEmpty(b, output)
	return output
}

// repeatCall returns the input source for repeater.
func repeatCall(b *testing.B, count uint64, address uint8, input []byte) func() []byte {
	runPrecompile(b, address, input)
	return func() []byte { return packLoop(count, append(abiword.Join(abiword.FromUint(address)), input...)) }
}

func buildPointEvaluationInput(b *testing.B) []byte {
	blob, point := &kzg4844.Blob{31: 1}, kzg4844.Point(bytes.Repeat([]byte{0x55}, 32))
	commitment, err := kzg4844.BlobToCommitment(blob)
	require.NoError(b, err)
	proof, claim, err := kzg4844.ComputeProof(blob, point)
	require.NoError(b, err)
	versionedHash := kzg4844.CalcBlobHashV1(sha256.New(), &commitment)
	return slices.Concat(versionedHash[:], point[:], claim[:], commitment[:], proof[:])
}

// BenchmarkExecute times costly blocks on one thread, as if all their transactions conflicted. Keys
// are uniformly random. One iteration is one block.
func BenchmarkExecute(b *testing.B) {
	chain := externaltest.NewChain(1024)
	views, pin, ids := indexOutputs(b, chain)
	var senders []*executiontest.Account
	h := executiontest.NewHarness(b, func(genesis *protocol.Genesis) {
		genesis.External.SetPin(pin.Ref)
		senders = addBenchmarkState(genesis, ids)
	})
	h.Config.Views, h.Config.CacheBytes, h.Network.Accounts = views, benchmarkCacheBytes, nil
	h.Config.ThreadCount = 1
	h.Reopen()
	signature, err := crypto.Sign(common.MaxHash[:], senders[0].Key)
	require.NoError(b, err)
	recoverInput := append(abiword.Join(common.MaxHash, abiword.FromUint(27+signature[64])), signature[:64]...)
	operand := crypto.Keccak256Hash(nil)
	modexpInput := abiword.Join(abiword.FromUint[uint8](32), abiword.FromUint[uint8](8), abiword.FromUint[uint8](32), operand, common.MaxHash, operand)
	multiplyInput := append(runPrecompile(b, blsMapToG2, common.LeftPadBytes(operand[:], 128)), operand[:]...)

	for _, workload := range []struct {
		name             string
		transactionCount int
		recipient        common.Address
		newInput         func() []byte
	}{
		{"Lending", 600, lender, func() []byte { return packAudit(4) }},
		{"StoredKeyQueries", 50, auditor, func() []byte { return packAudit(1000) }},
		{"CalldataQueries", 50, system.Address, func() []byte {
			sample := make([][32]byte, 1000)
			for index := range sample {
				sample[index] = ids[rand.N(len(ids))]
			}
			return binding.PackGetOutputByIdBatch(sample)
		}},
		{"ComputedKeyQueries", 50, prober, func() []byte { return packAudit(1000) }},
		{"StorageWrites", 50, lender, func() []byte { return packAudit(1000) }},
		{"Keccak", 20, hasher, func() []byte { return packLoop(4000, nil) }},
		{"Ecrecover", 20, repeater, repeatCall(b, 1000, ecrecover, recoverInput)},
		{"Modexp", 20, repeater, repeatCall(b, 1000, modexp, modexpInput)},
		{"BLSMultiplication", 20, repeater, repeatCall(b, 100, blsMultiplyG2, multiplyInput)},
		{"PointEvaluation", 20, repeater, repeatCall(b, 50, pointEvaluation, buildPointEvaluationInput(b))},
		{"Transfers", 16384, common.Address{0xee}, func() []byte { return nil }},
	} {
		b.Run(workload.name, func(b *testing.B) {
			payloads := []*protocol.SealedPayload{h.GetHeadPayload()}
			for index := range b.N {
				payload := h.NewPayload(payloads[index], nil)
				for range workload.transactionCount {
					sender := senders[rand.N(len(senders))]
					payload.Transactions = append(payload.Transactions, h.SignCall(sender, &workload.recipient, workload.newInput()))
				}
				payloads = append(payloads, payload.Seal())
			}
			executiontest.MeasureExecution(b, h.Chain, payloads[1:])
		})
	}
}
