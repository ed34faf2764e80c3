package coldstore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// buildDivergentFile returns the first file of a store called name, whose records differ from getRecord from forkHeight on.
func buildDivergentFile(t *testing.T, name string, forkHeight protocol.Height) (content []byte) {
	require.NoError(t, useStore(vfs.NewMem(), func(s *Store) error {
		s.config.Name = name
		err := s.writeRecords(1, FileBlocks)
		for height := forkHeight; height <= FileBlocks; height++ {
			err = errors.Join(err, s.config.Database.Set(s.encodeKey(height), fmt.Appendf(nil, "other %d", height), pebble.NoSync))
		}
		content = s.moveFirstFile(t)
		return err
	}))
	return content
}

func TestIntactFileWithOtherRecordsIsLostAndReplaced(t *testing.T) {
	otherStoreEntries, _, _ := bytes.Cut(buildDivergentFile(t, "others", 1), []byte("PK\x01\x02"))
	for name, test := range map[string]struct {
		content      []byte
		expectedLoss gaps.Range
	}{
		"discarded history":                 {buildDivergentFile(t, "records", 700), gaps.Range{First: 700, Last: FileBlocks}},
		"another store without its comment": {otherStoreEntries, getFileHeights(1)},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem, loss := vfs.NewMem(), test.expectedLoss
			require.NoError(t, useStore(filesystem, func(s *Store) error {
				require.NoError(t, s.writeRecords(1, FileBlocks))
				s.moveFirstFile(t)
				s.replaceFirstFile(t, test.content)
				return nil
			}))
			require.NoError(t, useStore(filesystem, func(s *Store) error {
				require.NoError(t, errors.Join(s.CheckFiles(), s.ScrubFiles(t.Context(), rate.NewLimiter(rate.Inf, minScrubCostBytes))))
				require.Equal(t, gaps.Set{loss}, s.GetLoss().Heights)
				require.ErrorIs(t, s.checkRecord(t, loss.First), errkind.ErrUnavailable)

				require.NoError(t, s.writeRecords(loss.First, loss.Last))
				s.RecordBackfill(loss)
				require.NoError(t, s.MoveRecords(t.Context(), FileBlocks, nil))
				for height := protocol.Height(1); height <= FileBlocks; height++ {
					record, _, err := s.ReadMovedRecord(height)
					require.NoError(t, err)
					require.Equal(t, getRecord(height), record)
				}
				return nil
			}))
		})
	}
}

func TestFileThatAnEarlierDatabaseMovedIsReadable(t *testing.T) {
	require.NoError(t, useStore(vfs.NewMem(), func(s *Store) error {
		require.NoError(t, s.config.FS.MkdirAll(s.config.FS.PathDir(s.getPath(getFileHeights(1))), 0o755))
		s.replaceFirstFile(t, buildDivergentFile(t, "records", FileBlocks+1))
		missing, err := s.RegisterFiles(gaps.Set{getFileHeights(1)})
		require.Empty(t, missing)
		return errors.Join(err, s.checkRecord(t, FileBlocks))
	}))
}
