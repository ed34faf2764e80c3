package lend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// UpgradeContract deploys the implementation that is compiled into this program, and points the proxy at it. If its
// account has already scheduled an upgrade, it sends that one instead. It then lists knownAccounts in the contract.
// From version 1 it also lists the accounts in the nodes' events, and needs knownAccounts if those are pruned.
// It needs RoleUpgrader, and can be repeated. The caller runs CheckUpgradable first.
// If its account owns the token, it gives that to the contract. See CheckTokenOwner for any other owner.
func (c *Client) UpgradeContract(ctx context.Context, knownAccounts ...common.Address) (*types.Receipt, error) {
	if c.Proposal != nil && errors.Is(c.CheckCurrentVersion(ctx), ErrUpgradeRequired) {
		return nil, errors.New("the upgrade from version 1 takes several dependent transactions, so it needs the key of an upgrader")
	}
	book := NewBook(knownAccounts)
	if _, err := book.ListPositions(ctx, c.Reader, 0); err != nil {
		return nil, err
	}
	if !book.IsComplete() && len(knownAccounts) == 0 {
		return nil, ErrAccountsPruned
	}
	issuer, err := c.NewVerifiedReader().findTokenIssuer(ctx)
	if err != nil {
		return nil, err
	}
	input, err := c.prepareUpgrade(ctx)
	if err != nil {
		return nil, err
	}
	receipt, err := c.sendToLend(ctx, input)
	if err != nil {
		return nil, err
	}
	if err = c.completeUpgrade(ctx, receipt, knownAccounts); err == nil && issuer == c.getCaller() {
		_, err = c.TransferTokenOwnership(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the upgrade is incomplete, and must be repeated: %w", err)
	}
	return receipt, nil
}

// prepareUpgrade returns the input of the upgrade that the account of c has scheduled, or else deploys the implementation.
func (c *Client) prepareUpgrade(ctx context.Context) ([]byte, error) {
	if scheduled, err := c.listScheduledAddresses(ctx, "upgradeToAndCall", packUpgrade); err != nil {
		return nil, err
	} else if len(scheduled) > 0 {
		return packUpgrade(scheduled[0]), nil
	}
	implementation, err := createModules(implementationCodes, c.node.Verifier().ConfirmationDepth(), func(call Call) (common.Address, error) {
		receipt, err := c.sender.sendCall(ctx, call)
		if err != nil {
			return common.Address{}, fmt.Errorf("deploy the implementation: %w", err)
		}
		return receipt.ContractAddress, nil
	})
	return packUpgrade(implementation), err
}

func packUpgrade(implementation common.Address) []byte {
	return lendBinding.PackUpgradeToAndCall(implementation, lendBinding.PackInitializeVersion5())
}

// completeUpgrade lists, after version 1, the union of the nodes' accounts, so that none can omit one. A single node
// must prove its list up to the block of receipt, which replaced the code.
func (c *Client) completeUpgrade(ctx context.Context, receipt *types.Receipt, knownAccounts []common.Address) error {
	var lists [][]common.Address
	err := c.NewVerifiedReader().CheckCurrentVersion(ctx)
	isVersion1 := errors.Is(err, ErrUpgradeRequired)
	if isVersion1 && toGroup(c.node).countToleratedLiars() == 0 {
		lists = make([][]common.Address, 1)
		lists[0], err = c.proveCreditedAccounts(ctx, receipt, len(knownAccounts) > 0)
	} else if isVersion1 {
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
	if isVersion1 {
		_, err = c.sendToLend(ctx, lendBinding.PackCompleteUpgrade())
	}
	return err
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
