package transactionpath

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
)

const lightCost = 200 * time.Microsecond

func TestOldSubmissionRefusesWhatWouldFollowItBeforeSenderRecovery(t *testing.T) {
	node := newModelNode(t, 1)
	node.submitTransaction(node.newTransaction(newSender, 5, lightCost))
	node.commitFullBlocks(2*time.Second-blockInterval, 9)
	node.submitTransaction(node.newTransaction(newSender, 5, lightCost))
	node.commitFullBlocks(blockInterval, 9)

	node.recoveryCount = 0
	node.requireRefusal(node.newTransaction(newSender, 5, lightCost), mempool.ErrOverloaded)
	node.requireRefusal(node.newTransaction(newSender, 4, lightCost), mempool.ErrOverloaded)
	require.Zero(t, node.recoveryCount)
	require.True(t, node.path.GetStatus().IsRefusing)
	node.submitTransaction(node.newTransaction(newSender, 6, lightCost))

	for range 15 {
		node.commitTransactions()
	}
	node.submitTransaction(node.newTransaction(newSender, 4, lightCost))
}

func TestOnlyFullBlocksThatOutbidAnExecutableSubmissionAgeIt(t *testing.T) {
	const duration = 5 * time.Second
	for name, wait := range map[string]func(*modelNode){
		"no blocks": func(n *modelNode) { n.runFor(duration) },
		"blocks with room": func(n *modelNode) {
			for range duration / blockInterval {
				n.commitTransactions(n.newTransaction(newSender, 9, blockInterval/2))
			}
		},
		"full blocks with lower tips": func(n *modelNode) { n.commitFullBlocks(duration, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			node := newModelNode(t, 1)
			node.submitTransaction(node.newTransaction(1, 5, lightCost))
			wait(node)
			node.commitFullBlocks(blockInterval, 9)
			node.submitTransaction(node.newTransaction(1, 5, lightCost))
			node.submitTransaction(node.newTransaction(newSender, 0, lightCost))
		})
	}
	t.Run("nonce gap", func(t *testing.T) {
		node := newModelNode(t, 1)
		missing := node.newTransaction(1, 5, lightCost)
		node.submitTransaction(node.newTransaction(1, 5, lightCost))
		node.commitFullBlocks(duration, 9)
		node.submitTransaction(missing)
		node.commitFullBlocks(blockInterval, 9)
		node.submitTransaction(node.newTransaction(newSender, 0, lightCost))
	})
}

func TestStarvedBotIsRefusedButNoLighterSender(t *testing.T) {
	const botCost = 5 * time.Millisecond
	node := newModelNode(t, 1)
	node.teachCosts(botCost, lightCost)
	for _, raw := range node.newTransactions(40, 1, 8, botCost) {
		node.submitTransaction(raw)
	}
	node.submitTransaction(node.newTransaction(2, 1, lightCost))
	node.commitFullBlocks(time.Second, 9)

	node.recoveryCount = 0
	for range 10 {
		node.requireRefusal(node.newTransaction(1, 8, botCost), mempool.ErrOverloaded)
	}
	require.Equal(t, 1, node.recoveryCount, "recoveries for the refused bot")
	sameRequest := func(spec *mempooltest.Transaction) { spec.Nonce = 40 }
	_, err := node.path.Submit(mempool.Client{Address: "another address"}, node.newTransaction(newSender, 8, botCost, sameRequest))
	require.NoError(t, err)
	node.submitTransaction(node.newTransaction(1, 20, botCost, func(spec *mempooltest.Transaction) { spec.Nonce, spec.FeeCap = 39, 2e18 }))
	node.submitTransaction(node.newTransaction(2, 1, lightCost))

	// The bot's submissions grow old, but the turn list would serve a new sender before them.
	node.commitTransactions(node.newTransaction(2, 1, lightCost, func(spec *mempooltest.Transaction) { spec.Nonce = 0 }), node.newTransaction(2, 1, lightCost))
	node.commitFullBlocks(3*time.Second, 9)
	node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
}

func TestOverloadKeepsBlocksFullAndTheBacklogShort(t *testing.T) {
	const cost, offeredPerBlock, blockCount = time.Millisecond, 200, 150
	for name, senderCount := range map[string]uint64{"one sender": 1, "100 senders": 100, "new senders": 0} {
		t.Run(name, func(t *testing.T) {
			node := newModelNode(t, 0)
			var executed time.Duration
			for range blockCount {
				for index := range uint64(offeredPerBlock) {
					sender := min(senderCount, 1+index%max(senderCount, 1))
					if _, err := node.path.Submit(mempool.Client{}, node.newTransaction(sender, 1, cost)); err != nil {
						require.ErrorIs(t, err, mempool.ErrOverloaded)
						node.nonces[sender]--
					}
				}
				executed += node.sumCosts(node.commitProposal(), 1)
				require.Less(t, node.path.GetStatus().SubmissionCount, int(5*time.Second/cost))
			}
			require.Greater(t, executed, blockCount*blockInterval*97/100)
		})
	}
}

func TestCompetingTipIsTheLowestOfTheBetterPayingHalfAndAtMostTheBaseFee(t *testing.T) {
	node := newModelNode(t, 1)
	node.commitTransactions(node.newTransaction(newSender, 9, blockInterval/2))
	require.Nil(t, node.path.GetCompetingTip())
	node.commitTransactions(slices.Concat(node.newTransactions(4, newSender, 9, blockInterval/10), node.newTransactions(4, newSender, 7, blockInterval/10),
		node.newTransactions(7, newSender, 1, blockInterval/10))...)
	require.EqualValues(t, 7, node.path.GetCompetingTip().Int64())
	node.commitFullBlocks(time.Second, 1000*mempooltest.BaseFee)
	require.Equal(t, execution.ComputeNextBaseFee(node.capacity, node.chain.Head().Load().ExtractHeader()), node.path.GetCompetingTip())
	for range 15 {
		node.commitTransactions()
	}
	require.Nil(t, node.path.GetCompetingTip())
}

func TestLeaderIsUnfitWhileItStaysMoreThanAWindowBehind(t *testing.T) {
	node := newModelNode(t, 0)
	var unexecuted []*protocol.SealedPayload
	finalizePayloads := func(count, transactionCount int) {
		for range count {
			child := node.newChild(node.tip.Height)
			child.Transactions = node.newTransactions(transactionCount, newSender, 1, lightCost)
			unexecuted = append(unexecuted, node.finalizePayload(child))
		}
		node.networkHeight = node.tip.Height
	}
	finalizePayloads(6, 1)
	finalizePayloads(20, 0)
	node.runFor(3 * time.Second)
	require.False(t, node.path.IsUnfitToLead(), "one window, and empty payloads")
	finalizePayloads(1, 1)
	node.runFor(3 * time.Second)
	require.False(t, node.path.IsUnfitToLead(), "no payload acknowledges the last block")
	finalizePayloads(1, 0)
	node.runFor(time.Second)
	require.False(t, node.path.IsUnfitToLead(), "a short lag")
	node.runFor(time.Second)
	require.True(t, node.path.IsUnfitToLead())
	node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
	node.executePayload(unexecuted[0])
	require.False(t, node.path.IsUnfitToLead())
}

func TestSuccessorThatLacksTheLatestPayloadsIsUnfit(t *testing.T) {
	node := newModelNode(t, 1)
	node.networkHeight = 100
	node.runFor(2 * time.Second)
	require.True(t, node.path.IsUnfitToLead())
}

func TestLeaderAcknowledgesOnlyItsOwnExecutionIfBlocksAreFullOrItLags(t *testing.T) {
	node := newModelNode(t, 0)
	selectLead := func(networkLead protocol.Height) protocol.Height {
		var latest, executed protocol.CertifiedCheckpoint
		executed.Height, latest.Height = node.tip.Height, node.tip.Height+networkLead
		return node.path.selectAcknowledgement(latest, executed).Height - node.tip.Height
	}
	require.EqualValues(t, 6, selectLead(6))
	require.Zero(t, selectLead(7))
	node.commitTransactions(node.newTransaction(newSender, 1, blockInterval*6/10))
	require.False(t, node.path.IsCongested())
	require.Zero(t, selectLead(1), "after a block with room that used 60% of the rates")
	node.commitTransactions()
	require.EqualValues(t, 1, selectLead(1))
	node.commitFullBlocks(time.Second, 1)
	require.Zero(t, selectLead(1))
}

// largeWeight is that of a transaction with largeDataBytes.
const largeWeight = largeDataBytes>>10 + 1

func TestFullPoolEvictsBlockedThenHeavySendersThenLowerTips(t *testing.T) {
	node := newModelNode(t, 1)
	newLarge := func(sender uint64, tip int64) []byte {
		return node.newTransaction(sender, tip, lightCost, setModelDataBytes(largeDataBytes))
	}
	newLarge(1, 9)
	gapped, lowest := node.submitTransaction(newLarge(1, 9)), node.submitTransaction(newLarge(newSender, 1))
	var heavy []*mempool.Submission
	for range maxLocalWeight/64/largeWeight + 1 {
		heavy = append(heavy, node.submitTransaction(newLarge(2, 9)))
	}
	for node.path.GetStatus().SubmissionCount < maxLocalWeight/largeWeight {
		node.submitTransaction(newLarge(newSender, 2))
	}

	for _, evicted := range []*mempool.Submission{gapped, heavy[len(heavy)-1], lowest} {
		require.False(t, isDone(evicted))
		node.submitTransaction(newLarge(newSender, 2))
		requireOutcome(t, evicted, mempool.ErrEvicted)
		require.NotErrorIs(t, evicted.Err(), mempool.ErrOverloaded, "a forwarded copy may execute")
	}
	node.requireRefusal(newLarge(newSender, 2), mempool.ErrOverloaded)
	node.submitTransaction(node.newTransaction(newSender, 2, lightCost))
	node.submitTransaction(newLarge(newSender, 3))
	require.False(t, slices.ContainsFunc(heavy[:len(heavy)-1], isDone))
}

func TestSenderThatFillsThePoolLeavesRoomForOthersAndForItsMissingNonce(t *testing.T) {
	node := newModelNode(t, 1)
	const capacity = maxLocalWeight / largeWeight
	flood := node.newTransactions(capacity+2, 1, 9, lightCost, setModelDataBytes(largeDataBytes))
	for _, raw := range flood[1 : capacity+1] {
		node.submitTransaction(raw)
	}
	node.requireRefusal(flood[capacity+1], mempool.ErrOverloaded)
	admitted := []*mempool.Submission{node.submitTransaction(flood[0])}
	for _, raw := range node.newTransactions(4, 2, 1, lightCost, setModelDataBytes(largeDataBytes)) {
		admitted = append(admitted, node.submitTransaction(raw))
	}
	require.False(t, slices.ContainsFunc(admitted, isDone))
}

func TestFloodingPeersExcludeNeitherAnotherPeerNorClients(t *testing.T) {
	const peerCapacity = 2 * maxLocalWeight / largeWeight
	node := newModelNode(t, 0)
	node.forwardTransactions(1, node.newTransactions(peerCapacity+10, newSender, 9, lightCost, setModelDataBytes(largeDataBytes))...)
	require.Equal(t, peerCapacity, node.path.GetStatus().PeerTransactionCount, "one busy peer gets more than 1/n of the shared limit")
	node.forwardTransactions(2, node.newTransactions(peerCapacity, newSender, 9, lightCost, setModelDataBytes(largeDataBytes))...)

	honest := node.newTransactions(5, 1, 1, lightCost, setModelDataBytes(largeDataBytes))
	node.forwardTransactions(3, honest...)
	node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
	require.True(t, node.isPooled(honest[0]) && node.isPooled(honest[4]))
	require.LessOrEqual(t, node.path.GetStatus().PeerTransactionCount*largeWeight, 4*maxLocalWeight)
}

func TestFollowersOfTheSuggestedTipCannotGrowTheBacklog(t *testing.T) {
	const cost, step = time.Millisecond, 1_000_000
	node := newModelNode(t, 0)
	var executedCount int
	for range 200 {
		tip := int64(step)
		if competing := node.path.GetCompetingTip(); competing != nil {
			tip += competing.Int64()
		}
		for _, raw := range node.newTransactions(200, newSender, tip, cost) {
			if _, err := node.path.Submit(mempool.Client{}, raw); err != nil {
				require.ErrorIs(t, err, mempool.ErrOverloaded)
			}
		}
		node.submitTransaction(node.newTransaction(newSender, 1000*step, cost))
		executedCount += len(node.commitProposal().Transactions())
		require.Less(t, node.path.GetStatus().SubmissionCount, int(5*time.Second/cost))
	}
	require.Greater(t, executedCount, int(200*blockInterval/cost)*97/100)
}

func TestHigherTipThatTheTipListServesIsNeverRefused(t *testing.T) {
	const cost = time.Millisecond
	node := newModelNode(t, 0)
	for range 100 {
		for _, raw := range node.newTransactions(200, newSender, 5, cost) {
			_, _ = node.path.Submit(mempool.Client{}, raw)
		}
		for _, raw := range node.newTransactions(40, newSender, 6, cost) {
			node.submitTransaction(raw)
		}
		node.commitProposal()
	}
}

func TestBusyKeyKeepsItsTurnsBesideWalletsWithFewCostlyTransactions(t *testing.T) {
	const keyCost, hostileCost = 2 * time.Millisecond, 150 * time.Millisecond
	node := newModelNode(t, 0)
	node.teachCosts(hostileCost, keyCost)
	node.forwardTransactions(1, slices.Concat(node.newTransactions(64, newSender, 9, hostileCost), node.newTransactions(400, 1, 1, keyCost))...)
	var keyWork time.Duration
	for range 20 {
		keyWork += node.sumCosts(node.commitProposal(), 1)
	}
	require.GreaterOrEqual(t, keyWork, hostileCost*9/10, "the key gets as much as a wallet does")
}

func TestWalletsThatWinTheTipListLeaveTheTurnsToABusyKey(t *testing.T) {
	const keyCost, hostileCost, blockCount = 2 * time.Millisecond, 50 * time.Millisecond, 20
	node := newModelNode(t, 0)
	node.teachCosts(hostileCost, keyCost)
	node.forwardTransactions(1, slices.Concat(node.newTransactions(64, newSender, 9, hostileCost), node.newTransactions(600, 1, 1, keyCost))...)
	var keyWork time.Duration
	for range blockCount {
		keyWork += node.sumCosts(node.commitProposal(), 1)
	}
	require.GreaterOrEqual(t, keyWork, blockCount*blockInterval*4/10)
}

func TestLightKeyKeepsItsTurnsAtTheTipOfTheBots(t *testing.T) {
	const keyCost, botCost, topTip = 2 * time.Millisecond, 110 * time.Millisecond, 9
	node := newModelNode(t, 0)
	node.teachCosts(botCost, keyCost)
	node.forwardTransactions(1, slices.Concat(node.newTransactions(40, newSender, topTip, botCost), node.newTransactions(40, newSender, 1, botCost))...)
	for range 10 {
		node.commitProposal()
	}
	chain := node.newTransactions(15, 1, topTip, keyCost)
	node.forwardTransactions(1, chain...)
	for range 6 {
		node.commitProposal()
	}
	nonce, err := node.chain.GetState(node.tip.Height).GetNonce(mempooltest.GetAddress(1))
	require.NoError(t, err)
	require.EqualValues(t, len(chain), nonce)
}

func TestSenderBehindANonceGapIsRefusedInAnOverloadButShowsNone(t *testing.T) {
	const botCost = 5 * time.Millisecond
	node := newModelNode(t, 1)
	node.teachCosts(botCost)
	missing := node.newTransaction(1, 8, botCost)
	for _, raw := range node.newTransactions(40, 1, 8, botCost) {
		node.submitTransaction(raw)
	}
	node.commitFullBlocks(3*time.Second, 9)
	node.requireRefusal(node.newTransaction(1, 8, botCost), mempool.ErrOverloaded)
	require.False(t, node.path.GetStatus().IsRefusing)
	node.submitTransaction(node.newTransaction(newSender, 0, botCost))
	node.submitTransaction(missing)
}

// The backlog needs 4 s of full blocks, which is twice the age at which an overload is refused.
func TestBacklogOfAnOutageCausesRefusalsOnlyIfItDoesNotDrain(t *testing.T) {
	const cost, blockCapacity = time.Millisecond, 100
	for offeredPerBlock, isRefused := range map[int]bool{blockCapacity * 3 / 4: false, blockCapacity * 11 / 10: true} {
		node := newModelNode(t, 0)
		node.teachCosts(cost)
		for _, raw := range node.newTransactions(40*blockCapacity, newSender, 1, cost) {
			node.submitTransaction(raw)
		}
		refusedCount := 0
		for range 60 {
			for _, raw := range node.newTransactions(offeredPerBlock, newSender, 1, cost) {
				if _, err := node.path.Submit(mempool.Client{}, raw); err != nil {
					refusedCount++
				}
			}
			node.commitProposal()
		}
		require.Equal(t, isRefused, refusedCount > 0, "%d refusals of %d transactions for each block", refusedCount, offeredPerBlock)
	}
}

// Other entry nodes fill the blocks, so this node's backlog does not shrink.
func TestBacklogMayGrowForAWhileAfterAnOutage(t *testing.T) {
	const cost, offeredPerBlock, outageBlockCount = 2 * time.Millisecond, 10, 50
	node := newModelNode(t, 3)
	node.teachCosts(cost)
	countRefusals := func(blockCount int, blockTip int64) (refusedCount int) {
		for range blockCount {
			for _, raw := range node.newTransactions(offeredPerBlock, newSender, 1, cost) {
				if _, err := node.path.Submit(mempool.Client{}, raw); err != nil {
					refusedCount++
				}
			}
			node.commitFullBlocks(blockInterval, blockTip)
		}
		return refusedCount
	}
	require.Zero(t, countRefusals(outageBlockCount, 0))
	node.leaders = node.leaders[1:]
	node.advanceTime(0)
	require.Zero(t, countRefusals(outageBlockCount, 1))
	require.Positive(t, countRefusals(3, 1), "the backlog has doubled")
}

// A node in an overload alternates between refusing and admitting, and the change of leader finds it with young submissions.
func TestChangeOfLeaderInAnOverloadDoesNotSuspendRefusals(t *testing.T) {
	node := newModelNode(t, 3)
	refused := node.newTransaction(newSender, 1, lightCost)
	node.submitTransaction(refused)
	node.commitFullBlocks(3*time.Second, 1)
	require.True(t, node.path.GetStatus().IsRefusing)
	node.commitTransactions(refused)
	node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
	node.advanceTime(time.Second)
	node.leaders = node.leaders[1:]
	node.advanceTime(0)
	node.commitFullBlocks(2*time.Second, 1)
	require.True(t, node.path.GetStatus().IsRefusing)
}

func TestTransactionThatCouldNotExecuteShowsNoOutage(t *testing.T) {
	for _, closesGap := range []bool{false, true} {
		node := newModelNode(t, 3)
		missing := node.newTransaction(1, 1, lightCost)
		node.submitTransaction(node.newTransaction(1, 1, lightCost))
		node.advanceTime(20 * time.Second)
		if closesGap {
			node.submitTransaction(missing)
		}
		node.leaders = node.leaders[1:]
		node.advanceTime(0)
		node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
		node.commitFullBlocks(2*time.Second, 1)
		require.True(t, node.path.GetStatus().IsRefusing, "closed gap: %t", closesGap)
	}
}

func TestSlowLeaderCausesNoRefusalOnAnIdleMachine(t *testing.T) {
	const cost = 30 * time.Millisecond
	for executionTime, isRefused := range map[time.Duration]bool{blockInterval / 4: false, blockInterval / 2: true} {
		node := newModelNode(t, 3)
		node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
		for range 60 { // The leader acknowledges so late that the window is full.
			child := node.newChild(node.tip.Height - min(node.tip.Height, protocol.Height(node.capacity.Window/cost)-2))
			child.Transactions = [][]byte{node.newTransaction(newSender, 1, cost)}
			node.chain.Execute(node.finalizePayload(child), executionTime)
			node.advanceTime(blockInterval)
		}
		require.True(t, node.path.IsCongested())
		require.Equal(t, isRefused, node.path.GetStatus().IsRefusing, "execution time %s", executionTime)
	}
}

func TestBlocksThatReachALowLimitCauseRefusals(t *testing.T) {
	const maxCount = 4
	node := newModelNode(t, 3, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = maxCount })
	node.submitTransaction(node.newTransaction(newSender, 1, lightCost))
	for range 2 * time.Second / blockInterval {
		node.commitTransactions(node.newTransactions(maxCount, newSender, 1, time.Millisecond)...)
	}
	require.True(t, node.path.GetStatus().IsRefusing)
}

func TestNodeThatIsFarBehindHoldsBackNoSubmission(t *testing.T) {
	const cost = 50 * time.Millisecond
	node := newModelNode(t, 3)
	node.teachCosts(cost)
	for _, raw := range node.newTransactions(1000, newSender, 1, cost) {
		node.submitTransaction(raw)
	}
	node.commitFullBlocks(time.Second, 1)
	submitted := node.path.ListUnordered(0)
	_, held, _ := node.path.SplitBacklog(submitted)
	require.NotEmpty(t, held)
	for range 30 {
		node.finalizePayload(node.newChild(node.tip.Height))
	}
	_, held, _ = node.path.SplitBacklog(submitted)
	require.Empty(t, held)
}

func TestRisingTipsCannotGrowTheBacklog(t *testing.T) {
	const cost, offeredPerBlock, maxBacklog = time.Millisecond, 200, 2500
	for firstTip, endTip := range map[int64]int64{100: 140, 10: 60} {
		node := newModelNode(t, 0)
		for tip := firstTip; tip < endTip; tip++ {
			for range 2 {
				for _, raw := range node.newTransactions(offeredPerBlock, newSender, tip, cost) {
					_, _ = node.path.Submit(mempool.Client{}, raw)
				}
				node.commitProposal()
			}
		}
		require.Less(t, node.path.GetStatus().SubmissionCount, maxBacklog, "tips from %d to %d", firstTip, endTip)
	}
}

func TestNodeThatIsAWindowBehindRefusesAHeavySenderSooner(t *testing.T) {
	for unexecutedCount, expected := range map[int]error{6: nil, 7: mempool.ErrOverloaded} {
		node := newModelNode(t, 1)
		node.teachCosts(time.Millisecond)
		for _, raw := range node.newTransactions(200, 1, 5, time.Millisecond) {
			node.submitTransaction(raw)
		}
		node.commitFullBlocks(4*blockInterval, 5)
		full := node.newChild(node.tip.Height)
		full.Transactions = node.newTransactions(20, newSender, 5, blockInterval/10)
		executed := node.finalizePayload(full)
		for range unexecutedCount {
			node.finalizePayload(node.newChild(node.tip.Height))
		}
		node.executePayload(executed)
		node.requireRefusal(node.newTransaction(1, 5, time.Millisecond), expected)
	}
}
