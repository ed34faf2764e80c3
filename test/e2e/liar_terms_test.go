package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/consensus/leadership"
)

// maxTermCount bounds the terms that one check may use, because on a busy machine a timeout can end any term.
const maxTermCount = 5

func (n *lyingNetwork) getStatus() pinapi.NodeStatus {
	return waitForStatus(n.t, n.honest[0], hasLeader)
}

// measureTransfer returns the time until a transfer has a verified receipt.
func (n *lyingNetwork) measureTransfer() time.Duration {
	start := time.Now()
	n.transferUntil("a receipt", func() bool { return true })
	return time.Since(start).Round(time.Millisecond)
}

func (n *lyingNetwork) checkDelayingLeaderKeepsItsTerm() {
	for range maxTermCount {
		start := n.pauseLeadersUntilLiarLeads()
		latencies := []time.Duration{n.measureTransfer(), n.measureTransfer(), n.measureTransfer()}
		if n.getStatus().Term == start.Term {
			n.t.Logf("%v: receipts after %v", n.lies, latencies)
			for _, latency := range latencies {
				require.Greater(n.t, latency, leadership.InclusionDeadline/2)
			}
			return
		}
	}
	require.Failf(n.t, "the liar kept no term", "lies %v, last cause %s", n.lies, n.getStatus().TermEndCause)
}

func TestLyingLeaderKeepsItsTermOnlyInsideTheDeadlines(t *testing.T) {
	runInParallel(t)
	network := startLyingNetwork(t, "delayed_transactions")
	network.waitUntilLiarVotes()
	network.checkDelayingLeaderKeepsItsTerm()
	network.waitForEvidence()
	network.checkHonestValidators()
}
