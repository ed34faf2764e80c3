package outputindex

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// crashRecorder collects what a power loss or a process crash would leave of a file system.
type crashRecorder struct {
	*vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	images []*vfs.MemFS
}

func (r *crashRecorder) recordBeforeWrite(operation errorfs.Op) error {
	if isWrite(operation) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.images = append(r.images, r.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random}))
	}
	return nil
}

func isWrite(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func TestCrashAtAnyWriteRecoversToAConsistentBlock(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	// As in production, the margin covers the blocks that a crash can lose.
	h.limits.viewMargin = bitcoin.Height(h.limits.maxUnflushedBlocks)
	fork := h.minePayments(h.chain.Genesis, 20)
	oldTip, newTip := h.minePayments(fork, 6), h.minePayments(fork, 9)

	recorder := &crashRecorder{MemFS: h.fileSystem, random: rand.New(rand.NewPCG(1, 1))}
	h.openIndex(errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordBeforeWrite)))
	h.executeChain(oldTip)
	h.connectChain(newTip, Validate)
	require.NoError(t, h.index.Close())

	var warnings bytes.Buffer
	h.config.Logger = slog.New(slog.NewTextHandler(&warnings, nil))
	var recoveredHeight bitcoin.Height
	for _, image := range append(recorder.images, h.fileSystem.CrashClone(vfs.CrashCloneCfg{})) {
		h.openIndex(image)
		recoveredHeight = h.index.FindConnectedAncestor(h.getNode(newTip)).Height()
		require.Empty(t, warnings.String(), "a crash must not cause a rebuild")
		h.requireAnswers(newTip.Ancestor(recoveredHeight), oldTip, newTip)
		h.connectChain(newTip, Validate)
		h.requireAnswers(newTip, oldTip)
	}
	require.LessOrEqual(t, int(newTip.Ref.Height-recoveredHeight), h.limits.maxUnflushedBlocks)
}

// newDiskHarness returns a harness whose tables are memory-mapped files, and the tip of its chain.
// The base ends at height 30.
func newDiskHarness(t *testing.T) (*harness, *bitcointest.Block) {
	directory := t.TempDir()
	h := newHarness(t)
	h.config.Directory = directory
	h.limits.minFlushBlocks, h.limits.maxUnflushedBlocks = 15, 20
	h.openIndex(vfs.Default)
	tip := h.minePayments(h.chain.Genesis, 32)
	h.connectChain(tip, Validate)
	return h, tip
}

func (h *harness) listTablePaths() []string {
	paths, err := filepath.Glob(filepath.Join(h.config.Directory, "*.table"))
	require.NoError(h.t, err)
	return paths
}

func TestDamageAfterOpenGivesAnErrorAndTheNextOpenRebuilds(t *testing.T) {
	for name, damageFile := range map[string]func(*os.File) error{
		"truncation": func(file *os.File) error { return file.Truncate(0) },
		"overwrite": func(file *os.File) error {
			_, err := file.WriteAt([]byte("damaged"), 100)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, tip := newDiskHarness(t)
			for _, path := range h.listTablePaths() {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				require.NoError(t, errors.Join(damageFile(file), file.Close()))
			}
			expected, view, errorCount := h.chain.NewView(tip), h.getView(tip), 0
			for outpoints := range slices.Chunk(listOutpoints(tip), 1) {
				if err := compareViews(expected, view, outpoints); err != nil {
					require.ErrorIs(t, err, errkind.ErrCorrupt)
					errorCount++
				}
			}
			require.Positive(t, errorCount)

			h.openIndex(vfs.Default)
			require.Len(t, h.listMissingBlocks(tip), int(tip.Ref.Height))
			h.connectChain(tip, Validate)
			h.requireAnswers(tip)
		})
	}
}

func TestReadErrorNeitherRejectsNorConnectsABlock(t *testing.T) {
	h, parent := newDiskHarness(t)
	block := h.chain.MineBlock(parent, newSpend(parent.Ancestor(3).Transactions[1], 1, 1))
	for _, path := range h.listTablePaths() {
		require.NoError(t, os.Truncate(path, 0))
	}
	for _, mode := range []Mode{Validate, Certified} {
		err := h.connectBlock(block, mode)
		require.ErrorContains(t, err, "memory fault")
		require.NotErrorIs(t, err, errkind.ErrInvalid)
		require.False(t, h.index.HasBlock(h.getNode(block)))
	}
}

var errInjected = errors.New("injected I/O error")

func TestFlushThatFailsAtAnyWriteStopsWritesAndKeepsAnswers(t *testing.T) {
	t.Parallel()
	// Two flushes with their merges take fewer writes.
	const maxWriteCount = 120
	for failingWrite := range int64(maxWriteCount) {
		h := newHarness(t)
		var writeCount atomic.Int64
		toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isWrite(operation) && writeCount.Add(1) > failingWrite {
				return errInjected
			}
			return nil
		})}
		h.openIndex(errorfs.Wrap(h.fileSystem, toggle))
		pin := h.minePayments(h.chain.Genesis, 10)
		tip := h.minePayments(pin, 4*h.limits.maxUnflushedBlocks)
		h.connectChain(pin, Validate)
		toggle.On()

		for _, block := range h.listMissingBlocks(tip) {
			if err := h.connectBlock(block, Validate); err != nil {
				require.ErrorIs(t, err, errInjected)
				break
			}
			h.index.WaitForFlush()
		}
		require.ErrorIs(t, h.index.SetExecutedPin(h.getNode(pin)), errInjected)
		h.requireAnswers(pin, tip)
		h.openIndex(h.fileSystem)
		require.Positive(t, h.index.FindConnectedAncestor(h.getNode(tip)).Height())
		h.connectChain(tip, Validate)
		h.requireAnswers(tip)
	}
}

func TestIndexAheadOfTheHeadersIsRebuilt(t *testing.T) {
	h := newHarness(t)
	oldTip := h.minePayments(h.chain.Genesis, 20)
	h.connectChain(oldTip, Validate)
	require.NoError(t, h.index.Close())

	h.config.Headers = headertree.New(h.config.Params)
	h.openIndex(h.fileSystem)
	newTip := h.minePayments(oldTip.Ancestor(5), 20)
	require.Len(t, h.listMissingBlocks(newTip), int(newTip.Ref.Height))
	h.connectChain(newTip, Validate)
	h.requireAnswers(newTip, oldTip)
}
