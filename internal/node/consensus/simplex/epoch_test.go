package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

func TestFirstProposalOfAnEpochWaitsForTheLinksOfAQuorum(t *testing.T) {
	set, signers := quorumtest.NewSet(4)
	h := newHarnessInTermZero(t, &protocol.Network{ValidatorSet: set}, signers)
	h.self, h.peers[0], h.log = h.peers[0], h.self, nil
	h.restartMachine()
	h.machine.recovery.logStatus = LogComplete
	h.stepMachine(Connected{h.peers[0]})
	h.startTerm(1)
	h.stepMachine(Disconnected{h.peers[1]})
	h.stepMachine(Disconnected{h.peers[2]})
	h.advanceClock(3 * DutyPollInterval)
	require.Empty(t, listSent[*Proposal](h))
	h.stepMachine(Connected{h.peers[1]})
	require.Len(t, listSent[*Proposal](h), 1)
}
