package snapshot

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// With 16 validators, 6 must sign. The first builders at height Interval are 8 to 14, and 0.
const largerValidatorCount = 16

var firstBuilders = []int{0, 8, 9, 10, 11, 12, 13, 14}

func TestLongBuildNeitherFailsNorAddsBuilders(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		h.startServers(leaseDuration+time.Minute, h.servers...)
		search := h.client.NewSearch(KindState, 0)
		_, err := search.Advance(t.Context())
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		h.ExtendSource(2 * Interval)
		selected, err := search.complete(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, Interval, selected.Height)
		require.Equal(t, firstBuilders, h.listBuilders(KindState))
	})
}

func TestNodesThatCatchUpTogetherShareOneBuild(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(time.Minute, h.servers...)
		for _, s := range h.servers {
			requestBuild(t, s, 0, KindIndex, Interval)
		}
		h.ExtendSource(Interval)
		require.EqualValues(t, Interval, h.selectSnapshot(KindIndex).Height)
		require.Equal(t, []protocol.Height{Interval}, listHeldHeights(t, h.servers[0], KindIndex))
	})
}

func TestBuildersThatNeverSignAreReplacedWithoutAskingAll(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		h.startServers(0, h.servers[:10]...)
		h.selectSnapshot(KindState)
		require.Equal(t, []int{0, 1, 2, 3, 4, 8, 9, 10, 11, 12, 13, 14}, h.listBuilders(KindState))
	})
}

func TestBuildersAreAddedAtOnceIfTooFewSendAValidReply(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		threshold := h.client.config.Network.ValidatorSet.WeakQuorum()
		for _, replyCount := range []int{threshold, threshold - 1} {
			search, result := h.client.NewSearch(KindState, 0), pollResult{holderCounts: make(map[protocol.Height]int)}
			search.requestHeight(Interval)
			search.selectBuilders()
			for index, peer := range search.builders {
				var offers []offer
				if index < replyCount {
					offers = []offer{{ID: snapshotID{Height: Interval}}}
				}
				result.countReply(peer, offers, Interval, true)
			}
			search.observeBuilders(result)
			require.Equal(t, replyCount < threshold, search.needsMoreBuilders, "%d valid replies", replyCount)
		}
	})
}

func TestBuildersAreAddedAtOnceIfAllHaveSignedWithoutACertificate(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		search, result := h.client.NewSearch(KindState, 0), pollResult{holderCounts: make(map[protocol.Height]int)}
		search.requestHeight(Interval)
		search.selectBuilders()
		for _, peer := range search.builders {
			result.countReply(peer, []offer{{ID: snapshotID{Height: Interval, ManifestHash: [32]byte{1}}}}, Interval, true)
		}
		search.observeBuilders(result)
		require.True(t, search.needsMoreBuilders)
	})
}

func TestBuilderThatRefusesIsReplacedAtOnce(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.setValidators(protocoltest.NewFixture(t, largerValidatorCount))
		for _, s := range h.servers[10:] {
			s.isStopped = true
		}
		h.startServers(0, h.servers...)
		startTime := time.Now()
		h.selectSnapshot(KindState)
		require.Less(t, time.Since(startTime), minStragglerTimeout)
		require.Equal(t, []int{0, 1, 2, 3, 4, 5, 8, 9}, h.listBuilders(KindState))
	})
}

func TestEachFailedSearchWaitsLongerForTheLastBuilder(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers[0])
		h.servers[1].isStopped = true
		for _, expected := range []time.Duration{2 * minStragglerTimeout, 4 * minStragglerTimeout} {
			search, startTime := h.client.NewSearch(KindState, 0), time.Now()
			_, err := search.complete(t.Context())
			require.ErrorIs(t, err, errkind.ErrUnavailable)
			require.True(t, search.HasFailed())
			require.WithinDuration(t, startTime.Add(expected), time.Now(), minStragglerTimeout/2)
		}
	})
}

func TestSearchFailsIfTooFewValidatorsHoldTheSnapshot(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.servers[0].isStopped, h.servers[1].isStopped = true, true
		startTime := time.Now()
		_, err := h.client.NewSearch(KindIndex, 0).complete(t.Context())
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.WithinDuration(t, startTime.Add(refusalTimeout), time.Now(), time.Second)
	})
}

func TestStaleStateIsAcceptedOnceTheQuotaIsUsed(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.ExtendSource((openBurst + 1) * Interval)
		h.startServers(0, h.servers...)
		for _, s := range h.servers {
			for count := range protocol.Height(openBurst) {
				requestBuild(t, s, h.getClientIndex(), KindState, (count+1)*Interval)
			}
		}
		require.EqualValues(t, openBurst*Interval, h.selectSnapshot(KindState).Height)
	})
}

func TestManifestNeedsValidSignaturesOfMoreThanTheFaultyValidators(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		valid, other := snapshotID{2 * Interval, 0, common.Hash{1}}, snapshotID{2 * Interval, 0, common.Hash{2}}
		addOffer := func(index int, offered, signed snapshotID) {
			s := h.servers[index]
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.snapshots = append(s.snapshots, &heldSnapshot{offers: map[part]offer{0: {offered, s.config.Signer.Sign(signed.Statement())}}})
		}
		search := h.client.NewSearch(KindIndex, 0)
		addOffer(0, valid, valid)
		addOffer(0, valid, valid)
		addOffer(1, valid, other)
		addOffer(1, other, other)
		require.Nil(t, search.pollOffers(t.Context()).certified)
		otherPart := snapshotID{valid.Height, 1, valid.ManifestHash}
		for index := range h.servers {
			addOffer(index, otherPart, otherPart)
		}
		require.Nil(t, search.pollOffers(t.Context()).certified, "the manifest is of another part")
		addOffer(2, valid, valid)
		require.Equal(t, &valid, search.pollOffers(t.Context()).certified)
		search.freshHeight = valid.Height + 1
		require.Nil(t, search.pollOffers(t.Context()).certified, "the snapshot is stale")
		for _, s := range h.servers {
			s.mutex.Lock()
			s.snapshots = nil // They have no source to release.
			s.mutex.Unlock()
		}
	})
}

// endedEpoch is the Readiness of a node that has seen the end anchor of its epoch.
type endedEpoch struct{ Readiness }

func (endedEpoch) CheckCurrent() error { return errkind.Unavailablef("%w", endscan.ErrEpochEnded) }

func TestNoSnapshotIsTakenFromRetiredValidators(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		h.selectSnapshot(KindIndex)
		h.client.config.Readiness = endedEpoch{h.client.config.Readiness}
		_, err := h.client.NewSearch(KindIndex, 0).complete(t.Context())
		require.ErrorIs(t, err, endscan.ErrEpochEnded)
	})
}

func TestSearchSkipsTheSnapshotOfAPrunedBlock(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.startServers(0, h.servers...)
		require.EqualValues(t, Interval, h.selectSnapshot(KindIndex).Height)
		h.ExtendSource(2 * Interval)
		require.NoError(t, h.Current.Payloads.PrunePayloads(Interval))
		h.client = h.newClient()
		start := time.Now()
		selected, err := h.client.NewSearch(KindIndex, 0).complete(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 3*Interval, selected.Height)
		require.Less(t, time.Since(start), refusalTimeout)
	})
}
