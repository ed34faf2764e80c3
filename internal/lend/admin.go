package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// SetPrice needs RolePriceFeed. Version 1 bounds no change, so for it c applies the default bound to the last price.
// From version 5, the error PriceChangeTooLarge follows a successful transaction, which has made the price disputed.
func (c *Client) SetPrice(ctx context.Context, price *big.Int) (*types.Receipt, error) {
	versions, err := pollNodes(ctx, c.node, func(ctx context.Context, node Node) (uint8, error) {
		return NewReader(node, Deployment{Lend: c.Deployment.Lend}).GetVersion(ctx)
	})
	if err == nil && slices.Min(versions) < accountListVersion {
		err = c.checkPriceChange(ctx, price)
	}
	if IsRevert(err, "PriceChangeTooLarge") {
		// Only a later version can prove itself, because version 1 lacks the view.
		if version, readErr := c.NewVerifiedReader().GetVersion(ctx); readErr == nil && version >= accountListVersion {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	receipt, err := c.sendToLend(ctx, lendBinding.PackSetPrice(price))
	if err != nil || receipt == nil {
		return nil, err
	}
	for _, log := range receipt.Logs {
		if refusal, err := lendBinding.UnpackPriceRefusedEvent(log); err == nil {
			return nil, fmt.Errorf("%w; loans and liquidations are stopped until then, or until a price within the bound",
				newRevertError("PriceChangeTooLarge", argumentsByName{"price": refusal.Price, "referencePrice": refusal.ReferencePrice}))
		}
	}
	return receipt, nil
}

func (c *Client) checkPriceChange(ctx context.Context, price *big.Int) error {
	last, err := c.NewVerifiedReader().GetPrice(ctx)
	isTooLow := func(lower, higher *big.Int) bool {
		return higher.Sign() > 0 && new(big.Rat).SetFrac(lower, higher).Cmp(big.NewRat(10_000-DefaultMaxPriceChangeBps, 10_000)) < 0
	}
	if err == nil && (isTooLow(price, last.Price) || isTooLow(last.Price, price)) {
		return newRevertError("PriceChangeTooLarge", argumentsByName{"price": price, "referencePrice": last.Price})
	}
	return err
}

// ForcePrice is SetPrice without the bound on the change. It needs RoleAdmin, and ApproveForcedPrice by another account.
// Without a timelock and with a quorum of 1, RolePriceFeed replaces that approval.
// Versions 2 and 3 need only RoleAdmin, and version 1 only RolePriceFeed.
func (c *Client) ForcePrice(ctx context.Context, price *big.Int) (*types.Receipt, error) {
	receipt, err := c.sendToLend(ctx, lendBinding.PackForcePrice(price))
	if IsRevert(err, "") {
		return c.sendToLend(ctx, lendBinding.PackSetPrice(price))
	}
	return receipt, err
}

// SetMaxPriceChange needs RoleAdmin.
func (c *Client) SetMaxPriceChange(ctx context.Context, maxChangeBps uint16) (*types.Receipt, error) {
	return c.sendToCurrentVersion(ctx, lendBinding.PackSetMaxPriceChange(maxChangeBps))
}

// FundPool needs RoleTreasurer.
func (c *Client) FundPool(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	return c.sendWithAllowance(ctx, amount, lendBinding.PackFundPool(amount))
}

// WithdrawPool needs RoleTreasurer, and waits for the timelock.
func (c *Client) WithdrawPool(ctx context.Context, recipient common.Address, amount *big.Int) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackWithdrawPool(recipient, amount))
}

// Pause needs RolePauser.
func (c *Client) Pause(ctx context.Context) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackPause())
}

// Unpause needs RolePauser.
func (c *Client) Unpause(ctx context.Context) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackUnpause())
}

// SetParameters needs RoleAdmin.
func (c *Client) SetParameters(ctx context.Context, parameters contracts.RiskParameters) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackSetParameters(parameters))
}

// UpdateParameters applies edit to the parameters, which it reads from a verified receipt. It needs RoleAdmin.
// The contract refuses the result if they have changed since. Below version 3 it cannot, so the error
// then tells that the change of another admin was undone.
func (c *Client) UpdateParameters(ctx context.Context, edit func(*contracts.RiskParameters) error) (*types.Receipt, error) {
	encoding, readReceipt, err := c.sender.recordCall(ctx, c.Deployment.Lend, lendBinding.PackGetParameters())
	if err != nil {
		return nil, err
	}
	parameters, err := lendBinding.UnpackGetParameters(encoding)
	if err = errors.Join(err, edit(&parameters)); err != nil {
		return nil, err
	}
	receipt, err := c.sendToLend(ctx, lendBinding.PackReplaceParameters(crypto.Keccak256Hash(encoding), parameters))
	if !IsRevert(err, "") {
		return receipt, err
	}
	if version, readErr := c.NewVerifiedReader().GetVersion(ctx); readErr == nil && version >= replaceParametersVersion {
		return nil, err
	}
	if receipt, err = c.SetParameters(ctx, parameters); err != nil || receipt == nil {
		return nil, err
	}
	var conflict error
	err = c.visitLogs(ctx, readReceipt.BlockNumber.Uint64(), receipt.BlockNumber.Uint64(), func(log *types.Log) {
		if log.TxHash != receipt.TxHash {
			conflict = fmt.Errorf("transaction %s changed the parameters at the same time", log.TxHash)
		}
	}, contracts.DolmenLendParametersUpdatedEventName)
	if err = errors.Join(conflict, err); err != nil {
		return nil, fmt.Errorf("transaction %s is final, but may have undone another change (see `lend status`): %w", receipt.TxHash, err)
	}
	return receipt, nil
}

// AddCustodianKey needs RoleAdmin. The caller appends keys to the CustodianKeys of its Deployment.
func (c *Client) AddCustodianKey(ctx context.Context, keys KeySet) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackAddCustodianKey(keys.Encode()))
}

// SetKeyRetired stops or resumes the crediting of the addresses of keyVersion. It needs RoleAdmin.
func (c *Client) SetKeyRetired(ctx context.Context, keyVersion uint8, isRetired bool) (*types.Receipt, error) {
	return c.sendToCurrentVersion(ctx, lendBinding.PackSetKeyRetired(keyVersion, isRetired))
}

// MigrateDeposit orders the move of a deposit to the newest custodian key, for an external fee in
// satoshis, which includes the anchor. It needs RoleAdmin.
func (c *Client) MigrateDeposit(ctx context.Context, id bitcoin.OutputID, fee uint64) (*types.Receipt, error) {
	return c.sendToCurrentVersion(ctx, lendBinding.PackMigrateDeposit(id, new(big.Int).SetUint64(fee)))
}

// GrantRole needs RoleAdmin.
func (c *Client) GrantRole(ctx context.Context, role Role, account common.Address) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackGrantRole(role, account))
}

// ListRoles returns the roles of account.
func (r *Reader) ListRoles(ctx context.Context, account common.Address) (roles []Role, _ error) {
	for _, role := range Roles {
		hasRole, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackHasRole(role, account), lendBinding.UnpackHasRole)
		if err != nil {
			return nil, err
		}
		if hasRole {
			roles = append(roles, role)
		}
	}
	return roles, nil
}

// RevokeRole needs RoleAdmin. A guardian can confirm a revocation that an admin has scheduled.
func (c *Client) RevokeRole(ctx context.Context, role Role, account common.Address) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackRevokeRole(role, account))
}

// ApproveForcedPrice lets an admin call ForcePrice with price during the next hour. It needs RolePriceFeed.
func (c *Client) ApproveForcedPrice(ctx context.Context, price *big.Int) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackApproveForcedPrice(price))
}

// SetPriceQuorum sets the number of feeders whose reports a price needs. It needs RoleAdmin.
func (c *Client) SetPriceQuorum(ctx context.Context, quorum uint8) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackSetPriceQuorum(quorum))
}

// SetFeeRate reports the external fee of later payouts, in satoshis per virtual byte. It needs RolePriceFeed.
func (c *Client) SetFeeRate(ctx context.Context, feeRate uint16) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackSetFeeRate(feeRate))
}

// SetFeeRateBounds needs RoleAdmin.
func (c *Client) SetFeeRateBounds(ctx context.Context, bounds FeeRateBounds) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackSetFeeRateBounds(bounds.Min, bounds.Max))
}

// ReissuePayout gives a payment to an unpaid payout from before contract version 4. It needs RoleAdmin.
func (c *Client) ReissuePayout(ctx context.Context, id bitcoin.OutputID) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackReissuePayout(id))
}

// GetFeeRate returns the external fee of new payouts, in satoshis per virtual byte, and its bounds. It needs FixedPaymentVersion.
func (r *Reader) GetFeeRate(ctx context.Context) (uint16, FeeRateBounds, error) {
	result, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetFeeRate(), lendBinding.UnpackGetFeeRate)
	return result.FeeRate, FeeRateBounds{result.MinFeeRate, result.MaxFeeRate}, err
}

// GetPriceQuorum needs FixedPaymentVersion.
func (r *Reader) GetPriceQuorum(ctx context.Context) (uint8, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPriceQuorum(), lendBinding.UnpackGetPriceQuorum)
}

// GetFeeRateReport returns the last fee rate that feeder has reported, or 0, and its age in seconds. Below
// SingleKeySafeVersion each report applies and none expires, so the result is the contract's rate with an age of 0.
func (r *Reader) GetFeeRateReport(ctx context.Context, feeder common.Address) (contracts.GetFeeRateReportOutput, error) {
	report, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetFeeRateReport(feeder), lendBinding.UnpackGetFeeRateReport)
	if IsRevert(err, "") {
		report.FeeRate, _, err = r.GetFeeRate(ctx)
	}
	return report, err
}

// IsPriceDisputed reports whether the contract refuses all that needs a price, because the feeds contradict it.
func (r *Reader) IsPriceDisputed(ctx context.Context) (bool, error) {
	return readAddedView(ctx, r, lendBinding.PackIsPriceDisputed(), lendBinding.UnpackIsPriceDisputed, false)
}

// GetMinConfirmations returns the confirmations at the pin that a deposit needs.
func (r *Reader) GetMinConfirmations(ctx context.Context) (uint32, error) {
	count, err := readAddedView(ctx, r, lendBinding.PackGetMinConfirmations(), lendBinding.UnpackGetMinConfirmations, big.NewInt(MinConfirmations))
	if err != nil {
		return 0, err
	}
	return uint32(count.Uint64()), nil
}
