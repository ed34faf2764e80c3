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
	output   *chainmodel.Output
	isSeized bool
	// originalID is OutputID, unless this is a copy for another version of a payment.
	originalID common.Hash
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
	case m.findReplacedID(id) != common.Hash{}:
		return errors.New("ClaimRequired")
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
	if err := m.createPayout(orderedPayout{Payout: Payout{id, payeeScript, m.external.GetAnswer(output).Value, 0}, output: output, originalID: id}); err != nil {
		return err
	}
	m.payoutCount++
	return nil
}

// createPayout leaves payoutCount to the caller, because a revert does not undo it.
func (m *Model) createPayout(payout orderedPayout) error {
	const scriptOffset = 4 * wordBytes
	if !slices.Contains(payeeScriptClasses, txscript.GetScriptClass(payout.PayeeScript)) {
		return errors.New("InvalidPayeeScript")
	}
	m.queryOutput(payout.output) // The payout records the block that contains the output.
	setEntry(m, m.payouts, payout.OutputID, &payout)
	words := []common.Hash{
		payout.OutputID, encodeUint(m.payoutCount), encodeUint(scriptOffset), encodeUint(payout.PayeeValue), encodeUint(payout.SurplusValue),
		encodeUint(uint64(len(payout.PayeeScript))),
	}
	for chunk := range slices.Chunk(payout.PayeeScript, wordBytes) {
		words = append(words, common.Hash(common.RightPadBytes(chunk, wordBytes)))
	}
	m.emitEvent(m.book.Lend, eventPayoutCreated, words...)
	return nil
}

func decodeRefreshPayout(arguments *decoder) *Call {
	id := arguments.readWord()
	return &Call{execute: func(m *Model, _ common.Address) error {
		if m.payouts[id] == nil {
			return errors.New("UnknownPayout")
		}
		answer := m.queryOutput(m.payouts[id].output)
		if answer.Status == chainmodel.StatusAbsent {
			return errors.New("OutputNotObservable")
		}
		m.emitEvent(m.book.Lend, eventPayoutRefreshed, id, m.external.GetPinnedHash(answer.Height))
		return nil
	}}
}

// CountViewQueries returns the queries of a call of Dolmen Lend's listPayouts, getPayout, getDeposit or getPosition with
// input, and 0 for any other input.
func (m *Model) CountViewQueries(input []byte) uint64 {
	const (
		queriesPerPayout  = 2 // for the deposit and for the status
		queriesPerDeposit = 2 // for the collateral and for the deposit
	)
	arguments := decoder{data: input[min(selectorBytes, len(input)):]}
	switch {
	case bytes.HasPrefix(input, listPayoutsSelector):
		startIndex, maxCount := arguments.readUint(64), arguments.readUint(64)
		return queriesPerPayout * min(maxCount, m.payoutCount-min(m.payoutCount, startIndex))
	case bytes.HasPrefix(input, getPayoutSelector) && m.payouts[arguments.readWord()] != nil:
		return queriesPerPayout
	case bytes.HasPrefix(input, getDepositSelector) && m.owners[arguments.readWord()] != common.Address{}:
		return 1
	case bytes.HasPrefix(input, getPositionSelector):
		return queriesPerDeposit * uint64(len(m.positions[arguments.readAddress()].deposits))
	}
	return 0
}
