package main

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// Before contract version 4, the custodian's fee could reduce a surplus to any value.

func TestRetirementAcceptsASurplusThatPaidTheFee(t *testing.T) {
	f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
	reduced, seized := wire.NewTxOut(3_999_000, f.getDepositScript()), f.creditDeposit()
	for _, commandLine := range []string{"borrow 32000", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
		f.requireOutput(commandLine, "receipt verified")
	}
	equalDeposit, payment := f.External.NewPayment(f.Pin, reduced), lend.BuildPayment(seized, reduced)
	f.MineBlocks(lend.MinConfirmations, equalDeposit, payment)
	f.requireOutput("claim "+equalDeposit.TxID()+":0", "DepositCredited")
	f.addKey()
	_, err := f.runCommand("retire-custodian-key 0")
	require.ErrorContains(t, err, "1 liquidations owe a surplus")
	f.requireOutput("claim --key-version 0 "+payment.TxID()+":0", "DepositCredited")
	f.requireOutput("migrate", "migrations ordered: 2")
	f.requireOutput("retire-custodian-key 0", "retired=true")
}

// payReducedSurplus mines the payment of a liquidation whose only output is a surplus of value, and adds a key.
func (f *lendFixture) payReducedSurplus(value int64) {
	reduced, seized := wire.NewTxOut(value, f.getDepositScript()), f.creditDeposit()
	for _, commandLine := range []string{"borrow 33333", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
		f.requireOutput(commandLine, "receipt verified")
	}
	f.addKey()
	f.MineBlocks(lend.MinConfirmations, lend.BuildPayment(seized, reduced))
}

func TestRetirementIgnoresASurplusThatTheFeeMadeTooSmall(t *testing.T) {
	for _, value := range []int64{546, 600, 720} {
		f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
		f.payReducedSurplus(value)
		f.requireOutput("retire-custodian-key 0", "retired=true")
	}
}

func TestRetirementWaitsForAReducedSurplusThatCanBeRecorded(t *testing.T) {
	for value, minDeposit := range map[int64]string{721: "0.0001", 600: "0.000006", 546: "0.000005"} {
		f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
		f.payReducedSurplus(value)
		f.requireOutput("configure --min-deposit "+minDeposit, "receipt verified")
		_, err := f.runCommand("retire-custodian-key 0")
		require.ErrorContains(t, err, "1 liquidations owe a surplus", "surplus of %d satoshis", value)
	}
}
