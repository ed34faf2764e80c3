package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestGapIsHeldUntilTheMissingNonceArrives(t *testing.T) {
	node := newTestNode(t)
	transfers := [][]byte{node.signTransfer(0, 0), node.signTransfer(0, 1), node.signTransfer(0, 2)}
	node.forwardTransactions(1, transfers[2])
	for nonce, expectedCount := range []int{1, 3} {
		node.submitTransaction(transfers[nonce])
		require.Equal(t, transfers[:expectedCount], node.selectTransactions(node.GetHeadPayload()))
		pendingNonce, err := node.pool.GetPendingNonce(node.Accounts[0].Address)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, pendingNonce)
	}
}

func TestSelectionCountsOnlyItsOwnUnexecutedAncestors(t *testing.T) {
	node := newTestNode(t)
	first, second := node.signTransfer(0, 1), node.signTransfer(0, 2)
	node.forwardTransactions(1, node.signTransfer(0, 0))
	finalized := node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0))
	node.submitTransaction(first)
	proposal := node.proposePayload(finalized)
	require.Equal(t, [][]byte{first}, proposal.Transactions)
	node.submitTransaction(second)
	require.Equal(t, [][]byte{second}, node.selectTransactions(proposal))
	require.Equal(t, [][]byte{first, second}, node.selectTransactions(finalized), "sibling of the proposal")
}

func TestTransactionOrderedBehindAGapIsOrderedAgainAtOnce(t *testing.T) {
	node := newTestNode(t)
	transfers := [][]byte{node.signTransfer(0, 0), node.signTransfer(0, 1), node.signTransfer(0, 2)}
	node.forwardTransactions(1, transfers...)
	misordered := node.finalizeChild(node.GetHeadPayload(), transfers[1])
	require.Equal(t, transfers, node.selectTransactions(misordered))
}

func TestSpeculationRevealsTheNoncesOfUnpooledAncestors(t *testing.T) {
	node := newTestNode(t)
	next := node.signTransfer(0, 1)
	node.submitTransaction(next)
	parent := node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0))
	require.Empty(t, node.selectTransactions(parent))
	node.Chain.Speculate(parent)
	require.Eventually(t, func() bool { return node.Chain.FindSpeculatedBlock(parent.Hash) != nil }, testTimeout, time.Millisecond)
	require.Equal(t, [][]byte{next}, node.selectTransactions(parent))
}

func TestFastLeaderWaitsForTheValidatorsThatReceiptsNeed(t *testing.T) {
	node := newTestNode(t)
	for range maxNetworkLag + 1 {
		node.ExecuteBlock(nil)
	}
	node.submitTransaction(node.signTransfer(1, 0))
	for networkHeight, expectedCount := range []int{0, 1} {
		node.pool.config.GetNetworkHeight = func() protocol.Height { return protocol.Height(networkHeight) }
		require.Len(t, node.selectTransactions(node.GetHeadPayload()), expectedCount)
	}
}

func TestHigherTipsGoFirstAndEqualTipsTakeTurns(t *testing.T) {
	node := newTestNode(t, limitToOneTransactionEachTurn)
	hot := [][]byte{node.signTransfer(0, 0), node.signTransfer(0, 1, raiseFees(100)), node.signTransfer(0, 2)}
	cold, urgent := node.signTransfer(1, 0), node.signTransfer(2, 0, raiseFees(1))
	node.forwardTransactions(1, append(hot, cold, urgent)...)
	require.Equal(t, [][]byte{urgent, hot[0], cold, hot[1], hot[2]}, node.selectTransactions(node.GetHeadPayload()))
}

func limitToOneTransactionEachTurn(genesis *protocol.Genesis) {
	genesis.Limits.TransactionCount = uint64(blockInterval / turnDuration)
}

func TestSelectionRespectsCountAndByteLimits(t *testing.T) {
	for dataBytes, expectedCount := range map[int]int{0: 2, 100 << 10: 1} {
		node := newTestNode(t, func(genesis *protocol.Genesis) {
			genesis.Limits.TransactionCount, genesis.Limits.TransactionBytes = 2, maxTransactionBytes
		})
		for sender := range 3 {
			node.forwardTransactions(1, node.signTransfer(sender, 0, setDataBytes(dataBytes)))
		}
		require.Len(t, node.selectTransactions(node.GetHeadPayload()), expectedCount)
	}
}

func TestLongBacklogIsBoundedAndCountsAsOverloadIfOthersAreAhead(t *testing.T) {
	node := newTestNode(t)
	first := node.finalizeChild(node.GetHeadPayload(), []byte{0}) // Empty payloads are no backlog.
	tip := first
	for range maxTrackedPayloads {
		tip = node.finalizeChild(tip, []byte{0})
	}
	for offset := range protocol.Timestamp(2 * maxTrackedPayloads) {
		node.pool.ObservePayload(tip.NewChild(tip.Timestamp + 1 + offset).Seal())
	}
	require.Len(t, node.pool.payloads.payloads, 2*maxTrackedPayloads)
	node.submitTransaction(node.signTransfer(1, 0))
	node.pool.config.GetNetworkHeight = func() protocol.Height { return tip.Height }
	node.requireRefusal(node.signTransfer(0, 0), ErrOverloaded)
	node.ExecutePayload(first)
	node.submitTransaction(node.signTransfer(0, 0))
}

// Execution is the reference: whatever the arrival order, forks and execution lag, it must skip no
// selected transaction, and must hold exactly the submissions that report success.
func TestSelectedTransactionsAlwaysExecute(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 4 })
	propertytest.Check(t, func(t *rapid.T) {
		node.resetPool()
		node.pool.quotas.local.limit = 6
		// branch runs from the executed head to the newest proposal.
		branch := []*protocol.SealedPayload{node.GetHeadPayload()}
		var proposedHeight protocol.Height
		isOpen := make(map[*Submission]bool)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				for range 4 {
					if submission := addRandomTransfer(t, node); submission != nil {
						isOpen[submission] = true
					}
				}
			},
			"propose": func(*rapid.T) {
				proposal := node.proposePayload(branch[len(branch)-1])
				branch, proposedHeight = append(branch, proposal), max(proposedHeight, proposal.Height)
			},
			"fork": func(t *rapid.T) { branch = branch[:rapid.IntRange(1, len(branch)).Draw(t, "length")] },
			"wait": func(*rapid.T) { node.advanceTime(retryInterval) },
			"execute": func(t *rapid.T) {
				if len(branch) > 1 {
					branch = branch[1:]
					require.Empty(t, node.commitPayload(branch[0]).Skipped)
				}
			},
			"": func(t *rapid.T) {
				for submission := range isOpen {
					_, isExecuted, err := node.Chain.GetTransactionLocation(submission.Hash())
					require.NoError(t, err)
					require.Equal(t, isExecuted, isDone(submission) && submission.Err() == nil)
					if isDone(submission) {
						delete(isOpen, submission)
					}
				}
			},
		})

		for node.GetHeadPayload().Height < proposedHeight {
			node.ExecuteBlock(nil)
		}
		node.advanceTime(submissionLifetime)
		table := node.pool.table
		require.Zero(t, node.pool.quotas.local.weight+node.pool.quotas.peers[1].forwarded.weight)
		require.Zero(t, len(table.entryByHash)+len(table.entryByFingerprint)+len(table.accounts)+len(table.accountByAddress))
		require.Empty(t, node.pool.payloads.payloads)
	})
}

// addRandomTransfer returns nil if the transfer was forwarded or refused.
func addRandomTransfer(t *rapid.T, node *testNode) *Submission {
	sender := rapid.IntRange(0, 2).Draw(t, "sender")
	nonce, err := node.GetHeadState().GetNonce(node.Accounts[sender].Address)
	require.NoError(t, err)
	raw := node.signTransfer(sender, nonce+rapid.Uint64Range(0, 5).Draw(t, "nonce offset"), raiseFees(20*rapid.Int64Range(0, 2).Draw(t, "fee level")))
	if from := rapid.IntRange(0, 2).Draw(t, "origin"); from != 0 {
		node.forwardTransactions(quorum.ValidatorIndex(from), raw)
		return nil
	}
	submission, _ := node.pool.SubmitTracked(raw)
	return submission
}

func TestSelectionFromALargeBacklogEqualsThatOfAFullRanking(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		n := newTestNetwork(t, 4)
		leader, nonces := n.nodes[0], make(map[uint64]uint64)
		for index := range leader.estimator.byMagnitude {
			leader.estimator.byMagnitude[index].Work = computeWork(3 * time.Millisecond)
		}
		for _, sender := range rapid.SliceOfN(rapid.Uint64Range(0, 500), 300, 300).Draw(r, "senders") {
			tip := rapid.Int64Range(1, 4).Draw(r, "tip")
			spec := mempooltest.Transaction{Sender: sender, Nonce: nonces[sender], Tip: tip, FeeCap: mempooltest.BaseFee + rapid.Int64Range(2, 9).Draw(r, "fee margin")}
			nonces[sender] += rapid.Uint64Range(0, 2).Draw(r, "nonce step")
			require.NoError(r, leader.ReceiveMessage(1, EncodeMessages(KindForwarded, [][]byte{n.ledger.NewTransaction(spec)})[0]))
		}
		timestamp := n.tip.Timestamp + 100
		var all []rankedEntry
		for _, a := range leader.table.accounts {
			all = leader.appendRanked(all, a, a.nonce)
		}
		sortRanked(all)
		expected := leader.fillPayload(append(listOldest(all, blockInterval), all...), leader.forecastAncestors(n.tip, timestamp), blockInterval*maxBlockPercent/100)
		require.Equal(r, listEncodings(expected), leader.SelectTransactions(n.tip, timestamp))
	})
}

func TestOrderedTransactionsLeaveTheQuotaOfTheirEntryNode(t *testing.T) {
	node := newTestNode(t)
	node.pool.quotas.peers[1].forwarded.limit = 1
	parent := node.GetHeadPayload()
	for nonce := range uint64(3) {
		node.forwardTransactions(1, node.signTransfer(0, nonce))
		parent = node.proposePayload(parent)
		require.Len(t, parent.Transactions, 1)
	}
}
