package outputindex

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
)

// crashRecorder collects what a power loss or a process crash would leave of a file system.
type crashRecorder struct {
	*vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	images []*vfs.MemFS
}

func (r *crashRecorder) recordBeforeSync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.images = append(r.images, r.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * r.random.IntN(2), RNG: r.random}))
	}
	return nil
}

// Link excludes CrashClone, with which MemFS.Link deadlocks because it takes a read lock twice.
func (r *crashRecorder) Link(oldPath, newPath string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Link(oldPath, newPath)
}

func TestCrashAtAnySyncRecoversToAConsistentBlock(t *testing.T) {
	h := newHarness(t)
	// As in production, the margin covers the blocks that a crash can lose.
	h.limits.viewMargin = external.Height(h.limits.maxUnflushedBlocks)
	fork := h.minePayments(h.chain.Genesis, 20)
	oldTip, newTip := h.minePayments(fork, 6), h.minePayments(fork, 9)

	recorder := &crashRecorder{MemFS: h.fileSystem, random: rand.New(rand.NewPCG(1, 1))}
	h.openIndex(errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordBeforeSync)))
	h.executeChain(oldTip)
	h.connectChain(newTip, Validate)
	require.NoError(t, h.index.Close())

	var recoveredHeight external.Height
	for _, image := range append(recorder.images, h.fileSystem.CrashClone(vfs.CrashCloneCfg{})) {
		h.openIndex(image)
		recoveredHeight = h.index.FindConnectedAncestor(h.getNode(newTip)).Height()
		h.requireAnswers(newTip.Ancestor(recoveredHeight), oldTip, newTip)
		h.connectChain(newTip, Validate)
		h.requireAnswers(newTip, oldTip)
	}
	require.LessOrEqual(t, int(newTip.Ref.Height-recoveredHeight), h.limits.maxUnflushedBlocks)
}

func TestFlippedBitGivesAnErrorAndTheNextOpenRebuilds(t *testing.T) {
	h := newHarness(t)
	// One flush, so that no compaction reads the tables before the queries do.
	h.limits.minFlushBlocks, h.limits.maxUnflushedBlocks = 20, 30
	h.openIndex(h.fileSystem)
	tip := h.minePayments(h.chain.Genesis, 22)
	h.connectChain(tip, Validate)
	require.NoError(t, h.index.Close())
	pin, outpoints := tip.Ancestor(20), listOutpoints(tip)

	failedQueryCount := 0
	for seed := range uint64(40) {
		image := h.fileSystem.CrashClone(vfs.CrashCloneCfg{})
		flipTableBit(t, image, rand.New(rand.NewPCG(seed, seed)))
		h.openIndex(image)
		// Open has discarded the index if the bit is in the catalog's table.
		if view, err := h.index.GetView(h.getNode(pin)); !errors.Is(err, errkind.ErrUnavailable) {
			require.NoError(t, err)
			err = compareViews(h.chain.NewView(pin), view, outpoints)
			view.Release()
			if err == nil {
				continue // no query reads the bit
			}
			require.ErrorIs(t, err, errkind.ErrCorrupt, "seed %d", seed)
			failedQueryCount++
			h.openIndex(image)
		}
		require.Len(t, h.listMissingBlocks(tip), int(tip.Ref.Height), "seed %d", seed)
		h.connectChain(tip, Validate)
		h.requireAnswers(tip)
	}
	require.Positive(t, failedQueryCount)
}

func isTable(path string) bool { return strings.HasSuffix(path, ".sst") }

func flipTableBit(t *testing.T, fileSystem vfs.FS, random *rand.Rand) {
	const directory = "index/pebble"
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })
	slices.Sort(names)
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, names[random.IntN(len(names))]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	offset, buffer := random.Int64N(info.Size()), make([]byte, 1)
	_, err = file.ReadAt(buffer, offset)
	require.NoError(t, err)
	buffer[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(buffer, offset)
	require.NoError(t, err)
}

var errInjected = errors.New("injected I/O error")

// injectTableErrors reopens the index. While the result is on, table operations of kind fail with
// the given probability.
func (h *harness) injectTableErrors(kind errorfs.OpKind, probability float64) *errorfs.Toggle {
	shouldFail := errorfs.Randomly(probability, 1)
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && isTable(operation.Path) && shouldFail.Evaluate(operation) {
			return errInjected
		}
		return nil
	})}
	h.openIndex(errorfs.Wrap(h.fileSystem, toggle))
	return toggle
}

func TestReadErrorIsNeverAnAnswer(t *testing.T) {
	h := newHarness(t)
	h.config.CacheBytes = 1
	toggle := h.injectTableErrors(errorfs.OpFileReadAt, 0.05)
	tip := h.minePayments(h.chain.Genesis, 60)
	h.connectChain(tip, Validate)
	toggle.On()

	expected, view, errorCount := h.chain.NewView(tip), h.getView(tip), 0
	for outpoints := range slices.Chunk(listOutpoints(tip), 2) {
		if err := compareViews(expected, view, outpoints); err != nil {
			require.ErrorIs(t, err, errInjected)
			errorCount++
		}
	}
	require.Positive(t, errorCount)
	toggle.Off()
	h.requireAnswers(tip)
}

func TestReadErrorNeitherRejectsNorConnectsABlock(t *testing.T) {
	h := newHarness(t)
	h.config.CacheBytes = 1
	toggle := h.injectTableErrors(errorfs.OpFileReadAt, 1)
	parent := h.minePayments(h.chain.Genesis, 5)
	h.connectChain(parent, Validate)
	block := h.chain.MineBlock(parent, newSpend(parent.Ancestor(3).Transactions[1], 1, 1))
	toggle.On()

	for _, mode := range []Mode{Validate, Certified} {
		err := h.connectBlock(block, mode)
		require.ErrorIs(t, err, errInjected)
		require.NotErrorIs(t, err, errkind.ErrInvalid)
		require.False(t, h.index.HasBlock(h.getNode(block)))
	}
}

func TestFailedFlushStopsWritesAndKeepsAnswers(t *testing.T) {
	h := newHarness(t)
	toggle := h.injectTableErrors(errorfs.OpFileWrite, 1)
	pin := h.minePayments(h.chain.Genesis, 10)
	tip := h.minePayments(pin, 2*h.limits.maxUnflushedBlocks)
	h.connectChain(pin, Validate)
	toggle.On()

	require.ErrorIs(t, h.connectBlocks(h.listMissingBlocks(tip)), errInjected)
	require.ErrorIs(t, h.index.SetExecutedPin(h.getNode(pin)), errInjected)
	h.requireAnswers(pin, tip)
	h.openIndex(h.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	h.connectChain(tip, Validate)
	h.requireAnswers(tip)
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
