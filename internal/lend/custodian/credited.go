package custodian

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/lend"
)

// A credit, and every payout of it, names a txid. So once an output of a payment is credited, a reorg of that payment
// must be followed by the same transaction, and not by one with another fee.

// creditedOutput is an output that the contract has credited.
type creditedOutput struct {
	ID    bitcoin.OutputID
	Value uint64
}

// creditSearch is the result of findCreditedPayment. Only a further reorg can change it.
type creditSearch struct {
	reorgCount uint64
	// outputs is nil if no payment was credited.
	outputs []*wire.TxOut
	// tip is the scanned tip at which reorgCount was last verified.
	tip *headertree.Node
}

// appendCreditableOutputs appends the outputs of payment that may pay a deposit address, unless outpoints has them.
func appendCreditableOutputs(outpoints []wire.OutPoint, payment *wire.MsgTx) []wire.OutPoint {
	for vout, output := range payment.TxOut {
		if outpoint := (wire.OutPoint{Hash: payment.TxHash(), Index: uint32(vout)}); txscript.IsPayToWitnessScriptHash(output.PkScript) && !slices.Contains(outpoints, outpoint) {
			outpoints = append(outpoints, outpoint)
		}
	}
	return outpoints
}

// recordCreditableOutputs takes a signed or mined payment that spends id.
func (s *state) recordCreditableOutputs(id bitcoin.OutputID, payment *wire.MsgTx) {
	if outpoints := appendCreditableOutputs(s.CreditableOutputs[id], payment); outpoints != nil {
		s.CreditableOutputs[id] = outpoints
	}
}

// needsRegistration reports whether the next fee gives a new creditable version. A credited payment is only sent again.
func (p *payout) needsRegistration() bool { return p.IsCreditable() && p.creditSearch.outputs == nil }

// registerPayment must precede the signature of payment, because any signed version may be mined. Its transaction
// also registers the next payments of the other payouts that are due.
func (c *custodian) registerPayment(ctx context.Context, s session, p *payout, payment *wire.MsgTx) error {
	if !p.IsCreditable() || p.registeredVersion == lend.GetPaymentVersion(payment) {
		return nil
	}
	payouts, versions := []*payout{p}, []contracts.PaymentVersion{lend.GetPaymentVersion(payment)}
	for _, other := range c.state.Payouts {
		last := other.attemptsByURL[s.url]
		if len(versions) == lend.PayoutPageLength {
			break
		} else if other == p || other.recordedView == nil || !other.needsRegistration() || last.NextHeight > c.state.Cursor.Height {
			continue
		}
		terms, err := c.completeTerms(other.PayoutOrder, *other.recordedView)
		if err != nil {
			continue // The attempt of that payout reports the error.
		}
		if next, _, err := other.buildAttempt(terms, c.Fees, last.SendCount); err == nil && lend.GetPaymentVersion(next) != other.registeredVersion {
			payouts, versions = append(payouts, other), append(versions, lend.GetPaymentVersion(next))
		}
	}
	isRegistered, err := s.lend.RegisterPayments(ctx, versions...)
	if err != nil {
		return fmt.Errorf("register its payment: %w", err)
	}
	for index, registered := range payouts {
		if registered.registeredVersion = versions[index]; !isRegistered {
			c.state.queueVersion(versions[index])
		}
	}
	return nil
}

// selectPayment returns the payment of p that has a credited output, or else that of p.buildAttempt.
func (c *custodian) selectPayment(ctx context.Context, s session, p *payout, terms paymentTerms, sendCount int) (*wire.MsgTx, int64, error) {
	if p.IsCreditable() && p.creditSearch.tip != s.tip {
		if err := c.updateCreditSearch(ctx, s, p, terms); err != nil {
			return nil, 0, fmt.Errorf("search for a credited payment: %w", err)
		}
	}
	if p.creditSearch.outputs == nil {
		return p.buildAttempt(terms, c.Fees, sendCount)
	}
	fee := int64(terms.GetDepositValue())
	for _, output := range p.creditSearch.outputs {
		fee -= output.Value
	}
	return lend.BuildPayment(terms.outpoint, p.creditSearch.outputs...), fee, nil
}

// updateCreditSearch searches again if verified receipts show a new reorg that was deep enough to remove a credited payment.
func (c *custodian) updateCreditSearch(ctx context.Context, s session, p *payout, terms paymentTerms) error {
	// While the pinned chain lacks every payment, no output of one can be credited, released or seized.
	verified, err := c.getVerifiedStatus(ctx, s, p)
	if err != nil {
		return err
	}
	if verified.status != lend.PayoutPayable {
		return fmt.Errorf("the verified status of the payout is %s, expected %s", verified.status, lend.PayoutPayable)
	}
	for count := verified.reorgCount; count > p.creditSearch.reorgCount; count-- {
		reorg, err := c.getVerifiedReorg(ctx, s, count-1)
		if err != nil {
			return err
		} else if reorg.LocalHeight < terms.LocalHeight {
			break
		}
		if reorg.Depth >= lend.MinConfirmations {
			if p.creditSearch.outputs, err = c.findCreditedPayment(ctx, s, terms); err != nil {
				return err
			}
			break
		}
	}
	p.creditSearch.reorgCount, p.creditSearch.tip = verified.reorgCount, s.tip
	return nil
}

// findCreditedPayment returns the outputs of a payment of terms that a reorg removed after its credit, or nil.
func (c *custodian) findCreditedPayment(ctx context.Context, s session, terms paymentTerms) ([]*wire.TxOut, error) {
	credits, err := c.listRecipientCredits(ctx, s, terms)
	if err != nil {
		return nil, err
	}
	if outputs, err := c.matchCredits(ctx, s, terms, credits...); outputs != nil || err != nil {
		return outputs, err
	}
	// No list has an evicted deposit, and the script of an unregistered payee does not tell its account.
	for _, outpoint := range c.listCreditableOutputs(terms) {
		if slices.ContainsFunc(credits, func(credit creditedOutput) bool { return credit.ID == bitcoin.NewOutputID(outpoint) }) {
			continue // A second match would double the search for each generation of payments.
		}
		deposit, err := s.lend.NewVerifiedReader().GetDeposit(ctx, outpoint)
		if lend.IsVerifiedRevert(err, "UnknownDeposit") {
			continue
		} else if err != nil {
			return nil, err
		}
		if outputs, err := c.matchCredits(ctx, s, terms, creditedOutput{deposit.OutputId, deposit.Value}); outputs != nil || err != nil {
			return outputs, err
		}
	}
	return nil, nil
}

// listCreditableOutputs returns the outputs of the known payments of terms. For an unregistered payee it adds those of every
// fee of the policy, which another custodian, or this one before it lost its state, may have signed.
func (c *custodian) listCreditableOutputs(terms paymentTerms) []wire.OutPoint {
	outpoints := slices.Clone(c.state.CreditableOutputs[terms.OutputID])
	if _, isRegistered := c.registry.ownerByScript[string(terms.PayeeScript)]; isRegistered || !txscript.IsPayToWitnessScriptHash(terms.PayeeScript) {
		return outpoints
	}
	for _, payment := range terms.listPayments(c.Fees) {
		outpoints = appendCreditableOutputs(outpoints, payment)
	}
	return outpoints
}

// listPayments returns the payment of t for each attempt of policy, while the peers keep their fee filter.
func (t paymentTerms) listPayments(policy FeePolicy) (payments []*wire.MsgTx) {
	t.minReplacementFee = 0
	for sendCount := range maxFeeDoublings {
		if payment, fee, err := t.buildPayment(policy, sendCount); err == nil {
			payments, t.minReplacementFee = append(payments, payment), 2*fee
		}
	}
	return payments
}

// matchCredits returns the outputs of the payment that creates one of credits, or the output that has replaced it, or nil.
func (c *custodian) matchCredits(ctx context.Context, s session, terms paymentTerms, credits ...creditedOutput) (selected []*wire.TxOut, _ error) {
	for _, credit := range credits {
		outputs := c.rebuildPayment(ctx, terms, credit)
		if outputs == nil {
			continue
		}
		replacement, err := s.lend.NewVerifiedReader().FindReplacement(ctx, credit.ID)
		if err != nil {
			return nil, err
		} else if replacement != nil {
			// A version that has a payout needs no claim when it returns, so only a credit of its own payment shows that.
			if hasCredit, err := c.hasCreditedPayment(ctx, s, credit.ID); err != nil {
				return nil, err
			} else if hasCredit {
				return outputs, nil
			}
			// A successor matches no payment. The list of payouts has the input of its migration, which does.
			outputs = c.rebuildPayment(ctx, terms, creditedOutput{replacement.OutputId, replacement.Value})
		}
		if selected == nil {
			selected = outputs
		}
	}
	return selected, ctx.Err()
}

// hasCreditedPayment reports whether findCreditedPayment finds a payment for the payout of id, or of its last successor.
func (c *custodian) hasCreditedPayment(ctx context.Context, s session, id bitcoin.OutputID) (bool, error) {
	index := slices.IndexFunc(c.state.Payouts, func(p *payout) bool { return p.OutputID == id })
	if index < 0 {
		return false, nil
	}
	p := c.state.Payouts[index]
	if p.recordedView == nil {
		if err := c.recordViews(ctx, s, index); err != nil {
			return false, err
		}
	}
	if p.MigrationFee > 0 && bitcoin.NewOutputID(lend.GetOutpoint(p.recordedView.Deposit)) == id {
		return c.hasCreditedPayment(ctx, s, bitcoin.NewOutputID(lend.GetSuccessor(*p.recordedView)))
	}
	var outputs []*wire.TxOut
	// The attempt of p reports an error of completeTerms.
	if terms, err := c.completeTerms(p.PayoutOrder, *p.recordedView); err == nil && p.IsCreditable() {
		if outputs, err = c.findCreditedPayment(ctx, s, terms); err != nil {
			return false, err
		}
	}
	return outputs != nil, nil
}

// rebuildPayment returns the outputs of the payment that creates credit, or nil. The payment is
// rebuilt from terms, so a forged receipt can select only its fee and the key version of its surplus.
func (c *custodian) rebuildPayment(ctx context.Context, terms paymentTerms, credit creditedOutput) []*wire.TxOut {
	maxFee := c.Fees.getHighestAcceptedFee()
	for _, scheme := range c.schemes[terms.scheme.KeyVersion:] {
		terms.surplusScript = scheme.BuildOutputScript(terms.Account)
		if outputs := terms.rebuildOutputs(ctx, credit, maxFee); outputs != nil {
			return outputs
		}
	}
	return nil
}

// listRecipientCredits returns, from verified receipts, the credits of the accounts that terms pays which a
// reorg may have removed. Those with a payout come first.
func (c *custodian) listRecipientCredits(ctx context.Context, s session, terms paymentTerms) (credits []creditedOutput, _ error) {
	isRecipient := func(account common.Address) bool {
		return (account == terms.Account && terms.SurplusValue >= minOutputValue) ||
			slices.ContainsFunc(c.schemes, func(scheme lend.DepositScheme) bool {
				return bytes.Equal(scheme.BuildOutputScript(account), terms.PayeeScript)
			})
	}
	for _, p := range c.state.Payouts {
		if !c.isPaid(p) && p.GetDepositValue() < terms.GetDepositValue() && isRecipient(p.Account) {
			credits = append(credits, creditedOutput{p.OutputID, p.GetDepositValue()})
		}
	}
	reader := s.lend.NewVerifiedReader()
	addDeposit := func(deposit contracts.DepositView) {
		if !deposit.Spendable && isRecipient(deposit.Account) {
			credits = append(credits, creditedOutput{deposit.OutputId, deposit.Value})
		}
	}
	if err := reader.VisitPayouts(ctx, uint64(len(c.state.Payouts)), func(_ uint64, view contracts.PayoutView) { addDeposit(view.Deposit) }); err != nil {
		return nil, err
	}
	for _, account := range slices.Compact([]common.Address{terms.Account, c.registry.ownerByScript[string(terms.PayeeScript)].Account}) {
		if !isRecipient(account) {
			continue
		}
		position, err := reader.GetPosition(ctx, account)
		if err != nil {
			return nil, err
		}
		for _, deposit := range position.Deposits {
			addDeposit(deposit)
		}
	}
	return credits, nil
}

// rebuildOutputs returns the outputs of the payment of t that creates credit with a fee of at most maxFee, or nil.
func (t paymentTerms) rebuildOutputs(ctx context.Context, credit creditedOutput, maxFee int64) []*wire.TxOut {
	buildMatchingOutputs := func(minFee, targetFee int64) []*wire.TxOut {
		if targetFee < paymentVirtualBytes || targetFee > maxFee {
			return nil
		}
		outputs, _ := t.buildOutputs(minFee, targetFee)
		txid := lend.BuildPayment(t.outpoint, outputs...).TxHash()
		for vout := range outputs {
			if bitcoin.NewOutputID(wire.OutPoint{Hash: txid, Index: uint32(vout)}) == credit.ID {
				return outputs
			}
		}
		return nil
	}
	// The value of the first output determines the fee, with or without a second output.
	for _, fee := range []int64{int64(t.PayeeValue - credit.Value), int64(t.GetDepositValue() - credit.Value)} {
		for _, minFee := range []int64{paymentVirtualBytes, fee} {
			if outputs := buildMatchingOutputs(minFee, fee); outputs != nil {
				return outputs
			}
		}
	}
	// The value of the second output is the same for every fee.
	for fee := int64(paymentVirtualBytes); credit.Value == t.SurplusValue && fee <= min(maxFee, int64(t.PayeeValue)) && ctx.Err() == nil; fee++ {
		if outputs := buildMatchingOutputs(fee, fee); outputs != nil {
			return outputs
		}
	}
	return nil
}
