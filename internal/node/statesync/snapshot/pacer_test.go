package snapshot

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// setLoad gives s a pacer whose burst is used, so that the small chunks of a test must wait.
func setLoad(s *Server, load Load) {
	s.pacer = newPacer(func() Load { return load })
	s.pacer.busyLimiter.AllowN(time.Now(), s.pacer.busyLimiter.Burst())
	s.pacer.leaderLimiter.AllowN(time.Now(), s.pacer.leaderLimiter.Burst())
}

func TestBuildsAndChunksUseOnlyTheBudgetOfTheLoad(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		// A slowdown is the elapsed time divided by the CPU time. Under the fake clock, only waiting takes time.
		for load, expectedSlowdown := range map[Load]float64{
			{}: 0, {IsNextLeader: true}: 0, {IsBusy: true}: 8, {IsLeader: true}: 32, {IsNextLeader: true, IsBusy: true}: 32,
		} {
			for kind := range kindCount {
				s := h.newServer(0, h.Current)
				setLoad(s, load)
				requestBuild(t, s, 1, kind, Interval)
				held, startTime := s.takePendingBuild(kind, true), time.Now()
				require.NoError(t, s.buildManifests(t.Context(), held))
				var cost float64
				for _, position := range held.positions {
					cost += float64(position.byteCount) * float64(byteCosts[kind])
				}
				require.InDelta(t, expectedSlowdown, float64(time.Since(startTime))/cost, 0.1, "build of kind %s at load %+v", kind, load)

				const peerCount = 3
				var downloads sync.WaitGroup
				startTime = time.Now()
				for peer := range quorum.ValidatorIndex(peerCount) {
					downloads.Go(func() {
						for hash := range held.positions {
							_, err := s.serveChunk(peer+1, hash[:])
							assert.NoError(t, err)
						}
					})
				}
				downloads.Wait()
				require.InDelta(t, expectedSlowdown, float64(time.Since(startTime))/cost/peerCount, 0.1, "chunks of kind %s at load %+v", kind, load)
			}
		}
	})
}

func TestSnapshotCompletesIfItNeedsTheSignatureOfABusyLeader(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		setLoad(h.servers[0], Load{IsLeader: true, IsBusy: true})
		setLoad(h.servers[1], Load{IsNextLeader: true, IsBusy: true})
		h.startServers(0, h.servers[:2]...) // The third server never signs.
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindIndex)))
		require.Equal(t, h.Source.Chain.Head().Load().Hash(), h.Empty.Chain.Head().Load().Hash())
	})
}

func TestStoppedServerDoesNotWaitForItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped, startTime := make(chan struct{}), time.Now()
		time.AfterFunc(time.Second, func() { close(stopped) })
		newPacer(func() Load { return Load{IsLeader: true} }).waitForBudget(stopped, KindState, 100*targetChunkBytes)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
