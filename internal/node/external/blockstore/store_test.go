package blockstore

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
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

const blockCount = 6

// writeBlocks confirms each odd block by Sync, and each even one as the executed pin.
func writeBlocks(store *Store, firstNonce int, confirm func(step int)) error {
	for nonce := firstNonce; nonce <= blockCount; nonce++ {
		header := newHeader(nonce)
		hash, commit := header.BlockHash(), store.Sync
		if nonce%2 == 0 {
			commit = func() error { return store.SaveExecutedPin(hash) }
		}
		if err := errors.Join(store.AppendHeaders([]wire.BlockHeader{header}), store.PutBody(hash, newBody(hash))); err != nil {
			return err
		}
		if err := commit(); err != nil {
			return err
		}
		confirm(nonce)
	}
	return nil
}

func verifyBlocks(t *testing.T, store *Store, confirmedNonce int) error {
	headers, damagedCount, headersErr := store.ReadHeaders()
	executedPin, pinErr := store.LoadExecutedPin()
	if err := errors.Join(headersErr, pinErr); err != nil {
		return err
	}
	var written []wire.BlockHeader
	var missingCount, pinNonce int
	for nonce := 1; nonce <= blockCount; nonce++ {
		header := newHeader(nonce)
		hash := header.BlockHash()
		written = append(written, header)
		if nonce <= confirmedNonce && !slices.Contains(headers, header) {
			missingCount++
		}
		if hash.IsEqual(executedPin) {
			pinNonce = nonce
		}
		if nonce <= confirmedNonce || nonce == pinNonce || store.HasBody(hash) {
			body, err := store.GetBody(hash)
			if err != nil {
				return err
			}
			require.Equal(t, newBody(hash), body)
		}
	}
	require.Subset(t, written, headers)
	require.LessOrEqual(t, missingCount, damagedCount, "every lost header is reported")
	require.GreaterOrEqual(t, pinNonce, confirmedNonce-confirmedNonce%2)
	return nil
}

func TestDiskFaults(t *testing.T) {
	useStore := func(filesystem vfs.FS, use func(*Store) error) error {
		store, err := Open(filesystem, testPath, chainhash.Hash{1})
		if err != nil {
			return err
		}
		return errors.Join(use(store), store.Close())
	}
	crashtest.Run(t, crashtest.Subject{
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			return useStore(filesystem, func(store *Store) error { return writeBlocks(store, 1, confirm) })
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			return useStore(filesystem, func(store *Store) error {
				if err := verifyBlocks(t, store, confirmedStep); err != nil {
					return err
				}
				if err := writeBlocks(store, confirmedStep+1, func(int) {}); err != nil {
					return err
				}
				return verifyBlocks(t, store, blockCount)
			})
		},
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
