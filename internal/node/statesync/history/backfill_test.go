package history

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
)

func TestBackfillCountsNoFailureWhileNoPeerIsConnected(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.ExtendSource(3)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	var log bytes.Buffer
	h.joiner.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 2*pollInterval)
	defer cancel()
	require.ErrorIs(t, h.joiner.MaintainHistory(ctx), context.DeadlineExceeded)
	require.NotContains(t, log.String(), "retry_in")
}

func TestColdFilesAreNeededOnlyWhileTheirDirectoryExists(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.ExtendSource(coldstore.FileBlocks + 1)
	s, files := h.servers[0], h.Current.PayloadFS
	require.NoError(t, files.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, s.config.Payloads.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, files.RemoveAll(statesynctest.ColdDirectory))
	for _, expectedCount := range []uint64{0, coldstore.FileBlocks} {
		require.NoError(t, s.CheckColdFiles())
		neededPayloads, _ := s.listNeededGaps()
		require.Equal(t, expectedCount, neededPayloads.CountHeights())
		require.NoError(t, files.MkdirAll(statesynctest.ColdDirectory, 0o700))
	}
}
