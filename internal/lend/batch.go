package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
)

// ClaimDeposits is ClaimDeposit for each of claims, in one transaction. See ListBatchRefusals.
func (c *Client) ClaimDeposits(ctx context.Context, claims []contracts.DepositClaim) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackClaimDeposits(claims))
}

// LiquidateDeposits is Liquidate for each of seizures, in one transaction. It first sets the allowance to budget, so the
// contract refuses an item that would exceed that. See ListBatchRefusals.
func (c *Client) LiquidateDeposits(ctx context.Context, seizures []contracts.Seizure, budget *big.Int, payeeScript []byte) (*types.Receipt, error) {
	if _, err := c.sendToToken(ctx, tokenBinding.PackApprove(c.Deployment.Lend, budget)); err != nil {
		return nil, fmt.Errorf("approve %s: %w", FormatAmount(budget), err)
	}
	return c.sendToVersion4(ctx, lendBinding.PackLiquidateDeposits(seizures, payeeScript))
}

// CheckLiquidationsResumed returns the error with which the contract would refuse every liquidation. It sends no transaction.
func (r *Reader) CheckLiquidationsResumed(ctx context.Context) error {
	// These checks precede the lookup of the deposit.
	_, err := r.node.CallContract(ctx, ethereum.CallMsg{To: &r.Deployment.Lend, Data: lendBinding.PackLiquidate(common.Hash{}, common.Big0, nil)}, nil)
	if err = convertRevert(err); IsRevert(err, "EnforcedPause", "StalePrice", "StalePin", "PinCatchingUp", "LiquidationGracePeriod") {
		return err
	}
	return nil
}

// ListBatchRefusals returns the error of each refused item of a batch, by its index. The other items succeeded.
func (r *Reader) ListBatchRefusals(receipt *types.Receipt) map[int]*RevertError {
	refusals := make(map[int]*RevertError)
	for _, log := range receipt.Logs {
		if event, err := lendBinding.UnpackBatchItemRefusedEvent(log); err == nil && log.Address == r.Deployment.Lend {
			refusals[int(event.Index.Int64())] = DecodeRevert(event.RevertData)
		}
	}
	return refusals
}
