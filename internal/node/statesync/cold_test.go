package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
)

func TestReplayFetchesThePayloadsOfUnreadableColdFiles(t *testing.T) {
	t.Parallel()
	const movedHeight = 2 * coldstore.FileBlocks
	h := newHarness(t, 1)
	for range movedHeight + 1 {
		payload := h.source.NewPayload(h.source.GetHeadPayload(), h.pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		require.NoError(t, h.joiner.config.Payloads.Append(payload))
		h.source.ExecutePayload(payload)
	}
	require.NoError(t, h.payloadFS.MkdirAll(coldDirectory, 0o700))
	require.NoError(t, h.joiner.config.Payloads.MovePayloads(t.Context(), movedHeight))
	require.NoError(t, h.payloadFS.RemoveAll(coldDirectory))

	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.servers[0], h.joiner)
	h.waitForJoiner()
}

func TestMissingColdFilesAreReportedAndFetchedOnceTheirDirectoryExists(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	payloads := h.joiner.config.Payloads
	for range coldstore.FileBlocks + 1 {
		payload := h.source.NewPayload(h.source.GetHeadPayload(), h.pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		require.NoError(t, payloads.Append(payload))
		h.source.ExecutePayload(payload)
	}
	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.servers[0], h.joiner)
	h.waitForJoiner()
	require.NoError(t, h.payloadFS.MkdirAll(coldDirectory, 0o700))
	require.NoError(t, payloads.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, h.payloadFS.RemoveAll(coldDirectory))

	require.NoError(t, h.joiner.checkColdFiles())
	status := h.joiner.GetStatus()
	require.Equal(t, pinapi.StageBackfilling, status.Stage)
	require.EqualValues(t, coldstore.FileBlocks, status.MissingBlockCount)
	neededPayloads, _ := h.joiner.listNeededGaps()
	require.Empty(t, neededPayloads)

	require.NoError(t, h.payloadFS.MkdirAll(coldDirectory, 0o700))
	require.NoError(t, h.joiner.checkColdFiles())
	h.waitForJoiner()
	_, err := payloads.GetPayload(1)
	require.NoError(t, err)
}
