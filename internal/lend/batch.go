package lend

import (
	"context"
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

// ApproveBudget sets the allowance of the contract, which then refuses a seizure that would exceed budget.
func (c *Client) ApproveBudget(ctx context.Context, budget *big.Int) error {
	return c.setAllowance(ctx, c.Deployment.Lend, budget)
}

// LiquidateBatches sends one transaction for each of batches, all at once, and returns their receipts. They execute in order.
// A failed receipt means that its batch ran out of gas; otherwise see ListBatchRefusals. ApproveBudget must precede it.
func (c *Client) LiquidateBatches(ctx context.Context, batches [][]contracts.Seizure, payeeScript []byte) ([]*types.Receipt, error) {
	if err := c.CheckVersion4(ctx); err != nil {
		return nil, err
	}
	var calls []Call
	for _, batch := range batches {
		calls = append(calls, Call{To: &c.Deployment.Lend, Data: lendBinding.PackLiquidateDeposits(batch, payeeScript)})
	}
	return c.sender.sendCallsConcurrently(ctx, calls)
}

// CheckLiquidationsResumed returns the error with which the contract would refuse every liquidation. It sends no transaction.
func (r *Reader) CheckLiquidationsResumed(ctx context.Context) error {
	// These checks precede the lookup of the deposit.
	_, err := r.node.CallContract(ctx, ethereum.CallMsg{To: &r.Deployment.Lend, Data: lendBinding.PackLiquidate(common.Hash{}, common.Big0, nil)}, nil)
	if err = convertRevert(err); IsRevert(err, "EnforcedPause", "StalePrice", "DisputedPrice", "StalePin", "PinCatchingUp", "LiquidationGracePeriod") {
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
