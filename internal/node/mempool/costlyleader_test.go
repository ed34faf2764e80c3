package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
)

// newCostlyTransaction returns a transaction without a tip that has the most work of any.
func (n *testNetwork) newCostlyTransaction() mempooltest.Transaction {
	return mempooltest.Transaction{Sender: n.allocateSender(), Callee: 1, GasLimit: params.MaxTxGas, Work: computeWork(255 * time.Millisecond)}
}

// prependCostlyTransactions makes the leader start each payload with a costly transaction, so that execution defers all others.
func (n *testNetwork) prependCostlyTransactions() {
	n.editProposal = func(selected [][]byte) [][]byte {
		return slices.Insert(selected, 0, n.ledger.NewTransaction(n.newCostlyTransaction()))
	}
}

// newSlowNetwork returns a network that needs slowdown times the chain time, after a second of users at 30% of its capacity.
func newSlowNetwork(t *testing.T, slowdown time.Duration) (n *testNetwork, users *testClient) {
	n, users = newTestNetwork(t, 4), newClient(30, 1, time.Millisecond/max(slowdown, 1))
	for _, node := range n.nodes {
		node.slowdown = slowdown
	}
	n.runClients(time.Second, users)
	return n, users
}

func TestBacklogBehindACostlyLeaderCausesNoRefusals(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowdown, lieDuration   time.Duration
		untippedPercent         int
		wasCongested, keepsTerm bool
	}{
		"other clients pay no tip":           {lieDuration: 1200 * time.Millisecond, untippedPercent: 10},
		"the same on slow machines":          {slowdown: 4, lieDuration: 500 * time.Millisecond, untippedPercent: 10},
		"a congestion has just ended":        {slowdown: 2, lieDuration: 1200 * time.Millisecond, wasCongested: true},
		"every payload holds the whole pool": {lieDuration: 2500 * time.Millisecond, keepsTerm: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, users := newSlowNetwork(t, test.slowdown)
			untipped := newClient(test.untippedPercent, 0, time.Millisecond/max(test.slowdown, 1))
			n.prependCostlyTransactions()
			if prependCostly := n.editProposal; test.keepsTerm {
				n.editProposal = func([][]byte) [][]byte {
					return prependCostly(listEncodings(slices.Collect(n.nodes[0].table.iterateEntries())))
				}
			}
			for _, node := range n.nodes {
				if test.wasCongested {
					node.congestedAt = n.now
				}
			}
			n.runClients(test.lieDuration, users, untipped)
			require.Zero(t, users.refusedCount, "refusals during the lie")
			if n.editProposal = nil; !test.keepsTerm {
				n.changeLeader(1)
			}
			n.runClients(6*time.Second, users, untipped)
			require.Zero(t, users.refusedCount, "refusals after the lie")
			require.Less(t, len(users.open), 150, "remaining backlog")
		})
	}
}

func TestOverloadIsRefusedAgainSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	n, ordinary, urgent := newTestNetwork(t, 7), newClient(190, 1, time.Millisecond), newClient(10, 2, time.Millisecond)
	n.runClients(4*time.Second, ordinary, urgent)
	n.isStalled = true
	n.runClients(time.Second, ordinary, urgent)
	n.isStalled = false
	n.runClients(500*time.Millisecond, ordinary, urgent)
	n.runClients(time.Second, ordinary, urgent)
	require.Positive(t, ordinary.refusedCount)
	require.Zero(t, urgent.refusedCount)
}

// On still slower machines, ordering.BacklogMeter ends the term first.
func TestSlowExecutionOfCostlyPayloadsCountsAgainstTheLeader(t *testing.T) {
	t.Parallel()
	for _, slowdown := range []time.Duration{1, 2} {
		t.Run(fmt.Sprintf("slowdown %d", slowdown), func(t *testing.T) {
			n, users := newSlowNetwork(t, slowdown)
			n.prependCostlyTransactions()
			for start := n.now; slices.Min(n.maxWaits[1:]) <= inclusionDeadline; n.runClients(blockInterval, users) {
				require.Less(t, n.now.Sub(start), 2*time.Second, "term of the costly leader")
			}
			n.editProposal = nil
			n.changeLeader(1)
			clear(n.maxWaits)
			n.runClients(6*time.Second, users)
			require.Less(t, slices.Max(n.maxWaits), inclusionDeadline, "inclusion wait under the honest successor")
		})
	}
}

func TestCostlyTransactionsInTheArrivalShareEndNoTermOnSlowMachines(t *testing.T) {
	t.Parallel()
	for _, slowdown := range []time.Duration{2, 3} {
		n, users := newSlowNetwork(t, slowdown)
		for range 4 {
			n.submitTransaction(1, n.newCostlyTransaction())
			n.runClients(2*time.Second, users)
		}
		require.Less(t, slices.Max(n.maxWaits), inclusionDeadline, "slowdown %d", slowdown)
	}
}

// Empty payloads accumulate behind a costly one, and the validators that finish it first execute them at once.
func TestEmptyPayloadsBehindACostlyOneCauseNoRefusal(t *testing.T) {
	t.Parallel()
	n, users := newTestNetwork(t, 4), newClient(10, 1, time.Millisecond)
	slow := n.nodes[1]
	slow.busyUntil, slow.config.GetNetworkHeight = n.now.Add(time.Minute), n.nodes[0].config.GetNetworkHeight
	n.submitTransaction(0, n.newCostlyTransaction())
	n.runFor(2 * maxTrackedPayloads * blockInterval)
	n.submitTransaction(1, users.spec)

	for _, spec := range n.repeatWithNewSenders(users.spec, maxTrackedPayloads+3) {
		n.submitTransaction(0, spec)
		n.runFor(blockInterval)
	}
	_, err := slow.Submit(n.ledger.NewTransaction(n.newCostlyTransaction()))
	require.ErrorIs(t, err, errExecutionBehind)
}
