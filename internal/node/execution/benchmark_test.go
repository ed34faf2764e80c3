package execution_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	benchmarkAccountCount = 1_000_000
	benchmarkSenderCount  = 100_000
	benchmarkSlotCount    = 5_000_000
	benchmarkOutputCount  = 4_000_000
	benchmarkCacheBytes   = 2 << 30
)

// Each contract takes the words (first, end), and runs its loop for first <= i < end.
var (
	// auditor loads the output ids in those slots and queries them in one batch.
	auditor = common.Address{0xb1}
	// lender is auditor, but also flips the low bit of each stored vout.
	lender = common.Address{0xb2}
	// prober is auditor with computed, absent ids: the least gas for each lookup.
	prober = common.Address{0xb4}
	// summer sums the outputs whose ids auditor stores in the slots from summedSlotCount*i on.
	summer = common.Address{0xb5}
	// singleReader is auditor with one query for each id.
	singleReader = common.Address{0xb6}
)

const summedSlotCount = 128

// compileSingleQueries returns a contract that calls the precompile for each i, after it stores the result of pushArgument at offset.
func compileSingleQueries(pushArgument *program.Program, offset, inputBytes int) []byte {
	return compileLoop(func(code *program.Program) {
		code.Append(pushArgument.Bytes()).Push(offset).Op(vm.MSTORE).StaticCall(nil, system.Address, 0, inputBytes, 0, 0).Op(vm.POP)
	}).Bytes()
}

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
func indexOutputs(b *testing.B, chain *bitcointest.Chain, maxCachedBytes uint64) (viewsFunc, *bitcointest.Block, [][32]byte) {
	headers := headertree.New(chain.Params)
	index, err := outputindex.Open(outputindex.Config{
		Directory: b.TempDir(), SpentWindow: 1024, Params: chain.Params, Headers: headers, Logger: slog.New(slog.DiscardHandler),
		MaxCachedBytes: maxCachedBytes,
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, index.Close()) })
	pin, ids := chain.Genesis, make([][32]byte, 0, benchmarkOutputCount)
	for len(ids) < benchmarkOutputCount {
		pin = chain.MineBlock(pin)
		body := pin.Copy()
		for range 4000 {
			transaction := bitcointest.NewTransaction(nil, bitcointest.NewOutput(int64(len(ids))), bitcointest.NewOutput(1))
			body.Transactions = append(body.Transactions, transaction)
			ids = append(ids, bitcoin.NewOutputID(bitcointest.GetOutpoint(transaction, 0)), bitcoin.NewOutputID(bitcointest.GetOutpoint(transaction, 1)))
		}
		nodes, err := headers.AddHeaders([]wire.BlockHeader{pin.Header})
		require.NoError(b, err)
		require.NoError(b, index.ConnectBlock(outputindex.PrepareBlock(nodes[0], bitcointest.ParseBlock(body)), outputindex.Certified))
	}
	index.WaitForFlush()
	return func(_ context.Context, hash chainhash.Hash) (bitcoin.View, error) {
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
		protocol.Account{Address: summer, Code: compileSingleQueries(program.New().Push(summedSlotCount).Op(vm.DUP2, vm.MUL), 36, 132)},
		protocol.Account{Address: singleReader, Code: compileSingleQueries(program.New().Op(vm.DUP1, vm.SLOAD), 4, 36), Storage: slots},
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

// BenchmarkExecute times blocks of queries and storage accesses in a large state, on one thread, as if all their transactions conflicted. Keys
// are uniformly random. One iteration is one block.
func BenchmarkExecute(b *testing.B) {
	chain := bitcointest.NewChain(1024)
	views, pin, ids := indexOutputs(b, chain, 0)
	var senders []*executiontest.Account
	h := executiontest.NewHarness(b, func(genesis *protocol.Genesis) {
		genesis.External.SetPin(pin.Ref)
		senders = addBenchmarkState(genesis, ids)
	})
	h.Config.Views, h.Config.CacheBytes, h.Network.Accounts = views, benchmarkCacheBytes, nil
	h.Config.ThreadCount = 1
	h.Reopen()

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
		{"StoredSums", 50, summer, func() []byte {
			first := rand.N[uint64](benchmarkSlotCount/2/summedSlotCount - 16)
			return append(abiword.Join(abiword.FromUint(first), abiword.FromUint(first+16)), binding.PackSumStoredSpendable(auditor, [32]byte{}, summedSlotCount, common.Big1)...)
		}},
		{"SingleQueries", 50, singleReader, func() []byte { return packLoop(1000, binding.PackGetOutputById([32]byte{})) }},
		{"StorageWrites", 25, lender, func() []byte { return packAudit(1000) }},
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
