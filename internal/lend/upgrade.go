package lend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// UpgradeContract deploys the implementation that is compiled into this program, and points the
// proxy at it. It then lists knownAccounts in the contract. From version 1 it also lists the accounts in
// the nodes' events, and needs knownAccounts if those are pruned. It needs RoleUpgrader, and can be repeated.
// The caller runs CheckUpgradable first.
func (c *Client) UpgradeContract(ctx context.Context, knownAccounts ...common.Address) (*types.Receipt, error) {
	book := NewBook(knownAccounts)
	if _, err := book.ListPositions(ctx, c.Reader, 0); err != nil {
		return nil, err
	}
	if !book.IsComplete() && len(knownAccounts) == 0 {
		return nil, ErrAccountsPruned
	}
	receipt, err := c.sender.sendCall(ctx, Call{Data: common.FromHex(contracts.DolmenLendMetaData.Bin)})
	if err != nil {
		return nil, fmt.Errorf("deploy the implementation: %w", err)
	}
	if receipt, err = c.sendToLend(ctx, lendBinding.PackUpgradeToAndCall(receipt.ContractAddress, nil)); err != nil {
		return nil, err
	}
	if err := c.completeUpgrade(ctx, receipt, knownAccounts); err != nil {
		return nil, fmt.Errorf("the upgrade is incomplete, and must be repeated: %w", err)
	}
	return receipt, nil
}

// completeUpgrade lists, after version 1, the union of the nodes' accounts, so that none can omit one. A single node
// must prove its list up to the block of receipt, which replaced the code.
func (c *Client) completeUpgrade(ctx context.Context, receipt *types.Receipt, knownAccounts []common.Address) error {
	var lists [][]common.Address
	err := c.NewVerifiedReader().CheckCurrentVersion(ctx)
	if errors.Is(err, ErrUpgradeRequired) && toGroup(c.node).countToleratedLiars() == 0 {
		lists = make([][]common.Address, 1)
		lists[0], err = c.proveCreditedAccounts(ctx, receipt, len(knownAccounts) > 0)
	} else if errors.Is(err, ErrUpgradeRequired) {
		lists, err = CollectCurrentAnswers(ctx, c, func(ctx context.Context, r *Reader) ([]common.Address, error) {
			return r.listCreditedAccounts(ctx, len(knownAccounts) > 0)
		})
	}
	if err != nil {
		return err
	}
	for accounts := range slices.Chunk(NewBook(slices.Concat(knownAccounts, slices.Concat(lists...))).accounts, accountBatchLength) {
		if _, err := c.sendToLend(ctx, lendBinding.PackAddAccounts(accounts)); err != nil {
			return err
		}
	}
	if _, err := c.sendToLend(ctx, lendBinding.PackCompleteUpgrade()); err != nil {
		return err
	}
	return c.searchPayments(ctx, bitcoin.OutputID{})
}

// listCreditedAccounts returns the accounts in the node's events. It fails unless a verified receipt credits each.
func (r *Reader) listCreditedAccounts(ctx context.Context, mayBePruned bool) ([]common.Address, error) {
	book := NewBook(nil)
	book.creditByAccount = make(map[common.Address]common.Hash)
	if err := book.scanEvents(ctx, r); err != nil {
		return nil, err
	}
	if !book.IsComplete() && !mayBePruned {
		return nil, ErrAccountsPruned
	}
	for account, hash := range book.creditByAccount {
		receipt, err := r.node.GetVerifiedReceipt(ctx, hash)
		if err != nil {
			return nil, fmt.Errorf("verify the credit of %s: %w", account, err)
		}
		if !slices.ContainsFunc(receipt.Logs, func(log *types.Log) bool {
			event, err := lendBinding.UnpackDepositCreditedEvent(log)
			return err == nil && log.Address == r.Deployment.Lend && event.Account == account
		}) {
			return nil, fmt.Errorf("transaction %s did not credit %s", hash, account)
		}
	}
	return book.accounts, nil
}
