package scriptindex

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// TestSamePinGivesSameAnswers moves through a random tree of mostly invalid blocks, with random limits and crashes.
func TestSamePinGivesSameAnswers(outer *testing.T) {
	outer.Parallel()
	propertytest.Check(outer, func(t *rapid.T) {
		h := newHarness(t, outer.TempDir())
		h.limits.fileWeight, h.limits.maxLayerCount = rapid.IntRange(1, 60).Draw(t, "fileWeight"), rapid.IntRange(3, 8).Draw(t, "maxLayerCount")
		h.limits.sortedRunLength = rapid.IntRange(5, 100).Draw(t, "sortedRunLength")
		h.limits.maxFollowedBlocks = rapid.SampledFrom([]int{100, 5}).Draw(t, "maxFollowedBlocks")
		h.startIndex()
		pins := rapid.SampledFrom(drawBlockTree(t, h.chain))
		for range 8 {
			switch pin := pins.Draw(t, "pin"); rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				h.index.FollowPin(h.connectChain(pin))
			case 1:
				crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crashSeed"), 0))}
				h.config.FileSystem = h.config.FileSystem.(*vfs.MemFS).CrashClone(crash)
				h.startIndex()
			case 2:
				view := h.index.ExtendView(t.Context(), h.getOutputView(pin))
				if _, err := view.GetBalance([32]byte{}, 0); !errors.Is(err, errkind.ErrUnavailable) {
					h.requireAnswers(view)
				}
			default:
				view := h.getExecutionView(pin).(*view)
				h.requireAnswers(view)
				require.LessOrEqual(t, len(view.version.Load().layers), h.limits.maxLayerCount)
			}
		}
	})
}

// drawBlockTree returns the blocks of a few branches. They share transactions, so that txids repeat and inputs are missing or spent.
func drawBlockTree(t *rapid.T, chain *bitcointest.Chain) []*bitcointest.Block {
	blocks, pool := []*bitcointest.Block{chain.Genesis}, slices.Clone(chain.Genesis.Transactions)
	inputs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) wire.OutPoint {
		return bitcointest.GetOutpoint(rapid.SampledFrom(pool).Draw(t, "source"), rapid.IntRange(0, 2).Draw(t, "vout"))
	}), 1, 3)
	output := rapid.Custom(func(t *rapid.T) *wire.TxOut {
		return wire.NewTxOut(rapid.SampledFrom([]int64{1000, 0, -1, math.MaxInt64}).Draw(t, "value"), rapid.SampledFrom(testScripts).Draw(t, "script"))
	})
	for range 3 {
		tip := rapid.SampledFrom(blocks).Draw(t, "fork")
		for range 15 - rapid.IntRange(0, 14).Draw(t, "omittedBlockCount") {
			transactions := rapid.SliceOfN(rapid.SampledFrom(pool), 0, 1).Draw(t, "repeated")
			for range rapid.IntRange(0, 2).Draw(t, "transactionCount") {
				created := bitcointest.NewTransaction(inputs.Draw(t, "inputs"), rapid.SliceOfN(output, 1, 20).Draw(t, "outputs")...)
				pool, transactions = slices.Insert(pool, 0, created), append(transactions, created)
			}
			tip = chain.MineBlock(tip, rapid.Permutation(transactions).Draw(t, "order")...)
			blocks = slices.Insert(blocks, 0, tip)
		}
	}
	return blocks
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	h := newHarness(t, t.TempDir())
	h.config.FileSystem, h.config.Directory = vfs.Default, t.TempDir()
	h.startIndex()
	return h
}

// The blocks leave the memory of the output index, so their changes come from the bodies.
func TestDeepReorgAndRestartNeedNoBuild(t *testing.T) {
	h := startHarness(t)
	fork := h.minePayments(h.chain.Genesis, 5)
	first, second := h.minePayments(fork, 100), h.minePayments(h.chain.MineBlock(fork), 110)
	for _, pin := range []*bitcointest.Block{fork, first, second} {
		h.requireExecutionAnswers(pin)
	}
	h.startIndex()
	require.NotNil(t, h.index.head.Load())
	h.requireExecutionAnswers(second)
	require.EqualValues(t, 1, h.buildCount.Load())
}

func TestReaderOfEarlierPinLeavesTheHead(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 60)
	h.requireExecutionAnswers(tip)
	h.requireAnswers(h.index.ExtendView(t.Context(), h.getOutputView(tip.Ancestor(20))))
	h.requireAnswers(h.index.ExtendView(t.Context(), h.getOutputView(h.minePayments(h.chain.MineBlock(tip.Ancestor(50)), 2))))
	require.Equal(t, tip.Ref, h.index.head.Load().getBlock().Ref())
	require.Equal(t, []chainhash.Hash{tip.Ref.Hash}, h.index.versions.Keys())

	h.limits.maxReaderWeight = 10 * minReaderBlockWeight
	h.startIndex()
	_, err := h.index.ExtendView(t.Context(), h.getOutputView(tip.Ancestor(20))).GetBalance([32]byte{}, 0)
	require.ErrorIs(t, err, errkind.ErrNotRetained)
}

// This is the state after a snapshot, or after an upgrade from a release without the index.
func TestUnfinishedIndexIsNeverAnAnswer(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 100)
	h.lacksBodies.Store(true)
	reader, spent := h.index.ExtendView(t.Context(), h.getOutputView(tip)), bitcoin.NewOutputID(tip.Transactions[1].TxIn[0].PreviousOutPoint)
	_, balanceErr := reader.GetBalance([32]byte{}, 0)
	_, listErr := reader.ListOutputs([32]byte{}, bitcoin.OutputCursor{}, 1)
	_, spenderErr := reader.GetSpender(spent)
	for _, err := range []error{balanceErr, listErr, spenderErr} {
		require.ErrorIs(t, err, errkind.ErrUnavailable)
	}
	h.requireExecutionAnswers(tip)
	h.requireAnswers(reader)
}

func TestMissingBodyOnTheWayCausesABuild(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, 100)
	h.requireExecutionAnswers(tip.Ancestor(3))
	h.lacksBodies.Store(true)
	h.requireExecutionAnswers(tip)
	require.EqualValues(t, 2, h.buildCount.Load())
}

func TestWaitEndsWithItsContextOrTheIndex(t *testing.T) {
	h := startHarness(t)
	h.stopIndex()
	outputs := h.getOutputView(h.minePayments(h.chain.Genesis, 1))
	_, err := h.index.ExtendExecutionView(t.Context(), outputs).GetBalance([32]byte{}, 0)
	require.ErrorIs(t, err, errkind.ErrUnavailable)

	notRunning, err := Open(h.config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = notRunning.ExtendExecutionView(ctx, outputs).GetBalance([32]byte{}, 0)
	require.ErrorIs(t, err, context.Canceled)
}

func TestDamagedFilesAreRebuilt(t *testing.T) {
	for name, damageFile := range map[string]func(path string, content []byte) error{
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"zeroed":    func(path string, content []byte) error { return os.WriteFile(path, make([]byte, len(content)), 0o600) },
		"flipped": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		for _, pattern := range []string{manifestName, "*" + layerSuffix, "*" + spenderSuffix} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				h := startHarness(t)
				tip := h.minePayments(h.chain.Genesis, 30)
				h.requireExecutionAnswers(tip)
				paths, err := filepath.Glob(filepath.Join(h.config.Directory, pattern))
				require.NoError(t, err)
				require.NotEmpty(t, paths)
				for _, path := range paths {
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					require.NoError(t, damageFile(path, content))
				}
				h.requireExecutionAnswers(tip) // through the mappings
				h.startIndex()
				h.requireExecutionAnswers(h.minePayments(tip, 20))
			})
		}
	}
}

// The spends stay in later layers than the outputs, so the list must search past long ranges that cancel.
func TestListSkipsSpentOutputs(t *testing.T) {
	h := startHarness(t)
	h.limits.fileWeight = 1 << 20
	h.startIndex()
	const outputCount = 6000
	payment := bitcointest.NewTransaction([]wire.OutPoint{{}}, slices.Repeat([]*wire.TxOut{wire.NewTxOut(7, testScripts[0])}, outputCount)...)
	tip := h.chain.MineBlock(h.chain.Genesis, payment)
	h.requireExecutionAnswers(tip)
	txid, keptVouts := payment.TxHash(), []int{0, 1, 17, 18, 40, 700, 701, 4999}
	for remainder := range 3 {
		var inputs []wire.OutPoint
		for vout := remainder; vout < outputCount; vout += 3 {
			if !slices.Contains(keptVouts, vout) {
				inputs = append(inputs, wire.OutPoint{Hash: txid, Index: uint32(vout)})
			}
		}
		tip = h.chain.MineBlock(tip, bitcointest.NewTransaction(inputs, wire.NewTxOut(1, testScripts[1])))
	}
	view := h.getExecutionView(tip)
	page, err := view.ListOutputs(sha256.Sum256(testScripts[0]), bitcoin.NewOutputCursor(1, bitcoin.NewOutputID(bitcointest.GetOutpoint(payment, 0))), len(keptVouts))
	require.NoError(t, err)
	for index, vout := range keptVouts {
		require.Equal(t, bitcointest.GetOutpoint(payment, vout), page.Outputs[index].Outpoint)
	}
	require.Len(t, h.index.head.Load().layers, 4)
	h.requireAnswers(view)
}

func TestSpenderTablesFollowTheWindow(t *testing.T) {
	h := startHarness(t)
	tip := h.minePayments(h.chain.Genesis, testSpentWindow+2*spenderMargin)
	waitForTables := func(pin *bitcointest.Block) {
		node := h.connectChain(pin)
		h.index.FollowPin(node)
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(h.config.Directory, formatSpenderName(node)))
			return err == nil
		}, testTimeout, testPollInterval)
	}
	waitForTables(tip.Ancestor(20))
	waitForTables(tip)
	paths, err := filepath.Glob(filepath.Join(h.config.Directory, "*"+spenderSuffix))
	require.NoError(t, err)
	require.Len(t, paths, testSpentWindow)
}
