package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/propertytest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

func setMaxGas(data *types.DynamicFeeTx) { data.Gas = params.MaxTxGas }

func TestGapIsHeldUntilTheMissingNonceArrives(t *testing.T) {
	node := newTestNode(t)
	transfers := [][]byte{node.signTransfer(0, 0), node.signTransfer(0, 1), node.signTransfer(0, 2)}
	node.forwardTransactions(1, transfers[2])
	for nonce, expectedCount := range []int{1, 3} {
		node.submitTransaction(transfers[nonce])
		require.Equal(t, transfers[:expectedCount], node.pool.SelectTransactions(node.GetHeadPayload()))
		pendingNonce, err := node.pool.GetPendingNonce(node.Accounts[0].Address)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, pendingNonce)
	}
}

func TestSelectionCountsOnlyItsOwnUnexecutedAncestors(t *testing.T) {
	node := newTestNode(t)
	first, second := node.signTransfer(0, 1), node.signTransfer(0, 2)
	// The pool never holds nonce 0.
	finalized := node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0))
	node.submitTransaction(first)
	proposal := node.proposePayload(finalized)
	require.Equal(t, [][]byte{first}, proposal.Transactions)
	node.submitTransaction(second)
	require.Equal(t, [][]byte{second}, node.pool.SelectTransactions(proposal))
	require.Equal(t, [][]byte{first, second}, node.pool.SelectTransactions(finalized), "sibling of the proposal")
}

func TestTransactionOrderedBehindAGapIsOrderedAgainAtOnce(t *testing.T) {
	node := newTestNode(t)
	transfers := [][]byte{node.signTransfer(0, 0), node.signTransfer(0, 1), node.signTransfer(0, 2)}
	node.forwardTransactions(1, transfers...)
	misordered := node.finalizeChild(node.GetHeadPayload(), transfers[1])
	require.Equal(t, transfers, node.pool.SelectTransactions(misordered))
}

func TestUndecodedAncestorsCloseOnlyTheGapsThatTheirNoncesFit(t *testing.T) {
	node := newTestNode(t)
	continuing := [][]byte{node.signTransfer(0, 3), node.signTransfer(1, 2)}
	node.forwardTransactions(1, continuing...)
	pooledAndOrdered, behindGap := node.signTransfer(1, 1), node.signTransfer(2, 9)
	node.forwardTransactions(1, pooledAndOrdered, behindGap)
	parent := node.finalizeChild(node.GetHeadPayload(), append(node.signTransfers(0, 3), node.signTransfer(1, 0), pooledAndOrdered)...)
	node.pool.getTime = func() time.Time {
		node.now = node.now.Add(ancestorDecodeTimeout)
		return node.now
	}
	require.Equal(t, continuing, node.pool.SelectTransactions(parent))
}

func TestRepeatedTransactionsAddNoUnexecutedGas(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = params.MaxTxGas })
	node.submitTransaction(node.signTransfer(1, 0))
	tip := node.GetHeadPayload()
	for range 3 {
		tip = node.finalizeChild(tip, node.signTransfer(0, 0, setMaxGas))
	}
	require.Len(t, node.pool.SelectTransactions(tip), 1)
}

// finalizeSeries finalizes count payloads that each reach a gas limit of params.MaxTxGas.
func (n *testNode) finalizeSeries(count uint64) (payloads []*protocol.SealedPayload) {
	tip := n.GetHeadPayload()
	for nonce := range count {
		tip = n.finalizeChild(tip, n.signTransfer(0, nonce, setMaxGas))
		payloads = append(payloads, tip)
	}
	return payloads
}

func TestLeaderFarBehindAMajorityStillOrdersTransactions(t *testing.T) {
	const blockCount = 2 * maxTrackedPayloads
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = params.MaxTxGas })
	tip := node.finalizeSeries(blockCount)[blockCount-1]
	const hotNonce = 2 * maxSenderNonces
	ordered, cold := node.signTransfer(1, hotNonce), node.signTransfer(2, 0)
	hot := [][]byte{node.signTransfer(1, hotNonce+1), node.signTransfer(1, hotNonce+2)}
	node.forwardTransactions(1, ordered, hot[0], hot[1], node.signTransfer(1, hotNonce+4), cold)
	tip = node.finalizeChild(tip, ordered)

	node.votedHeights = &[2]protocol.Height{blockCount, 0}
	require.Empty(t, node.pool.SelectTransactions(tip), "only f+1 validators claim to be current")
	node.votedHeights = &[2]protocol.Height{blockCount, blockCount}
	require.Equal(t, [][]byte{cold, hot[0], hot[1]}, node.pool.SelectTransactions(tip))
}

func TestFastLeaderWaitsForTheValidatorsThatReceiptsNeed(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = params.MaxTxGas })
	for _, payload := range node.finalizeSeries(3) {
		node.ExecutePayload(payload)
	}
	node.submitTransaction(node.signTransfer(1, 0))
	node.votedHeights = &[2]protocol.Height{0, 0}
	require.Empty(t, node.pool.SelectTransactions(node.GetHeadPayload()))
	node.votedHeights = &[2]protocol.Height{1, 0}
	require.Len(t, node.pool.SelectTransactions(node.GetHeadPayload()), 1)
}

func TestSendersTakeTurnsWithinAndAcrossPayloads(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 3 })
	for nonce := range uint64(10) {
		node.submitTransaction(node.signTransfer(0, nonce))
	}
	for sender := 1; sender <= 3; sender++ {
		node.submitTransaction(node.signTransfer(sender, 0))
	}
	first := node.proposePayload(node.GetHeadPayload())
	require.Equal(t, [][]byte{node.signTransfer(0, 0), node.signTransfer(1, 0), node.signTransfer(2, 0)}, first.Transactions)
	require.Equal(t, [][]byte{node.signTransfer(3, 0), node.signTransfer(0, 1), node.signTransfer(0, 2)}, node.proposePayload(first).Transactions)
}

func TestFullPayloadStartsWithTheOldestButKeepsTurnsForOtherSenders(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 8 })
	var hot, cold [][]byte
	for nonce := range uint64(10) {
		hot = append(hot, node.signTransfer(0, nonce))
	}
	for sender := 1; sender <= 4; sender++ {
		cold = append(cold, node.signTransfer(sender, 0))
	}
	node.forwardTransactions(2, cold...)
	node.forwardWithAge(1, maxAge, hot...)
	require.Equal(t, slices.Concat(hot[:6], cold[:2]), node.pool.SelectTransactions(node.GetHeadPayload()))
}

func TestTransactionIsNoOlderThanItsLowerNonce(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 1 })
	older := node.signTransfer(1, 0)
	node.forwardTransactions(1, node.signTransfer(0, 0))
	node.forwardWithAge(1, maxAge, node.signTransfer(0, 1))
	node.forwardWithAge(2, maxAge/2, older)
	require.Equal(t, [][]byte{older}, node.pool.SelectTransactions(node.GetHeadPayload()))
}

func TestSelectionRespectsGasAndByteLimits(t *testing.T) {
	for name, enlarge := range map[string]func(*types.DynamicFeeTx){"gas": setMaxGas, "bytes": setDataBytes(100 << 10)} {
		node := newTestNode(t, func(genesis *protocol.Genesis) {
			genesis.Limits.Gas, genesis.Limits.TransactionBytes = params.MaxTxGas+params.TxGas, maxTransactionBytes
		})
		large, small := node.signTransfer(0, 0, enlarge), node.signTransfer(2, 0)
		node.forwardTransactions(1, large, node.signTransfer(1, 0, enlarge), node.signTransfer(1, 1), small)
		require.Equal(t, [][]byte{large, small}, node.pool.SelectTransactions(node.GetHeadPayload()), name)
	}
}

func TestUnexecutedGasStopsLeadersUntilItDrains(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = params.MaxTxGas })
	pooled := node.signTransfer(2, 0)
	node.submitTransaction(pooled)
	backlog := []*protocol.SealedPayload{node.GetHeadPayload()}
	for nonce := range uint64(3) {
		require.NotEmpty(t, node.pool.SelectTransactions(backlog[nonce]))
		backlog = append(backlog, node.finalizeChild(backlog[nonce], node.signTransfer(0, nonce, setMaxGas)))
	}
	require.Empty(t, node.pool.SelectTransactions(backlog[3]))
	node.ExecutePayload(backlog[1])
	require.Equal(t, [][]byte{pooled}, node.pool.SelectTransactions(backlog[3]))
}

func TestLateNodeRefusesOnlyNewSubmissions(t *testing.T) {
	node := newTestNode(t)
	executed, pooled, refused := node.signTransfer(1, 0), node.signTransfer(2, 0), node.signTransfer(3, 0)
	node.ExecuteBlock(nil, executed)
	node.submitTransaction(pooled)
	node.pool.config.IsLate = func() bool { return true }
	node.requireRefusal(refused, errLate)
	node.submitTransaction(pooled)
	node.submitTransaction(executed)
	node.pool.payloads.isExecutionFarBehind.Store(true)
	node.requireRefusal(refused, errLate)
}

func TestShortExecutionLagStopsNeitherAdmissionNorRetries(t *testing.T) {
	node := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = params.MaxTxGas })
	node.finalizeSeries(3)
	require.True(t, node.pool.payloads.isExecutionBehind)
	raw := node.signTransfer(1, 0)
	node.submitTransaction(raw)
	require.Equal(t, [][]byte{raw}, listRawTransactions(node.pool.takeUnsent()))
	node.now = node.now.Add(retryTimeout)
	require.Equal(t, [][]byte{raw}, node.takeOverdue())
}

func TestLongBacklogIsBoundedAndCountsAsOverload(t *testing.T) {
	node := newTestNode(t)
	first := node.finalizeChild(node.GetHeadPayload())
	tip := first
	for range maxTrackedPayloads {
		tip = node.finalizeChild(tip)
	}
	for offset := range protocol.Timestamp(2 * maxTrackedPayloads) {
		node.pool.ObservePayload(tip.NewChild(tip.Timestamp + 1 + offset).Seal())
	}
	require.Len(t, node.pool.payloads.payloads, 2*maxTrackedPayloads)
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
		node.pool.table.originLimit.entryCount = 6
		// branch runs from the executed head to the newest proposal.
		branch := []*protocol.SealedPayload{node.GetHeadPayload()}
		isOpen := make(map[*Submission]bool)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				for range 4 {
					if submission := addRandomTransfer(t, node); submission != nil {
						isOpen[submission] = true
					}
				}
			},
			"propose": func(*rapid.T) { branch = append(branch, node.proposePayload(branch[len(branch)-1])) },
			"fork":    func(t *rapid.T) { branch = branch[:rapid.IntRange(1, len(branch)).Draw(t, "length")] },
			"wait":    func(*rapid.T) { node.advanceTime(retryTimeout) },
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

		for range node.pool.payloads.proposedHeight - min(branch[0].Height, node.pool.payloads.proposedHeight) {
			node.ExecuteBlock(nil)
		}
		node.advanceTime(submissionLifetime)
		table := node.pool.table
		require.Zero(t, table.usage)
		require.Zero(t, len(table.entryByHash)+len(table.accounts)+table.accountQueue.Len()+table.unsent.Len()+table.sent.Len())
		require.Empty(t, node.pool.payloads.occurrences)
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
