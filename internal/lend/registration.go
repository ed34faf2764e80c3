package lend

import (
	"context"
	"errors"
	"math/big"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	// RegistrationPageLength is the most accounts that one ListRegisteredAccounts call returns. A verified
	// read of that many takes a third of the gas limit of a transaction.
	RegistrationPageLength = 2048
	// NativeDecimals is the number of decimal places of the native token, which pays for gas.
	NativeDecimals = 18
)

// FormatWei returns wei in whole native tokens, with the unit.
func FormatWei(wei *big.Int) string { return FormatDecimal(wei, NativeDecimals) + " native" }

// ListRegisteredAccounts returns the accounts from startIndex on. The last page is shorter than RegistrationPageLength.
// A contract below version 4 has none.
func (r *Reader) ListRegisteredAccounts(ctx context.Context, startIndex int) ([]common.Address, error) {
	return r.listAccounts(ctx, lendBinding.PackListRegisteredAccounts, lendBinding.UnpackListRegisteredAccounts, startIndex)
}

// ListCreditedAccounts is ListRegisteredAccounts for the accounts of the loan book. A contract below SingleKeySafeVersion lists none.
func (r *Reader) ListCreditedAccounts(ctx context.Context, startIndex int) ([]common.Address, error) {
	return r.listAccounts(ctx, lendBinding.PackListCreditedAccounts, lendBinding.UnpackListCreditedAccounts, startIndex)
}

func (r *Reader) listAccounts(
	ctx context.Context, pack func(startIndex, maxCount *big.Int) []byte, unpack func([]byte) ([]common.Address, error), startIndex int,
) ([]common.Address, error) {
	return readAddedView(ctx, r, pack(big.NewInt(int64(startIndex)), big.NewInt(RegistrationPageLength)), func(output []byte) ([]common.Address, error) {
		accounts, err := unpack(output)
		if len(accounts) > RegistrationPageLength {
			return nil, errOversizedPage
		}
		return accounts, err
	}, nil)
}

// ListAllRegisteredAccounts reads every page of ListRegisteredAccounts.
func (r *Reader) ListAllRegisteredAccounts(ctx context.Context) (accounts []common.Address, _ error) {
	for {
		page, err := r.ListRegisteredAccounts(ctx, len(accounts))
		if accounts = append(accounts, page...); err != nil || len(page) < RegistrationPageLength {
			return accounts, err
		}
	}
}

// GetGasGrants returns the terms and the remaining budget of the gas grants.
func (r *Reader) GetGasGrants(ctx context.Context) (contracts.GasGrantsView, error) {
	if err := r.CheckVersion4(ctx); err != nil {
		return contracts.GasGrantsView{}, err
	}
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetGasGrants(), lendBinding.UnpackGetGasGrants)
}

// RegisterAccounts makes the custodian claim the deposits of accounts.
func (c *Client) RegisterAccounts(ctx context.Context, accounts []common.Address) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackRegisterAccounts(accounts))
}

// ClaimFirstDeposit credits outpoint unless account already has it, registers account, and has the contract send it a gas grant.
// It first simulates the call without the nonce lock, so that refused calls delay no other one.
func (c *Client) ClaimFirstDeposit(ctx context.Context, account common.Address, keyVersion uint8, outpoint wire.OutPoint) (*types.Receipt, error) {
	if err := c.CheckVersion4(ctx); err != nil {
		return nil, err
	}
	input := lendBinding.PackClaimFirstDeposit(account, keyVersion, bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index)
	if err := c.simulateCall(ctx, Call{To: &c.Deployment.Lend, Data: input}); err != nil {
		return nil, err
	}
	return c.sendToLend(ctx, input)
}

// ConfigureGasGrants replaces the terms of the gas grants, and adds addedWei to their budget. Terms that relax a limit wait for the timelock.
func (c *Client) ConfigureGasGrants(ctx context.Context, terms contracts.GasGrantTerms, addedWei *big.Int) (*types.Receipt, error) {
	if err := c.CheckVersion4(ctx); err != nil {
		return nil, err
	}
	return c.sendOrSchedule(ctx, lendBinding.PackUpdateGasGrantTerms(terms), addedWei)
}

// UpdateGasGrants is ConfigureGasGrants with the result of edit for the current terms, which it reads from a verified
// receipt. From SingleKeySafeVersion on, the contract refuses the call if they have changed since.
func (c *Client) UpdateGasGrants(ctx context.Context, edit func(*contracts.GasGrantTerms), addedWei *big.Int) (*types.Receipt, error) {
	version, versionErr := c.NewVerifiedReader().GetVersion(ctx)
	grants, grantsErr := c.NewVerifiedReader().GetGasGrants(ctx)
	if err := errors.Join(versionErr, grantsErr); err != nil {
		return nil, err
	}
	expectedHash := crypto.Keccak256Hash(lendBinding.PackUpdateGasGrantTerms(grants.Terms)[selectorBytes:])
	edit(&grants.Terms)
	if version < SingleKeySafeVersion {
		return c.ConfigureGasGrants(ctx, grants.Terms, addedWei)
	}
	return c.sendOrSchedule(ctx, lendBinding.PackReplaceGasGrantTerms(expectedHash, grants.Terms), addedWei)
}

// WithdrawGasBudget returns wei of the budget of the gas grants to the caller. It waits for the timelock.
func (c *Client) WithdrawGasBudget(ctx context.Context, wei *big.Int) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackWithdrawGasBudget(c.getCaller(), wei))
}
