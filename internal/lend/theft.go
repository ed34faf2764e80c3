package lend

import (
	"context"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// ErrStolen means that a deposit was spent by a transaction other than the payment of its payout.
var ErrStolen = errors.New("the deposit is stolen")

// PayoutOrder holds the terms of a payout that decide whether a spend pays it.
type PayoutOrder struct {
	OutputID bitcoin.OutputID
	Account  common.Address
	// LocalHeight is the block that created the payout.
	LocalHeight uint64
	// Txid is that of the payment. It is zero for a payout from before contract version 4, and only then do the other terms matter.
	Txid                       chainhash.Hash
	PayeeScript, SurplusScript []byte
	PayeeValue, SurplusValue   uint64
	// MigrationFee is the exact fee of a migration, and 0 for any other payout.
	MigrationFee uint64
}

// GetDepositValue returns the value of the output that o spends.
func (o PayoutOrder) GetDepositValue() uint64 { return o.PayeeValue + o.SurplusValue + o.MigrationFee }

// NewPayoutOrder returns the order that view describes, without its Txid.
func NewPayoutOrder(view contracts.PayoutView) PayoutOrder {
	return PayoutOrder{
		OutputID: view.Deposit.OutputId, Account: view.Deposit.Account, LocalHeight: view.LocalHeight,
		PayeeScript: view.PayeeScript, SurplusScript: view.SurplusScript, PayeeValue: view.PayeeValue, SurplusValue: view.SurplusValue,
		MigrationFee: view.Deposit.Value - view.PayeeValue - view.SurplusValue,
	}
}

// GetPayoutOrder is NewPayoutOrder with the Txid.
func (r *Reader) GetPayoutOrder(ctx context.Context, view contracts.PayoutView) (*PayoutOrder, error) {
	order := NewPayoutOrder(view)
	payment, err := r.GetPaymentTransaction(ctx, order.OutputID)
	if payment != nil {
		order.Txid = payment.TxHash()
	}
	return &order, err
}

// CheckSpend returns an error that wraps ErrStolen unless spend, which spends a deposit, pays order. order is nil if the
// deposit has no payout. maxFee applies only to an order without a Txid.
func CheckSpend(spend *wire.MsgTx, order *PayoutOrder, maxFee uint64) error {
	var cause error
	switch {
	case order == nil:
		cause = errors.New("spends it without a payout")
	case order.Txid == chainhash.Hash{}:
		cause = checkEarlierPayment(spend, order, maxFee)
	case spend.TxHash() != order.Txid:
		cause = fmt.Errorf("spends it, expected payment %s", order.Txid)
	}
	if cause != nil {
		return fmt.Errorf("%w: transaction %s %w", ErrStolen, spend.TxHash(), cause)
	}
	return nil
}
