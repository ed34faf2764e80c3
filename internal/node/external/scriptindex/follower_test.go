package scriptindex

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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
