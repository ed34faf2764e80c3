package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// The operations of this file depend on the contract's state. They read it from verified receipts, so that no node decides
// what is signed or reported as done.

// failedClaimInterval bounds the rate of the transactions that a lying node can cause by estimating a refused claim.
const failedClaimInterval = 5 * time.Second

// ComputeFullRepayment returns a limit for repaying the whole debt of account.
func (c *Client) ComputeFullRepayment(ctx context.Context, account common.Address) (*big.Int, error) {
	position, err := c.NewVerifiedReader().GetPosition(ctx, account)
	if err != nil {
		return nil, err
	}
	return AddInterestMargin(position.Debt), nil
}

// ComputeOwnersRepayment is ComputeFullRepayment for the owner of the deposit at outpoint.
func (c *Client) ComputeOwnersRepayment(ctx context.Context, outpoint wire.OutPoint) (*big.Int, error) {
	deposit, err := c.NewVerifiedReader().GetDeposit(ctx, outpoint)
	if err != nil {
		return nil, err
	}
	return c.ComputeFullRepayment(ctx, deposit.Account)
}

// ReleaseOutput is RequestRelease for a credited output, and otherwise ReleaseSmallOutput. That tries each key version,
// so that no node selects one.
func (c *Client) ReleaseOutput(ctx context.Context, outpoint wire.OutPoint, payeeScript []byte) (receipt *types.Receipt, _ error) {
	deposit, creditErr := c.GetDeposit(ctx, outpoint)
	if creditErr == nil {
		receipt, creditErr = c.RequestRelease(ctx, deposit.OutputId, payeeScript)
	}
	if !IsRevert(creditErr, "UnknownDeposit") {
		return receipt, creditErr
	}
	for keyVersion := range slices.Backward(c.Deployment.CustodianKeys) {
		receipt, err := c.ReleaseSmallOutput(ctx, uint8(keyVersion), outpoint, payeeScript)
		if !IsRevert(err, "ScriptMismatch", "OutputNotFound") {
			return receipt, err
		}
	}
	return nil, creditErr
}

// ClaimWaiter claims an output once it has enough confirmations.
type ClaimWaiter struct {
	Client     *Client
	Account    common.Address
	KeyVersion uint8
	Outpoint   wire.OutPoint
	// Receipt stays nil if someone else, such as the custodian, credits Account first.
	Receipt *types.Receipt

	hasFailedTransaction bool
}

// PollProgress returns the reason for waiting further, or an empty text once a receipt shows the credit.
func (w *ClaimWaiter) PollProgress(ctx context.Context) (_ string, err error) {
	if w.hasFailedTransaction && !concurrency.Sleep(ctx, failedClaimInterval) {
		return "", fmt.Errorf("stopped waiting after a failed claim: %w", ctx.Err())
	}
	w.Receipt, err = w.Client.ClaimDeposit(ctx, w.Account, w.KeyVersion, w.Outpoint)
	_, w.hasFailedTransaction = errors.AsType[*FailedTransactionError](err)
	// err can join the refusals of several nodes, so the one that a receipt can prove comes first.
	if IsRevert(err, "AlreadyCredited") {
		if deposit, err := w.Client.NewVerifiedReader().GetDeposit(ctx, w.Outpoint); err == nil && deposit.Account == w.Account {
			return "", nil
		}
	}
	if IsRevert(err, "OutputNotFound") {
		return "the pin has not reached the output", nil
	}
	if revert := FindRevert(err, "InsufficientConfirmations"); revert != nil {
		return revert.Reason, nil
	}
	if IsRevert(err, "StalePin") {
		return "the pin is stale", nil
	}
	return "", err
}

// CheckSurplusesCredited returns an error if retiring the key version of scheme would strand the surplus of a liquidation.
func (c *Client) CheckSurplusesCredited(ctx context.Context, scheme DepositScheme) error {
	seizedIDs, err := c.NewVerifiedReader().ListUncreditedSurpluses(ctx, scheme)
	if err == nil && len(seizedIDs) > 0 {
		return fmt.Errorf("%d liquidations owe a surplus to key version %d that is not credited yet: "+
			"wait until each is paid and claimed, or released if it is below min-deposit, or give --force", len(seizedIDs), scheme.KeyVersion)
	}
	return err
}

// ListDepositsOfOlderKeys returns the deposits in positions that are not at the newest key version of c.Deployment.
func (c *Client) ListDepositsOfOlderKeys(ctx context.Context) (deposits []contracts.DepositView, err error) {
	err = c.NewVerifiedReader().VisitListedPositions(ctx, func(position Position) {
		for _, deposit := range position.Deposits {
			if int(deposit.KeyVersion) < len(c.Deployment.CustodianKeys)-1 {
				deposits = append(deposits, deposit)
			}
		}
	})
	return deposits, err
}

// FindCompletedRecord returns the contract's deployment if keys is all that c.Deployment lacks, as after an addition that was
// interrupted or that a Safe has sent. It returns nil if c.Deployment is current, and an error for any other difference.
func (c *Client) FindCompletedRecord(ctx context.Context, keys KeySet) (*Deployment, error) {
	recordErr := c.VerifyDeployment(ctx)
	if !errors.Is(recordErr, ErrRecordOutdated) {
		return nil, recordErr
	}
	deployment, err := c.NewVerifiedReader().FetchDeployment(ctx)
	if err != nil {
		return nil, err
	}
	expected := c.Deployment
	if expected.CustodianKeys = append(slices.Clone(expected.CustodianKeys), keys.Encode()); !reflect.DeepEqual(expected, deployment) {
		return nil, recordErr
	}
	return &deployment, nil
}

// BuildConfirmedDepositScript returns the script that a new deposit of account pays, unless a node knows a newer key version.
// Keys from the operator's record need no node's confirmation. Those that nodes supplied do.
func (r *Reader) BuildConfirmedDepositScript(ctx context.Context, account common.Address, isFromRecord bool) ([]byte, error) {
	if err := r.Deployment.ConfirmKeys(ctx, r.node); err != nil && (!isFromRecord || !errors.Is(err, ErrUnconfirmed)) {
		return nil, err
	}
	scheme, err := r.GetDepositScheme()
	if err != nil {
		return nil, err
	}
	return scheme.BuildOutputScript(account), nil
}
