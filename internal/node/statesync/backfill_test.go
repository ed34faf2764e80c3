package statesync

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackfillCountsNoFailureWhileNoPeerIsConnected(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(3)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	var log bytes.Buffer
	h.joiner.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 2*pollInterval)
	defer cancel()
	require.ErrorIs(t, h.joiner.maintainHistory(ctx), context.DeadlineExceeded)
	require.NotContains(t, log.String(), "retry_in")
}
