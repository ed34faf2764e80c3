package main

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

const depositValue = 100_000_000

// startExternalPeer returns the flags of a command that reads the pinned chain from a peer.
func (f *lendFixture) startExternalPeer() string {
	return " --genesis " + prooftest.WriteGenesis(f.t, f.Network) + " --external-peer " + peerstest.StartPeer(f.t, f.External, f.Pin).Address()
}

// getPayment returns the unmined payment of the payout of outpoint. Below contract version 4 it has a fee of 350 satoshis.
func (f *lendFixture) getPayment(outpoint wire.OutPoint) *wire.MsgTx {
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(f.t, err)
	reader, id := lend.NewReader(f, deployment), bitcoin.NewOutputID(outpoint)
	payment, err := reader.GetPaymentTransaction(f.t.Context(), id)
	require.NoError(f.t, err)
	if payment != nil {
		return payment
	}
	payout, err := reader.GetPayout(f.t.Context(), id)
	require.NoError(f.t, err)
	payment = lend.BuildPayment(outpoint, wire.NewTxOut(int64(payout.PayeeValue)-350, payout.PayeeScript))
	if payout.SurplusValue > 0 {
		payment.AddTxOut(wire.NewTxOut(int64(payout.SurplusValue), payout.SurplusScript))
	}
	return payment
}

// spendRelease releases a deposit, and spends it with the transaction that editPayment makes of a correct payment.
func (f *lendFixture) spendRelease(confirmations int, editPayment func(*wire.MsgTx)) string {
	deposit := f.creditDeposit()
	f.requireOutput("release "+deposit.String()+" "+lendPayeeAddress, "DepositReleased")
	payment := f.getPayment(deposit)
	editPayment(payment)
	f.MineBlocks(confirmations, payment)
	return deposit.String()
}

func TestNoCommandReportsAStolenEarlierPayoutAsPaid(t *testing.T) {
	redirectPayment := func(payment *wire.MsgTx) { payment.TxOut[0].PkScript = lendtest.ListPayeeScripts()[0] }
	for name, test := range map[string]struct {
		confirmations int
		editPayment   func(*wire.MsgTx)
	}{
		"another script":         {1, redirectPayment},
		"excessive fee":          {1, func(payment *wire.MsgTx) { payment.TxOut[0].Value = depositValue - lend.DefaultMaxFee - 1 }},
		"after the spent window": {lendtest.SpentWindow + 1, redirectPayment},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
			output := f.spendRelease(test.confirmations, test.editPayment)
			_, err := f.runCommand("wait-payout --timeout 1m " + output)
			require.ErrorContains(t, err, "may be stolen")
			f.requireOutput("payouts", "payout 0: spent")

			peerFlags := f.startExternalPeer()
			_, err = f.runCommand("wait-payout --timeout 1m " + output + peerFlags)
			require.ErrorIs(t, err, lend.ErrStolen)
			f.requireOutput("payouts"+peerFlags, "payout 0: STOLEN")
			f.requireOutput("keys"+peerFlags, "0 false 0 0 coin 1 ")
			report, err := f.runCommand("reconcile" + peerFlags)
			require.Error(t, err)
			require.Contains(t, report, "MISPAID: 1,")
		})
	}
}

func TestPaymentWithTheHighestFeeIsFoundWithoutAnExternalPeer(t *testing.T) {
	f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
	output := f.spendRelease(1, func(payment *wire.MsgTx) { payment.TxOut[0].Value = depositValue - lend.DefaultMaxFee })
	f.requireOutput("wait-payout --timeout 1m "+output, "is paid")
}

func TestOldPaymentAndPaymentOfAnotherFormAreFoundAtAnExternalPeer(t *testing.T) {
	f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
	f.spendRelease(lendtest.SpentWindow+1, func(*wire.MsgTx) {})
	f.spendRelease(1, func(payment *wire.MsgTx) { payment.LockTime = 1 })
	require.Contains(t, f.requireOutput("payouts"+f.startExternalPeer(), "payout 0: paid"), "payout 1: paid")
}

func TestTheftIsReportedWithoutAnExternalPeer(t *testing.T) {
	f := newLendFixture(t)
	output := f.spendRelease(1, func(payment *wire.MsgTx) { payment.TxOut[0].Value-- })
	_, err := f.runCommand("wait-payout --timeout 1m " + output)
	require.ErrorIs(t, err, lend.ErrStolen)
	f.requireOutput("refresh-payout "+output, "status=STOLEN")
	f.MineBlocks(lendtest.SpentWindow)
	f.requireOutput("payouts", "payout 0: STOLEN")
	f.requireOutput("keys", "0 false 0 0 coin 1 ")
	report, err := f.runCommand("reconcile" + f.startExternalPeer())
	require.Error(t, err)
	require.Contains(t, report, "MISPAID: 1,")
}
