package contracts_test

import (
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts/internal/testcontracts"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

var library = testcontracts.NewLibraryHarness()

// fixture is a node with a deployed LibraryHarness.
type fixture struct {
	*lendtest.Node
	address common.Address
}

func newFixture(t testing.TB) *fixture {
	node := lendtest.NewNode(t)
	return &fixture{node, node.ExecuteCalls(0, nil, common.FromHex(testcontracts.LibraryHarnessMetaData.Bin))[0].ContractAddress}
}

func (f *fixture) callLibrary(t *testing.T, input []byte) ([]byte, error) {
	return f.CallContract(t.Context(), ethereum.CallMsg{To: &f.address, Data: input}, nil)
}

func readLibrary[Result any](t *testing.T, f *fixture, input []byte, unpack func([]byte) (Result, error)) Result {
	t.Helper()
	output, err := f.callLibrary(t, input)
	require.NoError(t, err)
	result, err := unpack(output)
	require.NoError(t, err)
	return result
}

func (f *fixture) requireRevert(t *testing.T, name string, input []byte) {
	t.Helper()
	_, err := f.callLibrary(t, input)
	data, isRevert := ethclient.RevertErrorData(err)
	require.True(t, isRevert, "expected %s, got %v", name, err)
	require.Equal(t, library.GetABI().Errors[name].ID.Bytes()[:4], data[:4], "expected %s", name)
}

// mineOutputs returns outpoints that are unspent, spent, unspendable, absent and an immature coinbase.
func (f *fixture) mineOutputs() (outpoints []wire.OutPoint) {
	script := []byte{txscript.OP_2}
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(11, script), wire.NewTxOut(22, script), wire.NewTxOut(33, []byte{txscript.OP_RETURN}))
	for vout := range 4 {
		outpoints = append(outpoints, wire.OutPoint{Hash: payment.TxHash(), Index: uint32(vout)})
	}
	f.MineBlocks(2, payment)
	f.MineBlocks(1, bitcointest.NewTransaction(outpoints[1:2], bitcointest.NewOutput(1)))
	return append(outpoints, bitcointest.GetOutpoint(f.Pin.Transactions[0], 0))
}

// answers holds the keys and the naive view's answers for a list of outpoints.
type answers struct {
	ids, txids    [][32]byte
	outputs       []bitcoin.Output
	confirmations []uint32
}

func (f *fixture) computeAnswers(t *testing.T, outpoints []wire.OutPoint) (result answers) {
	view := f.External.NewView(f.Pin)
	for _, outpoint := range outpoints {
		output, err := view.GetOutput(outpoint)
		require.NoError(t, err)
		confirmations, err := view.GetConfirmations(outpoint.Hash)
		require.NoError(t, err)
		result.ids = append(result.ids, bitcoin.NewOutputID(outpoint))
		result.txids = append(result.txids, bitcoin.ToDisplayOrder(outpoint.Hash))
		result.outputs, result.confirmations = append(result.outputs, output), append(result.confirmations, confirmations)
	}
	return result
}

func TestBatchesMatchTheView(t *testing.T) {
	f := newFixture(t)
	candidates := append(f.mineOutputs(), wire.OutPoint{Index: 1 << 31})
	for _, count := range []int{0, 1, 8, 300} {
		var outpoints []wire.OutPoint
		var keys []testcontracts.ExternalChainOutpoint
		for index := range count {
			outpoint := candidates[index%len(candidates)]
			outpoints = append(outpoints, outpoint)
			keys = append(keys, testcontracts.ExternalChainOutpoint{Txid: bitcoin.ToDisplayOrder(outpoint.Hash), Vout: outpoint.Index})
		}
		expected := f.computeAnswers(t, outpoints)
		outputs := readLibrary(t, f, library.PackGetOutputs(keys), library.UnpackGetOutputs)
		require.Len(t, outputs, count)
		require.Equal(t, outputs, readLibrary(t, f, library.PackGetOutputsById(expected.ids), library.UnpackGetOutputsById))
		isUnspent := readLibrary(t, f, library.PackCheckUnspent(expected.ids, uint32(count)), library.UnpackCheckUnspent)
		confirmations := readLibrary(t, f, library.PackGetConfirmations(expected.txids), library.UnpackGetConfirmations)
		for index, output := range expected.outputs {
			require.Equal(t, testcontracts.IExternalChainOutput{
				Status: uint8(output.Status), Value: output.Value, ScriptHash: output.ScriptHash, Height: uint32(output.Height),
				Confirmations: output.Confirmations, Coinbase: output.Coinbase, SpentHeight: uint32(output.SpentHeight),
			}, outputs[index])
			require.Equal(t, output.Status == bitcoin.StatusUnspent, isUnspent[index])
			require.EqualValues(t, expected.confirmations[index], confirmations[index].Uint64())
		}
		f.requireRevert(t, "BatchIndexOutOfRange", library.PackCheckUnspent(expected.ids, uint32(count+1)))
	}
}

func TestSumSpendableCountsOnlyUnspentDeepAndMatureOutputs(t *testing.T) {
	f := newFixture(t)
	outpoints := f.mineOutputs()
	requireSum := func(outpoints []wire.OutPoint, minConfirmations uint32, expectedValue int64, expectedMask string) {
		t.Helper()
		sum := readLibrary(t, f, library.PackSumSpendable(queryprobe.PackOutpoints(outpoints), minConfirmations), library.UnpackSumSpendable)
		require.Equal(t, expectedValue, sum.Value.Int64())
		require.Equal(t, expectedMask, sum.Mask.Text(2))
	}
	requireSum(outpoints, 0, 11, "11110")
	requireSum(outpoints, 3, 11, "11110")
	requireSum(outpoints, 4, 0, "11111")
	requireSum(append(slices.Repeat(outpoints[:1], 255), outpoints[1]), 1, 255*11, "1"+strings.Repeat("0", 255))
	f.requireRevert(t, "BatchTooLargeForMask", library.PackSumSpendable(make([]byte, 257*36), 0))
	_, err := f.callLibrary(t, library.PackSumSpendable(make([]byte, 37), 0))
	require.Error(t, err)
}

func TestSumStoredSpendableClassifiesEverySubset(t *testing.T) {
	f := newFixture(t)
	outpoints := f.mineOutputs()
	candidates := f.computeAnswers(t, append(outpoints, outpoints[0]))
	for _, minConfirmations := range []*big.Int{big.NewInt(0), big.NewInt(3), big.NewInt(4), new(big.Int).Lsh(big.NewInt(1), 160)} {
		for subset := range 1 << len(candidates.ids) {
			var (
				ids                         [][32]byte
				expectedValue, expectedMask uint64
			)
			for index, output := range candidates.outputs {
				if subset>>index&1 == 0 {
					continue
				}
				if output.Status == bitcoin.StatusUnspent && !output.Coinbase && minConfirmations.Cmp(big.NewInt(int64(output.Confirmations))) <= 0 {
					expectedValue += output.Value
				} else {
					expectedMask |= 1 << len(ids)
				}
				ids = append(ids, candidates.ids[index])
			}
			sum := readLibrary(t, f, library.PackStoreAndSumSpendable(ids, minConfirmations), library.UnpackStoreAndSumSpendable)
			require.Equal(t, []uint64{expectedValue, expectedMask}, []uint64{sum.Value.Uint64(), sum.Mask.Uint64()}, "subset %b", subset)
		}
	}
}

func TestSumStoredSpendableReadsEveryPosition(t *testing.T) {
	const maxCount = 12
	f := newFixture(t)
	var outputs []*wire.TxOut
	for index := range maxCount {
		outputs = append(outputs, bitcointest.NewOutput(1<<index))
	}
	payment := f.External.NewPayment(f.Pin, outputs...)
	f.MineBlocks(1, payment)
	var unspentIDs [][32]byte
	for count := 1; count <= maxCount; count++ {
		unspentIDs = append(unspentIDs, bitcoin.NewOutputID(bitcointest.GetOutpoint(payment, count-1)))
		for absentIndex := range count + 1 {
			ids, expectedMask := slices.Clone(unspentIDs), uint64(0)
			if absentIndex < count {
				ids[absentIndex], expectedMask = [32]byte{1}, 1<<absentIndex
			}
			sum := readLibrary(t, f, library.PackStoreAndSumSpendable(ids, common.Big1), library.UnpackStoreAndSumSpendable)
			require.Equal(t, []uint64{1<<count - 1 - expectedMask, expectedMask}, []uint64{sum.Value.Uint64(), sum.Mask.Uint64()})
		}
	}
}

func TestSpendStateOutlastsTheSpentWindow(t *testing.T) {
	const unspent, spent, orphaned = 0, 1, 2
	f := newFixture(t)
	fork := f.Pin
	txid := bitcoin.ToDisplayOrder(f.mineOutputs()[0].Hash)
	f.requireRevert(t, "OutputNotObservable", library.PackObserveOutput(txid, 2))
	f.requireRevert(t, "OutputNotObservable", library.PackObserveOutput(txid, 3))
	observations := []testcontracts.ExternalChainObservation{
		readLibrary(t, f, library.PackObserveOutput(txid, 0), library.UnpackObserveOutput),
		readLibrary(t, f, library.PackObserveOutput(txid, 1), library.UnpackObserveOutput),
	}
	requireStates := func(expected ...uint8) {
		t.Helper()
		for index, observation := range observations {
			require.Equal(t, expected[index], readLibrary(t, f, library.PackGetSpendState(observation), library.UnpackGetSpendState))
		}
	}
	requireStates(unspent, spent)
	f.MineBlocks(lendtest.SpentWindow)
	f.requireRevert(t, "OutputNotObservable", library.PackObserveOutput(txid, 1))
	requireStates(unspent, spent)
	originalBranch := f.Pin
	f.MineBranch(fork, lendtest.SpentWindow+4)
	requireStates(orphaned, orphaned)
	f.MineBranch(originalBranch, 2)
	requireStates(unspent, spent)
}
