package precompile_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

var binding = contracts.NewIExternalChain()

// fixture is a pinned chain with an output of every status, and one recorded reorg.
type fixture struct {
	view    bitcoin.ScriptView
	records system.Records
	// outpoints are recently spent, unspent, unspendable, a coinbase, an absent vout, a txid that
	// differs from a real one in its last displayed byte, and coinbases with 99 and 100 confirmations.
	outpoints []wire.OutPoint
	// blockHashes are the pin, its parent, its child and its sibling, in display order.
	blockHashes [][32]byte
	// storedIDs is the storage of storingAccount.
	storedIDs systemtest.MemoryStorage
}

var storingAccount = common.Address{0xc0}

// fixtureState is a vm.StateDB in which only storingAccount has storage.
type fixtureState struct {
	vm.StateDB
	storage systemtest.MemoryStorage
}

func (s fixtureState) GetState(address common.Address, slot common.Hash) (value common.Hash) {
	if address == storingAccount {
		value = s.storage[slot]
	}
	return value
}

func newFixture() *fixture {
	chain := bitcointest.NewChain(spentWindow)
	tip := chain.MineEmptyBlocks(chain.Genesis, 100)
	payment := chain.NewPayment(tip, bitcointest.NewOutput(1000), bitcointest.NewOutput(1<<32+7), wire.NewTxOut(0, []byte{txscript.OP_RETURN}))
	tip = chain.MineBlock(tip, payment)
	tip = chain.MineBlock(tip, bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(payment, 0)}, bitcointest.NewOutput(900)))
	pin := chain.MineEmptyBlocks(tip, 3)

	f := &fixture{view: chain.NewView(pin), records: system.Records{Storage: systemtest.MemoryStorage{}}}
	for vout := range 3 {
		f.outpoints = append(f.outpoints, bitcointest.GetOutpoint(payment, vout))
	}
	altered := f.outpoints[1]
	altered.Hash[0] ^= 1
	f.outpoints = append(f.outpoints, bitcointest.GetOutpoint(tip.Transactions[0], 0), bitcointest.GetOutpoint(payment, 3), altered)
	for _, block := range []*bitcointest.Block{pin, pin.Parent, chain.MineBlock(pin), chain.MineBlock(pin.Parent)} {
		f.blockHashes = append(f.blockHashes, bitcoin.ToDisplayOrder(block.Ref.Hash))
	}
	f.outpoints = append(f.outpoints, bitcointest.GetOutpoint(pin.Ancestor(pin.Ref.Height - 98).Transactions[0], 0),
		bitcointest.GetOutpoint(pin.Ancestor(pin.Ref.Height - 99).Transactions[0], 0))
	f.storedIDs = systemtest.MemoryStorage{}
	for slot := range int64(300) {
		f.storedIDs[common.BigToHash(big.NewInt(slot))] = common.Hash(bitcoin.NewOutputID(f.outpoints[int(slot)%len(f.outpoints)]))
	}
	f.records.RecordStall(pinMovedAt, pinMovedAt)
	f.records.SetPinMovedAt(pinMovedAt)
	f.records.AppendReorg(system.Reorg{
		LocalHeight: 9, OldPinHash: [32]byte{1}, OldPinHeight: 20, NewPinHash: [32]byte{2}, NewPinHeight: 21,
		ForkHash: [32]byte{3}, ForkHeight: 13, Depth: 7, Deep: true,
	})
	return f
}

func (f *fixture) newContract() *precompile.Contract {
	contract := f.newVersion3Contract()
	contract.EnableScriptMethods()
	return contract
}

func (f *fixture) newVersion3Contract() *precompile.Contract {
	contract := f.newVersion2Contract()
	contract.EnableVersion3Methods(spentWindow)
	return contract
}

func (f *fixture) newVersion2Contract() *precompile.Contract {
	evm := vm.NewEVM(vm.BlockContext{BlockNumber: new(big.Int), Random: new(common.Hash)}, fixtureState{storage: f.storedIDs}, params.MergedTestChainConfig, vm.Config{})
	return precompile.Install(evm, f.view, f.records)
}

// listInputs returns valid calls of every method, with the given outpoints as their keys.
func (f *fixture) listInputs(outpoints []wire.OutPoint) [][]byte {
	inputs := [][]byte{
		binding.PackGetPin(), binding.PackGetSuperfinalHeight(), binding.PackGetReorg(0), binding.PackGetReorg(1),
		binding.PackGetSpentWindow(), binding.PackGetPinCaughtUpAt(pinMovedAt - 1), binding.PackGetPinCaughtUpAt(pinMovedAt),
		binding.PackGetHeader(0), binding.PackGetHeader(uint32(f.view.Pin().Height)), binding.PackGetHeader(uint32(f.view.Pin().Height) + 1),
	}
	for _, scriptHash := range [][32]byte{sha256.Sum256(bitcointest.NewOutput(0).PkScript), {}} {
		for _, number := range []uint8{0, 2, 100, 101} {
			inputs = append(inputs, binding.PackGetBalance(scriptHash, uint32(number)), binding.PackListOutputs(scriptHash, [32]byte{3: 100}, number))
		}
	}
	for _, hash := range f.blockHashes {
		inputs = append(inputs, binding.PackIsOnPinnedChain(hash))
	}
	for _, minConfirmations := range []int64{0, 5, 6, 1 << 32} {
		inputs = append(inputs, binding.PackSumStoredSpendable(storingAccount, common.MaxHash, uint8(len(outpoints)), big.NewInt(minConfirmations)))
	}
	var (
		ids, txids [][32]byte
		packed     []byte
	)
	for _, outpoint := range outpoints {
		id, txid := bitcoin.NewOutputID(outpoint), bitcoin.ToDisplayOrder(outpoint.Hash)
		ids, txids, packed = append(ids, id), append(txids, txid), slices.Concat(packed, txid[:], id[bitcoin.OutputIDPrefixBytes:])
		inputs = append(inputs, binding.PackGetOutput(txid, outpoint.Index), binding.PackGetOutputById(id), binding.PackIsUnspent(id), binding.PackGetConfirmations(txid), binding.PackGetSpender(id))
	}
	return append(inputs, binding.PackGetOutputBatch(packed), binding.PackGetOutputByIdBatch(ids), binding.PackIsUnspentBatch(ids), binding.PackGetConfirmationsBatch(txids))
}

// requireReferenceResult checks the output, gas and query count of one call against the reference.
func (f *fixture) requireReferenceResult(t require.TestingT, contract *precompile.Contract, input []byte) {
	expected := f.computeReference(t, input)
	output, err := contract.Run(input)
	if expected.revertReason != "" {
		require.Same(t, vm.ErrExecutionReverted, err, "input %x", input) // the EVM compares with ==
		reason, err := abi.UnpackRevert(output)
		require.NoError(t, err)
		require.Equal(t, expected.revertReason, reason)
	} else {
		require.NoError(t, err, "input %x", input)
		require.Equal(t, expected.output, output, "input %x", input)
	}
	require.Equal(t, expected.lookupCount, contract.TakeSummary().LookupCount)
	require.GreaterOrEqual(t, contract.RequiredGas(input), 100+400*expected.lookupCount)
}

func TestEveryMethodMatchesCompiledABI(t *testing.T) {
	f := newFixture()
	contract, isCalled := f.newContract(), make(map[string]bool)
	for _, batchSize := range []int{0, 1, 8, 255, 256, 257, 600, 6} {
		for _, input := range f.listInputs(slices.Repeat(f.outpoints, 100)[:batchSize]) {
			f.requireReferenceResult(t, contract, input)
			isCalled[string(input[:4])] = true
		}
	}
	require.Len(t, isCalled, len(binding.GetABI().Methods))
}

func TestVersion3MethodsAreMalformedInputUnderEarlierRules(t *testing.T) {
	requireMalformedInputs(t, newFixture().newVersion2Contract(), binding.PackGetSpentWindow(), binding.PackGetPinCaughtUpAt(0))
}

func requireMalformedInputs(t *testing.T, contract *precompile.Contract, inputs ...[]byte) {
	expected, _ := contract.Run(nil)
	for _, input := range inputs {
		output, err := contract.Run(input)
		require.ErrorIs(t, err, vm.ErrExecutionReverted)
		require.Equal(t, expected, output)
		require.EqualValues(t, 100, contract.RequiredGas(input))
		require.Zero(t, contract.ParseQuery(input).ItemCount)
		require.Zero(t, contract.TakeSummary())
	}
}

func TestScriptMethodsAreMalformedInputUnderEarlierRules(t *testing.T) {
	requireMalformedInputs(t, newFixture().newVersion3Contract(),
		binding.PackGetBalance([32]byte{}, 0), binding.PackListOutputs([32]byte{}, [32]byte{}, 1), binding.PackGetSpender([32]byte{}))
}

// failingScriptView has an index that is not ready.
type failingScriptView struct{ bitcoin.ScriptView }

func (failingScriptView) GetBalance([32]byte, uint32) (bitcoin.Balance, error) {
	return bitcoin.Balance{}, errkind.ErrUnavailable
}

func (failingScriptView) ListOutputs([32]byte, bitcoin.OutputCursor, int) (bitcoin.OutputPage, error) {
	return bitcoin.OutputPage{}, errkind.ErrUnavailable
}

func (failingScriptView) GetSpender(bitcoin.OutputID) (bitcoin.Spender, error) {
	return bitcoin.Spender{}, errkind.ErrUnavailable
}

func TestScriptIndexFailureIsNeitherAnswerNorRevert(t *testing.T) {
	f := newFixture()
	for _, view := range []bitcoin.View{failingScriptView{f.view}, struct{ bitcoin.View }{f.view}} {
		for _, input := range [][]byte{binding.PackGetBalance([32]byte{}, 0), binding.PackListOutputs([32]byte{}, [32]byte{}, 1), binding.PackGetSpender([32]byte{})} {
			isCanceled := false
			contract := precompile.New(view, nil, f.records, func() { isCanceled = true })
			contract.EnableScriptMethods()
			output, err := contract.Run(input)
			require.Nil(t, output)
			require.Error(t, err)
			require.Equal(t, err, contract.Err())
			require.True(t, isCanceled)
			require.Nil(t, contract.TakeSummary().Digest)
		}
	}
}

func TestMutatedInputMatchesReference(t *testing.T) {
	f := newFixture()
	contract, inputs := f.newContract(), f.listInputs(f.outpoints[:2])
	for _, input := range inputs {
		for index := range input {
			mutated := bytes.Clone(input)
			mutated[index]++
			f.requireReferenceResult(t, contract, mutated)
			f.requireReferenceResult(t, contract, input[:index])
			f.requireReferenceResult(t, contract, common.RightPadBytes(input, len(input)+index))
		}
	}
}

func FuzzRun(f *testing.F) {
	fixture := newFixture()
	for _, input := range fixture.listInputs(fixture.outpoints) {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) { fixture.requireReferenceResult(t, fixture.newContract(), input) })
}

func TestTxidThatDiffersInLastByteIsNotFound(t *testing.T) {
	f := newFixture()
	txid := bitcoin.ToDisplayOrder(f.outpoints[5].Hash)
	require.Equal(t, bitcoin.NewOutputID(f.outpoints[1]), bitcoin.NewOutputID(f.outpoints[5]))
	for _, input := range [][]byte{binding.PackGetOutput(txid, 1), binding.PackGetConfirmations(txid)} {
		output, err := f.newContract().Run(input)
		require.NoError(t, err)
		require.Equal(t, make([]byte, len(output)), output)
	}
}

func TestGasSchedule(t *testing.T) {
	contract := newFixture().newContract()
	for _, test := range []struct {
		input []byte
		gas   uint64
	}{
		{make([]byte, 1<<20), 100},
		{binding.PackGetSuperfinalHeight(), 200},
		{binding.PackGetPin(), 300},
		{binding.PackIsUnspent([32]byte{}), 500},
		{binding.PackGetHeader(0), 500},
		{binding.PackIsOnPinnedChain([32]byte{}), 500},
		{binding.PackGetReorg(0), 3700},
		{binding.PackGetSpentWindow(), 100},
		{binding.PackGetPinCaughtUpAt(0), 7300},
		{binding.PackSumStoredSpendable(storingAccount, common.Hash{}, 255, common.Big0), 637_600},
		{binding.PackGetOutputBatch(make([]byte, 10*36)), 4100},
		{binding.PackGetOutputByIdBatch(make([][32]byte, 1000)), 400_100},
		{binding.PackGetBalance([32]byte{}, 0), 6100},
		{binding.PackGetSpender([32]byte{}), 1100},
		{binding.PackListOutputs([32]byte{}, [32]byte{}, 1), 100_100},
		{binding.PackListOutputs([32]byte{}, [32]byte{}, 100), 5_050_100},
	} {
		require.Equal(t, test.gas, contract.RequiredGas(test.input), "selector %x", test.input[:4])
	}
}

func TestDigestCoversQueriesAndAnswersInCallOrder(t *testing.T) {
	f := newFixture()
	inputs := f.listInputs(f.outpoints)
	propertytest.Check(t, func(t *rapid.T) {
		contract := f.newContract()
		var transcript []byte
		for _, input := range rapid.SliceOfN(rapid.SampledFrom(inputs), 1, -1).Draw(t, "inputs") {
			output, err := contract.Run(input)
			reverted := []byte{0}
			if err != nil {
				reverted[0] = 1
			}
			transcript = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(transcript, uint32(len(input))), uint32(len(output)))
			transcript = slices.Concat(transcript, reverted, input, output)
		}
		require.Equal(t, common.Hash(sha256.Sum256(transcript)).Bytes(), contract.TakeSummary().Digest)
		require.Zero(t, contract.TakeSummary())
	})
}
