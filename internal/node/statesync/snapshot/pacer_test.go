package snapshot

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// setLoad gives s a pacer whose burst is used, so that the small chunks of a test must wait.
func setLoad(s *Server, load Load) {
	s.pacer = newPacer(func() Load { return load }, s.config.Network.ValidatorSet)
	s.pacer.reducedLimiter.AllowN(time.Now(), s.pacer.reducedLimiter.Burst())
	s.pacer.minLimiter.AllowN(time.Now(), s.pacer.minLimiter.Burst())
}

func TestBuildsAndChunksUseOnlyTheBudgetOfTheLoad(t *testing.T) {
	runWithIndex(t, 1, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		// A slowdown is the elapsed time divided by the CPU time. Under the fake clock, only waiting takes time.
		for load, expectedSlowdown := range map[Load]float64{
			{}: 0, {IsNextLeader: true}: 0, {IsBusy: true}: 8, {IsLeader: true}: 8,
			{IsLeader: true, IsBusy: true}: 32, {IsNextLeader: true, IsBusy: true}: 32,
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
		h.setValidators(protocoltest.NewFixture(t, 5))
		setLoad(h.servers[0], Load{IsLeader: true, IsBusy: true})
		setLoad(h.servers[1], Load{IsNextLeader: true, IsBusy: true})
		h.startServers(0, h.servers[:2]...) // The other servers never sign.
		require.NoError(t, h.installSnapshot(t.Context(), h.selectSnapshot(KindIndex)))
		require.Equal(t, h.Source.Chain.Head().Load().Hash(), h.Empty.Chain.Head().Load().Hash())
	})
}

func TestLeaderDelaysNoSnapshotWhileFValidatorsNeverSign(t *testing.T) {
	// The straggler timeout passes once at 7 validators, whose first builders are 4, 5, 0 and 1.
	for validatorCount, maxDuration := range map[int]time.Duration{4: time.Second, 7: minStragglerTimeout + time.Second} {
		t.Run(strconv.Itoa(validatorCount), func(t *testing.T) {
			runWithIndex(t, 1, func(t *testing.T, h *harness) {
				h.setValidators(protocoltest.NewFixture(t, validatorCount))
				setLoad(h.servers[0], Load{IsLeader: true})
				limiter := h.servers[0].pacer.reducedLimiter
				for range 1000 {
					limiter.ReserveN(time.Now(), limiter.Burst()) // Faulty peers have used the budget of almost 3 minutes.
				}
				h.startServers(0, h.servers[:len(h.servers)-h.validators.Network.ValidatorSet.WeakQuorum()+1]...)
				startTime := time.Now()
				h.selectSnapshot(KindIndex)
				require.Less(t, time.Since(startTime), maxDuration)
			})
		})
	}
}

func TestStoppedServerDoesNotWaitForItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped, startTime := make(chan struct{}), time.Now()
		time.AfterFunc(time.Second, func() { close(stopped) })
		set := protocoltest.NewFixture(t, largerValidatorCount).Network.ValidatorSet
		newPacer(func() Load { return Load{IsLeader: true} }, set).waitForBudget(stopped, KindState, 100*targetChunkBytes)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
