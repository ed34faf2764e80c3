package loanmodel

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
)

const (
	minConfirmations = 6
	coinbaseMaturity = 100
)

type position struct {
	principal     uint256.Int
	debtChangedAt uint64
	// deposits is copied before an element changes, because the undo log shares it.
	deposits []deposit
}

type deposit struct {
	id     common.Hash
	output *chainmodel.Output
	// isImpaired is the result of the last recheck.
	isImpaired bool
}

// IsSpendable reports whether an output can be credited, and counts as collateral.
func IsSpendable(answer chainmodel.Answer) bool {
	return answer.Status == chainmodel.StatusUnspent && answer.Confirmations >= minConfirmations &&
		(!answer.IsCoinbase || answer.Confirmations >= coinbaseMaturity)
}

func decodeCheckCollateral(arguments *decoder) *Call {
	account := arguments.readAddress()
	return &Call{execute: func(m *Model, _ common.Address) error {
		collateral := m.recheckCollateral(account)
		m.emitEvent(m.book.Lend, eventCollateralChecked, encodeAddress(account), encodeUint(collateral), encodeAmount(m.getDebt(account)))
		return nil
	}}
}

func decodeAuditPositions(arguments *decoder) *Call {
	accounts := arguments.readAddresses()
	return &Call{execute: func(m *Model, _ common.Address) error {
		m.auditPositions(accounts)
		return nil
	}}
}

func (m *Model) auditPositions(accounts []common.Address) {
	words := slices.Grow([]common.Hash{encodeUint(wordBytes), encodeUint(uint64(len(accounts)))}, len(accounts))
	for _, account := range accounts {
		words = append(words, encodeUint(m.recheckCollateral(account)))
	}
	m.emitEvent(m.book.Lend, eventPositionsAudited, words...)
}

func (m *Model) recheckCollateral(account common.Address) (collateral uint64) {
	current, hasNewImpairment := m.positions[account], false
	for index, held := range current.deposits {
		answer := m.queryOutput(held.output)
		isImpaired := !IsSpendable(answer)
		if !isImpaired {
			collateral += answer.Value
		}
		if isImpaired == held.isImpaired {
			continue
		}
		current.deposits = slices.Clone(current.deposits)
		current.deposits[index].isImpaired = isImpaired
		setEntry(m, m.positions, account, current)
		change := eventDepositRestored
		if isImpaired {
			change, hasNewImpairment = eventDepositImpaired, true
		}
		m.emitEvent(m.book.Lend, change, encodeAddress(account), held.id)
	}
	if hasNewImpairment {
		m.reportBadDebt(account, collateral)
	}
	return collateral
}

// findCreditedDeposit returns -1 if the deposit with id is absent or impaired.
func findCreditedDeposit(deposits []deposit, id common.Hash) int {
	return slices.IndexFunc(deposits, func(held deposit) bool { return held.id == id && !held.isImpaired })
}

// removeDeposit moves the last deposit of account to index.
func (m *Model) removeDeposit(account common.Address, index int) {
	current := m.positions[account]
	deposits, lastIndex := slices.Clone(current.deposits), len(current.deposits)-1
	deposits[index] = deposits[lastIndex]
	current.deposits = deposits[:lastIndex]
	setEntry(m, m.positions, account, current)
}

// getCollateralValue returns what a rechecked deposit counts. The contract reads the value from its
// storage, so this is not a query.
func (m *Model) getCollateralValue(held deposit) uint64 {
	if held.isImpaired {
		return 0
	}
	return m.external.GetAnswer(held.output).Value
}
