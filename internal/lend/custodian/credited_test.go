package custodian

import (
	"errors"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

// replacePayment returns the second payment of the only open payout, which has twice the first fee.
func (f *fixture) replacePayment() *wire.MsgTx {
	require.Len(f.t, f.runRounds(), 1)
	f.MineBlocks(resendBlocks)
	payments := f.runRounds()
	require.Len(f.t, payments, 1)
	return payments[0]
}

func TestCreditedSurplusKeepsItsTxidAfterAReorg(t *testing.T) {
	t.Parallel()
	releaseSurplus := func(f *fixture, surplus wire.OutPoint) {
		f.requireSuccess(f.borrower.RequestRelease(f.t.Context(), bitcoin.NewOutputID(surplus), payeeScript))
	}
	for name, useSurplus := range map[string]func(*fixture, wire.OutPoint){
		"in the position":    func(*fixture, wire.OutPoint) {},
		"pending release":    releaseSurplus,
		"superfinal release": func(f *fixture, surplus wire.OutPoint) { releaseSurplus(f, surplus); f.AnchorHead() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.liquidateDeposit(outpoint)
			payment := f.replacePayment()
			fork := f.Pin
			f.MineBlocks(lend.MinConfirmations, payment)
			f.runRounds()
			f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(payment, 1))
			useSurplus(f, bitcointest.GetOutpoint(payment, 1))
			f.reorganizeChain(fork)
			if name == "superfinal release" {
				f.AnchorHead()
			}

			f.config.Fees.MinFeeRate = 5
			f.replaceDisk()
			for attempt := range 3 {
				f.requirePayment(outpoint, payment.TxOut...)
				f.MineBlocks((attempt + 1) * resendBlocks)
			}
		})
	}
}

func TestCreditedPaymentToADepositAddressKeepsItsTxidAfterAReorg(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRegistered, losesState, changesPolicy bool }{
		"registered payee":             {true, true, true},
		"unregistered payee":           {false, false, true},
		"unregistered payee, no state": {false, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), f.scheme.BuildOutputScript(f.operator.Address())))
			f.AnchorHead()
			payment := f.replacePayment()
			fork := f.Pin
			f.MineBlocks(lend.MinConfirmations, payment) // The custodian never scans this branch.
			f.requireSuccess(f.operator.ClaimDeposit(t.Context(), f.operator.Address(), 0, bitcointest.GetOutpoint(payment, 0)))
			f.reorganizeChain(fork)
			f.reorganizeChain(f.Pin.Ancestor(f.Pin.Ref.Height - 1))
			if test.isRegistered {
				f.writeAccounts(f.operator.Address().Hex())
			}
			if test.changesPolicy {
				f.config.Fees.MinFeeRate = 5
			}
			if f.restartCustodian(); test.losesState {
				f.replaceDisk()
			}
			f.requirePayment(outpoint, payment.TxOut...)
		})
	}
}

func TestFeeRisesAfterAReorgOfAPaymentThatHadNoCredit(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	payments, fork := f.runRounds(), f.Pin
	f.MineBlocks(1, payments...)
	f.runRounds()
	f.reorganizeChain(fork)
	require.EqualValues(t, 0.85*coin-2*firstFee, f.replacePayment().TxOut[0].Value)
}

func TestEveryPaymentIsRebuiltFromEachOfItsOutputs(t *testing.T) {
	t.Parallel()
	values := []uint64{0, 300, 546, 900, 1500, 3000, coin}
	for _, payeeValue := range values {
		for _, surplusValue := range values {
			terms := paymentTerms{PayoutOrder: lend.PayoutOrder{PayeeScript: payeeScript, PayeeValue: payeeValue, SurplusValue: surplusValue}, surplusScript: attackerScript}
			for index := range 12 {
				payment, _, err := terms.buildPayment(FeePolicy{MinFeeRate: 1 + int64(index%3)*3, MaxFee: 2000}, index/3)
				if err != nil {
					continue
				}
				for vout, output := range payment.TxOut {
					credit := creditedOutput{bitcoin.NewOutputID(bitcointest.GetOutpoint(payment, vout)), uint64(output.Value)}
					require.Equal(t, payment.TxOut, terms.rebuildOutputs(t.Context(), credit, 4000), "payee %d, surplus %d, index %d", payeeValue, surplusValue, index)
				}
			}
		}
	}
}

func TestCreditSelectsNoPaymentOutsideTheTerms(t *testing.T) {
	const maxFee = 2000
	terms := paymentTerms{PayoutOrder: lend.PayoutOrder{PayeeScript: payeeScript, PayeeValue: coin}}
	for _, output := range []*wire.TxOut{wire.NewTxOut(coin-maxFee-1, payeeScript), wire.NewTxOut(coin-1, payeeScript), wire.NewTxOut(coin-firstFee, attackerScript)} {
		id := bitcoin.NewOutputID(wire.OutPoint{Hash: lend.BuildPayment(terms.outpoint, output).TxHash()})
		require.Nil(t, terms.rebuildOutputs(t.Context(), creditedOutput{id, uint64(output.Value)}, maxFee))
	}
}

func TestPaymentWaitsUntilTheMigrationOfItsInputIsSent(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.addKey()
	approvalErr := errors.New("not approved")
	f.config.Signers = append(f.config.Signers, newApprovingSigner(f.config.Key, func(wire.OutPoint) error { return approvalErr }))
	f.restartWithState()
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), firstFee))
	view, err := f.operator.GetPayout(t.Context(), bitcoin.NewOutputID(outpoint))
	require.NoError(t, err)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(lend.GetSuccessor(view)), payeeScript))
	f.AnchorHead()
	for attempt := range 3 {
		require.Empty(t, f.runRounds())
		f.MineBlocks((attempt + 1) * resendBlocks)
	}
	approvalErr = nil
	for _, expectedFee := range []int64{firstFee, 2 * firstFee} {
		payments := append(f.runRounds(), f.runRounds()...)
		require.Len(t, payments, 2)
		require.Contains(t, [][]*wire.TxOut{payments[0].TxOut, payments[1].TxOut}, []*wire.TxOut{wire.NewTxOut(coin-firstFee-expectedFee, payeeScript)})
		f.MineBlocks(resendBlocks)
	}
}

// countCredits counts the DepositCredited events of all accounts.
func (f *fixture) countCredits() int {
	logs, err := f.FilterLogs(f.t.Context(), ethereum.FilterQuery{
		FromBlock: common.Big0, ToBlock: f.Chain.Head().Load().Header().Number,
		Topics: [][]common.Hash{{contracts.NewDolmenLend().GetABI().Events[contracts.DolmenLendDepositCreditedEventName].ID}},
	})
	require.NoError(f.t, err)
	return len(logs)
}

func TestSurplusIsCreditedOnceIfANewBranchHasAReplacedPayment(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	replaced := f.runRounds()[0]
	f.MineBlocks(resendBlocks)
	fork, replacement := f.Pin, f.runRounds()[0]
	f.MineBlocks(lend.MinConfirmations, replacement)
	f.runRounds()
	expectedCount := f.countCredits()
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(bitcointest.GetOutpoint(replacement, 1)), payeeScript))

	f.MineBranch(fork, lend.MinConfirmations+1, replaced)
	f.runRounds()
	require.Equal(t, expectedCount, f.countCredits())
	f.AnchorHead()
	payments := f.runRounds()
	require.Len(t, payments, 1)
	require.Equal(t, lend.BuildPayment(bitcointest.GetOutpoint(replaced, 1), wire.NewTxOut(0.15*coin-firstFee, payeeScript)).TxHash(), payments[0].TxHash())
}

func TestPaymentsToAnUnregisteredAddressAreCreditedOnceAfterALossOfState(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		_, outpoint := f.creditDeposit()
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), f.scheme.BuildOutputScript(f.operator.Address())))
	}
	f.AnchorHead()
	fork := f.Pin
	for _, feeRate := range []int64{2, 5} {
		f.reorganizeChain(fork)
		f.config.Fees.MinFeeRate = feeRate
		f.replaceDisk()
		payments := f.runRounds()
		f.MineBlocks(lend.MinConfirmations, payments...)
		for _, payment := range payments {
			f.requireSuccess(f.operator.ClaimDeposit(t.Context(), f.operator.Address(), 0, bitcointest.GetOutpoint(payment, 0)))
		}
		require.Equal(t, 4, f.countCredits())
		position, err := f.operator.GetPosition(t.Context(), f.operator.Address())
		require.NoError(t, err)
		require.Len(t, position.Deposits, 2)
		require.EqualValues(t, 2*(coin-feeRate*paymentVirtualBytes), position.Collateral)
	}
}

func TestVersionWithTheCreditIsSentAgainInsteadOfAReplacedOne(t *testing.T) {
	t.Parallel()
	for name, losesState := range map[string]bool{"with state": false, "no state": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), f.scheme.BuildOutputScript(f.operator.Address())))
			f.AnchorHead()
			replaced := f.runRounds()[0]
			f.MineBlocks(resendBlocks)
			credited := f.runRounds()[0]
			for _, payment := range []*wire.MsgTx{replaced, credited} {
				fork := f.Pin
				f.MineBlocks(lend.MinConfirmations, payment)
				f.requireSuccess(f.operator.ClaimDeposit(t.Context(), f.operator.Address(), 0, bitcointest.GetOutpoint(payment, 0)))
				f.reorganizeChain(fork)
			}
			if f.restartCustodian(); losesState {
				f.replaceDisk()
			}
			f.requirePayment(outpoint, credited.TxOut...)
		})
	}
}

func TestVersionWhoseDescendantHasTheCreditIsSentAgain(t *testing.T) {
	t.Parallel()
	for name, lastIndex := range map[string]int{"original": 0, "copy": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			script := f.scheme.BuildOutputScript(f.borrower.Address())
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), script))
			f.AnchorHead()
			fork := f.Pin
			versions := []*wire.MsgTx{f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), firstFee), f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), 2*firstFee)}
			creditLastPayment := func(payments ...*wire.MsgTx) {
				f.reorganizeChain(fork)
				f.MineBlocks(lend.MinConfirmations, payments...)
				f.requireSuccess(f.operator.ClaimDeposit(t.Context(), f.borrower.Address(), 0, bitcointest.GetOutpoint(payments[len(payments)-1], 0)))
			}
			creditLastPayment(versions[0])
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(bitcointest.GetOutpoint(versions[0], 0)), script))
			creditLastPayment(versions[1])
			for _, version := range []*wire.MsgTx{versions[1-lastIndex], versions[lastIndex]} {
				creditLastPayment(version, f.RegisterPayment(f.operator, bitcoin.NewOutputID(bitcointest.GetOutpoint(version, 0)), firstFee))
			}
			f.reorganizeChain(fork)
			f.AnchorHead()
			f.requirePayment(outpoint, versions[lastIndex].TxOut...)
		})
	}
}

func TestReturnedVersionIsClaimedAlthoughTheScanMissedTheReorgs(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	scanned := f.runRounds()[0]
	f.MineBlocks(resendBlocks)
	missed, fork := f.runRounds()[0], f.Pin
	f.MineBlocks(lend.MinConfirmations, scanned)
	f.runRounds()
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(scanned, 1))

	scannedTip := f.Pin
	f.reorganizeChain(fork)
	f.MineBlocks(lend.MinConfirmations, missed)
	f.requireSuccess(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), 0, bitcointest.GetOutpoint(missed, 1)))
	f.requireState(lend.DepositEvicted, bitcointest.GetOutpoint(scanned, 1))
	f.reorganizeChain(scannedTip)
	f.runRounds()
	f.runRounds()
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(scanned, 1))
}
