package transactionpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestHalfOfTheWorkGoesByTipAndHalfToSendersInTurn(t *testing.T) {
	const botTip, userTip, blockCount = 9, 1, 20
	// Without a lesson the bots share the users' call class, so their first estimates are 25 times too low.
	for name, botClass := range map[string]time.Duration{"right estimates": 5 * time.Millisecond, "low estimates": lightCost} {
		t.Run(name, func(t *testing.T) {
			node := newModelNode(t, 0)
			node.teachCosts(5*time.Millisecond, lightCost)
			for bot := range uint64(3) {
				node.forwardTransactions(1, node.newTransactions(300, 1+bot, botTip, 5*time.Millisecond, func(spec *mempooltest.Transaction) { spec.Callee = uint64(botClass) })...)
			}
			node.forwardTransactions(2, node.newTransactions(8000, newSender, userTip, lightCost)...)
			var botCost, userCost time.Duration
			for range blockCount {
				block := node.commitProposal()
				require.True(t, node.capacity.IsFull(block.GetUsage()))
				botCost, userCost = botCost+node.sumCosts(block, botTip), userCost+node.sumCosts(block, userTip)
			}
			require.InEpsilon(t, botCost, userCost, 0.02)
			require.GreaterOrEqual(t, botCost+userCost, blockCount*blockInterval)
		})
	}
}

func TestTurnsAreEqualInExecutedWork(t *testing.T) {
	node := newModelNode(t, 0)
	costByTip := map[int64]time.Duration{1: time.Millisecond, 2: 20 * time.Millisecond, 9: time.Millisecond}
	for _, tip := range []int64{1, 2, 9} {
		node.teachCosts(costByTip[tip])
		node.forwardTransactions(1, node.newTransactions(int(4*time.Second/costByTip[tip]), uint64(tip), tip, costByTip[tip])...)
	}
	executed := make(map[int64]time.Duration)
	for range 40 {
		block := node.commitProposal()
		for tip := range costByTip {
			executed[tip] += node.sumCosts(block, tip)
		}
	}
	require.InEpsilon(t, executed[1], executed[2], 0.15)
	require.InEpsilon(t, executed[9], executed[1]+executed[2], 0.05, "the highest tip gets no turns beside its half")
}

func TestTipCountsOnlyUpToThatOfAWaitingPredecessor(t *testing.T) {
	node := newModelNode(t, 0)
	chain := [][]byte{node.newTransaction(1, 1, lightCost), node.newTransaction(1, 9, lightCost)}
	higher := node.newTransaction(2, 2, lightCost)
	node.forwardTransactions(1, append(chain, higher)...)
	payload := node.proposePayload(node.tip.Height)
	require.Equal(t, higher, payload.Transactions[0])
	require.Len(t, node.executePayload(payload).Transactions(), 3)
}

func TestNonceChainsContinueOverUnexecutedPayloadsWithinTheWindow(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		t.Run(fmt.Sprint("rules version ", version), func(t *testing.T) {
			node := newModelNode(t, 0, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = version })
			node.teachCosts(time.Millisecond)
			for sender := range uint64(4) {
				node.forwardTransactions(1, node.newTransactions(500, 1+sender, int64(sender%2), time.Millisecond)...)
			}
			acknowledgedHeight := node.tip.Height
			var payloads []*protocol.SealedPayload
			for range 10 {
				payloads = append(payloads, node.proposePayload(acknowledgedHeight))
			}
			executedCount := 0
			for _, payload := range payloads {
				block := node.executePayload(payload)
				require.Empty(t, block.Skipped)
				require.True(t, version == 3 || node.capacity.IsFull(block.GetUsage()))
				require.True(t, version == 4 || payload.TurnCount == 0)
				executedCount += len(block.Transactions())
			}
			require.InDelta(t, 550, executedCount, 50, "milliseconds of work in a window of 600")
			require.NotEmpty(t, node.commitProposal().Transactions())
		})
	}
}

func TestCutTailIsProposedAgainOnceTheBlockIsSpeculated(t *testing.T) {
	node := newModelNode(t, 0)
	chain := node.newTransactions(30, 1, 1, 10*time.Millisecond)
	node.forwardTransactions(1, chain...)
	overfilled := node.proposePayload(node.tip.Height)
	require.Equal(t, chain, overfilled.Transactions, "the first estimate is low")
	node.chain.Speculate(overfilled)
	require.Equal(t, chain[20:], node.proposePayload(overfilled.Height).Transactions)
}

func TestSenderBeyondTheEndOfAnOverfilledAncestorWaitsForItsResult(t *testing.T) {
	node := newModelNode(t, 0)
	node.teachCosts(10 * time.Millisecond)
	chain, other := node.newTransactions(31, 1, 1, 10*time.Millisecond), node.newTransaction(2, 1, lightCost)
	node.forwardTransactions(1, append(chain, other)...)
	overfilled := node.newChild(node.tip.Height)
	overfilled.Transactions = chain[:30]
	require.Equal(t, [][]byte{other}, node.proposePayload(node.finalizePayload(overfilled).Height).Transactions)
}

func TestLateTransactionIsAddedWhateverTheEstimatesSay(t *testing.T) {
	node := newModelNode(t, 0)
	// Each class has one costly sample, and then cheap transactions, so every block holds one and is not full.
	var overestimated [][]byte
	for index := range time.Duration(4) {
		cost := 160*time.Millisecond + index
		node.teachCosts(cost)
		overestimated = append(overestimated, node.newTransaction(newSender, 9, lightCost, func(spec *mempooltest.Transaction) { spec.Callee = uint64(cost) }))
	}
	late := node.newTransaction(newSender, 1, 160*time.Millisecond+3)
	node.forwardTransactions(1, overestimated[:3]...)
	node.queueTransactions(mempool.KindRelayed, 2, late)
	node.validateQueued()
	require.Equal(t, overestimated[:1], node.proposePayload(node.tip.Height).Transactions)
	require.False(t, node.capacity.IsFull(node.executePayload(node.tip).GetUsage()))
	require.ElementsMatch(t, [][]byte{overestimated[1], late}, node.proposePayload(node.tip.Height).Transactions)
}

func TestLateTransactionsExtendATipListThatRanOut(t *testing.T) {
	node := newModelNode(t, 0)
	const expectedCost = 40 * time.Millisecond
	node.teachCosts(expectedCost)
	setClass := func(spec *mempooltest.Transaction) { spec.Callee = uint64(expectedCost) }
	node.forwardTransactions(1, node.newTransactions(10, newSender, 0, 2*expectedCost, setClass)...)
	late := node.newTransactions(30, newSender, 9, time.Millisecond, setClass)
	node.queueTransactions(mempool.KindRelayed, 2, late...)
	node.validateQueued()
	require.True(t, node.capacity.IsFull(node.commitProposal().GetUsage()))
	next := node.proposePayload(node.tip.Height)
	require.Contains(t, next.Transactions[:next.CountTipEntries()], late[len(late)-1])
}

func TestLateTransactionsDoNotExtendTheLeadOfTheTipList(t *testing.T) {
	const cost, lateCount = 40 * time.Millisecond, 100
	node := newModelNode(t, 0)
	node.teachCosts(cost)
	head := node.commitTransactions(node.newTransaction(newSender, 9, 3*blockInterval/2))
	require.Greater(t, head.GetBalance().TipLead, blockInterval)
	node.queueTransactions(mempool.KindRelayed, 2, node.newTransactions(lateCount, newSender, 1, cost)...)
	node.validateQueued()
	for node.tip.Height < head.Height()+3 || node.tip.Height%3 != 0 { // The leader lacks so many results that it adds the late entries.
		node.finalizePayload(node.newChild(head.Height()))
	}
	next := node.proposePayload(head.Height())
	require.Len(t, next.Transactions, lateCount)
	require.InDelta(t, lateCount/2, next.CountTipEntries(), 2)
}

func TestLeaderIsUncertainOnlyWhileWrongEstimatesLimitItsProposals(t *testing.T) {
	const expectedCost = 40 * time.Millisecond
	for cost, isUncertain := range map[time.Duration]bool{expectedCost: false, expectedCost / 4: true} {
		node := newModelNode(t, 0)
		node.teachCosts(expectedCost)
		node.forwardTransactions(1, node.newTransactions(40, newSender, 1, cost, func(spec *mempooltest.Transaction) { spec.Callee = uint64(expectedCost) })...)
		known := node.commitProposal()
		unknown := node.proposePayload(known.Height())
		require.False(t, node.path.IsUncertain(), "the result of the parent is known")
		last := node.proposePayload(known.Height())
		require.Equal(t, isUncertain, node.path.IsUncertain(), "transactions of %s", cost)

		node.executePayload(unknown)
		node.executePayload(last)
		node.proposePayload(last.Height)
		require.False(t, node.path.IsUncertain())
	}
}

func TestLateTransactionOfAnUnexecutedPayloadOfAnotherLeaderIsProposedAgain(t *testing.T) {
	node := newModelNode(t, 0)
	late, other := node.newTransaction(newSender, 9, lightCost), node.newTransaction(newSender, 9, lightCost)
	node.forwardTransactions(1, other)
	node.queueTransactions(mempool.KindRelayed, 2, late)
	node.validateQueued()
	acknowledgedHeight := node.tip.Height
	inherited := node.newChild(acknowledgedHeight)
	inherited.Transactions = [][]byte{node.newTransaction(newSender, 0, 220*time.Millisecond), late, other}
	node.finalizePayload(inherited)
	require.Equal(t, [][]byte{late}, node.proposePayload(acknowledgedHeight).Transactions)
	require.Empty(t, node.proposePayload(acknowledgedHeight).Transactions, "the leader knows the work of its own payload")
}

func TestCostlyTransactionsNeitherStarveNorAreStarved(t *testing.T) {
	const costliest = 220 * time.Millisecond
	countBlocksUntilExecution := func(node *modelNode, awaited []byte, addLoad func()) (count int) {
		for submission := node.submitTransaction(awaited); !isDone(submission) && count < 100; count++ {
			addLoad()
			node.commitProposal()
		}
		return count
	}
	t.Run("a high tip beside underestimated tipless calls", func(t *testing.T) {
		node := newModelNode(t, 0)
		addLoad := func() {
			node.forwardTransactions(1, node.newTransactions(3, newSender, 0, costliest, func(spec *mempooltest.Transaction) { spec.Callee = spec.Sender })...)
		}
		addLoad()
		node.commitProposal()
		require.LessOrEqual(t, countBlocksUntilExecution(node, node.newTransaction(newSender, 9, lightCost), addLoad), 3)
	})
	t.Run("a costly one before later ones with an equal tip", func(t *testing.T) {
		node := newModelNode(t, 0)
		node.teachCosts(costliest, time.Millisecond)
		addLoad := func() { node.forwardTransactions(1, node.newTransactions(200, newSender, 1, time.Millisecond)...) }
		addLoad()
		require.LessOrEqual(t, countBlocksUntilExecution(node, node.newTransaction(newSender, 1, costliest), addLoad), 3)
	})
}

func TestLowGasLimitYieldsFullBlocks(t *testing.T) {
	node := newModelNode(t, 0, func(genesis *protocol.Genesis) { genesis.Limits.Gas = 1 << 24 })
	node.teachCosts(time.Millisecond)
	node.forwardTransactions(1, node.newTransactions(400, newSender, 1, time.Millisecond, func(spec *mempooltest.Transaction) { spec.GasLimit = 1 << 23 })...)
	for range 3 {
		block := node.commitProposal()
		require.NotEmpty(t, block.Transactions())
		require.True(t, node.capacity.IsFull(block.GetUsage()), "gas used: %d", block.GasUsed())
	}
}

func TestRejectedVariantsDoNotExcludeAnother(t *testing.T) {
	node := newTestNode(t, addDrainContract)
	node.DelegateAccount(node.Accounts[1], drainAddress)
	honest := node.signTransfer(1, 2)
	node.forwardTransactions(1, honest)
	node.forwardTransactions(2, node.signTransfer(1, 2, raiseFees(50)))
	drained := node.finalizeChild(node.GetHeadPayload(), node.signAccountCall(1, 0), node.signTransfer(1, 2, raiseFees(50)), node.signAccountCall(1, 1e18))
	require.Len(t, node.commitPayload(drained).Skipped, 1)
	node.forwardTransactions(2, node.signTransfer(1, 2, raiseFees(60)))
	require.Equal(t, [][]byte{honest}, node.selectTransactions(node.GetHeadPayload()))
}

// BenchmarkLeader reports the path's time for one block of 20,000 transactions a second, without sender recovery.
func BenchmarkLeader(b *testing.B) {
	for _, backlogCount := range []int{0, 40_000} {
		b.Run(fmt.Sprint("backlog ", backlogCount), func(b *testing.B) {
			node, times := newModelNode(b, 0), make(map[string]time.Duration)
			measureStep := func(name string, step func()) {
				start := time.Now()
				step()
				times[name] += time.Since(start)
			}
			runBlock := func() {
				batch := node.newTransactions(backlogCount+2000-node.path.GetStatus().PeerTransactionCount, newSender, 1, 50*time.Microsecond)
				measureStep("receive", func() {
					for index, chunk := range slices.Collect(slices.Chunk(batch, 13)) {
						node.queueTransactions(mempool.KindForwarded, quorum.ValidatorIndex(1+index%3), chunk...)
					}
					node.validateQueued()
				})
				measureStep("select", func() { node.proposePayload(node.tip.Height) })
				block := node.chain.Execute(node.tip, 0)
				measureStep("tick", func() { node.advanceTime(blockInterval) })
				require.NotEmpty(b, block.Transactions())
			}
			runBlock()
			clear(times)
			for b.Loop() {
				runBlock()
			}
			for name, sum := range times {
				b.ReportMetric(sum.Seconds()*1000/float64(b.N), name+"-ms/block")
			}
		})
	}
}
