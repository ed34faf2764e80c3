package loanmodel

import (
	"bytes"
	"errors"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// The form of a payment. Values are in satoshis, and fee rates in satoshis per virtual byte.
const (
	paymentVersion  = 3
	paymentSequence = 0xfffffffd
	minOutputValue  = 546
	anchorValue     = 240
	// witnessVirtualBytes is that of a single custodian key.
	witnessVirtualBytes = 37

	initialFeeRate, minFeeRate, maxFeeRate = 5, 1, 200
)

// The values of the contract's PayoutStatus that can be recorded.
const statusPaid, statusStolen = 2, 5

var anchorScript = []byte{txscript.OP_1, txscript.OP_DATA_2, 0x4e, 0x73}

// settlement is the spend of a payout's output. The zero value is none.
type settlement struct {
	status    uint64
	height    uint32
	blockHash common.Hash
}

// BuildPayment returns the only transaction that may spend the deposit with id, or nil if it has no payout.
func (m *Model) BuildPayment(id common.Hash) *wire.MsgTx {
	if m.payouts[id] == nil {
		return nil
	}
	return m.buildPayment(m.payouts[id])
}

// buildPayment returns the only transaction that may pay payout.
func (m *Model) buildPayment(payout *orderedPayout) *wire.MsgTx {
	input, payment := payout.output.GetOutpoint(payout.OutputID), wire.NewMsgTx(paymentVersion)
	payment.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: bitcoin.FromDisplayOrder(input.Txid), Index: input.Vout}, Sequence: paymentSequence})
	payee, anchor := wire.NewTxOut(int64(payout.PayeeValue), payout.PayeeScript), wire.NewTxOut(anchorValue, anchorScript)
	payment.AddTxOut(payee)
	if payout.SurplusValue >= minOutputValue {
		payment.AddTxOut(wire.NewTxOut(int64(payout.SurplusValue), BuildDepositScript(m.book, m.chainID, m.owners[payout.OutputID])))
	}
	lastShare := payment.TxOut[len(payment.TxOut)-1]
	payment.AddTxOut(anchor)
	cost := anchorValue + int64(payout.feeRate)*int64(payment.SerializeSize()+witnessVirtualBytes)
	if payee.Value-cost >= minOutputValue {
		payee.Value -= cost
		return payment
	}
	depositValue := int64(payout.PayeeValue + payout.SurplusValue)
	lastShare.Value = min(lastShare.Value, max(minOutputValue, depositValue-cost))
	anchor.Value = min(anchorValue, depositValue-lastShare.Value)
	payment.TxOut = []*wire.TxOut{lastShare, anchor}
	return payment
}

// ListAnnouncedTxids returns the txids of the PaymentAnnounced events in logs. The model knows no payment without one.
func ListAnnouncedTxids(logs []record.Log) (txids []common.Hash) {
	for _, log := range logs {
		if len(log.Topics) > 0 && log.Topics[0] == eventPaymentAnnounced.topic {
			txids = append(txids, (&decoder{data: log.Data, offset: 5 * wordBytes}).readWord())
		}
	}
	return txids
}

func decodeAnnouncePayments(arguments *decoder) *Call {
	const transactionOffset = 7 * wordBytes
	startIndex, maxCount := arguments.readCount(), arguments.readCount()
	return &Call{execute: func(m *Model, _ common.Address) error {
		for offset, id := range m.listPayoutIDs(startIndex, maxCount) {
			payout := m.payouts[id]
			payment := m.buildPayment(payout)
			var encoding bytes.Buffer
			_ = payment.Serialize(&encoding) // A write to a buffer cannot fail.
			words := []common.Hash{
				id, encodeUint(startIndex + uint64(offset)), encodeAddress(m.owners[id]), encodeUint(0), encodeUint(payout.PayeeValue + payout.SurplusValue),
				encodeUint(payout.localHeight), bitcoin.ToDisplayOrder(payment.TxHash()), encodeUint(transactionOffset),
			}
			m.emitEvent(m.book.Lend, eventPaymentAnnounced, append(words, encodeBytes(encoding.Bytes())...)...)
		}
		return nil
	}}
}

func (m *Model) findSettlement(payout *orderedPayout) settlement {
	if recorded := payout.record; recorded.status != 0 && m.external.IsPinned(recorded.height, recorded.blockHash) {
		return recorded
	}
	answer := m.queryOutput(payout.output)
	if answer.Status == chainmodel.StatusUnspent {
		return settlement{}
	}
	m.outcome.QueryCount++
	if confirmations := m.external.GetConfirmations(bitcoin.ToDisplayOrder(m.buildPayment(payout).TxHash())); confirmations > 0 {
		height := m.external.GetPinHeight() + 1 - confirmations
		return settlement{statusPaid, height, m.external.GetPinnedHash(height)}
	}
	if answer.Status == chainmodel.StatusRecentlySpent {
		return settlement{statusStolen, answer.SpentHeight, m.external.GetPinnedHash(answer.SpentHeight)}
	}
	return settlement{}
}

func (m *Model) recordSettlement(id common.Hash) (isSettled bool, _ error) {
	if m.payouts[id] == nil {
		return false, errors.New("UnknownPayout")
	}
	payout := *m.payouts[id]
	if payout.record = m.findSettlement(&payout); payout.record.status == 0 {
		return false, nil
	}
	setEntry(m, m.payouts, id, &payout)
	m.emitEvent(m.book.Lend, eventPayoutSettled, id, encodeUint(payout.record.status), payout.record.blockHash)
	return true, nil
}

func decodeRefreshPayout(arguments *decoder) *Call {
	id := arguments.readWord()
	return &Call{execute: func(m *Model, _ common.Address) error {
		if isSettled, err := m.recordSettlement(id); isSettled || err != nil {
			return err
		}
		return errors.New("PayoutNotSettled")
	}}
}

func decodeRecordPayouts(arguments *decoder) *Call {
	ids := arguments.readWords()
	return &Call{execute: func(m *Model, _ common.Address) error {
		for _, id := range ids {
			if _, err := m.recordSettlement(id); err != nil {
				return err
			}
		}
		return nil
	}}
}

func decodeSetFeeRate(arguments *decoder) *Call {
	feeRate := arguments.readUint(16)
	return &Call{execute: func(m *Model, sender common.Address) error {
		if sender != m.book.Operator || feeRate < minFeeRate || feeRate > maxFeeRate {
			return errors.New("AccessControlUnauthorizedAccount or FeeRateOutOfBounds")
		}
		m.feeRate = feeRate
		m.emitEvent(m.book.Lend, eventFeeRateUpdated, encodeUint(feeRate), encodeUint(minFeeRate), encodeUint(maxFeeRate))
		return nil
	}}
}
