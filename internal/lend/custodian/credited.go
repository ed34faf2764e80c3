package custodian

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/node/external/headertree"
)

// A credit, and every payout of it, names a txid. So once an output of a payment is credited, a reorg of that payment
// must be followed by the same transaction, and not by one with another fee.

// creditedOutput is an output that the contract has credited, or may have.
type creditedOutput struct {
	ID    external.OutputID
	Value uint64
}

// creditSearch is the result of findCreditedPayment at one scanned tip.
type creditSearch struct {
	tip *headertree.Node
	// outputs is nil if no payment was credited.
	outputs []*wire.TxOut
}

// recordCreditableOutput retains the first output of payment, which spends id, if any output can pay a deposit address.
func (s *state) recordCreditableOutput(id external.OutputID, payment *btcutil.Tx) {
	outputs := payment.MsgTx().TxOut
	if slices.ContainsFunc(outputs, func(output *wire.TxOut) bool { return txscript.IsPayToWitnessScriptHash(output.PkScript) }) {
		s.CreditableOutputs[id] = creditedOutput{external.NewOutputID(wire.OutPoint{Hash: *payment.Hash()}), uint64(outputs[0].Value)}
	}
}

// selectPayment returns the payment of p that has a credited output, or else that of terms.buildPayment.
func (c *custodian) selectPayment(ctx context.Context, s session, p *payout, terms paymentTerms, sendCount int) (*wire.MsgTx, int64, error) {
	isCreditable := terms.MigrationFee == 0 && (terms.SurplusValue >= minOutputValue || txscript.IsPayToWitnessScriptHash(terms.PayeeScript))
	if isCreditable && p.creditSearch.tip != s.tip {
		outputs, err := c.findCreditedPayment(ctx, s, terms)
		if err != nil {
			return nil, 0, fmt.Errorf("search for a credited payment: %w", err)
		}
		p.creditSearch = creditSearch{s.tip, outputs}
	}
	if p.creditSearch.outputs == nil {
		return terms.buildPayment(c.Fees, sendCount)
	}
	fee := int64(terms.GetDepositValue())
	for _, output := range p.creditSearch.outputs {
		fee -= output.Value
	}
	return lend.BuildPayment(terms.outpoint, p.creditSearch.outputs...), fee, nil
}

// findCreditedPayment returns the outputs of a payment of terms that a reorg removed after its credit, or nil. The
// payment is rebuilt from terms, so a forged receipt can select only its fee and the key version of its surplus.
func (c *custodian) findCreditedPayment(ctx context.Context, s session, terms paymentTerms) ([]*wire.TxOut, error) {
	// While the pinned chain lacks every payment, no output of one can be credited, released or seized.
	view, err := s.lend.NewVerifiedReader().GetPayout(ctx, terms.OutputID)
	if err != nil {
		return nil, err
	}
	if status := lend.PayoutStatus(view.Status); status != lend.PayoutPayable {
		return nil, fmt.Errorf("the verified status of the payout is %s, expected %s", status, lend.PayoutPayable)
	}
	credits, err := c.listRecipientCredits(ctx, s, terms)
	if err != nil {
		return nil, err
	}
	if output, wasDeep := c.state.CreditableOutputs[terms.OutputID]; wasDeep {
		credits = append(credits, output)
	}
	maxFee := max(c.Fees.MaxFee, DefaultFeePolicy().MaxFee)
	for _, credit := range credits {
		for _, scheme := range c.schemes[terms.scheme.KeyVersion:] {
			terms.surplusScript = scheme.BuildOutputScript(terms.Account)
			if outputs := terms.rebuildOutputs(ctx, credit, maxFee); outputs != nil {
				return outputs, nil
			}
		}
	}
	return nil, ctx.Err()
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
			if external.NewOutputID(wire.OutPoint{Hash: txid, Index: uint32(vout)}) == credit.ID {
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
