package transactionpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/mempool"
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
		pendingNonce, err := node.path.GetPendingNonce(node.Accounts[0].Address)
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

// Execution is the reference: whatever the arrival order, forks and execution lag, it must skip no
// selected transaction, and must hold exactly the submissions that report success.
func TestSelectedTransactionsAlwaysExecute(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 4 })
	propertytest.Check(t, func(t *rapid.T) {
		node.resetPath()
		// branch runs from the executed head to the newest proposal.
		branch := []*protocol.SealedPayload{node.GetHeadPayload()}
		var proposedHeight protocol.Height
		isOpen := make(map[*mempool.Submission]bool)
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
		require.Zero(t, node.path.GetStatus())
	})
}

// addRandomTransfer returns nil if the transfer was forwarded or refused.
func addRandomTransfer(t *rapid.T, node *testNode) *mempool.Submission {
	sender := rapid.IntRange(0, 2).Draw(t, "sender")
	nonce, err := node.GetHeadState().GetNonce(node.Accounts[sender].Address)
	require.NoError(t, err)
	raw := node.signTransfer(sender, nonce+rapid.Uint64Range(0, 5).Draw(t, "nonce offset"), raiseFees(20*rapid.Int64Range(0, 2).Draw(t, "fee level")))
	if from := rapid.IntRange(0, 2).Draw(t, "origin"); from != 0 {
		node.forwardTransactions(quorum.ValidatorIndex(from), raw)
		return nil
	}
	submission, _ := node.path.Submit(mempool.Client{}, raw)
	return submission
}
