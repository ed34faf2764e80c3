package snapshot

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func TestOnePeerKeepsOnlyOneSnapshotOfEachKind(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		const greedy, honest = 1, 2
		s := h.servers[0]
		h.startServers(0, s)
		h.ExtendSource(4 * Interval)
		for kind := range kindCount {
			for count := range protocol.Height(12) {
				requestBuild(t, s, honest, kind, Interval)
				for height := range protocol.Height(4) {
					requestBuild(t, s, greedy, kind, (2+(count+height)%4)*Interval)
				}
				time.Sleep(leaseDuration / 2)
				heights := listHeldHeights(t, s, kind)
				require.Len(t, heights, 2)
				require.Contains(t, heights, protocol.Height(Interval))
			}
		}
	})
}

func TestOneValidatorExhaustsOnlyItsOwnQuotas(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		const greedy, honest = 1, 2
		s := h.servers[0]
		h.ExtendSource(openBurst * Interval)
		for height := range protocol.Height(8 * Interval) {
			requestBuild(t, s, greedy, KindIndex, height)
		}
		require.Len(t, s.snapshots, openBurst)
		requestBuild(t, s, honest, KindIndex, (openBurst+1)*Interval)
		require.Len(t, s.snapshots, openBurst+1)

		held := s.takePendingBuild(KindIndex, true)
		require.NoError(t, s.buildManifests(t.Context(), held))
		hash := slices.Collect(maps.Keys(held.positions))[0]
		for range downloadQuota * (len(held.positions) + indexPartCount) {
			chunk, err := s.serveChunk(greedy, hash[:])
			require.NoError(t, err)
			require.Equal(t, hash, hashChunk(chunk))
		}
		_, err := s.serveChunk(greedy, hash[:])
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.NoError(t, s.expireSnapshots())
		_, err = s.serveChunk(honest, hash[:])
		require.NoError(t, err)

		time.Sleep(leaseDuration)
		require.NoError(t, s.expireSnapshots())
		_, err = s.serveChunk(honest, hash[:])
		require.ErrorIs(t, err, errkind.ErrUnavailable)
	})
}

func TestNoSnapshotIsHeldOnAnAlmostFullDisk(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		s, freeBytes := h.servers[0], uint64(durablefs.ReservedBytes)
		s.getDiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: freeBytes}, nil }
		h.ExtendSource(Interval)
		requestBuild(t, s, 1, KindIndex, Interval)
		requestBuild(t, s, 3, KindIndex, 2*Interval)
		built, queued := s.takePendingBuild(KindIndex, false), s.takePendingBuild(KindIndex, false)
		require.NoError(t, s.buildManifests(t.Context(), built))
		hash := slices.Collect(maps.Keys(built.positions))[0]
		require.NoError(t, s.expireSnapshots())
		readChunk, err := s.reserveChunk(1, hash)
		require.NoError(t, err)

		freeBytes--
		require.NoError(t, s.expireSnapshots())
		_, err = readChunk()
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.NoError(t, s.buildManifests(t.Context(), queued))
		require.Empty(t, queued.positions, "the build continued after the drop")
		requestBuild(t, s, 2, KindIndex, Interval)
		require.Empty(t, s.snapshots)

		freeBytes++
		requestBuild(t, s, 2, KindIndex, Interval)
		require.NoError(t, s.buildManifests(t.Context(), s.takePendingBuild(KindIndex, false)))
		chunk, err := s.serveChunk(2, hash[:])
		require.NoError(t, err)
		require.Equal(t, hash, hashChunk(chunk))
	})
}

func TestServerDropsTheSnapshotsOfAReplacedState(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindState)))
		queued, built := h.newServer(len(h.servers), h.Empty), h.newServer(len(h.servers), h.Empty)
		requestBuild(t, queued, 0, KindState, Interval)
		requestBuild(t, built, 0, KindState, Interval)
		held := built.takePendingBuild(KindState, true)
		require.NoError(t, built.buildManifests(t.Context(), held))
		h.ExtendSource(Interval)
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindState)))

		require.Len(t, listHeldHeights(t, queued, KindState), 1)
		h.startServers(0, queued)
		synctest.Wait()
		require.Empty(t, listHeldHeights(t, queued, KindState))

		hash := slices.Collect(maps.Keys(held.positions))[0]
		_, err := built.serveChunk(0, hash[:])
		require.Error(t, err)
		require.Empty(t, listHeldHeights(t, built, KindState))
	})
}

func TestBuildsAlternateBetweenTheHighestAndTheEarliest(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		var log strings.Builder
		s := h.servers[0]
		h.ExtendSource(3 * Interval)
		for from, count := range []protocol.Height{2, 1, 4, 3} {
			requestBuild(t, s, quorum.ValidatorIndex(from), KindState, count*Interval)
		}
		s.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		h.startServers(0, s)
		synctest.Wait()
		require.Regexp(t, "(?s)height=512.*height=256.*height=384.*height=128", log.String())
	})
}

func FuzzDecodeOutputRecords(f *testing.F) {
	f.Add(appendOutputRecord(nil, &recordstore.Record{ID: [32]byte{1}, ScriptHash: [32]byte{2}, Value: 3, Height: 4}))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if records, err := decodeOutputRecords(nil, chunk); err == nil {
			var encoding []byte
			for index := range records {
				encoding = appendOutputRecord(encoding, &records[index])
			}
			require.Equal(t, string(chunk), string(encoding))
		}
	})
}

// FuzzMessageCost passes one input to both services, and to the decoder of the replies that no hash protects.
func FuzzMessageCost(f *testing.F) {
	h := newHarness(f, 0)
	h.ExtendSource(3)
	s := h.servers[0]
	s.config.Logger = slog.New(slog.DiscardHandler)
	for _, seed := range []any{[]offer{{}}, offerRequest{statePart, Interval, true}, offerRequest{2 * statePart, Interval, false}} {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(seed))
	}
	decodeOffers := func(_ quorum.ValidatorIndex, message []byte) ([]byte, error) {
		_, err := peerpoll.DecodeMessage[[]offer](message)
		return nil, err
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, handle := range []func(quorum.ValidatorIndex, []byte) ([]byte, error){s.serveOffers, s.serveChunk, decodeOffers} {
			_ = costtest.Check(t, len(message), func() error {
				_, err := handle(1, message)
				return err
			})
		}
	})
}
