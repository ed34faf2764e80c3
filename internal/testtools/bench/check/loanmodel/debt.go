package loanmodel

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// No product overflows: a price has 96 bits, a debt 128, a value or time 64, and a rate 16.
const (
	maxPriceBits    = 96
	maxDebtBits     = 128
	bpsScale        = 10_000
	satoshisPerCoin = 100_000_000
	secondsPerYear  = 365 * 24 * 60 * 60
)

func decodeSetPrice(arguments *decoder) *Call {
	price := arguments.readAmount()
	return &Call{execute: func(m *Model, sender common.Address) error {
		if sender != m.book.Operator {
			return errors.New("AccessControlUnauthorizedAccount")
		}
		if price.IsZero() || price.BitLen() > maxPriceBits {
			return errors.New("InvalidParameter")
		}
		m.price, m.priceUpdatedAt = price, m.now
		m.emitEvent(m.book.Lend, eventPriceUpdated, encodeAmount(price))
		return nil
	}}
}

func decodeBorrow(arguments *decoder) *Call {
	amount := arguments.readAmount()
	return &Call{execute: func(m *Model, sender common.Address) error { return m.borrowTokens(sender, amount) }}
}

func (m *Model) borrowTokens(account common.Address, amount uint256.Int) error {
	if err := m.checkPinRecovery(0); err != nil {
		return err
	}
	collateral := m.recheckCollateral(account)
	if err := m.checkPriceAge(); err != nil {
		return err
	}
	debt, limit := m.getDebt(account), m.convertToAmount(collateral, m.book.Parameters.LoanToValueBps)
	if _, hasOverflowed := debt.AddOverflow(&debt, &amount); hasOverflowed || debt.Gt(limit) || debt.BitLen() > maxDebtBits {
		return errors.New("DebtLimitExceeded")
	}
	if amount.IsZero() {
		return errors.New("ZeroAmount")
	}
	m.setDebt(account, debt)
	m.emitEvent(m.book.Lend, eventBorrowed, encodeAddress(account), encodeAmount(amount), encodeUint(collateral), encodeAmount(debt))
	return m.transferTokens(m.book.Lend, account, amount)
}

func decodeRepay(arguments *decoder) *Call {
	account, amountLimit := arguments.readAddress(), arguments.readAmount()
	return &Call{execute: func(m *Model, sender common.Address) error { return m.repayDebt(sender, account, amountLimit) }}
}

func (m *Model) repayDebt(payer, account common.Address, amount uint256.Int) error {
	debt := m.getDebt(account)
	switch {
	case amount.IsZero():
		return errors.New("ZeroAmount")
	case debt.IsZero():
		return errors.New("NoDebt")
	case debt.Lt(&amount):
		amount = debt
	}
	m.setDebt(account, *debt.Sub(&debt, &amount))
	m.emitEvent(m.book.Lend, eventRepaid, encodeAddress(account), encodeAddress(payer), encodeAmount(amount), encodeAmount(debt))
	return m.transferToPool(payer, amount)
}

func (m *Model) getDebt(account common.Address) uint256.Int {
	current := m.positions[account]
	accruedRate := uint64(m.book.Parameters.InterestRateBps) * (m.now - current.debtChangedAt)
	interest := divideRoundingUp(multiplyAmount(&current.principal, accruedRate), bpsScale*secondsPerYear)
	return *interest.Add(interest, &current.principal)
}

func (m *Model) setDebt(account common.Address, debt uint256.Int) {
	setEntry(m, m.positions, account, position{debt, m.now, m.positions[account].deposits})
}

func (m *Model) reportBadDebt(account common.Address, collateral uint64) {
	if debt, marketValue := m.getDebt(account), m.convertToAmount(collateral, bpsScale); debt.Gt(marketValue) {
		m.emitEvent(m.book.Lend, eventBadDebtDetected, encodeAddress(account), encodeAmount(*debt.Sub(&debt, marketValue)))
	}
}

// convertToAmount returns shareBps of the market value of value satoshis.
func (m *Model) convertToAmount(value uint64, shareBps uint16) *uint256.Int {
	product := multiplyAmount(multiplyAmount(&m.price, value), uint64(shareBps))
	return product.Div(product, uint256.NewInt(satoshisPerCoin*bpsScale))
}

func (m *Model) checkPriceAge() error {
	if m.now-m.priceUpdatedAt > uint64(m.book.Parameters.MaxPriceAge) {
		return errors.New("StalePrice")
	}
	return nil
}

func multiplyAmount(amount *uint256.Int, factor uint64) *uint256.Int {
	return new(uint256.Int).Mul(amount, uint256.NewInt(factor))
}

func divideRoundingUp(dividend *uint256.Int, divisor uint64) *uint256.Int {
	sum := new(uint256.Int).AddUint64(dividend, divisor-1)
	return sum.Div(sum, uint256.NewInt(divisor))
}
