package loanmodel

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// maxAmount is also the allowance that a transfer does not reduce.
var maxAmount = *new(uint256.Int).SetAllOne()

func decodeTransfer(arguments *decoder) *Call {
	recipient, amount := arguments.readAddress(), arguments.readAmount()
	return &Call{execute: func(m *Model, sender common.Address) error { return m.transferTokens(sender, recipient, amount) }}
}

func decodeApprove(arguments *decoder) *Call {
	spender, amount := arguments.readAddress(), arguments.readAmount()
	return &Call{execute: func(m *Model, sender common.Address) error {
		if spender == (common.Address{}) {
			return errors.New("ERC20InvalidSpender")
		}
		if spender == m.book.Lend {
			setEntry(m, m.allowances, sender, amount)
		}
		m.emitEvent(m.book.Token, eventApproval, encodeAddress(sender), encodeAddress(spender), encodeAmount(amount))
		return nil
	}}
}

func (m *Model) transferTokens(sender, recipient common.Address, amount uint256.Int) error {
	if recipient == (common.Address{}) {
		return errors.New("ERC20InvalidReceiver")
	}
	balance := m.balances[sender]
	if balance.Lt(&amount) {
		return errors.New("ERC20InsufficientBalance")
	}
	setEntry(m, m.balances, sender, *balance.Sub(&balance, &amount))
	balance = m.balances[recipient]
	setEntry(m, m.balances, recipient, *balance.Add(&balance, &amount))
	m.emitEvent(m.book.Token, eventTransfer, encodeAddress(sender), encodeAddress(recipient), encodeAmount(amount))
	return nil
}

func (m *Model) transferToPool(payer common.Address, amount uint256.Int) error {
	if allowance := m.allowances[payer]; allowance != maxAmount {
		if allowance.Lt(&amount) {
			return errors.New("ERC20InsufficientAllowance")
		}
		setEntry(m, m.allowances, payer, *allowance.Sub(&allowance, &amount))
	}
	return m.transferTokens(payer, m.book.Lend, amount)
}
