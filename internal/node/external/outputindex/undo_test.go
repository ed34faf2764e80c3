package outputindex

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func (h *harness) enableUndoLog(minHeight bitcoin.Height) {
	h.config.MinUndoHeight = &minHeight
	h.openIndex(h.fileSystem)
}

// lowerFloor returns the height above which the chain of target must then be connected.
func (h *harness) lowerFloor(target *bitcointest.Block) bitcoin.Height {
	require.NoError(h.t, h.index.LowerFloor(context.Background(), h.getNode(target)))
	return h.index.FindConnectedAncestor(h.getNode(target)).Height()
}

// TestRepeatedDeepReorgsGiveSameAnswers forks anywhere, also on abandoned chains, with mostly invalid blocks.
func TestRepeatedDeepReorgsGiveSameAnswers(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		h := newHarness(t)
		// Few flushes and one shard mean few tables, whose buffers dominate the time under the race detector.
		h.limits.minFlushBlocks, h.limits.shardCount = 6, 1
		h.limits.restoreBatchVersions = rapid.SampledFrom([]int{1000, 20}).Draw(t, "restoreBatchVersions")
		h.enableUndoLog(0)
		first := h.chain.MineBlock(h.chain.Genesis)
		machine := &indexMachine{harness: h, blocks: []*bitcointest.Block{first}, executedPin: first}
		pool := slices.Clone(first.Transactions)
		for round := range 3 {
			tip := rapid.SampledFrom(machine.blocks).Draw(t, "fork")
			for tip.Ref.Height < machine.executedPin.Ref.Height+16 {
				tip, pool = drawBlock(t, h.chain, tip, pool)
				machine.blocks = append(machine.blocks, tip)
			}
			// A flush can raise the floor above the fork, so each block may need LowerFloor, as in the observer.
			for height := h.lowerFloor(tip); height < tip.Ref.Height; height = h.lowerFloor(tip) {
				require.True(t, round == 0 || height > 0, "the index would be rebuilt")
				block := tip.Ancestor(height + 1)
				require.NoError(t, h.connectBlock(block, Certified))
				h.index.WaitForFlush()
				if block.Ref.Height > machine.executedPin.Ref.Height {
					machine.executedPin = block
					h.setExecutedPin(block)
				}
			}
			if rapid.Bool().Draw(t, "restart") {
				machine.restartIndex(t)
			}
		}
		machine.exportExecutedPin(t)
		h.requireAnswers(machine.executedPin, machine.blocks...)
	})
}

// newDeepReorg returns the executed tip of a chain, and the tip of a longer one that forks at height 15, below the floor.
func (h *harness) newDeepReorg() (oldTip, newTip *bitcointest.Block) {
	fork := h.minePayments(h.chain.Genesis, 15)
	oldTip, newTip = h.minePayments(fork, 30), h.chain.MineEmptyBlocks(fork, 31)
	h.connectChain(h.minePayments(fork, 6), Validate) // The chain of oldTip then spends the outputs of another branch.
	h.executeChain(oldTip)
	require.Zero(h.t, h.index.FindConnectedAncestor(h.getNode(newTip)).Height())
	return oldTip, newTip
}

func TestLoweredFloorServesBothChainsAndRisesAgain(t *testing.T) {
	h := newHarness(t)
	h.limits.restoreBatchVersions = 10
	h.enableUndoLog(15)
	oldTip, newTip := h.newDeepReorg()
	require.Nil(t, h.index.FindRestorableFork(h.getNode(h.chain.MineBlock(oldTip.Ancestor(11)))), "the log starts near MinUndoHeight")
	require.EqualValues(t, 15, h.lowerFloor(newTip))
	h.openIndex(h.fileSystem)
	h.setExecutedPin(oldTip)
	require.NoError(t, h.connectBlocks(newTip.ListBlocksAbove(15)))
	h.connectChain(oldTip, Validate)
	h.requireAnswers(oldTip, newTip)
	h.requireAnswers(newTip.Ancestor(15), oldTip)
	h.requireAnswers(newTip, oldTip)
	h.executeChain(h.chain.MineEmptyBlocks(newTip, 20))
	require.False(t, h.index.HasBlock(h.getNode(newTip.Ancestor(40))))
}

func TestTrimmedUndoLogStaysBoundedAndServesItsLowestFork(t *testing.T) {
	const retainedCount = 30
	h := newHarness(t)
	h.enableUndoLog(0)
	var fileCounts []int
	tip := h.minePayments(h.chain.Genesis, retainedCount)
	for range 9 {
		tip = h.minePayments(tip, 10)
		h.index.SetMinUndoHeight(tip.Ref.Height - retainedCount)
		h.executeChain(tip)
		names, err := h.fileSystem.List("index/undo")
		require.NoError(t, err)
		fileCounts = append(fileCounts, len(names))
	}
	require.LessOrEqual(t, fileCounts[8], fileCounts[0]*3/2, "file counts %v", fileCounts)

	h.openIndex(h.fileSystem)
	h.setExecutedPin(tip)
	fork := tip.Ancestor(tip.Ref.Height - retainedCount)
	require.Nil(t, h.index.FindRestorableFork(h.getNode(h.chain.MineBlock(fork.Ancestor(fork.Ref.Height-1)))))
	require.Equal(t, fork.Ref.Height, h.lowerFloor(h.chain.MineEmptyBlocks(fork, retainedCount+1)))
	h.requireAnswers(fork, tip)
}

func TestCrashAtAnyWriteKeepsTheUndoLogComplete(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.limits.viewMargin = bitcoin.Height(h.limits.maxUnflushedBlocks)
	h.limits.shardCount, h.limits.restoreBatchVersions = 1, 1000
	h.enableUndoLog(0)
	oldTip, newTip := h.newDeepReorg()
	oldTip = h.minePayments(oldTip, h.limits.minFlushBlocks)
	recorder := &crashRecorder{MemFS: h.fileSystem, random: rand.New(rand.NewPCG(1, 1))}
	h.openIndex(errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordBeforeWrite)))
	h.setExecutedPin(oldTip)
	h.connectChain(oldTip, Validate)
	h.lowerFloor(newTip)
	require.NoError(t, h.index.Close())
	for _, image := range recorder.images {
		h.openIndex(image)
		h.requireAnswers(oldTip.Ancestor(h.index.FindConnectedAncestor(h.getNode(oldTip)).Height()))
		require.EqualValues(t, 15, h.lowerFloor(newTip))
		h.requireAnswers(newTip.Ancestor(15), oldTip)
	}
}

func TestUnreadableUndoFileCausesARebuild(t *testing.T) {
	const path = "index/undo/0000000002.undo"
	for name, damageFile := range map[string]func(vfs.FS) error{
		"missing":  func(fileSystem vfs.FS) error { return fileSystem.Remove(path) },
		"replaced": func(fileSystem vfs.FS) error { return fileSystem.Rename("index/undo/0000000001.undo", path) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.enableUndoLog(0)
			oldTip, newTip := h.newDeepReorg()
			require.NoError(t, damageFile(h.fileSystem))
			require.ErrorIs(t, h.index.LowerFloor(t.Context(), h.getNode(newTip)), errkind.ErrUnavailable)
			require.Nil(t, h.index.FindRestorableFork(h.getNode(newTip)))
			h.requireAnswers(oldTip)
			h.connectChain(newTip, Validate)
			h.requireAnswers(newTip, oldTip)
			_, err := h.fileSystem.Stat("index/undo")
			require.Error(t, err, "the files of the discarded log are deleted")
		})
	}
}
