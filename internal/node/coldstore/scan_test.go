package coldstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// countingFS counts the bytes that ReadAt returns from its files.
type countingFS struct {
	vfs.FS
	byteCount *int64
}

type countingFile struct {
	vfs.File
	byteCount *int64
}

func (c countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	return countingFile{file, c.byteCount}, err
}

func (c countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := c.File.ReadAt(buffer, offset)
	*c.byteCount += int64(byteCount)
	return byteCount, err
}

func TestScanReadsTheDirectoryOfAFileOnceAndDetectsItsReplacement(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, filesystem.MkdirAll(coldDirectory, 0o755))
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, s.writeRecords(1, 2*FileBlocks))
		require.NoError(t, s.MoveRecords(t.Context(), 2*FileBlocks, nil))
		path := s.getPath(getFileHeights(1))
		info, err := filesystem.Stat(path)
		require.NoError(t, err)
		var byteCount int64
		s.config.FS = countingFS{filesystem, &byteCount}
		for height := protocol.Height(1); height <= FileBlocks; height++ {
			require.NoError(t, s.checkRecord(t, height))
		}
		require.Less(t, byteCount, 2*info.Size(), "bytes read")

		require.NoError(t, vfs.Copy(filesystem, path, "/backup"))
		require.NoError(t, filesystem.Rename(s.getPath(getFileHeights(2*FileBlocks)), path))
		require.ErrorIs(t, s.checkRecord(t, 1), errkind.ErrUnavailable, "file of other heights")
		require.NoError(t, filesystem.Rename("/backup", path))
		require.NoError(t, s.checkRecord(t, 1))
		require.NoError(t, filesystem.Remove(path))
		require.ErrorIs(t, s.checkRecord(t, 1), errkind.ErrUnavailable, "missing file")
		return nil
	}))
}
