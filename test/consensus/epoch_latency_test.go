package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/simulation"
)

// measureChange returns a window that starts with the submission of a change. Every transaction in it has a receipt.
func measureChange(t *testing.T, s *simulation.Simulation, name string) simulation.Measurement {
	isApplied := s.ShuffleValidators()
	measurement := measureWindow(t, s, name, 5*time.Second)
	require.True(t, isApplied())
	require.Zero(t, measurement.RefusedCount)
	return measurement
}

func TestLatencyAcrossEpochChanges(t *testing.T) {
	t.Parallel()
	s := startRegions(t, func(config *simulation.Config) { config.MaxValidatorCount = validatorCount })
	require.Less(t, measureChange(t, s, "healthy").P99, 1500*time.Millisecond)
	crashValidators(s, listRandomValidators())
	require.NoError(t, s.RunFor(3*time.Second))
	require.Less(t, measureChange(t, s, "49 validators down").P99, 1500*time.Millisecond)
}

func TestLeaderThatOmitsAChangeIsReplaced(t *testing.T) {
	t.Parallel()
	s := startRegions(t, func(config *simulation.Config) { config.ValidatorCount, config.MaxValidatorCount = 7, 7 })
	for _, index := range s.GetLeaders().Leaders[:2] {
		s.SetPoolLie(index, simulation.DelayTransactions, 0)
	}
	isApplied := s.ShuffleValidators()
	require.NoError(t, s.RunFor(500*time.Millisecond))
	require.False(t, isApplied())
	require.NoError(t, s.RunFor(3*time.Second))
	require.True(t, isApplied())
}
