package consensus

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

const (
	validatorCount = 150
	faultyCount    = 49
)

var (
	isMeasuring    = flag.Bool("measure", false, "run the tests that print simulated figures, and TestPathCasesNoticeDisabledMechanisms")
	blockInterval  = flag.Duration("interval", 100*time.Millisecond, "block interval of the simulated regions")
	maxDirectBytes = flag.Int("direct-bytes", 3<<20, "largest total upload of a leader that is not coded")
)

// startRegions returns a healthy network of 150 validators in three regions, after a warm-up. A
// 100 ms block has 0.25 MB and executes in 50 ms.
func startRegions(t *testing.T, edits ...func(*simulation.Config)) *simulation.Simulation {
	config := simulation.Config{
		Seed: *firstSeed, ValidatorCount: validatorCount, Settings: leadership.Settings{BlockInterval: *blockInterval, TermDuration: time.Hour}, MaxDirectBytes: *maxDirectBytes,
		GetDelay: func(from, to quorum.ValidatorIndex) time.Duration {
			return simulation.GetRegionDelay(validatorCount, from, to)
		},
		Jitter: 5 * time.Millisecond, TransactionBytesPerSecond: 2_500_000,
		SyncTime: 3 * time.Millisecond, PayloadTime: 10 * time.Millisecond, ExecutionTimePerByte: 200 * time.Nanosecond,
	}
	for _, edit := range edits {
		edit(&config)
	}
	s := simulation.New(config)
	// Distant validators find the network running at their start, and so vote only later.
	require.NoError(t, s.RunFor(12*time.Second))
	return s
}

func listRandomValidators() (indexes []quorum.ValidatorIndex) {
	for _, index := range rand.New(rand.NewPCG(*firstSeed, 0)).Perm(validatorCount)[:faultyCount] {
		indexes = append(indexes, quorum.ValidatorIndex(index))
	}
	return indexes
}

// includeLeaders returns the leader, its successor and the first others of candidates, faultyCount in all.
func includeLeaders(s *simulation.Simulation, candidates []quorum.ValidatorIndex) []quorum.ValidatorIndex {
	leaders := s.GetLeaders().Leaders[:2]
	others := slices.DeleteFunc(candidates, func(index quorum.ValidatorIndex) bool { return slices.Contains(leaders, index) })
	return slices.Concat(leaders, others)[:faultyCount]
}

func crashValidators(s *simulation.Simulation, indexes []quorum.ValidatorIndex) {
	for _, index := range indexes {
		s.CrashValidator(index)
	}
}

func measureWindow(t *testing.T, s *simulation.Simulation, name string, duration time.Duration) simulation.Measurement {
	m, err := s.MeasureWindow(duration)
	require.NoError(t, err)
	t.Logf("simulated %s, %s: p50 %d ms, p99 %d ms, longest gap %d ms, %d blocks in %s",
		t.Name(), name, m.P50.Milliseconds(), m.P99.Milliseconds(), m.MaxBlockGap.Milliseconds(), m.BlockCount, duration)
	return m
}

// The limits are in simulated time, so the speed of the machine does not matter.
func TestAdjacentLeadersFailAtOnce(t *testing.T) {
	t.Parallel()
	s := startRegions(t)
	require.Less(t, measureWindow(t, s, "healthy", 3*time.Second).P99, time.Second)
	crashValidators(s, s.GetLeaders().Leaders[:faultyCount])
	require.Less(t, measureWindow(t, s, "onset", 3*time.Second).MaxBlockGap, 1500*time.Millisecond)
	require.Less(t, measureWindow(t, s, "steady", 5*time.Second).P99, 800*time.Millisecond)
}

func TestAdjacentLeadersVoteButNeverPropose(t *testing.T) {
	t.Parallel()
	s := startRegions(t)
	for _, index := range s.GetLeaders().Leaders[:3] {
		s.SetLie(index, simulation.NeverPropose)
	}
	require.Less(t, measureWindow(t, s, "three failed views", 3*time.Second).MaxBlockGap, 1400*time.Millisecond)
}

func TestMeasureLatency(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	setLies := func(lie simulation.Lie) func(*simulation.Simulation) {
		return func(s *simulation.Simulation) {
			for _, index := range includeLeaders(s, listRandomValidators()) {
				s.SetLie(index, lie)
			}
		}
	}
	for name, injectFault := range map[string]func(*simulation.Simulation){
		"healthy":       func(*simulation.Simulation) {},
		"random down":   func(s *simulation.Simulation) { crashValidators(s, includeLeaders(s, listRandomValidators())) },
		"adjacent down": func(s *simulation.Simulation) { crashValidators(s, s.GetLeaders().Leaders[:faultyCount]) },
		"region down": func(s *simulation.Simulation) {
			for offset := range quorum.ValidatorIndex(faultyCount) {
				s.CrashValidator(64 + offset)
			}
		},
		"lie never propose":    setLies(simulation.NeverPropose),
		"lie propose late":     setLies(simulation.ProposeLate),
		"lie propose twice":    setLies(simulation.ProposeTwice),
		"lie header only":      setLies(simulation.WithholdPayload),
		"lie withhold":         setLies(simulation.Withhold),
		"lie silent collector": setLies(simulation.SilentCollector),
		"lie false complaints": setLies(simulation.ComplainFalsely),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRegions(t)
			injectFault(s)
			measureWindow(t, s, "0-10 s", 10*time.Second)
			measureWindow(t, s, "10-40 s", 30*time.Second)
		})
	}
}

func TestMeasureTenMinutesWithFaultyValidatorsDown(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	s := startRegions(t)
	crashValidators(s, includeLeaders(s, listRandomValidators()))
	measureWindow(t, s, "0-10 s", 10*time.Second)
	term := s.GetLeaders().Term
	require.Less(t, measureWindow(t, s, "10 minutes", 10*time.Minute).P99, 650*time.Millisecond)
	require.Equal(t, term, s.GetLeaders().Term)
}
