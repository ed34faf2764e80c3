package transactionpath

import (
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

const largeDataBytes = 120_000

// drainAddress has code that transfers the whole balance of the account that runs it.
var drainAddress = common.Address{0xdd}

func addDrainContract(genesis *protocol.Genesis) {
	code := program.New().Push0().Push0().Push0().Push0().Op(vm.SELFBALANCE).Push(0xee).Op(vm.GAS, vm.CALL)
	funding := program.New().Op(vm.CALLVALUE, vm.ISZERO).Push(6).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST)
	genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: drainAddress, Code: funding.Append(code.Bytes()).Bytes()})
}

// signAccountCall returns a call of the account at index by account 0, which outbids signTransfer.
func (n *testNode) signAccountCall(index int, value int64) []byte {
	n.Accounts[0].Nonce++
	return n.signTransfer(0, n.Accounts[0].Nonce-1, raiseFees(100), func(data *types.DynamicFeeTx) {
		data.To, data.Value, data.Gas = &n.Accounts[index].Address, big.NewInt(value), 100_000
	})
}

// commitProposal returns the bytes of the entries that the block did not execute.
func (n *testNode) commitProposal() (unpaidBytes int) {
	payload := n.proposePayload(n.GetHeadPayload())
	for _, raw := range payload.Transactions {
		unpaidBytes += len(raw)
	}
	for _, executed := range n.commitPayload(payload).Transactions() {
		unpaidBytes -= int(executed.Size())
	}
	return unpaidBytes
}

func TestDrainedSendersStoreFewUnpaidBytes(t *testing.T) {
	const roundCount, largeCount = 40, 3
	for name, signQueue := range map[string]func(n *testNode, index int) (sender int, queue [][]byte){
		"behind a skipped nonce": func(n *testNode, index int) (int, [][]byte) {
			return 1, [][]byte{n.signTransfer(1, 2), n.signTransfer(1, uint64(3+index), setDataBytes(largeDataBytes))}
		},
		"one for each sender": func(n *testNode, index int) (int, [][]byte) {
			return 1 + index, [][]byte{n.signTransfer(1+index, 2, setDataBytes(largeDataBytes))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, unpaidBytes := newTestNode(t, addDrainContract), 0
			for index := range largeCount {
				node.DelegateAccount(node.Accounts[1+index], drainAddress)
			}
			runRound := func(isDrained bool) {
				for index := range largeCount {
					node.submitTransaction(node.signAccountCall(1+index, params.Ether))
				}
				unpaidBytes += node.commitProposal()
				for index := range largeCount {
					sender, queue := signQueue(node, index)
					if node.forwardTransactions(1, queue...); isDrained {
						node.submitTransaction(node.signAccountCall(sender, 0))
					}
				}
				unpaidBytes += node.commitProposal()
			}
			for range roundCount {
				runRound(true)
			}
			const maxBytesPerSecond, burstBytes = 128 << 10, largeCount * maxTransactionBytes
			require.GreaterOrEqual(t, unpaidBytes, largeCount*largeDataBytes)
			require.Less(t, unpaidBytes, burstBytes+maxBytesPerSecond*2*roundCount*executiontest.BlockInterval/1000)

			for range roundCount {
				runRound(false)
			}
			require.Zero(t, node.path.GetStatus(), "funded transactions must execute")
		})
	}
}

func TestEntriesThatEarlierNoncesMakeUnaffordableAreNotOrdered(t *testing.T) {
	node := newTestNode(t)
	node.forwardTransactions(1, node.signTransfer(0, 0, spendMostFunds), node.signTransfer(0, 1, spendMostFunds), node.signTransfer(0, 2))
	first := node.proposePayload(node.GetHeadPayload())
	require.Len(t, first.Transactions, 1)
	require.Empty(t, node.selectTransactions(first), "unexecuted parent")
	node.commitPayload(first)
	require.Empty(t, node.selectTransactions(first), "executed parent")
}

// signAuthorization returns a transaction of sender that outbids signTransfer, and delegates authority to drainAddress.
func (n *testNode) signAuthorization(sender int, nonce uint64, authority int, authorityNonce uint64) []byte {
	authorization, err := types.SignSetCode(n.Accounts[authority].Key, types.SetCodeAuthorization{Address: drainAddress, Nonce: authorityNonce})
	require.NoError(n.t, err)
	return n.SignTransaction(n.Accounts[sender], &types.SetCodeTx{
		ChainID: uint256.NewInt(n.Network.ChainID), Nonce: nonce, Gas: 100_000, AuthList: []types.SetCodeAuthorization{authorization},
		GasFeeCap: uint256.NewInt(executiontest.GasFeeCap), GasTipCap: uint256.NewInt(1000),
	})
}

func TestEntryThatAnAuthorizationInvalidatesIsNotOrdered(t *testing.T) {
	for name, sender := range map[string]int{"by another sender": 0, "by its own sender": 1} {
		t.Run(name, func(t *testing.T) {
			node, nonce := newTestNode(t, addDrainContract), uint64(sender)
			authorization := node.signAuthorization(sender, 0, 1, nonce)
			node.submitTransaction(authorization)
			invalidated, next := node.submitTransaction(node.signTransfer(1, nonce, setDataBytes(largeDataBytes))), node.signTransfer(1, nonce+1)
			node.submitTransaction(next)
			first := node.proposePayload(node.GetHeadPayload())
			require.Equal(t, [][]byte{authorization}, first.Transactions)
			require.Empty(t, node.selectTransactions(first), "unexecuted parent")
			node.commitPayload(first)
			requireOutcome(t, invalidated, core.ErrNonceTooLow)
			require.Equal(t, [][]byte{next}, node.selectTransactions(first), "executed parent")
		})
	}
}

func TestReplayedAuthorizationDoesNotDelayItsSigner(t *testing.T) {
	node := newTestNode(t)
	node.ExecuteBlock(nil, node.signTransfer(1, 0))
	node.forwardTransactions(1, node.signAuthorization(0, 0, 1, 0), node.signTransfer(1, 1))
	require.Len(t, node.selectTransactions(node.GetHeadPayload()), 2)
}

// newRestrictedNode returns a node on which accounts 1 and 3 are restricted for the skipped entries of account 2.
func newRestrictedNode(t *testing.T) *testNode {
	node := newTestNode(t, addDrainContract)
	node.DelegateAccount(node.Accounts[1], drainAddress)
	node.DelegateAccount(node.Accounts[3], drainAddress)
	for range 2 {
		node.ExecuteBlock(nil, slices.Repeat([][]byte{node.signTransfer(2, 5, setDataBytes(largeDataBytes))}, 10)...)
		node.advanceTime(0)
	}
	require.True(t, node.path.IsRestricted(node.GetHeadPayload().Height))
	return node
}

func TestSkippedEntriesOfOneSenderDoNotRestrictAnother(t *testing.T) {
	node := newRestrictedNode(t)
	node.submitTransaction(node.signTransfer(1, 2, setDataBytes(largeDataBytes)))
	require.Equal(t, 1, len(node.selectTransactions(node.GetHeadPayload())), "selected transactions")
}

func TestRestrictedVariantDoesNotHideOneThatAPayloadCanHold(t *testing.T) {
	node := newRestrictedNode(t)
	small := node.signTransfer(1, 2)
	node.forwardTransactions(1, node.signTransfer(1, 2, setDataBytes(largeDataBytes), raiseFees(50)), node.signTransfer(3, 2, setDataBytes(largeDataBytes), raiseFees(90)))
	node.queueTransactions(mempool.KindRelayed, 2, small)
	node.validateQueued()
	parent := node.finalizeChild(node.GetHeadPayload()) // Its state is unknown, so no entry is exempt.
	require.Equal(t, [][]byte{small}, node.selectTransactions(parent))
}

func TestExemptEntryCannotBeDrained(t *testing.T) {
	node := newRestrictedNode(t)
	node.submitTransaction(node.signTransfer(3, 2, setDataBytes(largeDataBytes), raiseFees(50)))
	funded := node.submitTransaction(node.signTransfer(1, 2, setDataBytes(largeDataBytes)))
	parent := node.finalizeChild(node.GetHeadPayload(), node.signAccountCall(3, 0))
	require.Zero(t, len(node.selectTransactions(parent)), "transactions selected on an unknown state")

	node.Chain.Speculate(parent)
	require.Eventually(t, func() bool { return node.Chain.FindSpeculatedBlock(parent.Hash) != nil }, testTimeout, time.Millisecond)
	node.submitTransaction(node.signAccountCall(1, 0))
	payload := node.proposePayload(parent)
	require.Equal(t, 2, len(payload.Transactions))
	node.commitPayload(parent)
	require.Empty(t, node.commitPayload(payload).Skipped)
	requireOutcome(t, funded, nil)
}

func TestSkippedEntryWithTheHighestNonceLeavesItsSenderPooled(t *testing.T) {
	node := newTestNode(t)
	pooled, highest := node.signTransfer(0, 0), node.signTransfer(0, math.MaxUint64)
	node.submitTransaction(pooled)
	node.requireRefusal(highest, core.ErrNonceMax)
	node.forwardTransactions(1, highest)
	require.Len(t, node.commitPayload(node.finalizeChild(node.GetHeadPayload(), highest)).Skipped, 1)
	require.Equal(t, [][]byte{pooled}, node.selectTransactions(node.GetHeadPayload()))
}

func TestRestrictedEntryIsRetriedAfterTheGapTimeout(t *testing.T) {
	node := newRestrictedNode(t)
	restricted := node.signTransfer(1, 2, setDataBytes(restrictedSenderBytes))
	node.submitTransaction(restricted)
	node.submitTransaction(node.signTransfer(1, 4))
	node.submitTransaction(node.signTransfer(3, 3, setDataBytes(restrictedSenderBytes)))
	node.advanceTime(gapTimeout)
	retried := node.path.ListUnordered(0)
	require.Equal(t, 1, len(retried), "retried entries")
	require.Equal(t, restricted, retried[0].Raw)
}

func TestExemptEntriesAlternateBetweenTheHighestTipAndTheOldest(t *testing.T) {
	node := newRestrictedNode(t)
	oldest := node.submitTransaction(node.signTransfer(3, 2, setDataBytes(restrictedSenderBytes)))
	second := node.submitTransaction(node.signTransfer(3, 3, setDataBytes(restrictedSenderBytes)))
	for index := range uint64(2) {
		node.submitTransaction(node.signTransfer(1, 2+index, setDataBytes(restrictedSenderBytes), raiseFees(50)))
	}
	for range 2 {
		node.commitProposal()
	}
	requireOutcome(t, oldest, nil)
	require.False(t, isDone(second), "the lower tip got more than every second block")
}

// signManyAuthorizations returns a transaction whose gas limit admits hardly any further authorization.
func (n *testNode) signManyAuthorizations(sender int, nonce uint64) []byte {
	authorization, err := types.SignSetCode(n.Accounts[sender].Key, types.SetCodeAuthorization{Nonce: maxSenderNonces})
	require.NoError(n.t, err)
	return n.SignTransaction(n.Accounts[sender], &types.SetCodeTx{
		ChainID: uint256.NewInt(n.Network.ChainID), Nonce: nonce, Gas: params.MaxTxGas, AuthList: slices.Repeat([]types.SetCodeAuthorization{authorization}, 660),
		GasFeeCap: uint256.NewInt(executiontest.GasFeeCap), GasTipCap: uint256.NewInt(500),
	})
}

func (n *testNode) countRecoveredTransactions(transactions ...[]byte) (count int) {
	for _, raw := range transactions {
		if !n.path.GetPendingTransaction(crypto.Keccak256Hash(raw)).HasUnrecoveredAuthorities() {
			count++
		}
	}
	return count
}

func TestAuthoritiesOfUnorderedTransactionsAreNotRecovered(t *testing.T) {
	node := newTestNode(t)
	forwarded, submitted, invalidated := node.signManyAuthorizations(2, 1), node.signManyAuthorizations(2, 2), node.signManyAuthorizations(1, 0)
	authorization := node.signAuthorization(0, 0, 1, 0)
	node.forwardTransactions(1, forwarded, invalidated, authorization)
	node.submitTransaction(submitted)
	require.Equal(t, [][]byte{authorization}, node.selectTransactions(node.GetHeadPayload()))
	require.Zero(t, node.countRecoveredTransactions(forwarded, submitted), "behind a nonce gap")
	require.Zero(t, node.countRecoveredTransactions(invalidated), "behind an authorization of the sender")
}

func TestProposalRecoversOnlyTheAuthoritiesThatOneBlockCanExecute(t *testing.T) {
	node := newTestNode(t)
	var transactions [][]byte
	for nonce := range uint64(8) {
		transactions = append(transactions, node.signManyAuthorizations(0, nonce))
	}
	transfer := node.signTransfer(1, 0)
	node.forwardTransactions(1, transactions...)
	node.forwardTransactions(1, transfer)
	selected := node.selectTransactions(node.GetHeadPayload())
	capacity := node.Network.GetCapacity(0)
	expectedCount := int(capacity.ComputeCost(capacity.MaxBudget)/capacity.ComputeCost(capacity.Rules.Rates.Authorization.Scale(660))) + 1
	require.Less(t, expectedCount, len(transactions))
	require.Equal(t, expectedCount, node.countRecoveredTransactions(transactions...))
	require.ElementsMatch(t, append(transactions[:expectedCount], transfer), selected)
}

func TestSkippedAuthorizationsRestrictThoseOfDelegatedSenders(t *testing.T) {
	node := newTestNode(t, addDrainContract)
	node.DelegateAccount(node.Accounts[1], drainAddress)
	signAuthorizations := func(nonce uint64) []byte {
		return node.SignTransaction(node.Accounts[1], &types.SetCodeTx{
			ChainID: uint256.NewInt(node.Network.ChainID), Nonce: nonce, Gas: params.MaxTxGas, AuthList: make([]types.SetCodeAuthorization, 140),
			GasFeeCap: uint256.NewInt(executiontest.GasFeeCap),
		})
	}
	node.advanceTime(0)
	node.ExecuteBlock(nil, slices.Repeat([][]byte{signAuthorizations(3)}, 10)...)
	raw := signAuthorizations(2)
	require.Less(t, len(raw), restrictedSenderBytes)
	node.forwardTransactions(1, node.signAccountCall(1, 0), raw)
	require.Zero(t, node.commitProposal(), "unpaid bytes")
}
