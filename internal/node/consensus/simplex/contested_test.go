package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestWeakQuorumOfComplaintsRemovesOneDoublingOfTheTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		failedLeaderCount, complaintCount int
		expectedTimeout                   time.Duration
	}{
		"f complaints":                   {3, 1, 4 * initialTimeout},
		"f+1 complaints":                 {3, 2, 2 * initialTimeout},
		"f+1 complaints and no doubling": {0, 2, initialTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			monitor := h.machine.leaders.monitor
			for leader := range quorum.ValidatorIndex(test.failedLeaderCount) {
				monitor.RecordLeader(leader)
				monitor.RecordCause(consensus.CauseTimeout)
				monitor.StartTerm(h.machine.now)
			}
			h.receiveProposal(firstView, genesisRef, "a")
			h.receiveVotes(NewComplainBallot(2), h.peers[1:1+test.complaintCount]...)
			h.advanceClock(test.expectedTimeout - time.Millisecond)
			require.Empty(t, h.listSentBallots(Complain))
			h.advanceClock(2 * time.Millisecond)
			require.Equal(t, []Ballot{NewComplainBallot(2)}, h.listSentBallots(Complain))
		})
	}
}
