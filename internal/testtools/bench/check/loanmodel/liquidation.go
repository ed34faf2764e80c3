package loanmodel

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

const gracePeriodDivisor = 5

func decodeLiquidate(arguments *decoder) *Call {
	id, maxRepayment, payeeScript := arguments.readWord(), arguments.readAmount(), arguments.readArray(1)
	return &Call{execute: func(m *Model, sender common.Address) error {
		return m.seizeDeposit(sender, id, maxRepayment, payeeScript)
	}}
}

func (m *Model) seizeDeposit(liquidator common.Address, id common.Hash, maxRepayment uint256.Int, payeeScript []byte) error {
	if err := m.checkPriceAge(); err != nil {
		return err
	}
	if err := m.checkPinRecovery(uint64(m.book.Parameters.MaxPinAge) / gracePeriodDivisor); err != nil {
		return err
	}
	account := m.owners[id]
	collateral := m.recheckCollateral(account)
	deposits, debt := m.positions[account].deposits, m.getDebt(account)
	index := findCreditedDeposit(deposits, id)
	if index < 0 {
		return errors.New("UnknownDeposit or UnexpectedDepositState")
	}
	value := m.getCollateralValue(deposits[index])
	repayment, payeeValue := m.quoteSeizure(debt, value)
	switch {
	case !debt.Gt(m.convertToAmount(collateral, m.book.Parameters.LiquidationThresholdBps)):
		return errors.New("PositionHealthy")
	case repayment.Gt(&maxRepayment):
		return errors.New("RepaymentAboveMaximum")
	}
	m.removeDeposit(account, index)
	m.setDebt(account, *debt.Sub(&debt, &repayment))
	collateral -= value
	m.emitEvent(m.book.Lend, eventDepositSeized,
		encodeAddress(account), id, encodeAddress(liquidator), encodeAmount(repayment), encodeUint(collateral), encodeAmount(debt))
	if err := m.createPayout(Payout{id, payeeScript, payeeValue, value - payeeValue}, deposits[index].output); err != nil {
		return err
	}
	m.reportBadDebt(account, collateral)
	return m.transferToPool(liquidator, repayment)
}

func (m *Model) quoteSeizure(debt uint256.Int, value uint64) (repayment uint256.Int, payeeValue uint64) {
	divisor := satoshisPerCoin / bpsScale * (bpsScale + uint64(m.book.Parameters.LiquidationBonusBps))
	if covered := divideRoundingUp(multiplyAmount(&m.price, value), divisor); !debt.Lt(covered) {
		return *covered, value
	}
	product := multiplyAmount(&debt, divisor)
	return debt, product.Div(product, &m.price).Uint64()
}
