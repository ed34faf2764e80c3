package lend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// SettlementDepth is the number of confirmations from which no reorg is expected to exchange a payment for another version.
const SettlementDepth = 144

// ErrUnsettled refuses the upgrade to FixedPaymentVersion.
var ErrUnsettled = errors.New("payouts from before the upgrade are not settled")

// CheckUpgradable must directly precede UpgradeContract. It returns an error that wraps ErrUnsettled while a payout of a
// contract below FixedPaymentVersion is not settled: later versions neither pay it, nor know the versions of its payment.
// The payouts of ignoredOutputs do not count, except an unpaid migration, whose successor would never exist, and a
// spend that a reorg may still exchange, which settles by waiting.
func (c *Client) CheckUpgradable(ctx context.Context, ignoredOutputs ...wire.OutPoint) error {
	// getVersion cannot tell, because it reports the old version until the upgrade from version 1 is complete.
	if _, err := c.NewVerifiedReader().GetTimelock(ctx); !IsVerifiedRevert(err, "") {
		return err
	}
	// The deployment record may lack the key of a surplus.
	deployment, err := c.NewVerifiedReader().FetchDeployment(ctx)
	if err != nil {
		return err
	}
	return NewReader(c.NewVerifiedReader().node, deployment).checkSettled(ctx, ignoredOutputs)
}

// checkSettled returns an error that wraps ErrUnsettled and lists each unsettled payout. A payout is settled
// if its spend has SettlementDepth confirmations or has left the spent window, and its surplus is claimed. One whose output a
// reorg removed is settled once the pin is SettlementDepth blocks above the fork point of the last reorg.
func (r *Reader) checkSettled(ctx context.Context, ignoredOutputs []wire.OutPoint) error {
	isIgnored := func(payout contracts.PayoutView) bool {
		return slices.Contains(ignoredOutputs, GetOutpoint(payout.Deposit))
	}
	// The pin is read first, so that no depth is too high.
	pin, err := r.GetPin(ctx)
	if err != nil {
		return err
	}
	var payouts []contracts.PayoutView
	if err := r.VisitPayouts(ctx, 0, func(_ uint64, payout contracts.PayoutView) {
		isUnpaidMigration := DepositState(payout.Deposit.State) == DepositMigrated && PayoutStatus(payout.Status) <= PayoutPayable
		if !isIgnored(payout) || isUnpaidMigration || PayoutStatus(payout.Status) == PayoutPaid {
			payouts = append(payouts, payout)
		}
	}); err != nil || len(payouts) == 0 {
		return err
	}
	lacksCredit, err := r.findAllUncreditedSurpluses(ctx)
	if err != nil {
		return err
	}
	var lines []string
	for _, payout := range payouts {
		reason, err := r.describeUnsettledSpend(ctx, pin, payout)
		if err != nil {
			return err
		}
		if reason == "" && PayoutStatus(payout.Status) == PayoutPaid && lacksCredit[payout.Deposit.OutputId] && !isIgnored(payout) {
			reason = "its surplus is not claimed"
		}
		if reason != "" {
			lines = append(lines, fmt.Sprintf("%s: %s", GetOutpoint(payout.Deposit), reason))
		}
	}
	if len(lines) > 0 {
		return fmt.Errorf("%w:\n%s", ErrUnsettled, strings.Join(lines, "\n"))
	}
	return nil
}

func (r *Reader) findAllUncreditedSurpluses(ctx context.Context) (map[bitcoin.OutputID]bool, error) {
	schemes, err := r.ListDepositSchemes()
	lacksCredit := make(map[bitcoin.OutputID]bool)
	for _, scheme := range schemes {
		ids, err := r.ListUncreditedSurpluses(ctx, scheme)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			lacksCredit[id] = true
		}
	}
	return lacksCredit, err
}

// describeUnsettledSpend returns an empty text if the spend of payout, or the reorg that removed its output, is deep enough.
func (r *Reader) describeUnsettledSpend(ctx context.Context, pin contracts.IExternalChainPin, payout contracts.PayoutView) (string, error) {
	switch status := PayoutStatus(payout.Status); {
	case status == PayoutPaid:
		output, err := r.GetOutput(ctx, GetOutpoint(payout.Deposit))
		depth := int64(pin.Height) + 1 - int64(output.SpentHeight)
		if err != nil || bitcoin.Status(output.Status) == bitcoin.StatusAbsent || (output.SpentHeight > 0 && depth >= SettlementDepth) {
			return "", err
		}
		return fmt.Sprintf("its spend has %d of %d confirmations", max(depth, 0), SettlementDepth), nil
	case status.HasOrphanedBlock():
		current, err := r.GetPin(ctx) // The reorg may be later than pin.
		if err != nil {
			return "", err
		}
		reorg, err := r.GetReorg(ctx, current.ReorgCount-1)
		if depth := current.Height - reorg.ForkHeight; err == nil && depth < SettlementDepth {
			return fmt.Sprintf("it is %s, and the last reorg is %d of %d blocks deep", status, depth, SettlementDepth), nil
		}
		return "", err
	default:
		return "it is " + status.String(), nil
	}
}
