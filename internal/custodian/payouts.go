package custodian

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/verify"
)

const (
	// maxListedPayouts bounds the unverified payouts of one round.
	maxListedPayouts = 1024 * lend.PayoutPageLength
	// The external blocks between two attempts to pay grow by resendBlocks with each payment that
	// was sent, up to maxRetryBlocks.
	resendBlocks   = 3
	maxRetryBlocks = 144
)

// payout is a verified, superfinal order to pay.
type payout struct {
	lend.PayoutOrder

	// attemptsByURL paces each node separately, so that an invalid payment that one node causes
	// neither delays nor raises the fee of the others'.
	attemptsByURL map[string]attempts
	// sendHeights holds the external height at which each txid was last sent.
	sendHeights map[chainhash.Hash]external.Height
}

// attempts paces the work on an open payout. It is not stored.
type attempts struct {
	// sendCount is the number of payments that were sent. Each doubles the fee.
	sendCount int
	// skipCount is the number of consecutive reports that the output is spent or orphaned.
	skipCount int
	// nextHeight is the external height from which the next attempt is due.
	nextHeight external.Height
}

// listNewPayouts sets watchedOutputs, and returns the local heights that the node reports for the
// payouts after the verified ones. On failure it returns those that it has read.
func (c *custodian) listNewPayouts(ctx context.Context, s session) (localHeights []uint64, err error) {
	c.watchedOutputs = make(map[external.OutputID]bool)
	for _, p := range c.state.Payouts {
		if !c.isPaid(p) {
			c.watchedOutputs[p.OutputID] = true
		}
	}
	for {
		views, err := s.lend.ListPayouts(ctx, uint64(len(c.state.Payouts)+len(localHeights)))
		for _, view := range views {
			c.watchedOutputs[view.Deposit.OutputId] = true
			localHeights = append(localHeights, view.LocalHeight)
		}
		if err != nil || len(views) < lend.PayoutPageLength || len(localHeights) >= maxListedPayouts {
			return localHeights, err
		}
	}
}

// verifyPayouts appends the new payouts that are superfinal to the state.
func (c *custodian) verifyPayouts(ctx context.Context, s session, localHeights []uint64) error {
	superfinal, _ := c.verifier.GetSuperfinalAnchor()
	for _, localHeight := range localHeights {
		if localHeight > uint64(superfinal.Height) {
			break
		}
		index := uint64(len(c.state.Payouts))
		order, receipt, err := s.lend.GetVerifiedPayout(ctx, index, localHeight)
		if err == nil {
			_, err = c.verifier.CheckSuperfinal(ctx, s.node, verify.GetReceiptBlock(receipt))
		}
		if err != nil {
			return fmt.Errorf("payout %d: %w", index, err)
		}
		c.state.Payouts = append(c.state.Payouts, &payout{PayoutOrder: order})
	}
	return nil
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
			p.attemptsByURL, p.sendHeights = nil, nil
		} else if p.attemptsByURL[s.url].nextHeight <= c.state.Cursor.Height && ctx.Err() == nil {
			if err := c.attemptPayment(ctx, s, p); err != nil {
				lastErr = fmt.Errorf("payout %d: %w", index, err)
			}
		}
	}
	return lastErr
}

func (c *custodian) attemptPayment(ctx context.Context, s session, p *payout) error {
	view, err := s.lend.GetPayout(ctx, p.OutputID)
	if err != nil || lend.PayoutStatus(view.Status) == lend.PayoutPending {
		return err
	}
	if p.attemptsByURL == nil {
		p.attemptsByURL, p.sendHeights = make(map[string]attempts), make(map[chainhash.Hash]external.Height)
	}
	last := p.attemptsByURL[s.url]
	next := attempts{skipCount: last.skipCount + 1}
	if lend.PayoutStatus(view.Status) == lend.PayoutPayable {
		if err := c.sendPayment(p, view, last.sendCount); err != nil {
			return err
		}
		next = attempts{sendCount: last.sendCount + 1}
	}
	next.nextHeight = c.state.Cursor.Height + external.Height(min(next.skipCount+resendBlocks*next.sendCount, maxRetryBlocks))
	p.attemptsByURL[s.url] = next
	return nil
}

func (c *custodian) sendPayment(p *payout, view contracts.PayoutView, sendCount int) error {
	terms, err := c.completeTerms(p.PayoutOrder, view)
	if err != nil {
		return err
	}
	transaction, fee, err := terms.signPayment(c.Key, c.Fees, sendCount)
	if err != nil {
		return err
	}
	txid := transaction.TxHash()
	if height, isSent := p.sendHeights[txid]; isSent && c.state.Cursor.Height < height+resendBlocks {
		return nil // Another node's round has just sent it.
	}
	if err := c.Chain.BroadcastTransaction(transaction); err != nil {
		return err
	}
	p.sendHeights[txid] = c.state.Cursor.Height
	c.Logger.Info("sent a payment", "output", terms.outpoint, "txid", txid.String(), "fee", fee,
		"payee", lend.FormatScript(p.PayeeScript, c.Network.ExternalParams))
	return nil
}

// completeTerms takes from the unverified view what no event of order states. A lie about the last
// 4 bytes of the txid or about the deposit's key version makes the payment invalid. The surplus can
// only go to a deposit address of the same account, whose key is no older than the deposit's.
func (c *custodian) completeTerms(order lend.PayoutOrder, view contracts.PayoutView) (paymentTerms, error) {
	outpoint, keyVersion := lend.GetOutpoint(view.Deposit), int(view.Deposit.KeyVersion)
	if external.NewOutputID(outpoint) != order.OutputID {
		return paymentTerms{}, fmt.Errorf("the node reports output %s for output ID %x", outpoint, order.OutputID)
	}
	if keyVersion >= len(c.schemes) || !c.holdsKey(c.schemes[keyVersion]) {
		return paymentTerms{}, fmt.Errorf("output %s needs key version %d, which this custodian does not hold", outpoint, keyVersion)
	}
	receivesSurplus := func(scheme lend.DepositScheme) bool {
		return bytes.Equal(scheme.BuildOutputScript(order.Account), view.SurplusScript)
	}
	if order.SurplusValue > 0 && !slices.ContainsFunc(c.schemes[keyVersion:], receivesSurplus) {
		return paymentTerms{}, fmt.Errorf("surplus script %x is no deposit address of %s in the deployment record", view.SurplusScript, order.Account)
	}
	return paymentTerms{order, outpoint, c.schemes[keyVersion].BuildWitnessScript(order.Account), view.SurplusScript}, nil
}
