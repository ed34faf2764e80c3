package statefile

import (
	"crypto/sha256"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

type record struct {
	Height uint64
	Name   string
}

func TestWrittenRecordSurvivesPowerLoss(t *testing.T) {
	memory := vfs.NewCrashableMem()
	file := File[record]{FS: memory, Path: "/state", Version: 1}
	_, err := file.Read()
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, file.Write(record{1, "old"}))
	require.NoError(t, file.Write(record{2, "new"}))

	file.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	stored, err := file.Read()
	require.NoError(t, err)
	require.Equal(t, record{2, "new"}, stored)
}

func TestEveryFlippedBitAndTruncationIsCorruption(t *testing.T) {
	file := File[record]{FS: vfs.NewMem(), Path: "/state", Version: 1}
	require.NoError(t, file.Write(record{7, "name"}))
	handle, err := file.FS.Open(file.Path)
	require.NoError(t, err)
	content, err := io.ReadAll(handle)
	require.NoError(t, err)
	for bit := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := file.decodeRecord(damaged)
		require.ErrorIs(t, err, errkind.ErrCorrupt, "bit %d", bit)
		_, err = file.decodeRecord(content[:bit/8])
		require.ErrorIs(t, err, errkind.ErrCorrupt, "length %d", bit/8)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte{0xc2, 7, 'a'})
	f.Add([]byte{0xc2, 7, 0xc0})
	f.Fuzz(func(t *testing.T, encoding []byte) {
		checksum := sha256.Sum256(encoding)
		decoded, err := File[record]{Version: 1}.decodeRecord(slices.Concat([]byte{1}, checksum[:], encoding))
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrCorrupt)
			require.Zero(t, decoded)
		}
	})
}
