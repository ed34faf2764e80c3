package custodian

import (
	"context"
	"slices"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// verifiedStatus is the status of a payout, and the pin's count of reorgs at a later block.
type verifiedStatus struct {
	status     lend.PayoutStatus
	reorgCount uint64
}

// getVerifiedStatus records one page of payouts from p on, unless this round has recorded p.
func (c *custodian) getVerifiedStatus(ctx context.Context, s session, p *payout) (verifiedStatus, error) {
	if verified, isRecorded := s.verifiedStatuses[p.OutputID]; isRecorded {
		return verified, nil
	}
	views, _, err := s.lend.RecordPayoutViews(ctx, uint64(slices.Index(c.state.Payouts, p)))
	if err != nil {
		return verifiedStatus{}, err
	}
	pin, err := s.lend.NewVerifiedReader().GetPin(ctx)
	if err != nil {
		return verifiedStatus{}, err
	}
	for _, view := range views {
		s.verifiedStatuses[view.Deposit.OutputId] = verifiedStatus{lend.PayoutStatus(view.Status), pin.ReorgCount}
	}
	return s.verifiedStatuses[p.OutputID], nil
}

// getVerifiedReorg records the reorg at index once, because it never changes.
func (c *custodian) getVerifiedReorg(ctx context.Context, s session, index uint64) (contracts.IExternalChainReorg, error) {
	if reorg, isRecorded := c.verifiedReorgs[index]; isRecorded {
		return reorg, nil
	}
	reorg, err := s.lend.NewVerifiedReader().GetReorg(ctx, index)
	if err == nil {
		c.verifiedReorgs[index] = reorg
	}
	return reorg, err
}
