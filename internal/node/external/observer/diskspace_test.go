package observer

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// listUndoFiles returns their names in ascending order, and their total size.
func listUndoFiles(indexDirectory string) (names []string, byteCount uint64) {
	entries, _ := os.ReadDir(filepath.Join(indexDirectory, "undo"))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			names, byteCount = append(names, entry.Name()), byteCount+uint64(info.Size())
		}
	}
	return names, byteCount
}

// The script index lags behind pruning throughout, and the disk shrinks until one undo file is too many, and then all are.
func TestUndoFilesYieldToAFullDisk(t *testing.T) {
	h := newHarness(t, 1)
	var spareBytes atomic.Uint64
	spareBytes.Store(1 << 40)
	h.nextConfig.KeepsUndoLog = true
	h.nextConfig.GetDiskUsage = func(directory string) (vfs.DiskUsage, error) {
		_, byteCount := listUndoFiles(directory)
		return vfs.DiskUsage{AvailBytes: minFreeBytesWithUndoFiles + spareBytes.Load() - byteCount}, nil
	}
	log := h.startObserverWithScriptIndex()
	pin := h.base
	executeBlocks := func() {
		for range 10 {
			pin = h.chain.MineEmptyBlocks(h.minePaymentBlocks(pin, 20), 60)
			h.advanceTip(pin)
			h.SetExecutedPin(pin.Ref.Hash)
		}
		h.waitForScriptIndex(pin)
	}
	shrinkDisk := func(byteCount uint64) (names []string) {
		spareBytes.Store(byteCount)
		h.waitUntil("the undo files fit", func() bool {
			var usedBytes uint64
			names, usedBytes = listUndoFiles(h.config.IndexDirectory)
			return usedBytes <= byteCount
		})
		return names
	}
	executeBlocks()
	executeBlocks()
	h.index.WaitForFlush()
	names, byteCount := listUndoFiles(h.config.IndexDirectory)
	require.Greater(t, len(names), 2)

	remaining := shrinkDisk(byteCount - 1)
	require.Equal(t, names[1:], remaining, "only the oldest file is deleted")
	shrinkDisk(0)
	executeBlocks()
	require.Empty(t, shrinkDisk(0))
	h.stopObserver()
	require.Equal(t, 1, strings.Count(log.String(), "building the script index"))

	h.startObserver()
	tip := h.chain.MineEmptyBlocks(h.base, int(pin.Ref.Height-h.base.Ref.Height)+1)
	h.advanceTip(tip)
	h.requireView(tip)
}
