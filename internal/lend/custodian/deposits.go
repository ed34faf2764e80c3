package custodian

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/external"
)

// rescanBlocks is the number of external blocks that are scanned again when the registered accounts change.
const rescanBlocks = 144

// owner identifies a deposit address.
type owner struct {
	Account    common.Address
	KeyVersion uint8
}

// registry is the parsed file of registered accounts.
type registry struct {
	file          os.FileInfo
	ownerByScript map[string]owner
}

// deposit is an output that pays the deposit address of a registered account.
type deposit struct {
	Outpoint wire.OutPoint
	Owner    owner
	Height   external.Height

	// refusingNodes holds the RPC URLs that reported a permanent refusal of the claim.
	refusingNodes []string
}

// reloadAccounts reads AccountsPath if the file has changed. On failure the previous accounts stay.
func (c *custodian) reloadAccounts() error {
	if c.AccountsPath == "" {
		return nil
	}
	file, err := os.Stat(c.AccountsPath)
	if last := c.registry.file; err != nil || (last != nil && file.ModTime().Equal(last.ModTime()) && file.Size() == last.Size()) {
		return err
	}
	accounts, err := lend.LoadAccounts(c.AccountsPath)
	if err != nil {
		return err
	}
	for _, progress := range c.progressByURL {
		progress.book.AddAccounts(accounts...)
	}
	ownerByScript := make(map[string]owner)
	var content []byte
	for _, account := range accounts {
		content = append(content, account[:]...)
		for _, scheme := range c.schemes {
			ownerByScript[string(scheme.BuildOutputScript(account))] = owner{account, scheme.KeyVersion}
		}
	}
	c.registry = registry{file, ownerByScript}
	if hash := crypto.Keccak256Hash(content); hash != c.state.AccountsHash {
		c.state.AccountsHash = hash
		c.state.Cursor.Height -= min(c.state.Cursor.Height, rescanBlocks)
	}
	return nil
}

func (c *custodian) recordDeposits(height external.Height, transaction *btcutil.Tx) {
	for vout, output := range transaction.MsgTx().TxOut {
		if owner, isRegistered := c.registry.ownerByScript[string(output.PkScript)]; isRegistered {
			outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}
			c.state.Deposits = append(c.state.Deposits, &deposit{Outpoint: outpoint, Owner: owner, Height: height})
		}
	}
}

// claimDeposits tries each deposit that a current pin makes deep enough, and returns the last failure.
func (c *custodian) claimDeposits(ctx context.Context, s session) (lastErr error) {
	minConfirmations := external.Height(lend.MinConfirmations + c.Network.External.PinLag)
	c.state.Deposits = slices.DeleteFunc(c.state.Deposits, func(d *deposit) bool {
		if d.Height+minConfirmations-1 > c.state.Cursor.Height || ctx.Err() != nil || lend.IsRevert(lastErr, "EnforcedPause", "StalePin") {
			return false
		}
		isDone, err := c.claimDeposit(ctx, s, d)
		if err != nil {
			lastErr = fmt.Errorf("claim %s: %w", d.Outpoint, err)
		}
		return isDone
	})
	return lastErr
}

// claimDeposit reports whether d needs no further attempt. A refusal is unverified, so it takes
// that of every node.
func (c *custodian) claimDeposit(ctx context.Context, s session, d *deposit) (isDone bool, err error) {
	if slices.Contains(d.refusingNodes, s.url) {
		return false, nil
	}
	receipt, err := s.lend.ClaimDeposit(ctx, d.Owner.Account, d.Owner.KeyVersion, d.Outpoint)
	switch {
	case err == nil:
		c.Logger.Info("claimed a deposit", "output", d.Outpoint, "account", d.Owner.Account, "transaction", receipt.TxHash)
		return true, nil
	case lend.IsRevert(err, "OutputNotFound", "InsufficientConfirmations"):
		return false, nil
	case !lend.IsRevert(err, "AlreadyCredited", "OutputSpent", "DepositTooSmall", "PositionFull", "KeyRetired", "ZeroAccount"):
		return false, err
	}
	d.refusingNodes = append(d.refusingNodes, s.url)
	isDone = len(d.refusingNodes) == len(c.RPCURLs)
	if isDone && !lend.IsRevert(err, "AlreadyCredited") {
		c.Logger.Info("left a deposit unclaimed", "output", d.Outpoint, "account", d.Owner.Account, "reason", err)
	}
	return isDone, nil
}
