package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLogWritesLengthenTheTimeout(t *testing.T) {
	const syncTime = 80 * time.Millisecond
	h, parent := newHarness(t, 4), genesisRef
	h.isDiskStalled = true
	for view := firstView; view < firstView+10; view++ {
		parent = h.receiveProposal(view, parent, "a")
		h.advanceClock(syncTime)
		h.stepMachine(LogSynced{})
		h.receiveCertificate(Ballot{Finalize, parent})
	}
	require.Equal(t, 860*time.Millisecond, h.machine.leaders.monitor.GetTimeout())
}

func TestBlocksThatAreFinalizedDuringADeliveryShareTheNextOne(t *testing.T) {
	const blockCount = 3 * maxDeliveries
	h, parent := newHarness(t, 4), genesisRef
	for view := firstView; view < firstView+blockCount; view++ {
		parent = h.receiveProposal(view, parent, "a")
		// Step leaves each Deliver incomplete.
		h.machine.Step(h.now, Received{h.peers[0], &Update{Certificates: []*Certificate{h.signCertificate(Ballot{Finalize, parent})}}})
	}
	h.stepMachine(Delivered{1})
	deliveries := listEffects[Deliver](h)
	require.Len(t, deliveries, 1)
	require.Len(t, deliveries[0].Segment.Payloads, blockCount-1)
}
