package simplex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestRemoteLeaderHandsOverWithinHalfAMinuteAfterAFailedPredecessor(t *testing.T) {
	const blockCount = 300
	h := newHarnessWithHistory(t)
	h.topology.IsRemote = true
	h.finalizeUpToSeed(func(*Header) {})
	h.machine.leaders.monitor.RecordCause(consensus.CauseTimeout)
	term := 2 + leadership.Term(slices.Index(h.machine.succession.order.ListLeaders(2), h.self))
	h.startTerm(term)
	hasHandedOver := false
	for index := 0; index < blockCount && !hasHandedOver; index++ {
		header := listSent[*Proposal](h)[index].Header
		h.receiveCertificate(Ballot{Finalize, header.ComputeRef()})
		h.stepMachine(DutyPolled{})
		h.advanceClock(leadership.DefaultSettings().BlockInterval)
		hasHandedOver = header.History.IsHandover || h.hasResigned(term)
	}
	knownbug.ExpectFailure(t, "handover", func(t testing.TB) { require.True(t, hasHandedOver, "handover") })
}
