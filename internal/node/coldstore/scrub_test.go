package coldstore

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestScrubFindsUnreadDamageWithinItsRateAndResumesAfterARestart(t *testing.T) {
	filesystem := vfs.NewMem()
	// scrubFiles has the tokens for fileCount files, and the next one is due after the deadline.
	scrubFiles := func(s *Store, fileCount int) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		return s.ScrubFiles(ctx, rate.NewLimiter(rate.Every(time.Hour), fileCount*FileBlocks*minScrubCostBytes))
	}
	damageRecord := func(s *Store, height protocol.Height) {
		content, err := filesystem.UnsafeGetFileDataBuffer(s.getPath(getFileHeights(height)))
		require.NoError(t, err)
		content[bytes.Index(content, getRecord(height))] ^= 4
	}
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, errors.Join(filesystem.MkdirAll(coldDirectory, 0o755), s.writeRecords(1, 2*FileBlocks), s.MoveRecords(t.Context(), 2*FileBlocks, nil)))
		damageRecord(s, 1500)
		require.Error(t, scrubFiles(s, 1))
		require.NoError(t, s.CheckFiles())
		require.Empty(t, s.GetLoss().Heights)
		return s.config.Database.Flush()
	}))
	require.NoError(t, useStore(filesystem, func(s *Store) error {
		require.NoError(t, errors.Join(s.CheckFiles(), scrubFiles(s, 1)))
		require.Equal(t, gaps.Set{{First: 1500, Last: 1500}}, s.GetLoss().Heights)

		damageRecord(s, 500)
		damageRecord(s, 2000)
		require.NoError(t, scrubFiles(s, 2))
		require.Equal(t, gaps.Set{{First: 500, Last: 500}, {First: 1500, Last: 1500}, {First: 2000, Last: 2000}}, s.GetLoss().Heights)
		return nil
	}))
}
