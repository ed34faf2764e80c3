package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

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
