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
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// The external blocks between two attempts to pay grow by resendBlocks with each payment that
	// was sent, up to maxRetryBlocks.
	resendBlocks   = 3
	maxRetryBlocks = 144
	// signerSuspension is the time for which a signer is not asked about a payout after a timeout.
	signerSuspension = time.Minute
)

// payout is a verified, superfinal order to pay.
type payout struct {
	lend.PayoutOrder
	// Highest is the attempt with the highest fee, from which a restart continues.
	Highest attempts
	// FeeBySendCount holds the fee of the payment that followed each number of earlier ones.
	FeeBySendCount map[int]int64
	// RescanHeight is the external height from which the scan may have missed the payment, or 0. Those blocks
	// are searched again once a node reports that the output is not payable.
	RescanHeight bitcoin.Height

	// recordedView is from a verified receipt, and has the terms that no event states. It is nil before the first attempt.
	recordedView *contracts.PayoutView
	// signerErr is the result of the last request to a signer.
	signerErr         error
	signerFailureTime time.Time
	// attemptsByURL paces each node separately, so that the status that one node reports delays no other's attempts.
	attemptsByURL map[string]attempts
	// sendHeights holds the external height at which each txid was last sent.
	sendHeights  map[chainhash.Hash]bitcoin.Height
	creditSearch creditSearch
	// registeredVersion is the last payment that this process registered with the contract, or queued until its upgrade.
	registeredVersion contracts.PaymentVersion
}

// attempts paces the work on an open payout.
type attempts struct {
	// SendCount is the number of payments that were sent. Each doubles the fee.
	SendCount int
	// NextHeight is the external height from which the next attempt is due.
	NextHeight bitcoin.Height

	// skipCount is the number of consecutive reports that the output is spent or orphaned.
	skipCount      int
	reportedStatus lend.PayoutStatus
	// failure is the reason why the last attempt sent nothing.
	failure error
}

// buildAttempt returns the payment that follows sendCount earlier ones, and its fee. The fee follows theirs, because the
// peers' fee filter may have changed since.
func (p *payout) buildAttempt(terms paymentTerms, policy FeePolicy, sendCount int) (*wire.MsgTx, int64, error) {
	terms.minReplacementFee = max(p.FeeBySendCount[sendCount], 2*p.FeeBySendCount[sendCount-1])
	return terms.buildPayment(policy, sendCount)
}

func (p *payout) recordFee(sendCount int, fee int64) {
	if p.FeeBySendCount == nil {
		p.FeeBySendCount = make(map[int]int64)
	}
	p.FeeBySendCount[sendCount] = fee
}

func (c *custodian) recordPayments(height bitcoin.Height, transaction *btcutil.Tx) {
	for _, input := range transaction.MsgTx().TxIn {
		if id := bitcoin.NewOutputID(input.PreviousOutPoint); c.watchedOutputs[id] {
			c.state.PaymentHeights[id] = height
			c.state.recordMinedPayment(id, transaction.MsgTx())
			c.state.recordSpend(input.PreviousOutPoint, height, transaction.MsgTx())
		}
	}
}

func (c *custodian) isPaid(p *payout) bool {
	_, isPaid := c.state.PaymentHeights[p.OutputID]
	return isPaid
}

// restartPayouts returns to the first fee for each payout whose output transaction creates. No fee could get an
// earlier payment mined without it.
func (c *custodian) restartPayouts(transaction *btcutil.Tx) {
	for vout := range transaction.MsgTx().TxOut {
		if p := c.openPayouts[bitcoin.NewOutputID(wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)})]; p != nil {
			*p = payout{PayoutOrder: p.PayoutOrder, recordedView: p.recordedView}
		}
	}
}

// listOpenPayouts returns their indexes. The accounts for which a signer failed last come last, and so do those payouts
// among an account's, so that no payout starves however slowly the others fail.
func (c *custodian) listOpenPayouts() (indexes []int) {
	failureTimes := make(map[common.Address]time.Time)
	for index, p := range c.state.Payouts {
		if c.isPaid(p) {
			*p = payout{PayoutOrder: p.PayoutOrder}
		} else if indexes = append(indexes, index); p.signerFailureTime.After(failureTimes[p.Account]) {
			failureTimes[p.Account] = p.signerFailureTime
		}
	}
	slices.SortStableFunc(indexes, func(first, second int) int {
		a, b := c.state.Payouts[first], c.state.Payouts[second]
		return cmp.Or(failureTimes[a.Account].Compare(failureTimes[b.Account]), a.signerFailureTime.Compare(b.signerFailureTime))
	})
	return indexes
}

// sendPayments tries each open payout that is due, and returns the last failure.
func (c *custodian) sendPayments(ctx context.Context, s session) (lastErr error) {
	s.failedSigningTimes, s.verifiedStatuses = make(map[uint8]time.Duration), make(map[bitcoin.OutputID]verifiedStatus)
	startTime := time.Now()
	for _, index := range c.listOpenPayouts() {
		if ctx.Err() != nil || time.Since(startTime) > taskTimeout {
			break
		}
		if err := c.attemptPayment(ctx, s, index); err != nil {
			lastErr = fmt.Errorf("payout %d: %w", index, err)
		}
	}
	return lastErr
}

// rebroadcastPayments sends the unmined payments again, once for each tip. A migration has only one txid, so nothing
// else gives it to a peer that has evicted it, or has not relayed it.
func (c *custodian) rebroadcastPayments(s session) {
	if c.rebroadcastTip == s.tip {
		return
	}
	c.rebroadcastTip = s.tip
	isUnmined := make(map[chainhash.Hash]bool)
	for _, p := range c.state.Payouts {
		for txid := range p.sendHeights {
			isUnmined[txid] = !c.isPaid(p)
		}
	}
	c.Chain.RebroadcastTransactions(func(payment *wire.MsgTx) bool { return isUnmined[payment.TxHash()] })
}

// resumeAttempts makes the first attempt of this process repeat the last one before the restart,
// which the peers may never have received.
func (c *custodian) resumeAttempts(p *payout) {
	p.attemptsByURL, p.sendHeights = make(map[string]attempts), make(map[chainhash.Hash]bitcoin.Height)
	resumed := attempts{SendCount: p.Highest.SendCount}
	if c.state.Cursor.Height < p.Highest.NextHeight {
		resumed.SendCount--
	}
	for _, url := range c.RPCURLs {
		p.attemptsByURL[url] = resumed
	}
}

func (c *custodian) attemptPayment(ctx context.Context, s session, index int) error {
	p := c.state.Payouts[index]
	switch last := p.attemptsByURL[s.url]; {
	case errors.Is(p.signerErr, context.DeadlineExceeded) && time.Since(p.signerFailureTime) < signerSuspension:
		return p.signerErr
	case last.NextHeight > c.state.Cursor.Height, p.recordedView != nil && s.failedSigningTimes[p.recordedView.Deposit.KeyVersion] >= roundInterval:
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
	last, height := p.attemptsByURL[s.url], c.state.Cursor.Height
	if status != lend.PayoutPayable {
		if p.RescanHeight > 0 {
			c.state.scheduleRescan(p.RescanHeight)
			p.RescanHeight = 0
		}
		// A thief does not wait for the payout, so the spend can be in a block that was scanned before it.
		c.reportFailure(ctx, "find the spend of a payout", c.findReportedSpend(ctx, s, view.Deposit))
		skipCount := min(last.skipCount+1, maxRetryBlocks)
		p.attemptsByURL[s.url] = attempts{NextHeight: height + bitcoin.Height(skipCount), skipCount: skipCount, reportedStatus: status}
		return nil
	}
	if p.recordedView == nil {
		if err := c.recordViews(ctx, s, index); err != nil {
			return err
		}
	}
	p.LocalHeight = cmp.Or(p.LocalHeight, p.recordedView.LocalHeight) // The state file of version 1 lacks it.
	if isWaiting, err := c.hasUnsentParent(ctx, s, index); isWaiting || err != nil {
		return err
	}
	if err := c.sendPayment(ctx, s, p, last.SendCount); err != nil {
		p.attemptsByURL[s.url] = attempts{SendCount: last.SendCount, NextHeight: height + 1, failure: err}
		return err
	}
	next := attempts{SendCount: last.SendCount + 1}
	next.NextHeight = height + bitcoin.Height(min(resendBlocks*next.SendCount, maxRetryBlocks))
	if next.SendCount > p.Highest.SendCount {
		p.Highest, c.hasUnsavedFees = next, true
	} else if next.SendCount == p.Highest.SendCount && height < p.Highest.NextHeight {
		next = p.Highest // A restart does not postpone the next fee.
	}
	p.attemptsByURL[s.url] = next
	return nil
}

// hasUnsentParent reports whether the payout at index spends the output of a migration that is neither mined
// nor sent. No fee could get its payment mined. Once the migration is sent, the fee pays for both.
func (c *custodian) hasUnsentParent(ctx context.Context, s session, index int) (bool, error) {
	child := c.state.Payouts[index]
	for parentIndex, parent := range c.state.Payouts[:index] {
		if parent.MigrationFee == 0 || parent.Account != child.Account || parent.PayeeValue != child.GetDepositValue() ||
			len(parent.sendHeights) > 0 || c.isPaid(parent) {
			continue
		}
		if parent.recordedView == nil {
			if err := c.recordViews(ctx, s, parentIndex); err != nil {
				return false, err
			}
		}
		if bitcoin.NewOutputID(lend.GetSuccessor(*parent.recordedView)) == child.OutputID {
			return true, nil
		}
	}
	return false, nil
}

func (c *custodian) sendPayment(ctx context.Context, s session, p *payout, sendCount int) error {
	terms, err := c.completeTerms(p.PayoutOrder, *p.recordedView)
	if err != nil {
		return err
	}
	transaction, fee, err := c.selectPayment(ctx, s, p, terms, sendCount)
	if err != nil {
		return err
	}
	txid := transaction.TxHash()
	if height, isSent := p.sendHeights[txid]; isSent && c.state.Cursor.Height < height+resendBlocks {
		p.recordFee(sendCount, fee)
		return nil // Another node's round has just sent it.
	}
	if err := c.registerPayment(ctx, s, p, transaction); err != nil {
		return err
	}
	if err := c.signPayment(ctx, s, p, terms, transaction); err != nil {
		return err
	}
	if terms.MigrationFee == 0 {
		c.state.recordCreditableOutputs(p.OutputID, transaction)
		c.hasUnsavedFees = true
	}
	if err := c.Chain.BroadcastTransaction(transaction); err != nil {
		return err
	}
	p.sendHeights[txid] = c.state.Cursor.Height
	p.recordFee(sendCount, fee)
	c.status.sentPaymentCount++
	c.Logger.Info("sent a payment", "output", terms.outpoint, "txid", txid.String(), "fee", fee,
		"payee", lend.FormatScript(p.PayeeScript, c.Network.ExternalParams))
	return nil
}

// signerError marks a failure of a signer, whose timeout says nothing about the node.
type signerError struct{ error }

func (e signerError) Unwrap() error { return e.error }

// signPayment charges a failure to p and to the key's time in this round, because it may concern only p.
func (c *custodian) signPayment(ctx context.Context, s session, p *payout, terms paymentTerms, payment *wire.MsgTx) error {
	keyVersion, startTime := terms.scheme.KeyVersion, time.Now()
	if p.signerErr = terms.signPayment(ctx, c.signerByKeyVersion[keyVersion], payment); p.signerErr != nil && ctx.Err() == nil {
		p.signerErr, p.signerFailureTime = signerError{p.signerErr}, time.Now()
		s.failedSigningTimes[keyVersion] += time.Since(startTime)
	}
	return p.signerErr
}

// recordViews sets recordedView for the payout at startIndex, and for those that follow it in one page.
func (c *custodian) recordViews(ctx context.Context, s session, startIndex int) error {
	views, receipt, err := s.lend.RecordPayoutViews(ctx, uint64(startIndex))
	if err != nil {
		return fmt.Errorf("record its terms: %w", err)
	}
	if len(views) == 0 {
		return fmt.Errorf("transaction %s records no payout", receipt.TxHash)
	}
	for offset := range min(len(views), len(c.state.Payouts)-startIndex) {
		c.state.Payouts[startIndex+offset].recordedView = &views[offset]
	}
	return nil
}

// completeTerms takes from view what no event of order states. The receipt of view is not superfinal, but a forged
// one can only make the payment invalid, or select among the account's deposit addresses for the surplus.
func (c *custodian) completeTerms(order lend.PayoutOrder, view contracts.PayoutView) (paymentTerms, error) {
	outpoint, keyVersion := lend.GetOutpoint(view.Deposit), int(view.Deposit.KeyVersion)
	if bitcoin.NewOutputID(outpoint) != order.OutputID {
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
	return paymentTerms{PayoutOrder: order, outpoint: outpoint, scheme: c.schemes[keyVersion], surplusScript: view.SurplusScript, relayFeeRate: c.Chain.GetMinFeeRate()}, nil
}
