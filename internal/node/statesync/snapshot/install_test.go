package snapshot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// slowChunkLatency makes the download of the index, which has a chunk or more in each section, take over an hour.
const slowChunkLatency = 5 * time.Minute

// interruptDownload restarts the client after a slow download has run for duration.
func (h *harness) interruptDownload(kind Kind, duration time.Duration) {
	selected := h.selectSnapshot(kind)
	h.setChunkLatency(slowChunkLatency)
	ctx, cancel := context.WithTimeout(h.t.Context(), duration)
	defer cancel()
	require.Error(h.t, h.installSnapshot(ctx, selected))
	h.setChunkLatency(0)
	h.client = h.newClient()
}

func (h *harness) setChunkLatency(latency time.Duration) {
	synctest.Wait() // Canceled requests may still read it.
	h.chunkLatency = latency
}

func TestDownloadThatTakesAnHourCompletes(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		selected, startTime := h.selectSnapshot(KindIndex), time.Now()
		h.ExtendSource(Interval)
		h.setChunkLatency(slowChunkLatency)
		require.NoError(t, h.installSnapshot(t.Context(), selected))
		require.Greater(t, time.Since(startTime), time.Hour)
		require.Equal(t, h.Source.Chain.Head().Load().Hash(), h.Empty.Chain.Head().Load().Hash())

		time.Sleep(leaseDuration + 2*expiryInterval)
		for kind := range kindCount {
			require.Empty(t, listHeldHeights(t, h.servers[0], kind))
		}
	})
}

func TestChunksKeepASnapshotHeldIfNoRenewalArrives(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		h.selectSnapshot(KindState)
		h.selectSnapshot(KindIndex)
		s := h.servers[0]
		for requested := range part(indexPartCount) {
			time.Sleep(leaseDuration / 2)
			_, err := s.serveChunk(h.getClientIndex(), requestOffers(t, s, 0, offerRequest{Part: requested})[0].ID.ManifestHash[:])
			require.NoError(t, err)
		}
		require.Len(t, listHeldHeights(t, s, KindState), 1)
	})
}

func TestRestartedNodeResumesAnOldSnapshotBesideANewerOne(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		h.interruptDownload(KindIndex, time.Hour)
		h.ExtendSource(2 * Interval)
		for _, s := range h.servers {
			requestBuild(t, s, 0, KindIndex, 3*Interval)
			requestBuild(t, s, 0, KindState, 3*Interval)
		}
		time.Sleep(leaseDuration / 2)
		h.connectTime = time.Now().Add(refusalTimeout / 2)
		h.chunkCount.Store(0)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindIndex)))
		require.EqualValues(t, Interval, h.client.GetInstalledHeight(), "the state is resumed too")
		require.Less(t, h.chunkCount.Load(), int64(stateSection/4))
	})
}

func TestInterruptedSnapshotIsReplacedOnceItsLeaseHasExpired(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		h.interruptDownload(KindState, time.Minute)
		h.ExtendSource(9 * Interval) // The validators can no longer export the interrupted state.
		time.Sleep(2 * leaseDuration)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindState)))
		require.EqualValues(t, 10*Interval, h.client.GetInstalledHeight())
	})
}

func TestInterruptedSnapshotIsReplacedIfItsPayloadIsPruned(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		h.interruptDownload(KindState, time.Minute)
		h.ExtendSource(2 * Interval)
		require.NoError(t, h.Current.Payloads.PrunePayloads(Interval))
		_, err := h.client.NewSearch(KindState, 0).complete(t.Context())
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.EqualValues(t, 3*Interval, h.selectSnapshot(KindState).Height)
	})
}

func TestDownloadFailsOnlyOnceTheValidatorsWithdrawTheSnapshot(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		selected, startTime := h.selectSnapshot(KindState), time.Now()
		h.client.chunkService = serviceFunc(func(context.Context, quorum.ValidatorIndex, []byte) ([]byte, error) {
			return nil, errkind.ErrUnavailable
		})
		time.AfterFunc(time.Minute, func() {
			for _, s := range h.servers[1:] {
				assert.NoError(t, s.dropSnapshots(matchAnySnapshot))
			}
		})
		require.ErrorIs(t, h.installSnapshot(t.Context(), selected), errkind.ErrUnavailable)
		require.WithinRange(t, time.Now(), startTime.Add(time.Minute), startTime.Add(time.Minute+refusalTimeout))
		require.Zero(t, h.client.getExecutedHeight())
	})
}

func TestStateSnapshotHashesAndImportsNoIndex(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindState)))
		require.EqualValues(t, Interval, h.client.getExecutedHeight())
		require.Zero(t, h.importedCount.Load())
		for _, s := range h.servers {
			require.Empty(t, listHeldHeights(t, s, KindIndex))
		}
	})
}

func TestInstalledSnapshotHasTheSameManifest(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		own := h.newServer(len(h.servers), h.Empty)
		h.startServers(0, append(h.servers, own)...)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindIndex)))
		require.EqualValues(t, stateSection+statesynctest.ExtraRecordCount, h.importedCount.Load())
		for kind := range kindCount {
			requestBuild(t, own, 0, kind, Interval)
		}
		synctest.Wait()
		for requested := range statePart + 1 {
			expected := requestOffers(t, h.servers[0], 0, offerRequest{Part: requested})[0].ID
			require.NotZero(t, expected.ManifestHash)
			require.Equal(t, expected, requestOffers(t, own, 0, offerRequest{Part: requested})[0].ID)
		}
	}, statesynctest.AddStorage(30_000))
}
