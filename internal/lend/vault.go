package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
)

const (
	// debtBatchLength is the number of accounts whose debts one transaction counts, for at most about 4 million gas.
	debtBatchLength = 256
	// maxDebtBits is the width of the contract's total principal and debt ceiling.
	maxDebtBits = 96
)

var vaultBinding = contracts.NewLendVault()

// GetVault returns the totals and the terms. Their Vault is zero until an admin has opened one.
func (r *Reader) GetVault(ctx context.Context) (contracts.VaultView, error) {
	return readAddedView(ctx, r, lendBinding.PackGetVault(), lendBinding.UnpackGetVault, contracts.VaultView{})
}

// GetOpenVault is GetVault, but returns the error VaultNotOpen unless lenders can use the vault.
func (r *Reader) GetOpenVault(ctx context.Context) (contracts.VaultView, error) {
	state, err := r.GetVault(ctx)
	if err == nil && !state.IsOpen {
		err = newRevertError("VaultNotOpen", nil)
	}
	return state, err
}

// GetShares returns the shares that account holds in vault, and their value in tokens.
func (r *Reader) GetShares(ctx context.Context, vault, account common.Address) (shares, amount *big.Int, err error) {
	if shares, err = readContract(ctx, r.node, vault, vaultBinding.PackBalanceOf(account), vaultBinding.UnpackBalanceOf); err == nil {
		amount, err = readContract(ctx, r.node, vault, vaultBinding.PackConvertToAssets(shares), vaultBinding.UnpackConvertToAssets)
	}
	return shares, amount, err
}

// OpenVault irrevocably gives the pool to a new vault, in which initialHolder gets the shares of the existing assets. If its
// account has already scheduled that, it sends that call instead. It needs RoleAdmin, and must be repeated after an error.
func (c *Client) OpenVault(ctx context.Context, initialHolder common.Address) (receipt *types.Receipt, _ error) {
	if err := c.CheckVersion4(ctx); err != nil {
		return nil, err
	}
	state, err := c.NewVerifiedReader().GetVault(ctx)
	switch {
	case err != nil:
		return nil, err
	case state.IsOpen:
		return nil, newRevertError("VaultExists", argumentsByName{"vault": state.Vault})
	case state.Vault == common.Address{}:
		if receipt, err = c.createVault(ctx, initialHolder); receipt == nil || c.FindScheduledOperation(receipt) != nil {
			return receipt, err
		}
	}
	for !state.IsOpen {
		// Anyone may count, so this call is never proposed.
		receipt, err = c.sender.sendCall(ctx, Call{To: &c.Deployment.Lend, Data: lendBinding.PackCountDebts(big.NewInt(debtBatchLength))})
		if err == nil {
			state, err = c.NewVerifiedReader().GetVault(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("the vault is not open yet, so repeat the command: %w", err)
		}
	}
	return receipt, nil
}

func (c *Client) createVault(ctx context.Context, initialHolder common.Address) (*types.Receipt, error) {
	input, err := c.findScheduledInput(ctx, "openVault")
	if err != nil {
		return nil, err
	}
	if input == nil {
		arguments := vaultBinding.PackConstructor(c.Deployment.Lend, c.Deployment.Token, initialHolder)
		receipt, err := c.sender.sendCall(ctx, Call{Data: append(common.FromHex(contracts.LendVaultMetaData.Bin), arguments...)})
		if err != nil {
			return nil, fmt.Errorf("deploy the vault: %w", err)
		}
		input = lendBinding.PackOpenVault(receipt.ContractAddress)
	}
	return c.sendToLend(ctx, input)
}

// SetVaultTerms needs RoleAdmin.
func (c *Client) SetVaultTerms(ctx context.Context, terms contracts.VaultTerms) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackSetVaultTerms(terms))
}

// WriteOffDebt removes the debt of an account without collateral from the vault's assets. It needs RoleAdmin.
func (c *Client) WriteOffDebt(ctx context.Context, account common.Address) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackWriteOffDebt(account))
}

// SupplyTokens buys shares of the vault for amount.
func (c *Client) SupplyTokens(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	state, err := c.NewVerifiedReader().GetOpenVault(ctx)
	if err != nil {
		return nil, err
	}
	return c.sendToSpender(ctx, state.Vault, amount, vaultBinding.PackDeposit(amount, c.getCaller()))
}

// RedeemShares returns shares of the vault for amount, or all of them if amount is nil.
func (c *Client) RedeemShares(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	state, err := c.NewVerifiedReader().GetOpenVault(ctx)
	if err != nil {
		return nil, err
	}
	owner := c.getCaller()
	if amount != nil {
		return c.sendOrPropose(ctx, Call{To: &state.Vault, Data: vaultBinding.PackWithdraw(amount, owner, owner)})
	}
	shares, _, err := c.NewVerifiedReader().GetShares(ctx, state.Vault, owner)
	if err != nil {
		return nil, err
	}
	return c.sendOrPropose(ctx, Call{To: &state.Vault, Data: vaultBinding.PackRedeem(shares, owner, owner)})
}
