package custodian

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// auditor follows the reorg events of one node. It starts at the first event, so it misses none
// that happened while the custodian was down.
type auditor struct {
	reorgCount uint64
	// affectedAccounts holds each account that a reorg may have affected, until its position has
	// no impaired deposit and no unrecorded change.
	affectedAccounts map[common.Address]struct{}
}

// auditPositions records the impairments and restorations of the affected accounts.
func (a *auditor) auditPositions(ctx context.Context, s session, logger *slog.Logger) error {
	if err := a.readReorgs(ctx, s); err != nil {
		return err
	}
	for accounts := range slices.Chunk(slices.Collect(maps.Keys(a.affectedAccounts)), lend.MaxAuditAccounts) {
		changedAccounts, err := a.selectChangedAccounts(ctx, s, accounts)
		if err != nil {
			return err
		}
		if len(changedAccounts) == 0 {
			continue
		}
		receipt, err := s.lend.AuditPositions(ctx, changedAccounts)
		if err != nil {
			return err
		}
		logger.Info("audited positions after a reorg", "transaction", receipt.TxHash, "events", s.lend.Deployment.DescribeEvents(receipt))
	}
	return nil
}

func (a *auditor) readReorgs(ctx context.Context, s session) error {
	reorgs, err := s.node.GetReorgs(ctx, a.reorgCount, pinapi.MaxPageLength)
	if err != nil {
		return err
	}
	for _, reorg := range reorgs {
		accounts, err := listAffectedAccounts(ctx, s, reorg)
		if err != nil {
			return err
		}
		for _, account := range accounts {
			a.affectedAccounts[account] = struct{}{}
		}
		a.reorgCount++
	}
	return nil
}

// listAffectedAccounts returns the accounts that were credited while the pin was high enough to
// confirm an output above the fork point of reorg.
func listAffectedAccounts(ctx context.Context, s session, reorg pinapi.Reorg) ([]common.Address, error) {
	if reorg.Depth < lend.MinConfirmations {
		return nil, nil
	}
	// The pin's height never falls, which permits a binary search.
	low, high := uint64(0), reorg.LocalHeight
	for low < high {
		middle := low + (high-low)/2
		pin, err := s.node.GetPin(ctx, pinapi.AtHeight(middle))
		if err != nil {
			return nil, err
		}
		if pin.Height >= reorg.ForkPoint.Height+lend.MinConfirmations {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return s.lend.ListCreditedAccounts(ctx, low, reorg.LocalHeight)
}

// selectChangedAccounts returns those of accounts whose recorded state differs from the pin's.
func (a *auditor) selectChangedAccounts(ctx context.Context, s session, accounts []common.Address) (changedAccounts []common.Address, err error) {
	isImpaired := func(d contracts.DepositView) bool { return lend.DepositState(d.State) == lend.DepositImpaired }
	hasChanged := func(d contracts.DepositView) bool { return isImpaired(d) == d.Spendable }
	for _, account := range accounts {
		position, err := s.lend.GetPosition(ctx, account)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(position.Deposits, hasChanged) {
			changedAccounts = append(changedAccounts, account)
		} else if !slices.ContainsFunc(position.Deposits, isImpaired) {
			delete(a.affectedAccounts, account)
		}
	}
	return changedAccounts, nil
}
