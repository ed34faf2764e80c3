package mempool

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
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
			require.Empty(t, node.pool.table.accounts, "funded transactions must execute")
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

func TestSkippedEntriesOfOneSenderDoNotRestrictAnother(t *testing.T) {
	node := newTestNode(t, addDrainContract)
	node.DelegateAccount(node.Accounts[1], drainAddress)
	node.ExecuteBlock(nil, slices.Repeat([][]byte{node.signTransfer(2, 5, setDataBytes(largeDataBytes))}, 10)...)
	node.advanceTime(0)
	node.ExecuteBlock(nil, slices.Repeat([][]byte{node.signTransfer(2, 5, setDataBytes(largeDataBytes))}, 10)...)
	node.submitTransaction(node.signTransfer(1, 2, setDataBytes(largeDataBytes)))
	selected := node.selectTransactions(node.GetHeadPayload())
	knownbug.ExpectFailure(t, "selected transactions", func(t testing.TB) { require.Equal(t, 1, len(selected), "selected transactions") })
}
