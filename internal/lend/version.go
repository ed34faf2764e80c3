package lend

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// ContractVersion is the version of the contract that is compiled into this program. Release 0.1.0 deployed version 1.
	ContractVersion = 5
	// SingleKeySafeVersion put minting behind the timelock, and added disputed prices and the median fee rate.
	SingleKeySafeVersion = 5
	// FixedPaymentVersion added one txid for each payout, quorums of keys, the timelock and the median price.
	FixedPaymentVersion = 4
	// accountListVersion added the list of accounts, key rotation and the bound on a price change.
	accountListVersion = 2
	// replaceParametersVersion added replaceParameters and releaseSmallOutput.
	replaceParametersVersion = 3
	// accountBatchLength is the number of accounts that one transaction of an upgrade lists, for about 6 million gas.
	accountBatchLength = 128
)

var (
	// ErrContractOutdated means that the deployed contract is older than ContractVersion.
	ErrContractOutdated = errors.New("the contract is outdated")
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

// readAddedView reads a view that cannot revert. It returns fallback for a version that lacks the view.
// A verified reader needs a receipt for that too.
func readAddedView[Result any](ctx context.Context, r *Reader, input []byte, unpack func([]byte) (Result, error), fallback Result) (Result, error) {
	result, err := readContract(ctx, r.node, r.Deployment.Lend, input, unpack)
	if r.isViewMissing(err) {
		return fallback, nil
	}
	return result, err
}

// isViewMissing reports whether err, from a read of r, means that the contract lacks the view.
func (r *Reader) isViewMissing(err error) bool {
	_, isVerified := r.node.(recordingNode)
	return IsVerifiedRevert(err, "") || (!isVerified && IsRevert(err, ""))
}

// CheckCurrentVersion returns ErrUpgradeRequired if the contract has version 1.
func (r *Reader) CheckCurrentVersion(ctx context.Context) error {
	return r.checkDeployedVersion(ctx, func(version uint8) error {
		if version < accountListVersion {
			return ErrUpgradeRequired
		}
		return nil
	})
}

func (c *Client) sendToCurrentVersion(ctx context.Context, input []byte) (*types.Receipt, error) {
	if err := c.CheckCurrentVersion(ctx); err != nil {
		return nil, err
	}
	return c.sendToLend(ctx, input)
}

// CheckVersion4 returns an error that wraps ErrContractOutdated if the contract is below FixedPaymentVersion.
func (r *Reader) CheckVersion4(ctx context.Context) error {
	return r.checkMinVersion(ctx, FixedPaymentVersion)
}

func (r *Reader) checkMinVersion(ctx context.Context, minVersion uint8) error {
	return r.checkDeployedVersion(ctx, func(version uint8) error {
		if version < minVersion {
			return fmt.Errorf("%w: it has version %d, which cannot do this: run `pinchain lend upgrade`", ErrContractOutdated, version)
		}
		return nil
	})
}

func (c *Client) sendToVersion4(ctx context.Context, input []byte) (*types.Receipt, error) {
	return c.sendToVersion(ctx, FixedPaymentVersion, input)
}

func (c *Client) sendToVersion(ctx context.Context, minVersion uint8, input []byte) (*types.Receipt, error) {
	if err := c.checkMinVersion(ctx, minVersion); err != nil {
		return nil, err
	}
	return c.sendToLend(ctx, input)
}

// CheckVersion returns an error that wraps ErrContractOutdated if version is below ContractVersion.
func CheckVersion(version uint8) error {
	if version >= ContractVersion {
		return nil
	}
	return fmt.Errorf("%w: it has version %d, and lacks the fixes of version %d until its operator runs `pinchain lend upgrade`", ErrContractOutdated, version, ContractVersion)
}

// CheckProgramVersion is CheckVersion for the deployed contract. One node's report of an old version is checked with the others.
func (r *Reader) CheckProgramVersion(ctx context.Context) error {
	return r.checkDeployedVersion(ctx, CheckVersion)
}

func (r *Reader) checkDeployedVersion(ctx context.Context, check func(version uint8) error) error {
	deployment := r.Deployment
	_, err := QueryAnyNode(ctx, r.node, func(ctx context.Context, node Node) (uint8, error) {
		version, err := NewReader(node, deployment).GetVersion(ctx)
		if err == nil {
			err = check(version)
		}
		return version, err
	})
	return err
}
