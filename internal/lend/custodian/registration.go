package custodian

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// A payment that was signed before the contract's upgrade to lend.PaymentRegistrationVersion is registered afterwards.
// Older programs kept no list of what they signed, so that covers each mined version and every fee of the policy.

// queueVersion makes version the last of the unregistered versions of its payout.
func (s *state) queueVersion(version contracts.PaymentVersion) {
	others := slices.DeleteFunc(s.UnregisteredVersions[version.OutputId], func(other contracts.PaymentVersion) bool { return other == version })
	s.UnregisteredVersions[version.OutputId] = append(others, version)
}

// recordMinedPayment queues a creditable payment that spends id, unless this custodian has signed or seen it.
func (s *state) recordMinedPayment(id bitcoin.OutputID, payment *wire.MsgTx) {
	knownCount := len(s.CreditableOutputs[id])
	if s.recordCreditableOutputs(id, payment); len(s.CreditableOutputs[id]) > knownCount && len(payment.TxIn) == 1 {
		s.queueVersion(lend.GetPaymentVersion(payment))
	}
}

// registerQueuedVersions sends at most one transaction. The newest payouts come first, because a reorg reaches them first.
func (c *custodian) registerQueuedVersions(ctx context.Context, s session) error {
	contractVersion, err := s.lend.GetVersion(ctx)
	canRegister := contractVersion >= lend.PaymentRegistrationVersion
	if err == nil && canRegister {
		err = c.queuePolicyVersions(ctx, s)
	}
	if err != nil {
		return err
	}
	var versions []contracts.PaymentVersion
	startTime := time.Now()
	for _, p := range slices.Backward(c.state.Payouts) {
		if len(versions) == lend.PayoutPageLength || time.Since(startTime) > roundInterval {
			break
		} else if !p.IsCreditable() {
			delete(c.state.UnregisteredVersions, p.OutputID)
			continue
		}
		c.fetchMinedPayment(ctx, s, p)
		for _, version := range slices.Backward(c.state.UnregisteredVersions[p.OutputID]) {
			if canRegister && len(versions) < lend.PayoutPageLength {
				versions = append(versions, version)
			}
		}
	}
	if len(versions) == 0 {
		return nil
	}
	if isRegistered, err := s.lend.RegisterPayments(ctx, versions...); !isRegistered {
		return err
	}
	for _, version := range versions {
		if queued := c.state.UnregisteredVersions[version.OutputId]; len(queued) > 1 {
			c.state.UnregisteredVersions[version.OutputId] = queued[:len(queued)-1]
		} else {
			delete(c.state.UnregisteredVersions, version.OutputId)
		}
	}
	return nil
}

// parsePayment returns nil unless transaction has the form of a payment. That depends on no node's list of payouts.
func parsePayment(transaction *wire.MsgTx) *contracts.PaymentVersion {
	if len(transaction.TxIn) != 1 || len(transaction.TxOut) == 0 || len(transaction.TxOut) > 2 ||
		lend.BuildPayment(transaction.TxIn[0].PreviousOutPoint, transaction.TxOut...).TxHash() != transaction.TxHash() {
		return nil
	}
	return new(lend.GetPaymentVersion(transaction))
}

// registerBeforeClaim registers d.Payment, and the version that has its credit. It reads only verified receipts. It
// clears d.Payment unless the contract precedes lend.PaymentRegistrationVersion, or the pin lacks d.
func (c *custodian) registerBeforeClaim(ctx context.Context, s session, d *deposit) error {
	id := d.Payment.OutputId
	view, err := s.lend.NewVerifiedReader().GetPayout(ctx, id)
	p := payout{PayoutOrder: lend.NewPayoutOrder(view)}
	if lend.IsVerifiedRevert(err, "UnknownPayout") || (err == nil && !p.IsCreditable()) {
		d.Payment = nil
		return nil
	} else if err != nil {
		return err
	}
	if isRegistered, err := s.lend.RegisterPayments(ctx, *d.Payment); !isRegistered {
		return err
	}
	// The search finds only orphaned credits, so it is final only if the pin already contains d.
	confirmations, err := s.lend.NewVerifiedReader().GetConfirmations(ctx, d.Outpoint.Hash)
	if err != nil {
		return err
	}
	versions := slices.Clone(c.state.UnregisteredVersions[id])
	// Without the key of the payout, the custodian that has it finds the credited version.
	if terms, err := c.completeTerms(p.PayoutOrder, view); err == nil {
		if outputs, err := c.findCreditedPayment(ctx, s, terms); err != nil {
			return fmt.Errorf("search for a credited payment: %w", err)
		} else if outputs != nil {
			versions = append(versions, lend.GetPaymentVersion(lend.BuildPayment(terms.outpoint, outputs...)))
		}
	}
	slices.Reverse(versions)
	for page := range slices.Chunk(versions, lend.PayoutPageLength) {
		if _, err := s.lend.RegisterPayments(ctx, page...); err != nil {
			return err
		}
	}
	delete(c.state.UnregisteredVersions, id)
	if confirmations > 0 {
		d.Payment, d.IsRegistered = nil, true
	}
	return nil
}

// queuePolicyVersions queues the payment with each fee of the policy, once for each payout that may precede the upgrade.
// Each node reports its own count of those, so a liar can only cause further registrations.
func (c *custodian) queuePolicyVersions(ctx context.Context, s session) error {
	urlHash := crypto.Keccak256Hash([]byte(s.url))
	if _, isKnown := c.state.EarlierPayoutCounts[urlHash]; !isKnown {
		count, err := s.lend.GetPayoutCount(ctx)
		if err != nil {
			return err
		}
		c.state.EarlierPayoutCounts[urlHash] = count
	}
	for ; c.state.QueuedPayoutCount < min(c.state.EarlierPayoutCounts[urlHash], uint64(len(c.state.Payouts))); c.state.QueuedPayoutCount++ {
		p := c.state.Payouts[c.state.QueuedPayoutCount]
		if !p.IsCreditable() {
			continue
		}
		knownVersions := slices.Clone(c.state.UnregisteredVersions[p.OutputID])
		for _, relayFeeRate := range []int64{0, c.Chain.GetMinFeeRate()} {
			for _, payment := range (paymentTerms{PayoutOrder: p.PayoutOrder, relayFeeRate: relayFeeRate}).listPayments(c.Fees) {
				version := lend.GetPaymentVersion(payment)
				version.OutputId = p.OutputID
				c.state.queueVersion(version)
			}
		}
		// If two versions are already credited, the contract links the first that is registered. That must be the mined one.
		for _, version := range knownVersions {
			c.state.queueVersion(version)
		}
	}
	return nil
}

// fetchMinedPayment reads a payment of which the state file of an older program has only the height. Peers may have
// pruned its block, so a failure stops no task.
func (c *custodian) fetchMinedPayment(ctx context.Context, s session, p *payout) {
	_, isKnown := c.state.CreditableOutputs[p.OutputID]
	if isKnown || !c.isPaid(p) || s.tip == nil || c.failedFetchHeights[p.OutputID] == c.state.Cursor.Height {
		return
	}
	fetchContext, cancel := context.WithTimeout(ctx, taskTimeout/2)
	defer cancel()
	block, err := c.Chain.FetchBlock(fetchContext, s.tip.Ancestor(c.state.PaymentHeights[p.OutputID]))
	if err != nil {
		c.failedFetchHeights[p.OutputID] = c.state.Cursor.Height
		c.reportFailure(ctx, "fetch a payment for its registration", err)
		return
	}
	c.state.CreditableOutputs[p.OutputID] = nil
	for _, transaction := range block.MsgBlock().Transactions {
		if len(transaction.TxIn) == 1 && bitcoin.NewOutputID(transaction.TxIn[0].PreviousOutPoint) == p.OutputID {
			c.state.recordMinedPayment(p.OutputID, transaction)
			for _, outpoint := range appendCreditableOutputs(nil, transaction) {
				if d := c.depositByOutpoint[outpoint]; d != nil {
					d.Payment = parsePayment(transaction)
				}
			}
		}
	}
}
