package publisher

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func openTestStore(t testing.TB, fileSystem vfs.FS, config Config) *Store {
	store, err := OpenStore(fileSystem, "/anchor", config)
	require.NoError(t, err)
	return store
}

func addChecksum(body []byte) []byte {
	checksum := sha256.Sum256(body)
	return append(checksum[:], body...)
}

func TestPowerLossAtEveryWriteLeavesOldOrNewSnapshot(t *testing.T) {
	h := newHarness(t)
	older, newer := *h.mineAndStep(h.newFunding(coinValue)).Save, *h.mineAndStep().Save
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, openTestStore(t, disk, h.config).SaveSnapshot(older))
	loadAfterPowerLoss := func(unsyncedPercent int) []byte {
		store := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random}), h.config)
		snapshot, err := store.LoadSnapshot()
		require.NoError(t, err)
		return store.encodeSnapshot(snapshot)
	}

	var recovered [][]byte
	store := openTestStore(t, vfs.WithLogging(disk, func(string, ...any) {
		recovered = append(recovered, loadAfterPowerLoss(0), loadAfterPowerLoss(50), loadAfterPowerLoss(100))
	}), h.config)
	require.NoError(t, store.SaveSnapshot(newer))
	require.NotEmpty(t, recovered)
	require.Subset(t, [][]byte{store.encodeSnapshot(older), store.encodeSnapshot(newer)}, recovered)
	require.Equal(t, store.encodeSnapshot(newer), loadAfterPowerLoss(0))
}

func TestFlippedBitOrTruncationIsCorruption(t *testing.T) {
	h := newHarness(t)
	store := openTestStore(t, vfs.NewMem(), h.config)
	content := store.encodeSnapshot(*h.mineAndStep(h.newFunding(coinValue)).Save)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			_, err := store.decodeSnapshot(damaged)
			require.ErrorIs(t, err, errkind.ErrCorrupt)
		}
	}
}

func TestFileOfOtherNetworkOrVersionIsRefused(t *testing.T) {
	config, disk := newHarness(t).config, vfs.NewMem()
	require.NoError(t, openTestStore(t, disk, config).SaveSnapshot(Snapshot{}))
	config.Network = protocoltest.NewFixture(t, 2).Network
	store := openTestStore(t, disk, config)

	_, err := store.LoadSnapshot()
	require.ErrorContains(t, err, "belongs to genesis")
	require.NotErrorIs(t, err, errkind.ErrCorrupt)
	_, err = store.decodeSnapshot(addChecksum([]byte{walletFormatVersion + 1}))
	require.EqualError(t, err, "format version is 2, expected 1")
}

func FuzzDecodeSnapshot(f *testing.F) {
	h := newHarness(f)
	store := openTestStore(f, vfs.NewMem(), h.config)
	f.Add(store.encodeSnapshot(*h.mineAndStep(h.newFunding(coinValue)).Save)[sha256.Size:])
	view := h.External.NewView(h.Tip)
	f.Fuzz(func(t *testing.T, body []byte) {
		snapshot, err := store.decodeSnapshot(addChecksum(body))
		if err != nil {
			return
		}
		publisher, err := New(h.config, snapshot)
		require.NoError(t, err)
		require.NoError(t, publisher.ObserveTip(view, h.Tip.Ref))
		publisher.Step(Input{})
		require.LessOrEqual(t, publisher.GetStatus().Balance, int64(coinValue))
	})
}
