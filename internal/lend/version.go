package lend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
)

const (
	// ContractVersion is the version of the contract that is compiled into this program. Release 0.1.0 deployed version 1.
	ContractVersion = 2
	// accountBatchLength is the number of accounts that one transaction of an upgrade lists, for about 6 million gas.
	accountBatchLength = 128
)

var (
	// ErrUpgradeRequired refuses an operation that the deployed contract does not have.
	ErrUpgradeRequired = errors.New("the contract has version 1 (release 0.1.0), which cannot do this: run `pinchain lend upgrade`")
	// ErrAccountsPruned means that a list of the accounts of version 1 may be incomplete.
	ErrAccountsPruned = errors.New("the contract has version 1, whose accounts are known only from events, and the node has pruned old events: " +
		"use a node that keeps all history, or give every account with --accounts")
)

// GetVersion returns the version of the deployed contract.
func (r *Reader) GetVersion(ctx context.Context) (uint8, error) {
	version, err := readAddedView(ctx, r, lendBinding.PackGetVersion(), lendBinding.UnpackGetVersion, 1)
	return max(version, 1), err
}

// readAddedView reads a view that cannot revert. It returns fallback for version 1, which lacks the view.
func readAddedView[Result any](ctx context.Context, r *Reader, input []byte, unpack func([]byte) (Result, error), fallback Result) (Result, error) {
	result, err := readContract(ctx, r.node, r.Deployment.Lend, input, unpack)
	if IsRevert(err, "") {
		return fallback, nil
	}
	return result, err
}

// CheckCurrentVersion returns ErrUpgradeRequired unless the contract has ContractVersion or a later one.
func (r *Reader) CheckCurrentVersion(ctx context.Context) error {
	version, err := r.GetVersion(ctx)
	if err == nil && version < ContractVersion {
		return ErrUpgradeRequired
	}
	return err
}

func (c *Client) sendToCurrentVersion(ctx context.Context, input []byte) (*types.Receipt, error) {
	if err := c.CheckCurrentVersion(ctx); err != nil {
		return nil, err
	}
	return c.sendToLend(ctx, input)
}

// UpgradeContract deploys the implementation that is compiled into this program, and points the
// proxy at it. From version 1 it then lists the credited accounts in the contract: those in the
// node's events, and knownAccounts, which a pruned node requires. It needs RoleUpgrader, and can be
// repeated after a failure.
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
	if err = c.CheckCurrentVersion(ctx); errors.Is(err, ErrUpgradeRequired) {
		err = c.completeUpgrade(ctx, book)
	}
	if err != nil {
		return nil, fmt.Errorf("the upgrade is incomplete, and must be repeated: %w", err)
	}
	return receipt, nil
}

func (c *Client) completeUpgrade(ctx context.Context, book *Book) error {
	if err := book.scanEvents(ctx, c.Reader); err != nil {
		return err
	}
	for accounts := range slices.Chunk(book.accounts, accountBatchLength) {
		if _, err := c.sendToLend(ctx, lendBinding.PackAddAccounts(accounts)); err != nil {
			return err
		}
	}
	_, err := c.sendToLend(ctx, lendBinding.PackCompleteUpgrade())
	return err
}
