package publisher

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

func openTestStore(t testing.TB, fileSystem vfs.FS, config Config) *Store {
	store, err := OpenStore(fileSystem, "/data/anchor", config)
	require.NoError(t, err)
	return store
}

func addChecksum(body []byte) []byte {
	checksum := sha256.Sum256(body)
	return append(checksum[:], body...)
}

func TestDiskFaults(t *testing.T) {
	h := newHarness(t)
	snapshots := []Snapshot{{}, *h.mineAndStep(h.newFunding(coinValue)).Save, *h.mineAndStep().Save}
	crashtest.Run(t, crashtest.Subject{
		Write: func(fileSystem vfs.FS, confirm func(int)) error {
			store, err := OpenStore(fileSystem, "/data/anchor", h.config)
			for step := 1; err == nil && step < len(snapshots); step++ {
				if err = store.SaveSnapshot(snapshots[step]); err == nil {
					confirm(step)
				}
			}
			return err
		},
		Verify: func(t *testing.T, fileSystem vfs.FS, confirmedStep int) error {
			store := openTestStore(t, fileSystem, h.config)
			loaded, err := store.LoadSnapshot()
			isLoaded := func(saved Snapshot) bool {
				return bytes.Equal(store.encodeSnapshot(saved), store.encodeSnapshot(loaded))
			}
			require.True(t, err != nil || slices.ContainsFunc(snapshots[confirmedStep:], isLoaded))
			return err
		},
	})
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
