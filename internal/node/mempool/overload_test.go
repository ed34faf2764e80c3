package mempool

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// newClient returns a client that offers percent, a multiple of 10, of a capacity of one transaction in duration.
func newClient(percent int, tip int64, duration time.Duration) *testClient {
	return &testClient{countPerStep: percent / 10, spec: mempooltest.Transaction{Tip: tip, Work: computeWork(duration)}}
}

// checkOverload returns the number of entries that were skipped until 4 s after the overload's onset.
func checkOverload(t testing.TB, slowdown, warmUpTime time.Duration) (onsetSkippedCount int) {
	n := newTestNetwork(t, 7)
	for _, node := range n.nodes {
		node.slowdown = slowdown
	}
	duration := time.Millisecond / max(slowdown, 1) // The capacity is 1,000 transactions a second.
	ordinary, urgent := newClient(190, 1, duration), newClient(10, 2, duration)
	n.runClients(warmUpTime, urgent)
	n.runClients(4*time.Second, ordinary, urgent)
	require.Positive(t, ordinary.refusedCount)
	require.Zero(t, urgent.refusedCount)
	onsetSkippedCount, n.skippedCount = n.skippedCount, 0

	n.runClients(5*time.Second, ordinary, urgent)
	require.GreaterOrEqual(t, ordinary.executedCount+urgent.executedCount, 4800)
	require.Less(t, ordinary.maxLatency, 3*time.Second)
	require.Less(t, urgent.maxLatency, 600*time.Millisecond)
	require.Zero(t, urgent.refusedCount+n.skippedCount)
	require.EqualValues(t, 1, n.nodes[5].GetCompetingTip().Int64())

	ordinary.countPerStep = 2
	n.runClients(2*time.Second, ordinary)
	n.runClients(time.Second, ordinary)
	require.Zero(t, ordinary.refusedCount)
	require.Less(t, ordinary.maxLatency, 400*time.Millisecond)
	require.Nil(t, n.nodes[5].GetCompetingTip())
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
	return onsetSkippedCount
}

func TestOverloadIsRefusedAtPeakThroughputWithoutComplaints(t *testing.T) {
	t.Parallel()
	for _, slowdown := range []time.Duration{0, 1, 8} {
		t.Run(fmt.Sprintf("slowdown %d", slowdown), func(t *testing.T) {
			require.Less(t, checkOverload(t, slowdown, 0), 1000, "only the proposals before the first estimate exceed the budget")
		})
	}
}

func TestOverloadAfterAWarmUpSkipsNoTransaction(t *testing.T) {
	t.Parallel()
	for _, slowdown := range []time.Duration{0, 1, 8} {
		t.Run(fmt.Sprintf("slowdown %d", slowdown), func(t *testing.T) { require.Zero(t, checkOverload(t, slowdown, time.Second)) })
	}
}

func TestOverloadIsRefusedBeforeSenderRecovery(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	client := newClient(400, 1, time.Millisecond)
	n.runClients(2*time.Second, client)
	n.nodes[1].environment.DecodeSubmitted = nil
	_, err := n.nodes[1].Submit(n.ledger.NewTransaction(client.spec))
	require.ErrorIs(t, err, ErrOverloaded)
}

func TestNeitherHighLoadNorAStallNorBlockedTransactionsCauseRefusals(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	client := newClient(90, 1, time.Millisecond)
	n.runClients(3*time.Second, client)
	require.Zero(t, client.refusedCount)
	for _, node := range n.nodes {
		require.Zero(t, node.CountLateTransactions())
	}

	client.countPerStep = 3
	for nonce := range uint64(2000) {
		n.submitTransaction(1, mempooltest.Transaction{Nonce: nonce + 1, Tip: 2})
	}
	for _, n.isStalled = range []bool{true, false} {
		n.runClients(2*time.Second, client)
		require.Zero(t, client.refusedCount)
	}
}

type hostileLoad struct {
	count, senderCount, calleeCount uint64
	tip                             int64
	work                            protocol.Work
}

func checkHostileLoad(t testing.TB, attack hostileLoad) {
	n := newTestNetwork(t, 4)
	users := newClient(30, 1, time.Millisecond)
	n.runClients(time.Second, users)
	for index := range attack.count {
		n.submitTransaction(int(index%attack.senderCount%4), mempooltest.Transaction{
			Sender: 1<<20 + index%attack.senderCount, Nonce: index / attack.senderCount, Callee: 1 + index%attack.calleeCount,
			Tip: attack.tip, GasLimit: params.MaxTxGas, Work: attack.work,
		})
	}
	n.runClients(2*time.Second, users)
	require.Less(t, users.maxLatency, time.Second)
	require.Zero(t, users.refusedCount)

	n.skippedCount = 0
	n.runClients(3*time.Second, users)
	require.Less(t, users.maxLatency, 500*time.Millisecond)
	require.Zero(t, users.refusedCount+n.skippedCount)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestHostileTransactionsHardlyDelayOtherUsers(t *testing.T) {
	t.Parallel()
	heavy, cheap := protocol.Work{Total: int64(params.MaxTxGas), Serial: int64(params.MaxTxGas)}, computeWork(20*time.Microsecond)
	for name, attack := range map[string]hostileLoad{
		"one wallet computes":              {284, 1, 1, 1, heavy},
		"many wallets and callees compute": {284, 284, 284, 1, heavy},
		"logs":                             {400, 1, 1, 1, protocol.Work{Total: 4 << 20, Serial: 2 << 20, Bytes: 2 << 20}},
		"unused gas with a higher tip":     {8000, 8000, 8000, 2, cheap},
	} {
		t.Run(name, func(t *testing.T) { checkHostileLoad(t, attack) })
	}
}

func TestOneWalletWithAHigherTipHardlyDelaysOtherUsers(t *testing.T) {
	t.Parallel()
	checkHostileLoad(t, hostileLoad{284, 1, 1, 10, protocol.Work{Total: int64(params.MaxTxGas), Serial: int64(params.MaxTxGas)}})
	checkHostileLoad(t, hostileLoad{2000, 1, 1, 10, computeWork(5 * time.Millisecond)})
}

func TestOneWalletWithAHigherTipKeepsHalfOfAnOverloadedNetwork(t *testing.T) {
	t.Parallel()
	const duration, runTime = 5 * time.Millisecond, 6 * time.Second
	n, users := newTestNetwork(t, 4), newClient(200, 1, time.Millisecond)
	isFromWallet := make(map[string]bool)
	for nonce := range uint64(2000) {
		isFromWallet[string(n.submitTransaction(1, mempooltest.Transaction{Nonce: nonce, Callee: 1, Tip: 10, Work: computeWork(duration)}))] = true
	}
	n.runClients(runTime, users)
	require.InDelta(t, 0.55, float64(n.nodes[1].table.accountByAddress[mempooltest.GetAddress(0)].nonce)/float64(runTime/duration), 0.1, "share of the wallet")
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)

	n.editProposal = func(selected [][]byte) [][]byte {
		return append(slices.DeleteFunc(selected, func(raw []byte) bool { return isFromWallet[string(raw)] }), n.buildFullBlock(1)...)
	}
	n.runClients(usageWindow+1400*time.Millisecond, users)
	require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline, "inclusion wait under a leader that censors the wallet")
}

func TestHigherTipsLeaveAShareForTheOldestTransactions(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	users := newClient(10, 1, time.Millisecond)
	for nonce := range uint64(284) {
		n.submitTransaction(1, mempooltest.Transaction{Nonce: nonce, Callee: 1, Tip: 10, GasLimit: params.MaxTxGas, Work: computeWork(175 * time.Millisecond)})
	}
	n.runClients(10*time.Second, users)
	require.Less(t, users.maxLatency, time.Second)
	require.Zero(t, users.refusedCount)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestGappedTransactionIsRefusedWhileItsTipIs(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	n.runClients(5*time.Second, newClient(200, 1, time.Millisecond))
	n.runFor(maxQueueDelay / 2)
	n.submitTransaction(1, mempooltest.Transaction{Sender: n.allocateSender(), Tip: 1})
	_, err := n.nodes[1].Submit(n.ledger.NewTransaction(mempooltest.Transaction{Nonce: 1, Tip: 1}))
	require.ErrorIs(t, err, errCongested)
	n.submitTransaction(1, mempooltest.Transaction{Nonce: 1, Tip: 2})
}

func checkRisingTips(t testing.TB, firstTip, endTip int64) {
	n := newTestNetwork(t, 4)
	client := newClient(200, firstTip, time.Millisecond)
	for ; client.spec.Tip < endTip; client.spec.Tip++ {
		n.runClients(2*blockInterval, client)
	}
	require.Less(t, len(client.open), 2500)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestRisingTipsCannotGrowTheBacklog(t *testing.T) {
	t.Parallel()
	checkRisingTips(t, 100, 140)
}

func TestSixfoldRiseOfTipsCannotGrowTheBacklog(t *testing.T) {
	t.Parallel()
	checkRisingTips(t, 10, 60)
}

func TestCongestionRefusesAHotSenderButNoOther(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	cold, hot := newClient(10, 1, time.Millisecond), mempooltest.Transaction{Tip: 1, Work: computeWork(time.Millisecond)}
	refusedCount := 0
	for range 400 {
		for range 20 {
			if _, err := n.nodes[1].Submit(n.ledger.NewTransaction(hot)); err == nil {
				hot.Nonce++
			} else {
				refusedCount++
			}
		}
		n.runClients(stepDuration, cold)
		require.Zero(t, cold.refusedCount)
	}
	require.Positive(t, refusedCount)
}

func TestLeaderThatIsSlowerThanTheNetworkKeepsItsBlocksLarge(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	leader := n.nodes[0]
	for range 1000 {
		n.submitTransaction(0, mempooltest.Transaction{Sender: n.allocateSender()})
	}
	leader.capacity.slowdownPercent = 1000
	require.Less(t, len(leader.SelectTransactions(n.tip, n.getTimestamp()+100)), 500)
	leader.config.GetNetworkHeight = func() protocol.Height { return n.tip.Height }
	require.Len(t, leader.SelectTransactions(n.tip, n.getTimestamp()+100), 1000)
}

func TestCutTailIsProposedAgainInTheNextBlock(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	n.submitTransaction(0, mempooltest.Transaction{Callee: 1, Work: protocol.GetCurrentRules().MaxBudget})
	cut := n.submitTransaction(0, mempooltest.Transaction{Nonce: 1})
	n.runFor(2 * blockInterval)
	require.Equal(t, 1, n.skippedCount)
	require.Equal(t, [][]byte{cut}, n.tip.Transactions)
}

func TestUserWhoJustOutbidsABurstIsAdmitted(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	n.runClients(time.Second, newClient(10, 10, time.Millisecond))
	n.runClients(time.Second, newClient(1000, 10, time.Millisecond))
	users := newClient(30, 11, time.Millisecond)
	n.runClients(2*time.Second, users, newClient(300, 10, time.Millisecond))
	require.Zero(t, users.refusedCount)
}

func TestOverloadBehindALeaderThatIsSlowerThanItsVotersIsRefusedWithoutComplaints(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	for _, node := range n.nodes {
		node.slowdown, node.config.GetNetworkHeight = 7, n.nodes[6].config.GetNetworkHeight
	}
	n.nodes[0].slowdown = 10 // Its capacity is 1,000 transactions a second.
	ordinary, urgent := newClient(40, 1, time.Millisecond/10), newClient(10, 2, time.Millisecond/10)
	n.runClients(time.Second, ordinary, urgent)
	ordinary.countPerStep = 19
	n.runClients(10*time.Second, ordinary, urgent)
	require.Greater(t, ordinary.executedCount+urgent.executedCount, 9800)
	require.Less(t, ordinary.maxLatency, 3*time.Second)
	require.Less(t, urgent.maxLatency, time.Second)
	require.Zero(t, urgent.refusedCount)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestLeaderThatDelaysEveryTransactionCausesNoRefusalBelowCapacity(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{50, 80} {
		n := newTestNetwork(t, 7)
		client := newClient(percent, 1, time.Millisecond)
		n.runClients(time.Second, client)
		n.editProposal = func(selected [][]byte) [][]byte {
			return slices.DeleteFunc(selected, func(raw []byte) bool {
				return slices.ContainsFunc(n.nodes, func(node *networkNode) bool {
					e := node.table.findEncoding(raw)
					return e != nil && e.submission != nil && n.now.Sub(e.submission.admittedAt) < 800*time.Millisecond
				})
			})
		}
		n.runClients(5*time.Second, client)
		require.Zero(t, client.refusedCount, "at %d%% of the capacity", percent)
	}
}

func TestHalfOfTheCapacityDoesNotExtendTheDeadline(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	client := newClient(50, 1, time.Millisecond)
	n.runClients(time.Second, client)
	n.censorTransaction(n.submitTransaction(6, mempooltest.Transaction{Tip: 1}), func() [][]byte { return nil })
	n.runClients(1400*time.Millisecond, client)
	require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline)
}

// The voters use only 40% of their time at the throughput of any leader, which alone excuses no wait.
func TestOverloadThatEveryLeaderLimitsCausesNoSeriesOfLeaderChanges(t *testing.T) {
	t.Parallel()
	const validatorCount, duration = 16, 20 * time.Second
	n := newTestNetwork(t, validatorCount)
	for index, node := range n.nodes {
		node.slowdown, node.config.GetNetworkHeight = time.Duration(3+index%3), n.nodes[validatorCount-1].config.GetNetworkHeight
	}
	n.nodes[0].slowdown = 10
	changeCount, relayedCount, executedCount := 0, 0, 0
	n.isDropped = func(message testMessage) bool {
		if kind, items, _ := DecodeMessage(message.encoding); kind == KindRelayed {
			relayedCount += len(items)
		}
		return false
	}
	client := newClient(200, 1, time.Millisecond/10)
	for range duration / blockInterval {
		n.runClients(blockInterval, client)
		if executedCount += client.executedCount; n.nodes[validatorCount-1].computeAdoptedWait(n.now) > inclusionDeadline {
			n.nodes[n.leaders[0]].slowdown, n.nodes[n.leaders[1]].slowdown = 4, 10
			n.changeLeader(n.leaders[1])
			changeCount++
		}
	}
	t.Logf("%d changes of leader, %d executed, %d relayed", changeCount, executedCount, relayedCount)
	require.LessOrEqual(t, changeCount, 3)
	require.Less(t, relayedCount, 5*executedCount)
	t.Run("no honest leader is replaced", func(t *testing.T) {
		knownbug.ExpectFailure(t, "leader changes", func(t testing.TB) { require.Zero(t, changeCount, "leader changes") })
	})
}

func checkCensoringLeaders(t testing.TB, percent, leaderCount int) {
	n := newTestNetwork(t, 7)
	client := newClient(percent, 1, time.Millisecond)
	n.runClients(15*time.Second, client)
	n.censorTransaction(n.submitTransaction(6, mempooltest.Transaction{Tip: 1}), func() [][]byte { return nil })
	for index := range leaderCount {
		n.runClients(handoverTime+1400*time.Millisecond, client)
		require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline, "censoring leader %d at %d%% of the capacity", index+1, percent)
		n.changeLeader(n.leaders[1])
		clear(n.maxWaits)
	}
}

func TestCensoringLeadersGainTheirSuccessorsNoExcuse(t *testing.T) {
	t.Parallel()
	for percent, leaderCount := range map[int]int{50: 3, 30: 6} {
		checkCensoringLeaders(t, percent, leaderCount)
	}
}

func TestSixCensoringLeadersMissTheDeadlineAtHalfOfTheCapacity(t *testing.T) {
	t.Parallel()
	checkCensoringLeaders(t, 50, 6)
}

// The load is half of the capacity, and the leader executes nine tenths of it.
func TestFourthLyingLeaderCannotDelayAllTransactions(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "term of lying leader 4", func(t testing.TB) {
		n, client := newTestNetwork(t, 7), newClient(50, 1, time.Millisecond)
		n.runClients(15*time.Second, client)
		n.editProposal = func(selected [][]byte) [][]byte { return selected[:min(len(selected), 45)] }
		for index := range 4 {
			for start := n.now; slices.Min(n.maxWaits) <= inclusionDeadline; n.runClients(blockInterval, client) {
				require.Less(t, n.now.Sub(start), 10*time.Second, "term of lying leader %d", index+1)
			}
			n.changeLeader(n.leaders[1])
			clear(n.maxWaits)
		}
	})
}

// setRelief gives every node the state after maxReliefCount terms that ended with late transactions.
func (n *testNetwork) setRelief() {
	for _, node := range n.nodes {
		node.relievedUntil = n.now.Add(maxReliefCount * reliefTime)
	}
}

func TestOlderEntriesOfAColludingEntryNodeDoNotExcuseCensorship(t *testing.T) {
	t.Parallel()
	n, client := newTestNetwork(t, 7), newClient(50, 1, time.Millisecond)
	n.setRelief()
	n.runClients(time.Second, client)
	withheld := n.declareLate(listValidators(0, 6), n.repeatWithNewSenders(mempooltest.Transaction{}, 100)...)
	n.editProposal = func(selected [][]byte) [][]byte {
		selected = slices.DeleteFunc(selected, func(raw []byte) bool {
			return slices.ContainsFunc(withheld, func(other []byte) bool { return bytes.Equal(raw, other) })
		})
		withheld = withheld[1:]
		return selected
	}
	n.runClients(2*blockInterval, client)
	withheld = append(withheld, n.submitTransaction(5, mempooltest.Transaction{Tip: 1}))
	n.runClients(2*time.Second, client)
	require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline)
}

// Only nodes 1 and 2 have other clients, so no other validator knows an entry that is older than a rare one.
func TestSlowLeaderServesTheRareTransactionsOfIdleEntryNodesInTime(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	for _, node := range n.nodes {
		node.slowdown, node.config.GetNetworkHeight = 4, n.nodes[6].config.GetNetworkHeight
	}
	n.nodes[0].slowdown = 10
	n.setRelief()
	spec := mempooltest.Transaction{Tip: 1, Work: computeWork(time.Millisecond / 10)}
	for step := range 800 {
		for index, next := range n.repeatWithNewSenders(spec, 20) {
			_, _ = n.nodes[1+index%2].Submit(n.ledger.NewTransaction(next)) // The overload causes refusals.
		}
		if step%300 == 0 {
			n.submitTransaction(6, n.repeatWithNewSenders(spec, 1)[0])
		}
		n.runFor(stepDuration)
		require.Zero(t, n.nodes[6].computeAdoptedWait(n.now), "step %d", step)
	}
}
