package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// startFourValidators returns a network in which every message takes *delay.
func startFourValidators(t *testing.T, delay *time.Duration) *simulation.Simulation {
	return startRegions(t, func(config *simulation.Config) {
		config.ValidatorCount, config.TransactionBytesPerSecond = 4, 0
		config.GetDelay = func(_, _ quorum.ValidatorIndex) time.Duration { return *delay }
	})
}

// pauseLeaders suspends one leader after the other until its term has ended. Each successor finalizes a few blocks.
func pauseLeaders(t *testing.T, s *simulation.Simulation, count int) {
	const step = 50 * time.Millisecond
	for range count {
		for start := s.GetLeaders(); s.GetLeaders().Term == start.Term; {
			s.PauseValidator(start.Leaders[0], step+1)
			require.NoError(t, s.RunFor(step))
		}
		require.NoError(t, s.RunFor(time.Second))
	}
}

func TestFaultyLeaderAfterPausedOnesStopsBlocksForUnderTenSeconds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		maxGap      time.Duration
		injectFault func(s *simulation.Simulation, leaders []quorum.ValidatorIndex)
	}{
		// The two validators without a proposal complain, which shortens the timeout of the others.
		"partly connected": {5 * time.Second, func(s *simulation.Simulation, leaders []quorum.ValidatorIndex) {
			s.CutLinks(leaders[0], leaders[1:3]...)
		}},
		"withheld payload": {10 * time.Second, func(s *simulation.Simulation, leaders []quorum.ValidatorIndex) {
			s.SetLie(leaders[0], simulation.WithholdPayload)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startFourValidators(t, new(time.Millisecond))
			pauseLeaders(t, s, 12)
			test.injectFault(s, s.GetLeaders().Leaders)
			m := measureWindow(t, s, "onset", 20*time.Second)
			require.Less(t, m.MaxBlockGap, test.maxGap)
			require.Equal(t, 1, m.TermChangeCount)
		})
	}
}

// A finalization takes three message delays, so the slowest of these networks needs every doubling.
func TestBlocksContinueOnSlowLinksBesideFalseComplaints(t *testing.T) {
	t.Parallel()
	for _, slowDelay := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(slowDelay.String(), func(t *testing.T) {
			delay := time.Millisecond
			s := startFourValidators(t, &delay)
			delay = slowDelay
			s.SetLie(0, simulation.ComplainFalsely)
			require.NoError(t, s.RunFor(5*time.Minute))
			require.Positive(t, measureWindow(t, s, "steady", time.Minute).BlockCount)
		})
	}
}
