package executiontest

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

// DelegateAccount executes a block in which account sets its EIP-7702 delegation to target.
func (h *Harness) DelegateAccount(account *Account, target common.Address) {
	authorization, err := types.SignSetCode(account.Key, types.SetCodeAuthorization{Address: target, Nonce: account.Nonce + 1})
	require.NoError(h.t, err)
	block := h.ExecuteBlock(nil, h.SignTransaction(account, &types.SetCodeTx{
		ChainID: uint256.NewInt(h.Network.ChainID), Nonce: account.Nonce, Gas: 100_000, GasFeeCap: uint256.NewInt(GasFeeCap),
		AuthList: []types.SetCodeAuthorization{authorization},
	}))
	require.Empty(h.t, block.Skipped)
	account.Nonce += 2
}
