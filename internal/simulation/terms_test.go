package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
)

// The tests of this file allow no second term. Those with real processes must, because a busy machine causes timeouts.

func TestHonestLeaderKeepsItsFirstTermBesideEachLiar(t *testing.T) {
	for lie := NoLie + 1; lie < lieCount; lie++ {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			t.Parallel()
			s := startUniform(t, 1, 4)
			start := s.GetLeaders()
			s.SetLie(start.Leaders[1], lie)
			s.hosts[start.Leaders[1]].process.sendFalseComplaints() // That lie otherwise waits for the next term.
			require.NoError(t, s.RunFor(5*time.Second))
			require.Equal(t, start.Term, s.GetLeaders().Term)
		})
	}
}

func TestFirstTermOfALyingLeaderEndsWithTheExpectedCause(t *testing.T) {
	for lie, expectedCause := range map[Lie]consensus.Cause{
		Equivocate: consensus.CauseInvalid, ProposeInvalidPayload: consensus.CauseInvalid, ProposeBadShards: consensus.CauseInvalid,
		NeverPropose: consensus.CauseTimeout, WithholdPayload: consensus.CauseTimeout, ProposeFrozenPin: consensus.CausePin,
	} {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			t.Parallel()
			s := startUniform(t, 1, 4)
			start := s.GetLeaders()
			s.SetLie(start.Leaders[0], lie)
			require.NoError(t, s.RunFor(10*time.Second))
			require.Equal(t, start.Term+1, s.GetLeaders().Term)
			require.Equal(t, expectedCause, s.GetLeaders().EndCause)
		})
	}
}
