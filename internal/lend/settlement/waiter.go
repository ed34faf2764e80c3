package settlement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// verificationInterval bounds the rate of the transactions that a lying node can cause by reporting a payment.
	verificationInterval = 5 * time.Second
	// unconfirmedTimeout bounds the wait while some nodes answer, but too few agree.
	unconfirmedTimeout = time.Minute
)

// Waiter follows the payout of one output.
type Waiter struct {
	*Checker
	Outpoint wire.OutPoint
	// Client, unless it is nil, has created the payout, and verifies the outcome with receipts.
	Client *lend.Client

	// unconfirmedTime is the start of the current series of unconfirmed reads, or zero.
	unconfirmedTime  time.Time
	verificationTime time.Time
}

// PollProgress returns the reason for waiting further, or an empty text once the payout is paid. The
// error for a theft wraps lend.ErrStolen.
func (w *Waiter) PollProgress(ctx context.Context) (string, error) {
	progress, err := w.readProgress(ctx)
	switch {
	case !errors.Is(err, lend.ErrUnconfirmed):
		w.unconfirmedTime = time.Time{}
		return progress, err
	case w.unconfirmedTime.IsZero():
		w.unconfirmedTime = time.Now()
	case time.Since(w.unconfirmedTime) > unconfirmedTimeout:
		// The error omits the failures of the nodes, which would make it retryable.
		return "", fmt.Errorf("%w equally for %s: add an --rpc node, and run `lend wait-payout`", lend.ErrUnconfirmed, unconfirmedTimeout)
	}
	return "too few nodes give equal answers", nil
}

func (w *Waiter) readPayout(ctx context.Context, reader *lend.Reader) (*Payout, error) {
	deposit, err := reader.GetDeposit(ctx, w.Outpoint)
	if err != nil {
		return nil, err
	}
	view, err := reader.GetPayout(ctx, deposit.OutputId)
	return &Payout{PayoutView: view}, err
}

func (w *Waiter) readProgress(ctx context.Context) (string, error) {
	payout, err := w.readPayout(ctx, w.Reader.NewSnapshot())
	if w.Client != nil && lend.IsRevert(err, "UnknownDeposit", "UnknownPayout") {
		return "the node has not reached the block of the receipt", nil
	} else if err != nil {
		return "", err
	}
	if err := w.CorrectStatuses(ctx, payout); errors.Is(err, ErrScanFailed) {
		return fmt.Sprintf("the payout is %s, and the search for its transaction failed: %v", payout.GetStatus(), err), nil
	} else if err != nil {
		return "", err
	}
	switch payout.GetStatus() {
	case lend.PayoutPending:
		return fmt.Sprintf("block %d is not superfinal", payout.LocalHeight), nil
	case lend.PayoutPayable:
		return "the payout is superfinal, and the pin has not reached the custodian's payment", nil
	case lend.PayoutSpent:
		return "", fmt.Errorf("output %s is spent, but the pin shows no payment of its payout, so it may be stolen: "+
			"run `lend wait-payout` with --external-peer to read the transaction", w.Outpoint)
	case lend.PayoutPaid, lend.PayoutStolen:
		return w.verifyOutcome(ctx, payout)
	default:
		return "the pin shows neither the output nor its payment; `lend reconcile` tells whether it is orphaned or paid", nil
	}
}

// verifyOutcome judges the spend of reported again by terms from verified receipts, which even the only node cannot forge.
func (w *Waiter) verifyOutcome(ctx context.Context, reported *Payout) (string, error) {
	const unverifiedText = "the nodes report a spend, which no receipt has confirmed"
	if w.Client == nil {
		return "", reported.Theft
	}
	if time.Since(w.verificationTime) < verificationInterval {
		return unverifiedText, nil
	}
	w.verificationTime = time.Now()
	reader := w.Client.NewVerifiedReader()
	verified, err := w.readPayout(ctx, reader)
	if err != nil {
		return "", err
	}
	if err := verified.readOrder(ctx, reader); err != nil {
		return "", err
	}
	switch status := verified.GetStatus(); {
	case verified.hasFixedPayment() && !status.HasOrphanedBlock():
		return "", verified.Theft
	case reported.spend == nil:
		return unverifiedText, nil
	}
	outpoint, isMined := lend.GetOutpoint(verified.Deposit), reported.isSpendScanned
	if !isMined {
		confirmations, err := reader.GetConfirmations(ctx, reported.spend.TxHash())
		if err != nil {
			return "", err
		}
		isMined = confirmations > 0
	}
	isSpent := verified.GetStatus() == lend.PayoutPaid || verified.GetStatus().HasOrphanedBlock()
	if !isMined || !isSpent || outpoint != lend.GetOutpoint(reported.Deposit) {
		return unverifiedText, nil
	}
	verified.setSpend(reported.spend, w.MaxFee)
	return "", verified.Theft
}
