package lend

import (
	"context"
	"errors"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/external"
)

// Every claimed version of a payment keeps its deposit record and its payout, but only one has the credit.

// GetCredit returns the output that has the credit which id shares with the other versions of its payment.
// It is zero if id has no registered payment, or none of its versions is credited.
func (r *Reader) GetCredit(ctx context.Context, id external.OutputID) (contracts.GetCreditOutput, error) {
	return readAddedView(ctx, r, lendBinding.PackGetCredit(id), lendBinding.UnpackGetCredit, contracts.GetCreditOutput{})
}

// FindReplacement returns the deposit of another version of the same payment that has taken the credit of id, or nil.
func (r *Reader) FindReplacement(ctx context.Context, id external.OutputID) (*contracts.DepositView, error) {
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

// GetEffectivePayout is GetPayout, unless a reorg has removed the output and pinned a version that has a copy
// of its payout. It then returns that copy.
func (r *Reader) GetEffectivePayout(ctx context.Context, id external.OutputID) (contracts.PayoutView, error) {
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
