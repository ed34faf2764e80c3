package loanmodel

import (
	"bytes"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

var payeeScriptClasses = []txscript.ScriptClass{
	txscript.PubKeyHashTy, txscript.ScriptHashTy, txscript.WitnessV0PubKeyHashTy, txscript.WitnessV0ScriptHashTy, txscript.WitnessV1TaprootTy,
}

var (
	listPayoutsSelector = crypto.Keccak256([]byte("listPayouts(uint256,uint256)"))[:selectorBytes]
	getPayoutSelector   = crypto.Keccak256([]byte("getPayout(bytes32)"))[:selectorBytes]
	getDepositSelector  = crypto.Keccak256([]byte("getDeposit(bytes32)"))[:selectorBytes]
	getPositionSelector = crypto.Keccak256([]byte("getPosition(address)"))[:selectorBytes]
)

// Payout is a PayoutCreated event.
type Payout struct {
	OutputID                 common.Hash
	PayeeScript              []byte
	PayeeValue, SurplusValue uint64
}

// orderedPayout is a release or a seizure.
type orderedPayout struct {
	Payout
	output               *chainmodel.Output
	localHeight, feeRate uint64
	// record is the zero value until an outcome is recorded.
	record settlement
}

// ParsePayout returns false if log is another event. It ignores the log's address.
func ParsePayout(log record.Log) (Payout, bool) {
	if len(log.Topics) != 2 || log.Topics[0] != eventPayoutCreated.topic {
		return Payout{}, false
	}
	fields := decoder{data: log.Data, offset: wordBytes}
	return Payout{log.Topics[1], fields.readArray(1), fields.readUint(64), fields.readUint(64)}, true
}

func decodeRequestRelease(arguments *decoder) *Call {
	id, payeeScript := arguments.readWord(), arguments.readArray(1)
	return &Call{execute: func(m *Model, sender common.Address) error { return m.releaseDeposit(sender, id, payeeScript) }}
}

func (m *Model) releaseDeposit(account common.Address, id common.Hash, payeeScript []byte) error {
	if err := m.checkPinRecovery(0); err != nil {
		return err
	}
	collateral, output := m.recheckCollateral(account), m.evicted[id]
	deposits := m.positions[account].deposits
	switch index := findCreditedDeposit(deposits, id); {
	case m.owners[id] != account:
		return errors.New("UnknownDeposit or NotDepositOwner")
	case index >= 0:
		output, collateral = deposits[index].output, collateral-m.getCollateralValue(deposits[index])
		m.removeDeposit(account, index)
	case output == nil:
		return errors.New("UnexpectedDepositState")
	case !IsSpendable(m.queryOutput(output)):
		return errors.New("DepositNotSpendable")
	default:
		setEntry(m, m.evicted, id, nil)
	}
	debt := m.getDebt(account)
	if err := m.checkPriceAge(); err != nil && !debt.IsZero() {
		return err
	}
	if debt.Gt(m.convertToAmount(collateral, m.book.Parameters.LoanToValueBps)) {
		return errors.New("DebtLimitExceeded")
	}
	m.emitEvent(m.book.Lend, eventDepositReleased, encodeAddress(account), id, encodeUint(collateral), encodeAmount(debt))
	return m.createPayout(Payout{id, payeeScript, m.external.GetAnswer(output).Value, 0}, output)
}

func (m *Model) createPayout(payout Payout, output *chainmodel.Output) error {
	const scriptOffset = 4 * wordBytes
	if !slices.Contains(payeeScriptClasses, txscript.GetScriptClass(payout.PayeeScript)) {
		return errors.New("InvalidPayeeScript")
	}
	m.queryOutput(output) // The payout records the block that contains the output.
	setEntry(m, m.payouts, payout.OutputID, &orderedPayout{Payout: payout, output: output, localHeight: m.height, feeRate: m.feeRate})
	index := len(m.payoutIDs)
	m.payoutIDs, m.undoLog = append(m.payoutIDs, payout.OutputID), append(m.undoLog, func() { m.payoutIDs = m.payoutIDs[:index] })
	words := []common.Hash{payout.OutputID, encodeUint(uint64(index)), encodeUint(scriptOffset), encodeUint(payout.PayeeValue), encodeUint(payout.SurplusValue)}
	m.emitEvent(m.book.Lend, eventPayoutCreated, append(words, encodeBytes(payout.PayeeScript)...)...)
	return nil
}

// listPayoutIDs returns up to maxCount from startIndex on.
func (m *Model) listPayoutIDs(startIndex, maxCount uint64) []common.Hash {
	ids := m.payoutIDs[min(startIndex, uint64(len(m.payoutIDs))):]
	return ids[:min(maxCount, uint64(len(ids)))]
}

// countPayoutQueries counts those of the deposit's view and of the status.
func (m *Model) countPayoutQueries(ids ...common.Hash) uint64 {
	m.outcome = Outcome{}
	for _, id := range ids {
		if payout := m.payouts[id]; payout != nil {
			m.queryOutput(payout.output)
			m.findSettlement(payout)
		}
	}
	return m.outcome.QueryCount
}

// CountViewQueries returns the queries of a call of Dolmen Lend's listPayouts, getPayout, getDeposit or getPosition with
// input, and 0 for any other input.
func (m *Model) CountViewQueries(input []byte) uint64 {
	const queriesPerDeposit = 2 // for the collateral and for the deposit
	arguments := decoder{data: input[min(selectorBytes, len(input)):]}
	switch {
	case bytes.HasPrefix(input, listPayoutsSelector):
		return m.countPayoutQueries(m.listPayoutIDs(arguments.readCount(), arguments.readCount())...)
	case bytes.HasPrefix(input, getPayoutSelector):
		return m.countPayoutQueries(arguments.readWord())
	case bytes.HasPrefix(input, getDepositSelector) && m.owners[arguments.readWord()] != common.Address{}:
		return 1
	case bytes.HasPrefix(input, getPositionSelector):
		return queriesPerDeposit * uint64(len(m.positions[arguments.readAddress()].deposits))
	}
	return 0
}
