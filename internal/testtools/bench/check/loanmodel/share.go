package loanmodel

import (
	"errors"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
)

// The form of the custodian's payments. A surplus below minSurplusValue has no output.
const (
	paymentFormatVersion = 2
	paymentSequence      = 0xfffffffd
	minSurplusValue      = 546
)

// share is the payee's part or the surplus of a payout and its copies. It has one credit, whichever version of a payment is pinned.
type share struct {
	originalID common.Hash
	isSurplus  bool
}

type paymentVersion struct {
	id                      common.Hash
	firstValue, secondValue uint64
}

func decodeRegisterPayments(arguments *decoder) *Call {
	const versionBytes = 3 * wordBytes
	elements := decoder{data: arguments.readArray(versionBytes)}
	versions := make([]paymentVersion, len(elements.data)/versionBytes)
	for index := range versions {
		versions[index] = paymentVersion{elements.readWord(), elements.readUint(64), elements.readUint(64)}
	}
	arguments.isMalformed = arguments.isMalformed || elements.isMalformed
	return &Call{execute: func(m *Model, _ common.Address) error {
		if slices.ContainsFunc(versions, func(version paymentVersion) bool { return m.payouts[version.id] == nil }) {
			return errors.New("InvalidParameter")
		}
		for _, version := range versions {
			m.registerPayment(version)
		}
		return nil
	}}
}

func (m *Model) registerPayment(version paymentVersion) {
	payout, payment := m.payouts[version.id], wire.NewMsgTx(paymentFormatVersion)
	input, hasSurplus := payout.output.GetOutpoint(version.id), payout.SurplusValue >= minSurplusValue
	payment.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: bitcoin.FromDisplayOrder(input.Txid), Index: input.Vout}, Sequence: paymentSequence})
	payment.AddTxOut(wire.NewTxOut(int64(version.firstValue), payout.PayeeScript))
	if surplusScript := BuildDepositScript(m.book, m.chainID, m.owners[version.id]); hasSurplus && version.secondValue == 0 {
		payment.TxOut[0].PkScript = surplusScript
	} else if hasSurplus {
		payment.AddTxOut(wire.NewTxOut(int64(version.secondValue), surplusScript))
	}
	for vout := range payment.TxOut {
		id := chainmodel.ComputeOutputID(pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(payment.TxHash()), Vout: uint32(vout)})
		paid := share{payout.originalID, hasSurplus && vout == len(payment.TxOut)-1}
		if _, isCredited := m.GetOwner(id); !isCredited {
			setEntry(m, m.shares, id, paid)
		} else if m.creditedIDs[paid] == (common.Hash{}) {
			setEntry(m, m.shares, id, paid)
			setEntry(m, m.creditedIDs, paid, id)
		}
	}
}

// findReplacedID returns the output whose credit a claim of id takes, or zero.
func (m *Model) findReplacedID(id common.Hash) common.Hash {
	if paid, isRegistered := m.shares[id]; isRegistered && m.creditedIDs[paid] != id && m.payouts[id] == nil {
		return m.creditedIDs[paid]
	}
	return common.Hash{}
}

// copyPayout orders the payment of claimed, which has value, to the payees of payout. It must be the last step of a call.
func (m *Model) copyPayout(account common.Address, payout orderedPayout, claimed deposit, value uint64) error {
	collateral, debt := encodeUint(m.recheckCollateral(account)), encodeAmount(m.getDebt(account))
	if payout.isSeized {
		m.emitEvent(m.book.Lend, eventDepositSeized, encodeAddress(account), claimed.id, encodeAddress(common.Address{}), encodeUint(0), collateral, debt)
	} else {
		m.emitEvent(m.book.Lend, eventDepositReleased, encodeAddress(account), claimed.id, collateral, debt)
	}
	if payout.SurplusValue == 0 || value < payout.PayeeValue {
		payout.PayeeValue = value
	}
	payout.OutputID, payout.output, payout.SurplusValue = claimed.id, claimed.output, value-payout.PayeeValue
	if err := m.createPayout(payout); err != nil {
		return err
	}
	m.payoutCount++
	return nil
}
