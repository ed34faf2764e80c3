package mempool

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
)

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
		if !n.pool.GetPendingTransaction(crypto.Keccak256Hash(raw)).HasUnrecoveredAuthorities() {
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
	require.Equal(t, 3, node.countRecoveredTransactions(transactions...))
	require.Equal(t, append(transactions[:3], transfer), selected)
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
