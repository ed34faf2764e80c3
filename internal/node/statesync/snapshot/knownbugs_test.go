package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestSearchSkipsTheSnapshotOfAPrunedBlock(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		require.EqualValues(t, Interval, h.selectSnapshot(KindIndex).Height)
		h.ExtendSource(2 * Interval)
		require.NoError(t, h.Current.Payloads.PrunePayloads(Interval))
		h.client = h.newClient()
		start := time.Now()
		selected, err := h.client.NewSearch(KindIndex, 0).complete(t.Context())
		require.Less(t, time.Since(start), manifestFetchTimeout+refusalTimeout)
		knownbug.ExpectFailure(t, "result of the first search", func(t testing.TB) {
			require.NoError(t, err, "result of the first search")
			require.EqualValues(t, 3*Interval, selected.Height)
		})
	})
}
