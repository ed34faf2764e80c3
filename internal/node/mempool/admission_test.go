package mempool

import (
	"math/big"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestInvalidSubmissionsGetGoEthereumErrors(t *testing.T) {
	node := newTestNode(t)
	node.ExecuteBlock(nil, node.signTransfer(0, 0))
	node.submitTransaction(node.signTransfer(0, 1, spendMostFunds))
	for expected, raw := range map[error][]byte{
		errkind.ErrInvalid:        {0x02, 0xff},
		txpool.ErrOversizedData:   node.signTransfer(1, 0, setDataBytes(maxTransactionBytes)),
		core.ErrNonceTooLow:       node.signTransfer(0, 0, raiseFees(50)),
		core.ErrInsufficientFunds: node.signTransfer(1, 0, func(data *types.DynamicFeeTx) { data.Value = new(big.Int).Lsh(big.NewInt(1), 200) }),
		core.ErrIntrinsicGas:      node.signTransfer(1, 0, func(data *types.DynamicFeeTx) { data.Gas-- }),
		core.ErrGasLimitTooHigh:   node.signTransfer(1, 0, func(data *types.DynamicFeeTx) { data.Gas = params.MaxTxGas + 1 }),
	} {
		node.requireRefusal(raw, expected)
		node.forwardTransactions(1, raw)
		require.Nil(t, node.pool.GetPendingTransaction(crypto.Keccak256Hash(raw)))
	}
	// A peer's copy of these is kept, because it may become executable.
	for expected, raw := range map[error][]byte{
		txpool.ErrReplaceUnderpriced: node.signTransfer(0, 1, raiseFees(replacementBumpPercent-1)),
		core.ErrNonceTooHigh:         node.signTransfer(1, maxSenderNonces),
		core.ErrInsufficientFunds:    node.signTransfer(0, 2, spendMostFunds),
		core.ErrFeeCapTooLow:         node.signTransfer(1, 0, func(data *types.DynamicFeeTx) { data.GasFeeCap = big.NewInt(100) }),
	} {
		node.requireRefusal(raw, expected)
		node.forwardTransactions(1, raw)
	}
	require.Empty(t, node.commitPayload(node.proposePayload(node.GetHeadPayload())).Skipped)
}

func TestResubmissionSucceedsBeforeAndAfterExecution(t *testing.T) {
	node := newTestNode(t)
	raw := node.signTransfer(0, 0, spendMostFunds)
	node.forwardTransactions(1, raw)
	submission := node.submitTransaction(raw)
	require.Same(t, submission, node.submitTransaction(raw))
	node.advanceTime(peerLifetime)
	require.Equal(t, raw, node.pool.GetPendingTransaction(submission.Hash()).Raw)

	node.ExecuteBlock(nil, raw)
	node.ExecuteBlock(nil)
	requireOutcome(t, node.submitTransaction(raw), nil)
	requireOutcome(t, submission, nil)
}

func TestFeeBumpReplacesUnlessOrdered(t *testing.T) {
	node := newTestNode(t)
	original := node.submitTransaction(node.signTransfer(0, 0, spendMostFunds))
	replacement := node.signTransfer(0, 0, spendMostFunds, raiseFees(replacementBumpPercent))
	node.submitTransaction(replacement)
	requireOutcome(t, original, ErrReplaced)
	require.Equal(t, [][]byte{replacement}, node.proposePayload(node.GetHeadPayload()).Transactions)
	node.requireRefusal(node.signTransfer(0, 0, raiseFees(100)), ErrNonceOrdered)
	node.requireRefusal(node.signTransfer(0, 0, raiseFees(replacementBumpPercent+1)), txpool.ErrReplaceUnderpriced)
}

func TestExecutionDecidesTheOutcome(t *testing.T) {
	node := newTestNode(t)
	unaffordable, misordered, duplicated := node.signTransfer(1, 1, spendMostFunds), node.signTransfer(2, 1), node.signTransfer(3, 0)
	superseded := node.submitTransaction(node.signTransfer(0, 0))
	skipped, waiting, executed := node.submitTransaction(unaffordable), node.submitTransaction(misordered), node.submitTransaction(duplicated)
	node.commitPayload(node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0, raiseFees(1)),
		node.signTransfer(1, 0, spendMostFunds), unaffordable, misordered, node.signTransfer(2, 0), duplicated, duplicated))

	requireOutcome(t, superseded, core.ErrNonceTooLow)
	requireOutcome(t, skipped, ErrSkipped)
	requireOutcome(t, skipped, core.ErrInsufficientFunds)
	requireOutcome(t, executed, nil)
	require.False(t, isDone(waiting))
	node.commitPayload(node.proposePayload(node.GetHeadPayload()))
	requireOutcome(t, waiting, nil)
}

func TestAuthorizationThatAdvancesANonceClosesTheGap(t *testing.T) {
	node := newTestNode(t)
	local, forwarded := node.signTransfer(0, 1), node.signTransfer(1, 1)
	node.submitTransaction(local)
	node.forwardTransactions(1, forwarded)
	var authorizations []types.SetCodeAuthorization
	for _, account := range node.Accounts[:2] {
		authorization, err := types.SignSetCode(account.Key, types.SetCodeAuthorization{})
		require.NoError(t, err)
		authorizations = append(authorizations, authorization)
	}
	node.ExecuteBlock(nil, node.SignTransaction(node.Accounts[2], &types.SetCodeTx{
		Gas: 100_000, GasFeeCap: uint256.NewInt(executiontest.GasFeeCap), AuthList: authorizations,
	}))
	node.advanceTime(retryInterval)
	node.forwardTransactions(1, forwarded)
	require.Equal(t, [][]byte{local, forwarded}, node.selectTransactions(node.GetHeadPayload()))
}

func TestOnlyUnorderedTransactionsExpire(t *testing.T) {
	node := newTestNode(t)
	ordered := node.submitTransaction(node.signTransfer(0, 0))
	payload := node.proposePayload(node.GetHeadPayload())
	gapped := node.submitTransaction(node.signTransfer(1, 1))
	abandoned, retried := node.signTransfer(2, 1), node.signTransfer(3, 1)
	node.forwardTransactions(1, abandoned, retried)
	node.advanceTime(peerLifetime / 2)
	node.forwardTransactions(1, retried)
	node.advanceTime(peerLifetime / 2)
	require.Nil(t, node.pool.GetPendingTransaction(crypto.Keccak256Hash(abandoned)))
	require.NotNil(t, node.pool.GetPendingTransaction(crypto.Keccak256Hash(retried)))
	require.False(t, isDone(gapped))

	node.advanceTime(submissionLifetime)
	requireOutcome(t, gapped, ErrExpired)
	node.commitPayload(payload)
	requireOutcome(t, ordered, nil)
}

func TestFullPoolEvictsBlockedThenHotSendersThenLowerTips(t *testing.T) {
	node := newTestNode(t, limitToOneTransactionEachTurn)
	node.pool.quotas.local.limit = 3
	first, second := node.submitTransaction(node.signTransfer(0, 0)), node.submitTransaction(node.signTransfer(0, 1))
	gapped := node.submitTransaction(node.signTransfer(1, 1, raiseFees(100)))

	node.submitTransaction(node.signTransfer(2, 0))
	requireOutcome(t, gapped, errEvicted)
	node.requireRefusal(node.signTransfer(0, 2), errPoolFull)
	newest := node.submitTransaction(node.signTransfer(3, 0))
	requireOutcome(t, second, errEvicted)

	node.advanceTime(sweepInterval)
	node.requireRefusal(node.signTransfer(4, 0), errPoolFull)
	node.submitTransaction(node.signTransfer(4, 0, raiseFees(1)))
	requireOutcome(t, newest, errEvicted)
	require.False(t, isDone(first))
}

func TestEvictionSparesASenderWhoseNonceAdvances(t *testing.T) {
	node := newTestNode(t)
	node.pool.quotas.local.limit = 2
	stalled, advancing := node.submitTransaction(node.signTransfer(1, 5)), node.submitTransaction(node.signTransfer(0, 5))
	node.ExecuteBlock(nil, node.signTransfer(0, 0))
	node.advanceTime(sweepInterval)
	node.submitTransaction(node.signTransfer(2, 0))
	requireOutcome(t, stalled, ErrOverloaded)
	require.False(t, isDone(advancing))
}

func TestSenderThatFillsThePoolLeavesCapacityForOthersAndForItsMissingNonce(t *testing.T) {
	for _, dataBytes := range []int{0, 120 << 10} {
		node := newTestNode(t)
		signTransfer := func(sender int, nonce uint64) []byte {
			return node.signTransfer(sender, nonce, setDataBytes(dataBytes))
		}
		const capacity = 16
		node.pool.quotas.local.limit = capacity * computeWeight(signTransfer(0, 0))
		for nonce := range uint64(capacity) {
			node.submitTransaction(signTransfer(0, 1+nonce))
		}
		node.requireRefusal(signTransfer(0, capacity+1), ErrOverloaded)
		admitted := []*Submission{node.submitTransaction(signTransfer(0, 0))}
		for nonce := range uint64(capacity / 2) {
			admitted = append(admitted, node.submitTransaction(signTransfer(1, nonce)))
		}
		require.False(t, slices.ContainsFunc(admitted, isDone))
	}
}

func TestLargeTransactionsUseMoreOfAQuota(t *testing.T) {
	node := newTestNode(t)
	node.pool.quotas.local.limit = 200
	node.submitTransaction(node.signTransfer(0, 0, setDataBytes(120<<10)))
	node.requireRefusal(node.signTransfer(0, 1, setDataBytes(120<<10)), errPoolFull)
	node.submitTransaction(node.signTransfer(0, 1))
}

func TestFloodingPeerExcludesNeitherPeersNorClients(t *testing.T) {
	const limit = 8
	node := newTestNode(t)
	node.pool.quotas.peers[1].forwarded.limit = limit
	for nonce := range uint64(2 * limit) {
		node.forwardTransactions(1, node.signTransfer(1, nonce+1, raiseFees(100)))
	}
	require.Len(t, node.pool.table.entryByHash, limit)
	for nonce := range uint64(5) {
		node.forwardTransactions(2, node.signTransfer(2, nonce))
		node.submitTransaction(node.signTransfer(0, nonce))
	}
	require.Len(t, node.selectTransactions(node.GetHeadPayload()), 10)
}

func TestSlowRecoveryRefusesAllButHigherTips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := time.Tick(time.Millisecond)
		queue := &recoveryQueue{getTime: time.Now, countByTip: make(map[int64]int), decode: func([]byte) (*execution.Transaction, error) {
			<-results
			return new(execution.Transaction), nil
		}}
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 8000 {
			clients.Go(func() { _, _ = queue.decodeSubmission(nil, 1) })
			time.Sleep(time.Millisecond / 2)
		}
		startTime := time.Now()
		_, err := queue.decodeSubmission(nil, 2)
		require.NoError(t, err)
		require.InEpsilon(t, maxRecoveryDelay, time.Since(startTime), 0.1)
	})
}

func TestCostOfAHigherNonceDoesNotExcludeALowerOne(t *testing.T) {
	node := newTestNode(t)
	node.submitTransaction(node.signTransfer(0, 1000, spendMostFunds))
	next := node.submitTransaction(node.signTransfer(0, 0, spendMostFunds))
	node.commitProposal()
	requireOutcome(t, next, nil)
}
