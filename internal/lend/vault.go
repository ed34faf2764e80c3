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
	// coverageBatchLength is the number of accounts and deposits that one transaction checks, for at most about 13 million gas.
	coverageBatchLength = 768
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

// GetInitialHolder returns the account to which vault gives the shares of the assets that precede it.
func (r *Reader) GetInitialHolder(ctx context.Context, vault common.Address) (common.Address, error) {
	return readContract(ctx, r.node, vault, vaultBinding.PackINITIALHOLDER(), vaultBinding.UnpackINITIALHOLDER)
}

// GetUnvestedRecovery returns the repayments of written-off debt that are not yet assets of the vault.
func (r *Reader) GetUnvestedRecovery(ctx context.Context) (*big.Int, error) {
	return readAddedView(ctx, r, lendBinding.PackGetUnvestedRecovery(), lendBinding.UnpackGetUnvestedRecovery, new(big.Int))
}

// IsWrittenOff reports whether the debt of account is no asset of the vault. It is false below SingleKeySafeVersion.
func (r *Reader) IsWrittenOff(ctx context.Context, account common.Address) (bool, error) {
	return readAddedView(ctx, r, lendBinding.PackIsWrittenOff(account), lendBinding.UnpackIsWrittenOff, false)
}

// OpenVault irrevocably gives the pool to a new vault, in which initialHolder gets the shares of the existing assets. If its
// account has already scheduled that for initialHolder, it sends that call instead. It needs RoleAdmin, and must be repeated after an error.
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
	default:
		if holder, err := c.NewVerifiedReader().GetInitialHolder(ctx, state.Vault); err != nil {
			return nil, err
		} else if holder != initialHolder {
			return nil, fmt.Errorf("the pool already belongs to vault %s, whose shares go to %s and not to %s", state.Vault, holder, initialHolder)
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
	vaults, err := c.listScheduledAddresses(ctx, "openVault", lendBinding.PackOpenVault)
	if err != nil {
		return nil, err
	}
	for _, vault := range vaults {
		if holder, err := c.NewVerifiedReader().GetInitialHolder(ctx, vault); err != nil {
			return nil, fmt.Errorf("read the scheduled vault %s: %w", vault, err)
		} else if holder == initialHolder {
			return c.sendToLend(ctx, lendBinding.PackOpenVault(vault))
		}
	}
	arguments := vaultBinding.PackConstructor(c.Deployment.Lend, c.Deployment.Token, initialHolder)
	receipt, err := c.sender.sendCall(ctx, Call{Data: append(common.FromHex(contracts.LendVaultMetaData.Bin), arguments...)})
	if err != nil {
		return nil, fmt.Errorf("deploy the vault: %w", err)
	}
	return c.sendToLend(ctx, lendBinding.PackOpenVault(receipt.ContractAddress))
}

// SetDebtCeiling needs RoleAdmin.
func (c *Client) SetDebtCeiling(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	return c.setVaultTerm(ctx, lendBinding.PackSetDebtCeiling(amount))
}

// SetTargetUtilization needs RoleAdmin.
func (c *Client) SetTargetUtilization(ctx context.Context, bps uint16) (*types.Receipt, error) {
	return c.setVaultTerm(ctx, lendBinding.PackSetTargetUtilization(bps))
}

// SetMaxPremium needs RoleAdmin.
func (c *Client) SetMaxPremium(ctx context.Context, bps uint16) (*types.Receipt, error) {
	return c.setVaultTerm(ctx, lendBinding.PackSetMaxPremium(bps))
}

// setVaultTerm checks the vault first, so that it schedules no call that must fail.
func (c *Client) setVaultTerm(ctx context.Context, input []byte) (*types.Receipt, error) {
	if _, err := c.NewVerifiedReader().GetOpenVault(ctx); err != nil {
		return nil, err
	}
	return c.sendToVersion(ctx, SingleKeySafeVersion, input)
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
	return c.sendAfterCoverageCheck(ctx, func() (*types.Receipt, error) {
		return c.sendToSpender(ctx, state.Vault, amount, vaultBinding.PackDeposit(amount, c.getCaller()))
	})
}

// RedeemShares returns shares of the vault for amount, or all of them if amount is nil.
func (c *Client) RedeemShares(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	state, err := c.NewVerifiedReader().GetOpenVault(ctx)
	if err != nil {
		return nil, err
	}
	owner := c.getCaller()
	var input []byte
	if amount != nil {
		input = vaultBinding.PackWithdraw(amount, owner, owner)
	} else {
		shares, _, err := c.NewVerifiedReader().GetShares(ctx, state.Vault, owner)
		if err != nil {
			return nil, err
		}
		input = vaultBinding.PackRedeem(shares, owner, owner)
	}
	return c.sendAfterCoverageCheck(ctx, func() (*types.Receipt, error) { return c.sendOrPropose(ctx, Call{To: &state.Vault, Data: input}) })
}

// sendAfterCoverageCheck repeats send after each transaction that the contract needs to check a large loan book for losses.
func (c *Client) sendAfterCoverageCheck(ctx context.Context, send func() (*types.Receipt, error)) (*types.Receipt, error) {
	for {
		receipt, err := send()
		if !IsRevert(err, "CoverageUnknown") {
			return receipt, err
		}
		// Anyone may check, so this call is never proposed.
		if _, err := c.sender.sendCall(ctx, Call{To: &c.Deployment.Lend, Data: lendBinding.PackCheckCoverage(big.NewInt(coverageBatchLength))}); err != nil {
			return nil, fmt.Errorf("check the loan book for losses: %w", err)
		}
	}
}
