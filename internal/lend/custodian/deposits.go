package custodian

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// claimTimePerRound bounds the time by which a backlog of claims delays the next payments.
	claimTimePerRound = 10 * time.Second
	// claimBatchLength claims fit one transaction even if each enters a full position.
	claimBatchLength = 32
)

// deposit is an output that pays the deposit address of a registered account.
type deposit struct {
	Outpoint wire.OutPoint
	Owner    owner
	Height   bitcoin.Height

	// refusingNodes holds the RPC URLs that reported a permanent refusal of the claim.
	refusingNodes []string
	// attemptRounds holds the round of the last attempt at each RPC URL.
	attemptRounds map[string]int
}

// depositOutput holds the external heights of an output and of its spend, which is 0 while it is unspent.
type depositOutput struct {
	Height, SpentHeight bitcoin.Height
	// IsOnlyWatched means that no claim was queued, because the account was not registered.
	IsOnlyWatched bool
}

// recordDeposits watches the outputs of transaction that pay a known account and that isSelected selects. It queues the claims
// of those whose account is registered.
func (c *custodian) recordDeposits(height bitcoin.Height, transaction *btcutil.Tx, isSelected func(wire.OutPoint, owner) bool) {
	for vout, output := range transaction.MsgTx().TxOut {
		owner, isKnown := c.registry.ownerByScript[string(output.PkScript)]
		if !isKnown {
			continue
		}
		switch outpoint := (wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}); {
		case !isSelected(outpoint, owner):
		case c.state.IsWatched[owner.Account]:
			c.queueClaim(&deposit{Outpoint: outpoint, Owner: owner, Height: height})
		case !c.wasClaimQueued(outpoint):
			c.state.DepositOutputs[outpoint] = depositOutput{height, c.state.DepositOutputs[outpoint].SpentHeight, true}
		}
	}
}

func (c *custodian) wasClaimQueued(outpoint wire.OutPoint) bool {
	output, isKnown := c.state.DepositOutputs[outpoint]
	return isKnown && !output.IsOnlyWatched
}

// recordSurplus queues the claim of what a mined payment returns to account, which need not be registered.
func (c *custodian) recordSurplus(height bitcoin.Height, payment *wire.MsgTx, account common.Address) {
	for _, scheme := range c.schemes {
		script := scheme.BuildOutputScript(account)
		for vout, output := range payment.TxOut {
			outpoint := wire.OutPoint{Hash: payment.TxHash(), Index: uint32(vout)}
			if !c.wasClaimQueued(outpoint) && bytes.Equal(output.PkScript, script) {
				c.queueClaim(&deposit{Outpoint: outpoint, Owner: owner{account, scheme.KeyVersion}, Height: height})
			}
		}
	}
}

func (c *custodian) queueClaim(d *deposit) {
	c.state.DepositOutputs[d.Outpoint] = depositOutput{Height: d.Height, SpentHeight: c.state.DepositOutputs[d.Outpoint].SpentHeight}
	if c.depositByOutpoint[d.Outpoint] == nil {
		c.state.Deposits, c.depositByOutpoint[d.Outpoint] = append(c.state.Deposits, d), d
	}
}

func selectAllOutputs(wire.OutPoint, owner) bool { return true }

// compactDeposits removes from the state the deposits that have left depositByOutpoint.
func (c *custodian) compactDeposits() {
	c.state.Deposits = slices.DeleteFunc(c.state.Deposits, func(d *deposit) bool { return c.depositByOutpoint[d.Outpoint] != d })
}

// listDueDeposits returns the deposits that are deep enough, and that the node has not refused. Those without an attempt
// come first, and among them the recent ones, so neither retries nor a scan of old blocks delay a new deposit.
func (c *custodian) listDueDeposits(s session) []*deposit {
	var recent, old []*deposit
	minConfirmations := bitcoin.Height(lend.MinConfirmations)
	if read := c.status.contract; read != nil {
		// The genesis bounds what a node can report.
		minConfirmations = max(minConfirmations, bitcoin.Height(min(read.minConfirmations, c.Network.External.ConfirmationDepth)))
	}
	for _, d := range c.state.Deposits {
		switch claimHeight := d.Height + minConfirmations - 1; {
		case claimHeight+bitcoin.Height(c.Network.External.PinLag) > c.state.Cursor.Height || slices.Contains(d.refusingNodes, s.url):
		case d.Height+rescanBlocks > c.state.Cursor.Height:
			recent = append(recent, d)
		default:
			old = append(old, d)
		}
	}
	return slices.SortedStableFunc(slices.Values(append(recent, old...)), func(a, b *deposit) int {
		return cmp.Compare(a.attemptRounds[s.url], b.attemptRounds[s.url])
	})
}

// claimDeposits tries the due deposits for claimTimePerRound, and returns the last failure. A refused item of a batch costs gas,
// but a single claim's estimate does not. So a batch follows only a success, and its refused items are tried alone.
func (c *custodian) claimDeposits(ctx context.Context, s session) (lastErr error) {
	defer c.compactDeposits()
	due, startTime := c.listDueDeposits(s), time.Now()
	batchEnd, hasSucceeded := 0, false
	for index, d := range due {
		if ctx.Err() != nil || time.Since(startTime) > claimTimePerRound || lend.IsRevert(lastErr, "EnforcedPause", "StalePin") ||
			errors.Is(lastErr, lend.ErrContractOutdated) {
			break
		}
		if hasSucceeded && index >= batchEnd && index+1 < len(due) {
			batchEnd = min(index+claimBatchLength, len(due))
			hasSucceeded = c.claimBatch(ctx, s, due[index:batchEnd])
		}
		if c.depositByOutpoint[d.Outpoint] != d {
			continue
		}
		if d.attemptRounds == nil {
			d.attemptRounds = make(map[string]int)
		}
		d.attemptRounds[s.url] = c.roundCount
		var err error
		if hasSucceeded, err = c.claimDeposit(ctx, s, d); err != nil {
			lastErr = fmt.Errorf("claim %s: %w", d.Outpoint, err)
		}
	}
	return lastErr
}

// claimBatch reports whether it has claimed all of deposits.
func (c *custodian) claimBatch(ctx context.Context, s session, deposits []*deposit) bool {
	var claims []contracts.DepositClaim
	for _, d := range deposits {
		claims = append(claims, contracts.DepositClaim{Account: d.Owner.Account, KeyVersion: d.Owner.KeyVersion, Txid: bitcoin.ToDisplayOrder(d.Outpoint.Hash), Vout: d.Outpoint.Index})
	}
	receipt, err := s.lend.ClaimDeposits(ctx, claims)
	if err != nil {
		c.reportFailure(ctx, "claim a batch of deposits", err)
		return false
	}
	refusals := s.lend.ListBatchRefusals(receipt)
	for index, d := range deposits {
		if refusals[index] == nil {
			c.completeClaim(d, receipt.TxHash)
		}
	}
	return len(refusals) == 0
}

func (c *custodian) completeClaim(d *deposit, transactionHash common.Hash) {
	c.Logger.Info("claimed a deposit", "output", d.Outpoint, "account", d.Owner.Account, "transaction", transactionHash)
	delete(c.depositByOutpoint, d.Outpoint)
}

// isPinOnAnotherBranch reports whether the scanned chain has another block at the height of the pin.
func (s session) isPinOnAnotherBranch() bool {
	return s.tip != nil && s.pin.Height <= uint32(s.tip.Height()) &&
		s.tip.Ancestor(bitcoin.Height(s.pin.Height)).Hash() != bitcoin.FromDisplayOrder(s.pin.BlockHash)
}

// isBlockPinned reports whether the node's pin has, since the start of the round, contained the scanned block at height.
func (s session) isBlockPinned(ctx context.Context, height bitcoin.Height) bool {
	if s.tip == nil || s.pin.Height < uint32(height) || s.pin.Height > uint32(s.tip.Height()) || s.isPinOnAnotherBranch() {
		return false
	}
	pin, err := s.lend.GetPin(ctx)
	return err == nil && pin.ReorgCount == s.pin.ReorgCount
}

// checkContractVersion requires a verified receipt once. An older contract could credit two versions of one payment,
// which only the custodian of its release prevents.
func (c *custodian) checkContractVersion(ctx context.Context, s session) error {
	if c.hasCurrentContract {
		return nil
	}
	if read := c.status.contract; read != nil && read.version < lend.FixedPaymentVersion {
		return lend.CheckVersion(read.version) // That costs no gas.
	}
	if version, err := s.lend.NewVerifiedReader().GetVersion(ctx); err != nil {
		return err
	} else if version < lend.FixedPaymentVersion {
		return lend.CheckVersion(version)
	}
	c.hasCurrentContract = true
	return nil
}

// claimDeposit gives up on d only after the refusal of every node, because a refusal is unverified.
func (c *custodian) claimDeposit(ctx context.Context, s session, d *deposit) (isClaimed bool, err error) {
	if err := c.checkContractVersion(ctx, s); err != nil {
		return false, err
	}
	receipt, err := s.lend.ClaimDeposit(ctx, d.Owner.Account, d.Owner.KeyVersion, d.Outpoint)
	switch {
	case err == nil:
		c.completeClaim(d, receipt.TxHash)
		return true, nil
	case lend.IsRevert(err, "OutputNotFound") && s.isBlockPinned(ctx, d.Height):
		// Its spend has left the spent window.
	case lend.IsRevert(err, "OutputNotFound", "InsufficientConfirmations"):
		return false, nil
	case !lend.IsRevert(err, "AlreadyCredited", "OutputSpent", "DepositTooSmall", "PositionFull", "KeyRetired", "ZeroAccount"):
		return false, err
	}
	if d.refusingNodes = append(d.refusingNodes, s.url); len(d.refusingNodes) == len(c.RPCURLs) {
		delete(c.depositByOutpoint, d.Outpoint)
		if !lend.IsRevert(err, "AlreadyCredited") {
			c.Logger.Info("left a deposit unclaimed", "output", d.Outpoint, "account", d.Owner.Account, "reason", err)
		}
	}
	return false, nil
}
