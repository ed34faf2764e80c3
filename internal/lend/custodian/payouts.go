package custodian

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/external"
)

const (
	// The external blocks between two attempts to pay grow by resendBlocks with each payment that
	// was sent, up to maxRetryBlocks.
	resendBlocks   = 3
	maxRetryBlocks = 144
	// signerSuspension is the time for which a signer is not asked after a timeout.
	signerSuspension = time.Minute
)

// payout is a verified, superfinal order to pay.
type payout struct {
	lend.PayoutOrder
	// Highest is the attempt with the highest fee, from which a restart continues.
	Highest attempts

	// attemptsByURL paces each node separately, so that an invalid payment that one node causes
	// neither delays nor raises the fee of the others'.
	attemptsByURL map[string]attempts
	// sendHeights holds the external height at which each txid was last sent.
	sendHeights map[chainhash.Hash]external.Height
}

// attempts paces the work on an open payout.
type attempts struct {
	// SendCount is the number of payments that were sent. Each doubles the fee.
	SendCount int
	// NextHeight is the external height from which the next attempt is due.
	NextHeight external.Height

	// skipCount is the number of consecutive reports that the output is spent or orphaned.
	skipCount      int
	reportedStatus lend.PayoutStatus
	// failure is the reason why the last attempt sent nothing.
	failure error
}

func (c *custodian) recordPayments(height external.Height, transaction *btcutil.Tx) {
	for _, input := range transaction.MsgTx().TxIn {
		if id := external.NewOutputID(input.PreviousOutPoint); c.watchedOutputs[id] {
			c.state.PaymentHeights[id] = height
			c.Logger.Info("payment is mined", "output", input.PreviousOutPoint, "txid", transaction.Hash().String(), "external_height", height)
		}
	}
}

func (c *custodian) isPaid(p *payout) bool {
	_, isPaid := c.state.PaymentHeights[p.OutputID]
	return isPaid
}

// sendPayments tries each open payout that is due, and returns the last failure.
func (c *custodian) sendPayments(ctx context.Context, s session) (lastErr error) {
	for index, p := range c.state.Payouts {
		if c.isPaid(p) {
			p.Highest, p.attemptsByURL, p.sendHeights = attempts{}, nil, nil
		} else if ctx.Err() == nil {
			if err := c.attemptPayment(ctx, s, p); err != nil {
				lastErr = fmt.Errorf("payout %d: %w", index, err)
			}
		}
	}
	return lastErr
}

// resumeAttempts makes the first attempt of this process repeat the last one before the restart,
// which the peers may never have received.
func (c *custodian) resumeAttempts(p *payout) {
	p.attemptsByURL, p.sendHeights = make(map[string]attempts), make(map[chainhash.Hash]external.Height)
	resumed := attempts{SendCount: p.Highest.SendCount}
	if c.state.Cursor.Height < p.Highest.NextHeight {
		resumed.SendCount--
	}
	for _, url := range c.RPCURLs {
		p.attemptsByURL[url] = resumed
	}
}

func (c *custodian) attemptPayment(ctx context.Context, s session, p *payout) error {
	if last := p.attemptsByURL[s.url]; last.NextHeight > c.state.Cursor.Height {
		return last.failure
	}
	view, err := s.lend.GetPayout(ctx, p.OutputID)
	status := lend.PayoutStatus(view.Status)
	if err != nil || status == lend.PayoutPending {
		return err
	}
	if p.attemptsByURL == nil {
		c.resumeAttempts(p)
	}
	if p.LocalHeight == 0 { // The state file of version 1 lacks it.
		p.LocalHeight = view.LocalHeight
	}
	last, height := p.attemptsByURL[s.url], c.state.Cursor.Height
	if status != lend.PayoutPayable {
		skipCount := min(last.skipCount+1, maxRetryBlocks)
		p.attemptsByURL[s.url] = attempts{NextHeight: height + external.Height(skipCount), skipCount: skipCount, reportedStatus: status}
		return nil
	}
	if err := c.sendPayment(ctx, p, view, last.SendCount); err != nil {
		p.attemptsByURL[s.url] = attempts{SendCount: last.SendCount, NextHeight: height + 1, failure: err}
		return err
	}
	next := attempts{SendCount: last.SendCount + 1}
	next.NextHeight = height + external.Height(min(resendBlocks*next.SendCount, maxRetryBlocks))
	if next.SendCount > p.Highest.SendCount {
		p.Highest, c.hasUnsavedFees = next, true
	} else if next.SendCount == p.Highest.SendCount && height < p.Highest.NextHeight {
		next = p.Highest // A restart does not postpone the next fee.
	}
	p.attemptsByURL[s.url] = next
	return nil
}

func (c *custodian) sendPayment(ctx context.Context, p *payout, view contracts.PayoutView, sendCount int) error {
	terms, err := c.completeTerms(p.PayoutOrder, view)
	if err != nil {
		return err
	}
	transaction, fee, err := terms.buildPayment(c.Fees, sendCount)
	if err != nil {
		return err
	}
	txid := transaction.TxHash()
	if height, isSent := p.sendHeights[txid]; isSent && c.state.Cursor.Height < height+resendBlocks {
		return nil // Another node's round has just sent it.
	}
	if err := c.signPayment(ctx, terms, transaction); err != nil {
		return err
	}
	if err := c.Chain.BroadcastTransaction(transaction); err != nil {
		return err
	}
	p.sendHeights[txid] = c.state.Cursor.Height
	c.status.sentPaymentCount++
	c.Logger.Info("sent a payment", "output", terms.outpoint, "txid", txid.String(), "fee", fee,
		"payee", lend.FormatScript(p.PayeeScript, c.Network.ExternalParams))
	return nil
}

// signPayment suspends a signer after a timeout, so that it cannot delay the payments of other keys.
func (c *custodian) signPayment(ctx context.Context, terms paymentTerms, payment *wire.MsgTx) error {
	keyVersion := terms.scheme.KeyVersion
	if elapsed := time.Since(c.signerTimeoutTimes[keyVersion]); elapsed < signerSuspension {
		return fmt.Errorf("the signer of key version %d timed out %s ago", keyVersion, elapsed.Round(time.Second))
	}
	err := terms.signPayment(ctx, c.signerByKeyVersion[keyVersion], payment)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		c.signerTimeoutTimes[keyVersion] = time.Now()
	}
	return err
}

// completeTerms takes from the unverified view what no event of order states. A lie about the last
// 4 bytes of the txid or about the deposit's key version makes the payment invalid. The surplus can
// only go to a deposit address of the same account, whose key is no older than the deposit's.
func (c *custodian) completeTerms(order lend.PayoutOrder, view contracts.PayoutView) (paymentTerms, error) {
	outpoint, keyVersion := lend.GetOutpoint(view.Deposit), int(view.Deposit.KeyVersion)
	if external.NewOutputID(outpoint) != order.OutputID {
		return paymentTerms{}, fmt.Errorf("the node reports output %s for output ID %x", outpoint, order.OutputID)
	}
	if _, hasSigner := c.signerByKeyVersion[view.Deposit.KeyVersion]; !hasSigner {
		return paymentTerms{}, fmt.Errorf("output %s needs key version %d, for which this custodian has no --key-file or --signer", outpoint, keyVersion)
	}
	receivesSurplus := func(scheme lend.DepositScheme) bool {
		return bytes.Equal(scheme.BuildOutputScript(order.Account), view.SurplusScript)
	}
	if order.SurplusValue > 0 && !slices.ContainsFunc(c.schemes[keyVersion:], receivesSurplus) {
		return paymentTerms{}, fmt.Errorf("surplus script %x is no deposit address of %s in the deployment record", view.SurplusScript, order.Account)
	}
	return paymentTerms{order, outpoint, c.schemes[keyVersion], view.SurplusScript, c.Chain.GetMinFeeRate()}, nil
}
