package custodian

import (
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

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxRetryBlocks bounds the external blocks between two attempts.
	maxRetryBlocks = 144
	// retainedPaymentBlocks is the depth up to which the state keeps a mined payment. A deeper reorg needs new signatures.
	retainedPaymentBlocks = 288
)

// payout is an entry of the contract's list, from a verified receipt.
type payout struct {
	lend.PayoutOrder
	// Payment has a witness once it is signed. It is nil until it is announced, and after retainedPaymentBlocks.
	Payment *lend.Payment
	// AnnouncementBlock has Payment.Announcement. IsSuperfinal is set once the custodian's own scan has shown that for it.
	AnnouncementBlock protocol.Checkpoint
	IsSuperfinal      bool
	// EarlierAnnouncement is zero, or the last superfinal announcement of Payment that a new one has replaced.
	EarlierAnnouncement common.Hash
	// AnnouncedHeight is the scanned external height at the announcement.
	AnnouncedHeight bitcoin.Height
	Relay           relay
	// RescanHeight is the external height from which the scan may have missed the payment, or 0. Those blocks
	// are searched again once a node reports that the output is not payable.
	RescanHeight bitcoin.Height

	signing signing
	// unprovableHeight is the scanned height at which a node or a signer first could not prove the announcement, or 0.
	// unprovableRound is that round.
	unprovableHeight bitcoin.Height
	unprovableRound  int
	// attemptsByURL paces each node separately, so that the status that one node reports delays no other's attempts.
	attemptsByURL map[string]attempts
}

// attempts paces the work on an unsent payout.
type attempts struct {
	// nextHeight is the external height from which the next attempt is due.
	nextHeight bitcoin.Height
	// skipCount is the number of consecutive reports that the output is spent or orphaned.
	skipCount      int
	reportedStatus lend.PayoutStatus
	// failure is the reason why the last attempt sent nothing.
	failure error
}

func (p *payout) hasTxid() bool { return p.Txid != chainhash.Hash{} }

// getSuperfinalAnnouncement returns the newest one, or zero if there is none.
func (p *payout) getSuperfinalAnnouncement() common.Hash {
	if p.IsSuperfinal {
		return p.Payment.Announcement
	}
	return p.EarlierAnnouncement
}

func (p *payout) isSigned() bool { return p.Payment != nil && p.Payment.Transaction.HasWitness() }

func (c *custodian) recordPayments(height bitcoin.Height, transaction *btcutil.Tx) {
	for _, input := range transaction.MsgTx().TxIn {
		if id := bitcoin.NewOutputID(input.PreviousOutPoint); c.watchedOutputs[id] {
			c.state.PaymentHeights[id] = height
			c.state.recordSpend(input.PreviousOutPoint, height, transaction.MsgTx())
		}
	}
}

// isSpent reports whether the scanned chain has a spend of the output of p, which is its payment or a theft.
func (c *custodian) isSpent(p *payout) bool {
	_, isSpent := c.state.PaymentHeights[p.OutputID]
	return isSpent
}

// restartPayouts sends the payment of each output of transaction again, without its child. No fee could get it mined before.
func (c *custodian) restartPayouts(transaction *btcutil.Tx) {
	for vout := range transaction.MsgTx().TxOut {
		if p := c.openPayouts[bitcoin.NewOutputID(wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)})]; p != nil {
			p.Relay, p.attemptsByURL = relay{}, nil
		}
	}
}

// listOpenPayouts returns their indexes. The accounts for which signing failed last come last, and so do those payouts
// among an account's, so that no payout starves however slowly the others fail.
func (c *custodian) listOpenPayouts() (indexes []int) {
	failureTimes := make(map[common.Address]time.Time)
	for index, p := range c.state.Payouts {
		if c.isSpent(p) {
			p.Relay, p.signing, p.attemptsByURL = relay{}, signing{}, nil
			if p.IsSuperfinal && c.state.PaymentHeights[p.OutputID]+retainedPaymentBlocks < c.state.Cursor.Height {
				p.Payment = nil
			}
		} else if indexes = append(indexes, index); p.signing.failureTime.After(failureTimes[p.Account]) {
			failureTimes[p.Account] = p.signing.failureTime
		}
	}
	slices.SortStableFunc(indexes, func(first, second int) int {
		a, b := c.state.Payouts[first], c.state.Payouts[second]
		return cmp.Or(failureTimes[a.Account].Compare(failureTimes[b.Account]), a.signing.failureTime.Compare(b.signing.failureTime))
	})
	return indexes
}

// sendPayments tries each open payout that this process has not sent, and returns the last failure.
func (c *custodian) sendPayments(ctx context.Context, s session) (lastErr error) {
	s.failedSigningTimes = make(map[uint8]time.Duration)
	indexes, isUnmined := c.listOpenPayouts(), make(map[chainhash.Hash]bool)
	for _, index := range indexes {
		isUnmined[c.state.Payouts[index].Txid] = true
	}
	for _, index := range indexes {
		if index >= len(c.state.Payouts) {
			continue // A new announcement has shown that it does not exist.
		}
		p := c.state.Payouts[index]
		// BIP 431 allows an unmined payment one descendant, which must be its child. So a successor's payment waits for its migration.
		if ctx.Err() != nil || p.Relay.isSent || (p.Payment != nil && isUnmined[p.Payment.GetOutpoint().Hash]) {
			continue
		}
		if err := c.attemptPayment(ctx, s, index); err != nil {
			lastErr = fmt.Errorf("payout %d: %w", index, err)
		}
	}
	return lastErr
}

func (c *custodian) attemptPayment(ctx context.Context, s session, index int) error {
	p, height := c.state.Payouts[index], c.state.Cursor.Height
	if p.attemptsByURL == nil {
		p.attemptsByURL = make(map[string]attempts)
	}
	last := p.attemptsByURL[s.url]
	if last.nextHeight > height {
		return last.failure
	} else if p.Payment != nil && !p.isSigned() && p.signing.isSuspended(s.failedSigningTimes[p.Payment.KeyVersion]) {
		return p.signing.err
	}
	isWaiting := p.Payment != nil && p.getSuperfinalAnnouncement() == common.Hash{}
	if isWaiting && p.RescanHeight == 0 {
		return nil
	}
	view, err := s.lend.GetPayout(ctx, p.OutputID)
	if err != nil {
		return err
	}
	switch status := lend.PayoutStatus(view.Status); {
	case status > lend.PayoutPayable:
		if p.RescanHeight > 0 {
			c.state.scheduleRescan(p.RescanHeight)
			p.RescanHeight = 0
		}
		// A thief does not wait for the payout, so the spend can be in a block that was scanned before it.
		c.reportFailure(ctx, "find the spend of a payout", c.findReportedSpend(ctx, s, view.Deposit))
		skipCount := min(last.skipCount+1, maxRetryBlocks)
		p.attemptsByURL[s.url] = attempts{nextHeight: height + bitcoin.Height(skipCount), skipCount: skipCount, reportedStatus: status}
		return nil
	case p.Payment == nil:
		if err = c.announcePage(ctx, s, index); err == nil && p.Payment == nil && slices.Contains(c.state.Payouts, p) {
			err = errors.New("it precedes contract version 4, and needs `pinchain lend reissue-payout`")
			p.attemptsByURL[s.url] = attempts{nextHeight: height + 1, failure: err}
		}
		return err
	case isWaiting || status == lend.PayoutPending:
		return nil
	}
	delete(p.attemptsByURL, s.url)
	return c.sendPayment(ctx, s, index)
}

// sendPayment signs the payment at index unless it has a witness.
func (c *custodian) sendPayment(ctx context.Context, s session, index int) error {
	p := c.state.Payouts[index]
	if !p.isSigned() {
		if err := c.signPayment(ctx, s, index); err != nil {
			return err
		}
	}
	if err := c.broadcastPackage(p); err != nil {
		return err
	}
	if p.Relay.isSent = true; p.Relay.ChildHeight == 0 {
		p.Relay.ChildHeight = c.state.Cursor.Height + childIntervalBlocks
	}
	c.status.sentPaymentCount++
	c.Logger.Info("sent a payment", "output", p.Payment.GetOutpoint(), "txid", p.Txid.String(), "fee", p.Payment.ComputeFee(),
		"payee", lend.FormatScript(p.Payment.Transaction.TxOut[0].PkScript, c.Network.ExternalParams))
	return nil
}

// rebroadcastPayments sends the unmined payments and their children again, once for each tip.
func (c *custodian) rebroadcastPayments(s session) {
	if c.rebroadcastTip == s.tip {
		return
	}
	c.rebroadcastTip = s.tip
	isUnmined := make(map[chainhash.Hash]bool)
	for _, p := range c.state.Payouts {
		if p.Relay.isSent && !c.isSpent(p) {
			if isUnmined[p.Txid] = true; p.Relay.Child != nil {
				isUnmined[p.Relay.Child.TxHash()] = true
			}
		}
	}
	c.Chain.RebroadcastTransactions(func(transaction *wire.MsgTx) bool { return isUnmined[transaction.TxHash()] })
}
