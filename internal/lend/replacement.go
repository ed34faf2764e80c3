package lend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Every claimed version of a payment keeps its deposit record and its payout, but only one has the credit.

// sendClaim sends input, which credits outpoint. If the contract requires it, the search for outpoint comes first.
func (c *Client) sendClaim(ctx context.Context, outpoint wire.OutPoint, input []byte) (*types.Receipt, error) {
	receipt, err := c.sendToLend(ctx, input)
	if !IsRevert(err, "SearchRequired") {
		return receipt, err
	}
	if err := c.searchPayments(ctx, bitcoin.NewOutputID(outpoint)); err != nil {
		return nil, err
	}
	return c.sendToLend(ctx, input)
}

// searchPayments completes the search for id.
func (c *Client) searchPayments(ctx context.Context, id bitcoin.OutputID) error {
	for {
		if isComplete, err := c.AdvanceSearch(ctx, id); err != nil || isComplete {
			return err
		}
	}
}

// AdvanceSearch sends one transaction of the search for id. That is complete if its verified receipt has no SearchSuspended event.
func (c *Client) AdvanceSearch(ctx context.Context, id bitcoin.OutputID) (isComplete bool, err error) {
	receipt, err := c.sendToLend(ctx, lendBinding.PackSearchPayments(id))
	if err != nil {
		return false, fmt.Errorf("search the payments from before the upgrade: %w", err)
	}
	return len(receipt.Logs) == 0, nil
}

// GetCredit returns the output that has the credit which id shares with the other versions of its payment.
// It is zero if id has no registered payment, or none of its versions is credited.
func (r *Reader) GetCredit(ctx context.Context, id bitcoin.OutputID) (contracts.GetCreditOutput, error) {
	return readAddedView(ctx, r, lendBinding.PackGetCredit(id), lendBinding.UnpackGetCredit, contracts.GetCreditOutput{})
}

// FindReplacement returns the deposit of another version of the same payment that has taken the credit of id, or nil.
func (r *Reader) FindReplacement(ctx context.Context, id bitcoin.OutputID) (*contracts.DepositView, error) {
	credit, err := r.GetCredit(ctx, id)
	if err != nil || !credit.IsReplaced {
		return nil, err
	}
	deposit, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetDeposit(credit.CreditedId), lendBinding.UnpackGetDeposit)
	return &deposit, err
}

// HasLostCredit reports whether another version of the same payment has replaced deposit, which is neither released nor seized.
func (r *Reader) HasLostCredit(ctx context.Context, deposit contracts.DepositView) (bool, error) {
	if state := DepositState(deposit.State); state != DepositEvicted && state != DepositMigrated {
		return false, nil
	}
	credit, err := r.GetCredit(ctx, deposit.OutputId)
	return credit.IsReplaced, err
}

// HasReturnedWithoutCredit reports whether outpoint has lost its credit to another version, and is pinned again.
func (r *Reader) HasReturnedWithoutCredit(ctx context.Context, outpoint wire.OutPoint) (bool, error) {
	deposit, err := r.GetDeposit(ctx, outpoint)
	if IsRevert(err, "UnknownDeposit") {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if hasLostCredit, err := r.HasLostCredit(ctx, deposit); !hasLostCredit {
		return false, err
	}
	confirmations, err := r.GetConfirmations(ctx, outpoint.Hash)
	return confirmations > 0, err
}

// GetEffectivePayout is GetPayout, unless a reorg has removed the output and pinned a version that has a copy
// of its payout. It then returns that copy.
func (r *Reader) GetEffectivePayout(ctx context.Context, id bitcoin.OutputID) (contracts.PayoutView, error) {
	payout, err := r.GetPayout(ctx, id)
	isOrphaned := func(view contracts.PayoutView) bool { return PayoutStatus(view.Status).HasOrphanedBlock() }
	if err != nil || !isOrphaned(payout) || DepositState(payout.Deposit.State) == DepositMigrated {
		return payout, err
	}
	credit, err := r.GetCredit(ctx, id)
	if err != nil || credit.CreditedId == [32]byte{} {
		return payout, err
	}
	listErr := r.VisitPayouts(ctx, 0, func(_ uint64, candidate contracts.PayoutView) {
		if err != nil || !isOrphaned(payout) || isOrphaned(candidate) ||
			candidate.Deposit.Account != payout.Deposit.Account || candidate.Deposit.State != payout.Deposit.State {
			return
		}
		var candidateCredit contracts.GetCreditOutput
		if candidateCredit, err = r.GetCredit(ctx, candidate.Deposit.OutputId); candidateCredit.CreditedId == credit.CreditedId {
			payout = candidate
		}
	})
	return payout, errors.Join(err, listErr)
}

// CountUnpaidPayouts counts, by key version, those of payouts that are stolen or may still need a payment. Copies count once, and the
// payouts of an orphaned version not at all while another version has taken over.
func (r *Reader) CountUnpaidPayouts(ctx context.Context, payouts []*contracts.PayoutView) (map[uint8]int, error) {
	isOrphaned := func(payout *contracts.PayoutView) bool { return PayoutStatus(payout.Status).HasOrphanedBlock() }
	isMigration := func(payout *contracts.PayoutView) bool { return DepositState(payout.Deposit.State) == DepositMigrated }
	hasOrphanedPayout := make(map[common.Address]bool)
	for _, payout := range payouts {
		if isOrphaned(payout) {
			hasOrphanedPayout[payout.Deposit.Account] = true
		}
	}
	credits, hasPinnedCopy := make([]contracts.GetCreditOutput, len(payouts)), make(map[bitcoin.OutputID]bool)
	for index, payout := range payouts {
		if !hasOrphanedPayout[payout.Deposit.Account] {
			continue
		}
		credit, err := r.GetCredit(ctx, payout.Deposit.OutputId)
		if err != nil {
			return nil, err
		}
		if credits[index] = credit; !isOrphaned(payout) && !isMigration(payout) {
			hasPinnedCopy[credit.CreditedId] = true
		}
	}
	type copyKey struct {
		creditedID bitcoin.OutputID
		keyVersion uint8
	}
	counts, isCounted := make(map[uint8]int), make(map[copyKey]bool)
	for index, payout := range payouts {
		key, isUnpaid := copyKey{credits[index].CreditedId, payout.Deposit.KeyVersion}, !slices.Contains([]PayoutStatus{PayoutPaid, PayoutSpent}, PayoutStatus(payout.Status))
		switch {
		case !isOrphaned(payout) || key.creditedID == bitcoin.OutputID{}:
		case hasPinnedCopy[key.creditedID]:
			isUnpaid = false
		case isMigration(payout):
			isUnpaid = !credits[index].IsReplaced
		default:
			isUnpaid, isCounted[key] = !isCounted[key], true
		}
		if isUnpaid {
			counts[key.keyVersion]++
		}
	}
	return counts, nil
}
