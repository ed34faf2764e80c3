package scriptindex

import (
	"strings"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
)

func TestResumeHeightIsThatOfTheSavedLayersUnlessABuildIsFaster(t *testing.T) {
	h := newHarness(t, t.TempDir())
	h.limits.maxFollowedBlocks, h.limits.fileWeight = 30, 1<<20
	h.startIndex()
	fork := h.minePayments(h.chain.Genesis, 5)
	saved := h.minePayments(fork, 3)
	h.requireExecutionAnswers(saved)
	head := h.minePayments(saved, 3)
	h.requireExecutionAnswers(head)

	require.Equal(t, saved.Ref.Height, h.index.FindResumeHeight(h.connectChain(head)))
	require.Equal(t, fork.Ref.Height, h.index.FindResumeHeight(h.connectChain(h.chain.MineEmptyBlocks(fork, 10))))
	require.Equal(t, head.Ref.Height, h.index.FindResumeHeight(h.connectChain(h.chain.MineEmptyBlocks(head, 30))))
	distant := h.connectChain(h.chain.MineEmptyBlocks(head, 31))
	require.Equal(t, distant.Height(), h.index.FindResumeHeight(distant))
}

// The target moves out of reach when the build creates its first file.
func TestObsoleteBuildIsAbandonedAndRepeatedOnceTheTargetSlowsDown(t *testing.T) {
	h := newHarness(t, t.TempDir())
	h.limits.maxFollowedBlocks = 8
	first := h.minePayments(h.chain.Genesis, 5)
	last := h.minePayments(first, 9)
	firstPin, lastPin := h.connectChain(first), h.connectChain(last)
	var moveTarget sync.Once
	h.config.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, layerSuffix) {
			moveTarget.Do(func() { h.index.FollowPin(lastPin) })
		}
		return nil
	}))
	h.startIndex()
	h.index.FollowPin(firstPin)
	require.Eventually(t, func() bool { return h.index.GetHeight() == lastPin.Height() }, testTimeout, testPollInterval)
	h.requireExecutionAnswers(last)
	require.EqualValues(t, 2, h.buildCount.Load())
	require.EqualValues(t, 1, h.deferralCount.Load())
}

// The target moves out of reach while the head waits for a body, which pruning has deleted by then.
func TestIndexThatLosesTheTargetIsBuiltOnceAtTheLatestPin(t *testing.T) {
	h := newHarness(t, t.TempDir())
	h.limits.maxFollowedBlocks = 100
	first := h.minePayments(h.chain.Genesis, 5)
	second := h.chain.MineEmptyBlocks(first, 5)
	last := h.chain.MineEmptyBlocks(second, 101)
	secondPin, lastPin := h.connectChain(second), h.connectChain(last)
	h.config.Outputs.WaitForFlush() // The changes of the first blocks have left memory.
	h.config.LoadBlock = func(hash chainhash.Hash) (*rawblock.Block, error) {
		if hash == second.Ancestor(first.Ref.Height+1).Ref.Hash {
			h.prunedHeight.Store(uint32(second.Ref.Height))
			h.index.FollowPin(lastPin)
		}
		return h.loadBlock(hash)
	}
	h.config.SpentWindow = 1 // The spender tables then read no body between the pins.
	h.startIndex()
	_, err := h.getExecutionView(first).GetBalance([32]byte{}, 1)
	require.NoError(t, err)

	h.index.FollowPin(secondPin)
	require.Eventually(t, func() bool { return h.index.GetHeight() == lastPin.Height() }, testTimeout, testPollInterval)
	require.EqualValues(t, 2, h.buildCount.Load(), "no build starts at the pin that the head failed to reach")
	require.EqualValues(t, 1, h.deferralCount.Load())
}

func TestBackgroundBuildYieldsToAFullDiskAndResumes(t *testing.T) {
	h := newHarness(t, t.TempDir())
	h.limits.sortedRunLength = 2
	tip := h.minePayments(h.chain.Genesis, 10)
	pin := h.connectChain(tip)
	h.isDiskFull.Store(true)
	h.startIndex()
	h.index.FollowPin(pin)
	require.Eventually(t, func() bool { return h.deferralCount.Load() >= 2 }, testTimeout, testPollInterval)
	require.Zero(t, h.index.GetHeight())

	h.isDiskFull.Store(false)
	require.Eventually(t, func() bool { return h.index.GetHeight() == pin.Height() }, testTimeout, testPollInterval)
	h.requireExecutionAnswers(tip)
}

func TestBuildThatABlockAwaitsUsesTheReservedDiskSpace(t *testing.T) {
	h := newHarness(t, t.TempDir())
	h.limits.sortedRunLength = 2
	h.isDiskFull.Store(true)
	h.startIndex()
	h.requireExecutionAnswers(h.minePayments(h.chain.Genesis, 10))
	require.Zero(t, h.deferralCount.Load())
}
