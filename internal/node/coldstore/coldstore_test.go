package coldstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

const coldDirectory = "/cold"

func getRecord(height protocol.Height) []byte { return fmt.Appendf(nil, "record %d", height) }

// useStore opens a store on filesystem for one call of use.
func useStore(filesystem vfs.FS, use func(*Store) error) error {
	logger := slog.New(slog.DiscardHandler)
	database, err := kvstore.Open("/hot", kvstore.Identity{}, &pebble.Options{FS: filesystem}, logger)
	if err != nil {
		return err
	}
	store, err := Open(Config{Database: database, Prefix: 'p', FS: filesystem, Directory: coldDirectory, Name: "records", Logger: logger})
	if err == nil {
		err = use(store)
	}
	return errors.Join(err, database.Close())
}

func (s *Store) writeRecords(first, last protocol.Height) (err error) {
	batch := s.config.Database.NewBatch()
	for height := first; height <= last; height++ {
		err = errors.Join(err, batch.Set(s.encodeKey(height), getRecord(height), nil))
	}
	return errors.Join(err, batch.Commit(pebble.Sync))
}

// checkRecord returns the error of a read, and fails t if the record is lost or wrong.
func (s *Store) checkRecord(t *testing.T, height protocol.Height) error {
	record, found, err := kvstore.Get(s.config.Database, s.encodeKey(height))
	if err == nil && !found {
		record, _, err = s.ReadMovedRecord(height)
	}
	if err == nil {
		require.Equal(t, getRecord(height), record)
	}
	return err
}

func TestOnlyCompleteFilesBelowTheLimitAreMoved(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		listMovedFiles := func() (indexes []protocol.Height) {
			for index := range protocol.Height(4) {
				require.NoError(t, s.checkRecord(t, (index+1)*FileBlocks))
				if _, found, _ := kvstore.Get(s.config.Database, s.encodeKey((index+1)*FileBlocks)); !found {
					indexes = append(indexes, index)
				}
			}
			return indexes
		}
		// File 0 lacks a record for good, and file 1 until a backfill.
		require.NoError(t, errors.Join(s.writeRecords(2, FileBlocks), s.writeRecords(FileBlocks+2, 4*FileBlocks)))
		missing := gaps.Set{{First: FileBlocks + 1, Last: FileBlocks + 1}}
		require.ErrorIs(t, s.MoveRecords(t.Context(), 4*FileBlocks-1, missing), fs.ErrNotExist, "the cold disk is not mounted")
		require.Empty(t, listMovedFiles())

		require.NoError(t, filesystem.MkdirAll(coldDirectory, 0o755))
		require.NoError(t, s.MoveRecords(t.Context(), 4*FileBlocks-1, missing))
		require.Equal(t, []protocol.Height{2}, listMovedFiles())
		require.NoError(t, s.writeRecords(FileBlocks+1, FileBlocks+1))
		require.NoError(t, s.MoveRecords(t.Context(), 4*FileBlocks-1, nil))
		require.Equal(t, []protocol.Height{1, 2}, listMovedFiles())

		require.NoError(t, filesystem.Rename(s.getPath(getFileHeights(2*FileBlocks)), s.getPath(getFileHeights(3*FileBlocks))))
		require.ErrorIs(t, s.checkRecord(t, 2*FileBlocks), errkind.ErrUnavailable, "missing file")
		require.ErrorIs(t, s.checkRecord(t, 3*FileBlocks), errkind.ErrUnavailable, "file of other heights")
		return nil
	}))
}

func TestLossOfAPartlyRestoredFileIsKnownAfterARestart(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		return errors.Join(filesystem.MkdirAll(coldDirectory, 0o755), s.writeRecords(1, FileBlocks), s.MoveRecords(t.Context(), FileBlocks, nil),
			filesystem.Remove(s.getPath(getFileHeights(1))), s.writeRecords(5, 10), s.writeRecords(100, 200))
	}))
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, s.CheckFiles())
		require.Equal(t, gaps.Set{{First: 1, Last: 4}, {First: 11, Last: 99}, {First: 201, Last: FileBlocks}}, s.GetLoss().Heights)
		return nil
	}))
}

func TestOnlyTheDamagedRecordsOfAFileAreLostAndReplaced(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, errors.Join(filesystem.MkdirAll(coldDirectory, 0o755), s.writeRecords(1, FileBlocks), s.MoveRecords(t.Context(), FileBlocks, nil), s.CheckFiles()))
		content, err := filesystem.UnsafeGetFileDataBuffer(s.getPath(getFileHeights(1)))
		require.NoError(t, err)
		for _, height := range []protocol.Height{500, 920, 921} {
			content[bytes.Index(content, getRecord(height))] ^= 4
		}
		damaged := gaps.Set{{First: 500, Last: 500}, {First: 920, Last: 921}}
		var unreadable *UnreadableError
		require.ErrorAs(t, s.checkRecord(t, 921), &unreadable)
		require.Equal(t, damaged[1], unreadable.Heights)
		require.Equal(t, damaged, s.GetLoss().Heights)
		require.NoError(t, s.CheckFiles())
		require.Equal(t, Loss{Heights: damaged, IsRestorable: true}, s.GetLoss())

		for _, heights := range damaged {
			require.NoError(t, s.writeRecords(heights.First, heights.Last))
			s.RecordBackfill(heights)
			require.NoError(t, s.MoveRecords(t.Context(), FileBlocks, nil))
		}
		require.Empty(t, s.GetLoss().Heights)
		for height := protocol.Height(1); height <= FileBlocks; height++ {
			record, _, err := s.ReadMovedRecord(height)
			require.NoError(t, err)
			require.Equal(t, getRecord(height), record)
		}
		return nil
	}))
}

type permissionDeniedFS struct{ vfs.FS }

func (permissionDeniedFS) Open(string, ...vfs.OpenOption) (vfs.File, error) {
	return nil, fs.ErrPermission
}

func TestFileThatCannotBeOpenedMayBeIntact(t *testing.T) {
	filesystem, heights := vfs.NewMem(), gaps.Set{getFileHeights(1)}
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, errors.Join(filesystem.MkdirAll(coldDirectory, 0o755), s.writeRecords(1, FileBlocks), s.MoveRecords(t.Context(), FileBlocks, nil), s.CheckFiles()))
		s.config.FS = permissionDeniedFS{filesystem}
		require.ErrorIs(t, s.checkRecord(t, 1), errkind.ErrUnavailable)
		require.Equal(t, Loss{Heights: heights, Inaccessible: heights, IsRestorable: true}, s.GetLoss())
		s.config.FS = filesystem
		require.NoError(t, s.CheckFiles())
		require.Equal(t, Loss{IsRestorable: true}, s.GetLoss())
		return nil
	}))
}

func TestDiskFaults(t *testing.T) {
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 100,
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			return useStore(filesystem, func(s *Store) error {
				if err := errors.Join(durablefs.CreateDirectory(filesystem, coldDirectory, 0o755), s.writeRecords(1, FileBlocks)); err != nil {
					return err
				}
				confirm(1)
				if err := s.MoveRecords(t.Context(), FileBlocks, nil); err != nil {
					return err
				}
				err := s.writeRecords(FileBlocks+1, FileBlocks+1) // This sync makes the deletion durable.
				if err == nil {
					confirm(2)
				}
				return err
			})
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			return useStore(filesystem, func(s *Store) (err error) {
				for height := protocol.Height(1); height <= FileBlocks && confirmedStep > 0 && err == nil; height += 93 {
					err = s.checkRecord(t, height)
				}
				if errors.Is(err, errkind.ErrUnavailable) {
					// The harness accepts these errors only after the fault that causes each.
					return errors.Join(err, errkind.ErrCorrupt, syscall.EIO)
				}
				return err
			})
		},
	})
}
