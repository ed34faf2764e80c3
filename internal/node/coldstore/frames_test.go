package coldstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// moveFirstFile moves the records of the first file, and returns a copy of its content.
func (s *Store) moveFirstFile(t testing.TB) []byte {
	require.NoError(t, errors.Join(s.config.FS.MkdirAll(coldDirectory, 0o755), s.MoveRecords(t.Context(), FileBlocks, nil), s.CheckFiles()))
	content, err := s.config.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(s.getPath(getFileHeights(1)))
	require.NoError(t, err)
	return slices.Clone(content)
}

func (s *Store) replaceFirstFile(t *testing.T, content []byte) {
	file, err := s.config.FS.Create(s.getPath(getFileHeights(1)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
	s.directories.entries.Purge()
}

func flipBit(content []byte, offset int) []byte {
	content = slices.Clone(content)
	content[offset] ^= 1
	return content
}

func TestDamagedDirectoryLosesNoIntactRecord(t *testing.T) {
	// The first record has raw, run-length and compressed Zstandard blocks.
	firstRecord := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(firstRecord)
	firstRecord = slices.Concat(firstRecord, make([]byte, 400_000), bytes.Repeat([]byte("text"), 50_000))
	require.NoError(t, useStore(vfs.NewMem(), func(s *Store) error {
		require.NoError(t, errors.Join(s.writeRecords(2, FileBlocks), s.config.Database.Set(s.encodeKey(1), firstRecord, pebble.Sync)))
		content := s.moveFirstFile(t)
		directoryOffset := bytes.Index(content, []byte("PK\x01\x02"))
		for name, test := range map[string]struct {
			content      []byte
			expectedLoss gaps.Set
		}{
			"directory signature": {flipBit(content, directoryOffset), nil},
			"directory checksum":  {flipBit(content, directoryOffset+16), nil},
			"end record":          {flipBit(content, bytes.LastIndex(content, []byte("PK\x05\x06"))), nil},
			"comment":             {flipBit(content, len(content)-1), nil},
			"directory and entry": {flipBit(content[:directoryOffset], bytes.Index(content, getRecord(500))), gaps.Set{{First: 500, Last: 500}}},
			"truncated entry":     {content[:bytes.Index(content, getRecord(1020))+1], gaps.Set{{First: 1020, Last: FileBlocks}}},
		} {
			s.replaceFirstFile(t, test.content)
			require.NoError(t, s.CheckFiles())
			record, _, err := s.ReadMovedRecord(1)
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(firstRecord, record), name)
			for height := protocol.Height(2); height <= FileBlocks; height++ {
				require.Equal(t, test.expectedLoss.CheckStored(height, height) == nil, s.checkRecord(t, height) == nil, "%s: height %d", name, height)
			}
			require.Equal(t, test.expectedLoss, s.GetLoss().Heights, name)
		}
		s.replaceFirstFile(t, content)
		s.config.GenesisHash[31] = 0xff // The path has only the first 8 bytes.
		require.ErrorIs(t, s.checkRecord(t, 2), errkind.ErrUnavailable, "file of another network")
		return nil
	}))
}

func TestDamagedRecordIsKnownAfterARestart(t *testing.T) {
	var (
		filesystem = vfs.NewMem()
		content    []byte
	)
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, s.writeRecords(1, FileBlocks))
		content = s.moveFirstFile(t)
		s.replaceFirstFile(t, flipBit(content, bytes.Index(content, getRecord(500))))
		require.ErrorIs(t, s.checkRecord(t, 500), errkind.ErrUnavailable)
		return nil
	}))
	for _, expectedLoss := range []gaps.Set{{{First: 500, Last: 500}}, nil} {
		require.NoError(t, useStore(filesystem, func(s *Store) error {
			require.NoError(t, s.CheckFiles())
			require.Equal(t, expectedLoss, s.GetLoss().Heights)
			s.replaceFirstFile(t, content)
			return nil
		}))
	}
}

func FuzzScanFrames(f *testing.F) {
	require.NoError(f, useStore(vfs.NewMem(), func(s *Store) error {
		require.NoError(f, s.writeRecords(1, FileBlocks))
		f.Add(s.moveFirstFile(f)[:300])
		return nil
	}))
	f.Fuzz(func(t *testing.T, content []byte) {
		var end int64
		for _, frame := range scanFrames(bytes.NewReader(content), getFileHeights(1)) {
			require.Greater(t, frame.offset, end)
			end = frame.offset + frame.byteCount
			require.Less(t, end, int64(len(content)))
		}
	})
}
