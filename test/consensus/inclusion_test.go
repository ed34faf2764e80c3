package consensus

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

const missionRate = 3000

var measuredCount = flag.Int("validators", validatorCount, "number of validators in TestMeasureInclusion")

// smallValidatorCount keeps the tests short. Their cost grows with the square of the count.
const smallValidatorCount = 10

// startLoadedRegions is startRegions with count validators, and with the whole load as transactions of 730 bytes.
// Validators execute about 8,000 a second.
func startLoadedRegions(t *testing.T, count int) *simulation.Simulation {
	return startRegions(t, func(config *simulation.Config) {
		getDelay, stride := config.GetDelay, quorum.ValidatorIndex(validatorCount/count)
		config.GetDelay = func(from, to quorum.ValidatorIndex) time.Duration { return getDelay(from*stride, to*stride) }
		config.TransactionBytesPerSecond, config.TransactionsPerSecond, config.PayloadScale = 0, missionRate, 13
		config.ValidatorCount, config.ExecutionTimePerByte = count, 180*time.Nanosecond
	})
}

func measureInclusion(t *testing.T, s *simulation.Simulation, name string, duration time.Duration) simulation.Measurement {
	m := measureWindow(t, s, name, duration)
	t.Logf("  max %d ms, priority p99 %d ms, %d receipts, %d refused, %d late, %d term changes",
		m.MaxLatency.Milliseconds(), m.PriorityP99.Milliseconds(), m.ReceiptCount, m.RefusedCount, m.LateCount, m.TermChangeCount)
	t.Logf("  each second: leader %+v, successor %+v, voter %+v", m.LeaderCost, m.SuccessorCost, m.VoterCost)
	return m
}

func setPoolLies(s *simulation.Simulation, leaderCount int, lie simulation.PoolLie, delay time.Duration) {
	for _, index := range listLiars(s.GetLeaders().Leaders, leaderCount) {
		s.SetPoolLie(index, lie, delay)
	}
}

func TestHealthyNetworkBroadcastsNoTransaction(t *testing.T) {
	t.Parallel()
	m := measureInclusion(t, startLoadedRegions(t, smallValidatorCount), "healthy", 3*time.Second)
	require.Zero(t, m.LateCount+m.RefusedCount+m.TermChangeCount)
	require.Less(t, m.P99, 450*time.Millisecond)
}

func TestLeadersThatMistreatTransactionsAreReplaced(t *testing.T) {
	t.Parallel()
	for lie := range simulation.FrameLeader {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			s := startLoadedRegions(t, smallValidatorCount)
			setPoolLies(s, 1, lie, 2*time.Second)
			m := measureInclusion(t, s, "onset", 3*time.Second)
			require.Equal(t, 1, m.TermChangeCount)
			require.Less(t, m.MaxLatency, 2500*time.Millisecond)
			require.Zero(t, m.RefusedCount)
		})
	}
}

// delayingLies has the lies with which a leader keeps its term, up to some delay above firstDelay.
var delayingLies = map[string]struct {
	lie        simulation.PoolLie
	firstDelay time.Duration
}{
	"delay":  {simulation.DelayTransactions, 400 * time.Millisecond},
	"relays": {simulation.DelayRelays, 200 * time.Millisecond},
	"few":    {simulation.ServeFewValidators, 300 * time.Millisecond},
}

func TestLeaderThatKeepsItsTermDelaysReceiptsByLessThanTheTarget(t *testing.T) {
	t.Parallel()
	for name, lie := range delayingLies {
		// At the higher rate validators execute for 55% of the time, as four-core VMs do at the mission's rate.
		for _, rate := range []int{missionRate, 4400} {
			t.Run(fmt.Sprint(name, " ", rate), func(t *testing.T) {
				t.Parallel()
				for delay := lie.firstDelay; ; delay += 100 * time.Millisecond {
					s := startLoadedRegions(t, smallValidatorCount)
					s.SetTransactionRate(rate)
					setPoolLies(s, 1, lie.lie, delay)
					m := measureInclusion(t, s, delay.String(), 4*time.Second)
					require.Zero(t, m.RefusedCount)
					if m.TermChangeCount > 0 {
						require.Greater(t, delay, lie.firstDelay)
						return
					}
					require.Less(t, m.P99, 1500*time.Millisecond)
				}
			})
		}
	}
}

func TestDelayingLeaderCostsEachValidatorLittle(t *testing.T) {
	t.Parallel()
	s := startLoadedRegions(t, validatorCount)
	setPoolLies(s, 1, simulation.ServeFewValidators, 300*time.Millisecond)
	m := measureInclusion(t, s, "onset", 3*time.Second)
	require.Zero(t, m.RefusedCount+m.TermChangeCount)
	require.Less(t, m.P99, 1500*time.Millisecond)
	require.Less(t, m.VoterCost.MessageCount, 400, "messages of the busiest voter")
	require.Less(t, m.VoterCost.RecoveryCount, missionRate/4)
}

func TestEntryValidatorsCannotFrameAnHonestLeader(t *testing.T) {
	t.Parallel()
	s := startLoadedRegions(t, smallValidatorCount)
	setPoolLies(s, 0, simulation.FrameLeader, 0)
	m := measureInclusion(t, s, "framing", 6*time.Second)
	require.Zero(t, m.RefusedCount+m.TermChangeCount)
	require.Less(t, m.P99, 450*time.Millisecond)
}

func TestOverloadKeepsTheLeaderAndServesHigherTips(t *testing.T) {
	t.Parallel()
	const duration = 5 * time.Second
	s := startLoadedRegions(t, smallValidatorCount)
	setPoolLies(s, 0, simulation.FrameLeader, 0)
	s.SetTransactionRate(16_000)
	m := measureInclusion(t, s, "overload", duration)
	require.Zero(t, m.TermChangeCount)
	require.Positive(t, m.RefusedCount)
	require.Greater(t, float64(m.ReceiptCount)/duration.Seconds(), 7500.0)
	require.Less(t, m.PriorityP99, time.Second)
}

func TestMeasureInclusion(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	faults := map[string]func(*simulation.Simulation){
		"healthy":  func(*simulation.Simulation) {},
		"overload": func(s *simulation.Simulation) { s.SetTransactionRate(16_000) },
		"framing":  func(s *simulation.Simulation) { setPoolLies(s, 0, simulation.FrameLeader, 0) },
		"down":     func(s *simulation.Simulation) { crashValidators(s, s.GetLeaders().Leaders[2:2+(*measuredCount-1)/3]) },
	}
	for name, lie := range map[string]simulation.PoolLie{
		"sender": simulation.CensorSender, "entry": simulation.CensorEntry, "junk": simulation.FillWithJunk, "paid": simulation.FillWithPaidWork,
	} {
		faults[name] = func(s *simulation.Simulation) { setPoolLies(s, 2, lie, 0) }
	}
	for name, lie := range delayingLies {
		for step := range time.Duration(3) {
			delay := lie.firstDelay + step*100*time.Millisecond
			faults[fmt.Sprint(name, " ", delay)] = func(s *simulation.Simulation) { setPoolLies(s, 1, lie.lie, delay) }
		}
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLoadedRegions(t, *measuredCount)
			injectFault(s)
			require.Positive(t, measureInclusion(t, s, fmt.Sprint("leader ", s.GetLeaders().Leaders[0]), 6*time.Second).BlockCount)
		})
	}
}
