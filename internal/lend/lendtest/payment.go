package lendtest

import (
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// RegisterPayment returns the unmined payment of the payout of id with fee, after registrar has registered it.
func (n *Node) RegisterPayment(registrar *lend.Client, id bitcoin.OutputID, fee int64) *wire.MsgTx {
	n.t.Helper()
	payout, err := registrar.GetPayout(n.t.Context(), id)
	require.NoError(n.t, err)
	transaction := lend.BuildPayment(lend.GetOutpoint(payout.Deposit), wire.NewTxOut(int64(payout.PayeeValue)-fee, payout.PayeeScript))
	if payout.SurplusValue > 0 {
		transaction.AddTxOut(wire.NewTxOut(int64(payout.SurplusValue), payout.SurplusScript))
	}
	_, err = registrar.RegisterPayments(n.t.Context(), lend.GetPaymentVersion(transaction))
	require.NoError(n.t, err)
	return transaction
}
