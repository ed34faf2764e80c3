package blockstore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/propertytest"
)

const testPath = "/data/external"

func openTestStore(t require.TestingT, filesystem vfs.FS) *Store {
	store, err := Open(filesystem, testPath, chainhash.Hash{1})
	require.NoError(t, err)
	return store
}

func newHeader(nonce int) wire.BlockHeader {
	return wire.BlockHeader{Timestamp: time.Unix(1, 0), Nonce: uint32(nonce)}
}

// newBody returns a body that spans several filesystem blocks.
func newBody(hash chainhash.Hash) []byte { return slices.Repeat(hash[:], 300) }

func overwriteBytes(t *testing.T, filesystem vfs.FS, name string, offset int64) {
	file, err := filesystem.OpenReadWrite(testPath+"/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0xde, 0xad}, offset)
	require.NoError(t, err)
}

func TestPowerLossKeepsSyncedWritesAndExposesNoPartialOnes(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		filesystem := vfs.NewCrashableMem()
		store := openTestStore(t, filesystem)
		var synced, unsynced []wire.BlockHeader
		var executedPin *chainhash.Hash
		blockCount := 0
		t.Repeat(map[string]func(*rapid.T){
			"write block": func(t *rapid.T) {
				blockCount++
				header := newHeader(blockCount)
				require.NoError(t, store.AppendHeaders([]wire.BlockHeader{header}))
				require.NoError(t, store.PutBody(header.BlockHash(), newBody(header.BlockHash())))
				unsynced = append(unsynced, header)
			},
			"sync": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "save pin") {
					executedPin = &chainhash.Hash{byte(blockCount)}
					require.NoError(t, store.SaveExecutedPin(*executedPin))
				} else {
					require.NoError(t, store.Sync())
				}
				synced, unsynced = append(synced, unsynced...), nil
			},
			"power loss": func(t *rapid.T) {
				filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{
					UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced percent"),
					RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
				})
				store = openTestStore(t, filesystem)
				headers, _, err := store.ReadHeaders()
				require.NoError(t, err)
				require.Subset(t, headers, synced)
				for i, header := range slices.Concat(synced, unsynced) {
					if hash := header.BlockHash(); i < len(synced) || store.HasBody(hash) {
						body, err := store.GetBody(hash)
						require.NoError(t, err)
						require.Equal(t, newBody(hash), body)
					}
				}
				loadedPin, err := store.LoadExecutedPin()
				require.NoError(t, err)
				require.Equal(t, executedPin, loadedPin)
				unsynced = nil
			},
		})
	})
}

func TestDamagedOrLostBodyIsReportedOnceAndReplaceable(t *testing.T) {
	filesystem := vfs.NewMem()
	store, hash := openTestStore(t, filesystem), chainhash.Hash{7}
	name := bodyDirectoryName + "/" + hash.String()
	for _, damageBody := range []func(){
		func() { overwriteBytes(t, filesystem, name, 5000) },
		func() { require.NoError(t, filesystem.Remove(testPath+"/"+name)) },
	} {
		require.NoError(t, store.PutBody(hash, newBody(hash)))
		damageBody()
		_, err := store.GetBody(hash)
		require.ErrorIs(t, err, errkind.ErrCorrupt)
		_, err = store.GetBody(hash)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
	}
}

func TestDeletedBodyStaysDeleted(t *testing.T) {
	filesystem := vfs.NewMem()
	store, hash := openTestStore(t, filesystem), chainhash.Hash{7}
	require.NoError(t, store.PutBody(hash, newBody(hash)))
	require.NoError(t, store.DeleteBody(hash))
	require.NoError(t, store.Close())
	require.False(t, openTestStore(t, filesystem).HasBody(hash))
}

func TestHeaderLogSkipsDamagedEntryAndOverwritesTornTail(t *testing.T) {
	filesystem := vfs.NewMem()
	store := openTestStore(t, filesystem)
	require.NoError(t, store.AppendHeaders([]wire.BlockHeader{newHeader(1), newHeader(2), newHeader(3)}))
	require.NoError(t, store.Close())
	overwriteBytes(t, filesystem, headerFileName, headerFrameBytes+10)
	overwriteBytes(t, filesystem, headerFileName, 3*headerFrameBytes)

	store = openTestStore(t, filesystem)
	require.NoError(t, store.AppendHeaders([]wire.BlockHeader{newHeader(4)}))
	headers, damagedCount, err := store.ReadHeaders()
	require.NoError(t, err)
	require.Equal(t, []wire.BlockHeader{newHeader(1), newHeader(3), newHeader(4)}, headers)
	require.Equal(t, 1, damagedCount)
}

func TestOpenRefusesLockedDirectoryAndOtherChain(t *testing.T) {
	path := t.TempDir()
	store, err := Open(vfs.Default, path, chainhash.Hash{1})
	require.NoError(t, err)
	_, err = Open(vfs.Default, path, chainhash.Hash{1})
	require.ErrorContains(t, err, "lock block store")
	require.NoError(t, store.Close())
	_, err = Open(vfs.Default, path, chainhash.Hash{2})
	require.ErrorContains(t, err, "whose genesis block is not")
}

func TestFrameOfOtherVersionIsNotCorruption(t *testing.T) {
	content := []byte{formatVersion + 1, 42}
	_, err := decodeFrame(binary.BigEndian.AppendUint32(content, computeChecksum(content)))
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, errkind.ErrCorrupt)
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(appendFrame(nil, []byte("payload")))
	f.Add([]byte{formatVersion})
	f.Fuzz(func(t *testing.T, frame []byte) {
		if payload, err := decodeFrame(frame); err == nil {
			require.Equal(t, frame, appendFrame(nil, payload))
		}
	})
}
