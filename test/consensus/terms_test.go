package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// Terms often end here with a notarized block that is not finalized, which a Byzantine leader then tries to skip.
// About one seed of TestRandomFaults in 400 has that case. The common prefix makes TestPlantedBugsAreCaught run both.
func TestRandomFaultsAtTermStarts(t *testing.T) {
	t.Parallel()
	s := startRegions(t, func(config *simulation.Config) {
		config.ValidatorCount, config.TermDuration, config.Jitter = 4, time.Millisecond, 50*time.Millisecond
		config.GetDelay = func(_, _ quorum.ValidatorIndex) time.Duration { return 20 * time.Millisecond }
	})
	s.SetLie(0, simulation.SkipParent)
	firstTerm := s.GetLeaders().Term
	require.NoError(t, s.RunFor(2*time.Minute))
	require.Greater(t, s.GetLeaders().Term, firstTerm+100)
}
