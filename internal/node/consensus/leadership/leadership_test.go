package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestSeedBindsItsLeaderAndTermAndShufflesTheSuccessors(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 7)
	set, successors := fixture.Network.ValidatorSet, make(map[quorum.ValidatorIndex]bool)
	for term := Term(1); term <= 100; term++ {
		seed := SignSeed(fixture.Signers[3], term)
		require.True(t, seed.Verify(set))
		require.False(t, Seed{term, 2, seed.Signature}.Verify(set) || Seed{term + 1, 3, seed.Signature}.Verify(set))
		leaders := NewSuccession(set.Size(), fixture.Network.GenesisHash, seed, History{}).ListLeaders(term + 1)
		require.EqualValues(t, 3, leaders[6])
		require.Equal(t, []quorum.ValidatorIndex{0, 1, 2, 3, 4, 5, 6}, slices.Sorted(slices.Values(leaders)))
		successors[leaders[0]] = true
	}
	require.Len(t, successors, 6)
}

// endTerms ends one term of each leader with an index below count.
func endTerms(m *Monitor, count int, cause consensus.Cause) {
	for leader := range quorum.ValidatorIndex(count) {
		m.RecordLeader(leader)
		m.RecordCause(cause)
		m.StartTerm(0)
	}
}

// checkTimeoutFactors takes expectedFactors by the number of failed terms that follow earlierFailedCount others and a planned end.
func checkTimeoutFactors(t testing.TB, earlierFailedCount int, expectedFactors map[int]time.Duration) {
	for failedCount, expectedFactor := range expectedFactors {
		m := NewMonitor(DefaultSettings(), 49, 0)
		endTerms(m, earlierFailedCount, consensus.CauseTimeout)
		endTerms(m, 1, consensus.CausePlanned)
		endTerms(m, 100, consensus.CauseInvalid)
		endTerms(m, failedCount, consensus.CauseTimeout)
		require.Equal(t, expectedFactor*m.GetBaseTimeout(), m.GetTimeout(), "%d failed terms", failedCount)
	}
}

func TestFaultyLeadersAtMostDoubleTheTimeout(t *testing.T) {
	checkTimeoutFactors(t, 7, map[int]time.Duration{9: 1, 10: 2, 49: 2, 50: 4, 100: 32})
}

// With 49 faulty validators of 150, about one change of leader in 1,000 meets six faulty leaders in a row.
func TestTimeoutsOfSixFaultyLeadersTotalUnderFiveSeconds(t *testing.T) {
	m, now := NewMonitor(DefaultSettings(), 49, 0), time.Duration(0)
	for leader := range quorum.ValidatorIndex(6) {
		now += m.GetTimeout()
		m.RecordLeader(leader)
		m.RecordCause(consensus.CauseTimeout)
		m.StartTerm(now)
	}
	require.Less(t, now, 5*time.Second)
}

func TestFaultyLeadersBetweenResignationsAtMostQuadrupleTheTimeout(t *testing.T) {
	const maxFaulty = 5
	m := NewMonitor(DefaultSettings(), maxFaulty, 0)
	for range 3 {
		endTerms(m, maxFaulty, consensus.CauseTimeout)
		m.RecordFinalization(m.BlockInterval, 1)
		endTerms(m, 1, consensus.CauseResigned)
	}
	require.LessOrEqual(t, m.GetTimeout(), 4*m.GetBaseTimeout(), "timeout after three rounds")
}

func TestFastTermThatEndsByResignationUndoesADoublingThatFaultyLeadersExplain(t *testing.T) {
	const maxFaulty = earlyFailureCount + 2
	for name, test := range map[string]struct {
		failedCount                      int
		finalizationTime, expectedFactor time.Duration
	}{
		"fast term":              {earlyFailureCount, 100 * time.Millisecond, 1},
		"slow term":              {earlyFailureCount, 450 * time.Millisecond, 2},
		"an honest leader fails": {maxFaulty + 1, 100 * time.Millisecond, 8},
	} {
		m := NewMonitor(DefaultSettings(), maxFaulty, 0)
		endTerms(m, test.failedCount, consensus.CauseTimeout)
		m.RecordFinalization(test.finalizationTime, 1)
		endTerms(m, 1, consensus.CauseResigned)
		endTerms(m, test.failedCount, consensus.CauseTimeout)
		require.Equal(t, test.expectedFactor*m.GetBaseTimeout(), m.GetTimeout(), name)
	}
}

func TestEachFailureThatFaultyLeadersCannotExplainDoublesTheTimeoutOnce(t *testing.T) {
	const maxFaulty = 1
	m := NewMonitor(DefaultSettings(), maxFaulty, 0)
	for doublingCount := 1; doublingCount <= maxDoublings; doublingCount++ {
		endTerms(m, maxFaulty+1, consensus.CauseTimeout)
		endTerms(m, maxFaulty, consensus.CauseTimeout)
		require.Equal(t, m.GetBaseTimeout()<<doublingCount, m.GetTimeout())
	}
}

func TestDeadlinesFollowTheMedianSyncTime(t *testing.T) {
	const slowSyncTime = 200 * time.Millisecond
	for name, test := range map[string]struct {
		slowCount, fastCount              int
		expectedTimeout, expectedDeadline time.Duration
	}{
		"slow disk":      {100, 0, 1580 * time.Millisecond, 3530 * time.Millisecond},
		"few slow syncs": {syncSampleCount / 2, 0, 500 * time.Millisecond, InclusionDeadline},
		"recovered disk": {100, syncSampleCount/2 + 1, 500 * time.Millisecond, InclusionDeadline},
	} {
		m := NewMonitor(DefaultSettings(), 1, 0)
		for range test.slowCount {
			m.RecordSync(slowSyncTime)
		}
		for range test.fastCount {
			m.RecordSync(assumedSyncTime)
		}
		require.Equal(t, test.expectedTimeout, m.GetTimeout(), name)
		m.RecordNotarization(0)
		m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CauseTransaction, Wait: test.expectedDeadline})
		require.Empty(t, m.GetCause(), name)
		m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CauseTransaction, Wait: test.expectedDeadline + 1})
		require.Equal(t, consensus.CauseTransaction, m.GetCause(), name)
	}
}

func TestTimeoutDecaysOnlyWhileTheHalfWouldSuffice(t *testing.T) {
	for gap, expected := range map[time.Duration]time.Duration{100 * time.Millisecond: 500 * time.Millisecond, 180 * time.Millisecond: time.Second} {
		m := NewMonitor(DefaultSettings(), 1, 0)
		endTerms(m, 4, consensus.CauseTimeout)
		for now := gap; now < time.Minute; now += gap {
			m.RecordFinalization(now, 1)
		}
		require.Equal(t, expected, m.GetTimeout())
	}
}

func TestDelaysOfASlowLeaderAddUp(t *testing.T) {
	for interval, isTolerated := range map[time.Duration]bool{150 * time.Millisecond: true, 160 * time.Millisecond: false} {
		m := NewMonitor(DefaultSettings(), 1, 0)
		for now := interval; now < time.Minute; now += interval {
			m.RecordFinalization(now, 1)
		}
		require.Equal(t, isTolerated, m.GetCause() == "")
	}
}

func TestTermEndsAfterItsDuration(t *testing.T) {
	m := NewMonitor(DefaultSettings(), 1, 0)
	m.RecordFinalization(time.Second, 1)
	m.RecordFinalization(m.TermDuration, 2990)
	require.Empty(t, m.GetCause())
	m.RecordFinalization(m.TermDuration+time.Second, 10)
	require.Equal(t, consensus.CausePlanned, m.GetCause())
}

func TestCongestionExcusesOneStallButNoSlowerRate(t *testing.T) {
	for gapCount, isTolerated := range map[int]bool{1: true, 2: false} {
		m := NewMonitor(DefaultSettings(), 1, 0)
		m.RecordLoad(0, true)
		for index := range gapCount + 1 {
			m.RecordFinalization(time.Duration(index)*800*time.Millisecond, 1)
		}
		require.Equal(t, isTolerated, m.GetCause() == "", "%d gaps", gapCount)
	}
}

func TestCongestionExcusesStallsForAQuarterOfTheTime(t *testing.T) {
	const stall = 350 * time.Millisecond
	for runningCount, isTolerated := range map[int]bool{3: false, 11: true} {
		m, now, isMissed := NewMonitor(DefaultSettings(), 1, 0), time.Duration(0), false
		for index := 0; now < 10*time.Second; index++ {
			m.RecordLoad(now, true)
			m.RecordProposal(now)
			if index%(runningCount+1) == runningCount {
				now += stall
			} else {
				now += m.BlockInterval
			}
			isMissed = isMissed || now > m.GetProposalDeadline()
		}
		require.Equal(t, isTolerated, !isMissed, "%d proposals between stalls", runningCount)
	}
}

func TestOnlySlowLinksKeepTheLongestTimeout(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{0: 16 * time.Second, time.Second: 8 * time.Second, 3 * time.Second: 16 * time.Second} {
		m := NewMonitor(DefaultSettings(), 1, 0)
		endTerms(m, 10, consensus.CauseTimeout)
		m.RecordRoundTrip(roundTrip)
		require.Equal(t, expected, m.GetTimeout(), "round trip %s", roundTrip)
	}
}
