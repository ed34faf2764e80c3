package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/simulation"
)

// Terms that finalize nothing raise the timeout to 16 s, and a leader that then finalizes a block must not be able to use all of it.
func TestFaultyLeaderAfterAnOutageStopsBlocksForUnderTenSeconds(t *testing.T) {
	t.Parallel()
	delay := time.Millisecond
	s := startFourValidators(t, &delay)
	delay = 5 * time.Second
	require.NoError(t, s.RunFor(5*time.Minute))
	delay = time.Millisecond
	for windowIndex := 0; measureWindow(t, s, "recovery", 200*time.Millisecond).BlockCount == 0; windowIndex++ {
		require.Less(t, windowIndex, 300, "windows until blocks resume")
	}
	s.SetLie(s.GetLeaders().Leaders[0], simulation.WithholdPayload)
	gap := measureWindow(t, s, "onset", 20*time.Second).MaxBlockGap
	require.Less(t, gap, 10*time.Second, "block gap")
}

// Only the probes show that the outage has ended, because the first leader after it finalizes nothing.
func TestLeaderThatFinalizesNothingAfterAnOutageStopsBlocksForUnderTenSeconds(t *testing.T) {
	t.Parallel()
	delay := time.Millisecond
	s := startFourValidators(t, &delay)
	delay = 5 * time.Second
	require.NoError(t, s.RunFor(5*time.Minute))
	leaders := s.GetLeaders()
	s.SetLie(leaders.Leaders[1], simulation.WithholdPayload)
	for s.GetLeaders().Term == leaders.Term {
		require.NoError(t, s.RunFor(100*time.Millisecond))
	}
	delay = time.Millisecond
	require.Positive(t, measureWindow(t, s, "recovery", 10*time.Second).BlockCount)
}
