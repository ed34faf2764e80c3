package lend

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
)

// MaxAuditAccounts is the most accounts whose audit always fits the gas limit of one transaction:
// even if every position is full and every deposit changes state. Unconfirmed migrations cost more.
const MaxAuditAccounts = 64

// Client sends the operations of one account. It is safe for concurrent use.
//
// Each operation returns the verified receipt of a successful transaction. If the contract refuses
// it, the error wraps a *RevertError, and normally no transaction was sent. An operation retries a
// submission until ctx ends, so ctx should have a deadline.
//
// An operation that must wait for the timelock is only scheduled by its first call: see FindScheduledOperation.
type Client struct {
	*Reader
	// Proposal is normally nil. Otherwise operations append their calls to it, and return no receipt.
	Proposal *Proposal
	sender   *sender
}

// NewClient returns a Client that signs with key.
func NewClient(node Node, deployment Deployment, key *ecdsa.PrivateKey) *Client {
	return &Client{Reader: NewReader(node, deployment), sender: newSender(node, key)}
}

// Address returns the account that c signs for.
func (c *Client) Address() common.Address {
	return c.sender.address
}

// ClaimDeposit credits outpoint, which pays the deposit address of account for keyVersion.
func (c *Client) ClaimDeposit(ctx context.Context, account common.Address, keyVersion uint8, outpoint wire.OutPoint) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackClaimDeposit(account, keyVersion, bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index))
}

// ReinstateDeposit returns an evicted deposit to its position.
func (c *Client) ReinstateDeposit(ctx context.Context, id bitcoin.OutputID) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackReinstateDeposit(id))
}

// Borrow takes a loan of amount.
func (c *Client) Borrow(ctx context.Context, amount *big.Int) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackBorrow(amount))
}

// Repay repays the debt of account, up to maxAmount.
func (c *Client) Repay(ctx context.Context, account common.Address, maxAmount *big.Int) (*types.Receipt, error) {
	return c.sendWithAllowance(ctx, maxAmount, lendBinding.PackRepay(account, maxAmount))
}

// AddInterestMargin returns debt plus 0.01%, a limit for repaying all of it. The margin covers
// 8 minutes of interest at the highest rate that the contract can store.
func AddInterestMargin(debt *big.Int) *big.Int {
	limit := new(big.Int).Div(debt, big.NewInt(10_000))
	return limit.Add(limit, debt).Add(limit, common.Big1)
}

// CheckCollateral rechecks the position of account, and records impairments and restorations.
func (c *Client) CheckCollateral(ctx context.Context, account common.Address) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackCheckCollateral(account))
}

// AuditPositions is CheckCollateral for several accounts in one transaction. See MaxAuditAccounts.
func (c *Client) AuditPositions(ctx context.Context, accounts []common.Address) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackAuditPositions(accounts))
}

// AuditInBatches is AuditPositions in as many transactions as the gas limit requires. It calls report with each receipt.
func (c *Client) AuditInBatches(ctx context.Context, accounts []common.Address, report func(*types.Receipt)) error {
	receipt, err := c.AuditPositions(ctx, accounts)
	if firstCount := len(accounts) / 2; firstCount > 0 && isOutOfGas(err) {
		if err := c.AuditInBatches(ctx, accounts[:firstCount], report); err != nil {
			return err
		}
		return c.AuditInBatches(ctx, accounts[firstCount:], report)
	}
	if err == nil {
		report(receipt)
	}
	return err
}

// ReleaseSmallOutput irrevocably orders the payout of an output that pays a deposit address of c, and cannot be
// claimed: it is too small, its key is retired, or the contract is paused. The contract refuses another one as an UnknownDeposit.
func (c *Client) ReleaseSmallOutput(ctx context.Context, keyVersion uint8, outpoint wire.OutPoint, payeeScript []byte) (*types.Receipt, error) {
	receipt, err := c.sendToLend(ctx, lendBinding.PackReleaseSmallOutput(keyVersion, bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index, payeeScript))
	if IsRevert(err, "") {
		return nil, fmt.Errorf("%w, and a contract below version %d cannot release an output below min-deposit: for that, run `pinchain lend upgrade`", newRevertError("UnknownDeposit", nil), replaceParametersVersion)
	}
	return receipt, err
}

// RequestRelease irrevocably orders the payout of a deposit to payeeScript.
func (c *Client) RequestRelease(ctx context.Context, id bitcoin.OutputID, payeeScript []byte) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackRequestRelease(id, payeeScript))
}

// Liquidate seizes a deposit for payeeScript, and repays at most maxRepayment of its owner's debt.
func (c *Client) Liquidate(ctx context.Context, id bitcoin.OutputID, maxRepayment *big.Int, payeeScript []byte) (*types.Receipt, error) {
	return c.sendWithAllowance(ctx, maxRepayment, lendBinding.PackLiquidate(id, maxRepayment, payeeScript))
}

// RefreshPayout records that a payout is paid or stolen. For one from before contract version 4, it records the
// external block that contains its output.
func (c *Client) RefreshPayout(ctx context.Context, id bitcoin.OutputID) (*types.Receipt, error) {
	return c.sendToLend(ctx, lendBinding.PackRefreshPayout(id))
}

// ProvePayout is RefreshPayout after the spent window. The transaction at transactionIndex of block, which the pinned
// chain has at height, is the payment, or created the output of a payout from before contract version 4.
func (c *Client) ProvePayout(ctx context.Context, id bitcoin.OutputID, height bitcoin.Height, block *btcutil.Block, transactionIndex uint32) (*types.Receipt, error) {
	var branch [][32]byte
	for _, sibling := range merkle.BuildBranch(block.Transactions(), transactionIndex) {
		branch = append(branch, bitcoin.ToDisplayOrder(sibling))
	}
	return c.sendToCurrentVersion(ctx, lendBinding.PackProvePayout(id, uint32(height), transactionIndex, branch))
}

// TransferTokens sends loan tokens to recipient.
func (c *Client) TransferTokens(ctx context.Context, recipient common.Address, amount *big.Int) (*types.Receipt, error) {
	return c.sendToToken(ctx, tokenBinding.PackTransfer(recipient, amount))
}

func (c *Client) sendToLend(ctx context.Context, input []byte) (*types.Receipt, error) {
	return c.sendOrSchedule(ctx, input, nil)
}

// sendOrSchedule schedules the call if the timelock delays it. It then sends none of valueWei, which may be nil.
func (c *Client) sendOrSchedule(ctx context.Context, input []byte, valueWei *big.Int) (*types.Receipt, error) {
	receipt, err := c.sendOrPropose(ctx, Call{To: &c.Deployment.Lend, Data: input, Value: valueWei})
	if IsRevert(err, "OperationNotScheduled") {
		return c.sendOrPropose(ctx, Call{To: &c.Deployment.Lend, Data: lendBinding.PackScheduleOperation(input)})
	}
	return receipt, err
}

func (c *Client) sendToToken(ctx context.Context, input []byte) (*types.Receipt, error) {
	return c.sendOrPropose(ctx, Call{To: &c.Deployment.Token, Data: input})
}

func (c *Client) sendWithAllowance(ctx context.Context, maxAmount *big.Int, input []byte) (*types.Receipt, error) {
	return c.sendToSpender(ctx, c.Deployment.Lend, maxAmount, input)
}

// sendToSpender approves maxAmount only if the allowance is what stops the operation, so an
// operation that the contract refuses leaves no approval.
func (c *Client) sendToSpender(ctx context.Context, spender common.Address, maxAmount *big.Int, input []byte) (*types.Receipt, error) {
	receipt, err := c.sendOrPropose(ctx, Call{To: &spender, Data: input})
	if !c.isAllowanceMissing(ctx, err, spender, maxAmount) {
		return receipt, err
	}
	if err := c.setAllowance(ctx, spender, maxAmount); err != nil {
		return nil, err
	}
	return c.sendOrPropose(ctx, Call{To: &spender, Data: input})
}
