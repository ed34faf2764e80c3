package main

import (
	"context"
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

// registerPayment returns the unmined payment of the payout of outpoint with fee.
func (f *lendFixture) registerPayment(outpoint wire.OutPoint, fee int64) *wire.MsgTx {
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(f.t, err)
	return f.RegisterPayment(lend.NewClient(f, deployment, f.Accounts[3].Key), bitcoin.NewOutputID(outpoint), fee)
}

// creditFirstVersion returns two versions of a payment to account 0, and the block on which the first is mined and credited.
func (f *lendFixture) creditFirstVersion() (first, second *wire.MsgTx, fork *bitcointest.Block) {
	deposit := f.creditDeposit()
	f.requireOutput("release "+deposit.String()+" "+f.requireOutput("address", "bcrt1q"), "DepositReleased")
	first, second, fork = f.registerPayment(deposit, 350), f.registerPayment(deposit, 700), f.Pin
	f.MineBlocks(lend.MinConfirmations, first)
	f.requireOutput("claim "+first.TxID()+":0", "DepositCredited")
	return first, second, fork
}

func (f *lendFixture) reorganizeChain(fork *bitcointest.Block, payment *wire.MsgTx) {
	f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1, payment)
}

func TestReplacedVersionIsNotReportedAsCredited(t *testing.T) {
	f := newLendFixture(t)
	first, second, fork := f.creditFirstVersion()
	f.reorganizeChain(fork, second)
	f.requireOutput("claim "+second.TxID()+":0", "DepositReplaced")
	f.reorganizeChain(fork, first)
	output := first.TxID() + ":0"

	liar := groupConnection{NodeGroup: lend.NewNodeGroup(claimRefuser{f})}
	require.ErrorContains(t, lyingNode{lendFixture: f}.executeAtNode(liar, "claim --wait "+output), "AlreadyCredited")
	f.requireOutput("find --blocks 0 "+output, "status: unclaimed")
	f.requireOutput("claim --wait "+output, "DepositReplaced")
	f.requireOutput("claim --wait "+output, "already credited")
}

func TestPaymentOfOneCopySettlesASeizure(t *testing.T) {
	for name, paidIndex := range map[string]int{"original": 0, "copy": 1} {
		t.Run(name, func(t *testing.T) {
			f := newLendFixture(t)
			first, second, fork := f.creditFirstVersion()
			f.requireOutput("borrow 32000", "Borrowed")
			f.requireOutput("price 35000", "PriceUpdated")
			f.requireOutput("liquidate "+first.TxID()+":0 "+lendPayeeAddress, "DepositSeized")
			f.reorganizeChain(fork, second)
			f.requireOutput("claim "+second.TxID()+":0", "DepositSeized")
			f.addKey()
			versions := []*wire.MsgTx{first, second}
			f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1)
			f.requireUnpaidPayoutCount(2) // the release, and one of the copies
			f.reorganizeChain(fork, versions[paidIndex])
			orphanedOutput := versions[1-paidIndex].TxID() + ":0"
			_, err := f.runCommand("wait-payout --timeout 200ms " + orphanedOutput)
			require.Error(t, err)
			f.requireUnpaidPayoutCount(1)

			payment := f.registerPayment(bitcointest.GetOutpoint(versions[paidIndex], 0), 350)
			f.MineBlocks(lend.MinConfirmations, payment)
			_, err = f.runCommand("retire-custodian-key 0")
			require.ErrorContains(t, err, "1 liquidations owe a surplus")
			f.requireOutput("claim --key-version 0 "+payment.TxID()+":1", "DepositCredited")
			f.requireOutput("retire-custodian-key 0", "KeyRetirementUpdated")
			f.requireOutput("wait-payout --timeout 20s "+orphanedOutput, "is paid")
			f.requireUnpaidPayoutCount(0)
		})
	}
}

// requireUnpaidPayoutCount checks the row of key version 0 in the output of `lend keys`.
func (f *lendFixture) requireUnpaidPayoutCount(expected int) {
	f.t.Helper()
	require.Regexp(f.t, fmt.Sprintf(`PUBLIC KEY 0 \w+ \d+ \S+ coin %d `, expected), f.requireOutput("keys", "UNPAID PAYOUTS"))
}

func TestMigrationOfAReplacedVersionIsNoUnpaidPayout(t *testing.T) {
	f := newLendFixture(t)
	first, second, fork := f.creditFirstVersion()
	f.addKey()
	f.requireOutput("migrate "+first.TxID()+":0", "DepositMigrated")
	f.reorganizeChain(fork, second)
	f.requireUnpaidPayoutCount(1)
	f.requireOutput("claim --key-version 0 "+second.TxID()+":0", "DepositReplaced")
	f.requireUnpaidPayoutCount(0)
	f.reorganizeChain(fork, first)
	f.requireUnpaidPayoutCount(1)
}

// claimRefuser answers the estimate of every call of a contract with AlreadyCredited. It lets views be recorded.
type claimRefuser struct{ lend.Node }

func (n claimRefuser) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	if message.To != nil {
		return 0, &lend.RevertError{Name: "AlreadyCredited"}
	}
	return n.Node.EstimateGas(ctx, message)
}

func TestRetirementAcceptsASurplusThatPaidTheFee(t *testing.T) {
	f := newLendFixture(t)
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
		f := newLendFixture(t)
		f.payReducedSurplus(value)
		f.requireOutput("retire-custodian-key 0", "retired=true")
	}
}

func TestRetirementWaitsForAReducedSurplusThatCanBeRecorded(t *testing.T) {
	for value, minDeposit := range map[int64]string{721: "0.0001", 600: "0.000006", 546: "0.000005"} {
		f := newLendFixture(t)
		f.payReducedSurplus(value)
		f.requireOutput("configure --min-deposit "+minDeposit, "receipt verified")
		_, err := f.runCommand("retire-custodian-key 0")
		require.ErrorContains(t, err, "1 liquidations owe a surplus", "surplus of %d satoshis", value)
	}
}
