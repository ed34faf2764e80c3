package transactionpath

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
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
		require.Nil(t, node.path.GetPendingTransaction(crypto.Keccak256Hash(raw)))
	}
	// A peer's copy of these is kept, because it may become executable.
	for expected, raw := range map[error][]byte{
		txpool.ErrReplaceUnderpriced: node.signTransfer(0, 1, raiseFees(10-1)),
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
	require.Equal(t, raw, node.path.GetPendingTransaction(submission.Hash()).Raw)

	node.ExecuteBlock(nil, raw)
	node.ExecuteBlock(nil)
	requireOutcome(t, node.submitTransaction(raw), nil)
	requireOutcome(t, submission, nil)
}

func TestFeeBumpReplacesUnlessOrdered(t *testing.T) {
	node := newTestNode(t)
	original := node.submitTransaction(node.signTransfer(0, 0, spendMostFunds))
	replacement := node.signTransfer(0, 0, spendMostFunds, raiseFees(10))
	node.submitTransaction(replacement)
	requireOutcome(t, original, mempool.ErrReplaced)
	require.Equal(t, [][]byte{replacement}, node.proposePayload(node.GetHeadPayload()).Transactions)
	node.requireRefusal(node.signTransfer(0, 0, raiseFees(100)), mempool.ErrNonceOrdered)
	node.requireRefusal(node.signTransfer(0, 0, raiseFees(10+1)), txpool.ErrReplaceUnderpriced)
}

func TestExecutionDecidesTheOutcome(t *testing.T) {
	node := newTestNode(t)
	unaffordable, misordered, duplicated := node.signTransfer(1, 1, spendMostFunds), node.signTransfer(2, 1), node.signTransfer(3, 0)
	superseded := node.submitTransaction(node.signTransfer(0, 0))
	skipped, waiting, executed := node.submitTransaction(unaffordable), node.submitTransaction(misordered), node.submitTransaction(duplicated)
	node.commitPayload(node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0, raiseFees(1)),
		node.signTransfer(1, 0, spendMostFunds), unaffordable, misordered, node.signTransfer(2, 0), duplicated, duplicated))

	requireOutcome(t, superseded, core.ErrNonceTooLow)
	requireOutcome(t, skipped, mempool.ErrSkipped)
	requireOutcome(t, skipped, core.ErrInsufficientFunds)
	requireOutcome(t, executed, nil)
	require.False(t, isDone(waiting))
	node.commitPayload(node.proposePayload(node.GetHeadPayload()))
	requireOutcome(t, waiting, nil)
}

// executeAuthorizations delegates each of signers to target at nonce 0, in a transaction of account 2 that the pool never held.
func (n *testNode) executeAuthorizations(target common.Address, signers ...int) {
	var authorizations []types.SetCodeAuthorization
	for _, signer := range signers {
		authorization, err := types.SignSetCode(n.Accounts[signer].Key, types.SetCodeAuthorization{Address: target})
		require.NoError(n.t, err)
		authorizations = append(authorizations, authorization)
	}
	n.ExecuteBlock(nil, n.SignTransaction(n.Accounts[2], &types.SetCodeTx{
		Gas: 100_000, GasFeeCap: uint256.NewInt(executiontest.GasFeeCap), AuthList: authorizations,
	}))
}

func TestSubmissionEndsOnceAnAuthorizationOrDelegatedCodeUsesItsNonce(t *testing.T) {
	node := newTestNode(t)
	// The deployed code is CREATE(0, 0, 0), which uses a nonce of the account that runs it.
	node.ExecuteBlock(nil, node.signTransfer(3, 0, func(data *types.DynamicFeeTx) {
		data.To, data.Gas, data.Data = nil, 100_000, common.FromHex("635f5f5ff05f526004601cf3")
	}))
	first, second := node.submitTransaction(node.signTransfer(0, 0)), node.submitTransaction(node.signTransfer(0, 1))
	node.executeAuthorizations(crypto.CreateAddress(node.Accounts[3].Address, 0), 0)
	node.advanceTime(retryInterval)
	requireOutcome(t, first, core.ErrNonceTooLow)
	require.False(t, isDone(second))

	node.ExecuteBlock(nil, node.signTransfer(3, 1, func(data *types.DynamicFeeTx) { data.To, data.Gas = &node.Accounts[0].Address, 100_000 }))
	node.advanceTime(retryInterval)
	requireOutcome(t, second, core.ErrNonceTooLow)
}

func TestAuthorizationThatAdvancesANonceClosesTheGap(t *testing.T) {
	node := newTestNode(t)
	local, forwarded := node.signTransfer(0, 1), node.signTransfer(1, 1)
	node.submitTransaction(local)
	node.forwardTransactions(1, forwarded)
	node.executeAuthorizations(common.Address{}, 0, 1)
	node.advanceTime(retryInterval)
	node.forwardTransactions(1, forwarded)
	require.ElementsMatch(t, [][]byte{local, forwarded}, node.selectTransactions(node.GetHeadPayload()))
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
	require.Nil(t, node.path.GetPendingTransaction(crypto.Keccak256Hash(abandoned)))
	require.NotNil(t, node.path.GetPendingTransaction(crypto.Keccak256Hash(retried)))
	require.False(t, isDone(gapped))

	node.advanceTime(submissionLifetime)
	requireOutcome(t, gapped, mempool.ErrExpired)
	node.commitPayload(payload)
	requireOutcome(t, ordered, nil)
}

func TestCostOfAHigherNonceDoesNotExcludeALowerOne(t *testing.T) {
	node := newTestNode(t)
	node.submitTransaction(node.signTransfer(0, 1000, spendMostFunds))
	next := node.submitTransaction(node.signTransfer(0, 0, spendMostFunds))
	node.commitProposal()
	requireOutcome(t, next, nil)
}

func TestSignedTransactionWithHugeNumbersIsRefusedCheaply(t *testing.T) {
	node := newTestNode(t)
	huge := new(big.Int).Lsh(big.NewInt(1), 800_000)
	wrongChain, err := types.NewTx(&types.DynamicFeeTx{ChainID: huge}).MarshalBinary()
	require.NoError(t, err)
	for _, raw := range [][]byte{
		node.signTransfer(0, 0, func(data *types.DynamicFeeTx) { data.Value = huge }),
		node.signTransfer(0, 0, func(data *types.DynamicFeeTx) { data.GasFeeCap = huge }),
		node.signTransfer(0, 0, func(data *types.DynamicFeeTx) { data.GasTipCap = huge }),
		wrongChain,
	} {
		message := mempool.EncodeMessages(mempool.KindForwarded, [][]byte{raw})[0]
		require.NoError(t, costtest.Check(t, len(message), func() error {
			defer node.validateQueued()
			return node.path.ReceiveMessage(1, message)
		}))
		require.False(t, node.isPooled(raw))
	}
}
