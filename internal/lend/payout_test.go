package lend_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// liquidateDeposit mints 100,000 tokens for the third party, which then liquidates.
func (f *fixture) liquidateDeposit(id bitcoin.OutputID) (*types.Receipt, error) {
	budget := lend.NewAmount(100_000)
	f.requireSuccess(f.operator.MintTokens(f.t.Context(), f.thirdParty.Address(), budget))
	return f.thirdParty.Liquidate(f.t.Context(), id, budget, payeeScript)
}

func (f *fixture) requirePayout(expected lend.PayoutStatus, id bitcoin.OutputID) contracts.PayoutView {
	f.t.Helper()
	payout, err := f.operator.GetPayout(f.t.Context(), id)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, lend.PayoutStatus(payout.Status))
	require.Equal(f.t, payeeScript, payout.PayeeScript)
	return payout
}

// getPayment returns nil for a payout from before contract version 4.
func (f *fixture) getPayment(id bitcoin.OutputID) *wire.MsgTx {
	transaction, err := f.operator.GetPaymentTransaction(f.t.Context(), id)
	require.NoError(f.t, err)
	return transaction
}

func TestReleaseKeepsTheDebtWithinTheLimit(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(35_000))
	f.requireRevert("NotDepositOwner")(f.thirdParty.RequestRelease(ctx, deposits.getID(0), payeeScript))
	f.requireRevert("UnknownDeposit")(f.borrower.RequestRelease(ctx, bitcoin.OutputID{}, payeeScript))
	f.requireRevert("InvalidPayeeScript")(f.borrower.RequestRelease(ctx, deposits.getID(0), nil))
	f.requireRevert("InvalidPayeeScript")(f.borrower.RequestRelease(ctx, deposits.getID(0), make([]byte, 35)))
	f.requireRevert("UnknownPayout")(f.borrower.GetPayout(ctx, deposits.getID(0)))

	receipt := f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	payout := f.requirePayout(lend.PayoutPending, deposits.getID(0))
	require.Equal(t, receipt.BlockNumber.Uint64(), payout.LocalHeight)
	require.Equal(t, deposits.getOutpoint(0), lend.GetOutpoint(payout.Deposit))
	require.EqualValues(t, coin, payout.PayeeValue)
	require.Empty(t, payout.SurplusScript)
	f.requireRevert("DebtLimitExceeded")(f.borrower.RequestRelease(ctx, deposits.getID(1), payeeScript))
}

// listScriptMutations returns script, and copies with one more byte, one less, or one byte changed.
func listScriptMutations(script []byte) [][]byte {
	mutations := [][]byte{script, append(slices.Clone(script), txscript.OP_NOP), script[:len(script)-1]}
	for index := range script {
		mutations = append(mutations, slices.Clone(script))
		mutations[len(mutations)-1][index]++
	}
	return mutations
}

func TestReleaseAcceptsExactlyTheStandardScripts(t *testing.T) {
	f := newFixture(t)
	id := f.creditDeposits(coin).getID(0)
	for _, template := range lendtest.ListPayeeScripts() {
		for _, script := range listScriptMutations(template) {
			call := ethereum.CallMsg{From: f.borrower.Address(), To: &f.deployment.Lend, Data: binding.PackRequestRelease(id, script)}
			_, err := f.CallContract(t.Context(), call, nil)
			require.Equal(t, txscript.GetScriptClass(script) != txscript.NonStandardTy, err == nil, "script %x: %v", script, err)
		}
	}
}

func TestLiquidatorCannotBlockTheSurplusWithANonStandardScript(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id, budget := f.creditDeposits(coin).getID(0), lend.NewAmount(32_000)
	f.requireSuccess(f.borrowTokens(32_000))
	f.setPrice(35_000)
	f.requireSuccess(f.operator.MintTokens(ctx, f.thirdParty.Address(), budget))
	f.requireRevert("InvalidPayeeScript")(f.thirdParty.Liquidate(ctx, id, budget, make([]byte, len(payeeScript))))
	f.requireSuccess(f.thirdParty.Liquidate(ctx, id, budget, payeeScript))
	require.Positive(t, f.requirePayout(lend.PayoutPending, id).SurplusValue)
}

func TestPaidReleaseThatBecomesUnspentNeverCountsAgain(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrower.RequestRelease(ctx, id, payeeScript))
	f.AnchorHead()
	f.requirePayout(lend.PayoutPayable, id)
	fork := f.Pin
	f.MineBlocks(1, f.getPayment(id))
	f.requirePayout(lend.PayoutPaid, id)

	f.reorganizeChain(fork)
	f.requirePayout(lend.PayoutPayable, id)
	f.requireState(lend.DepositReleased, deposit.getOutpoint(0))
	require.Zero(t, f.getPosition().Collateral)
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
	f.requireRevert("UnexpectedDepositState")(f.borrower.ReinstateDeposit(ctx, id))
	f.requireRevert("UnexpectedDepositState")(f.borrower.RequestRelease(ctx, id, make([]byte, 22)))

	f.MineBlocks(lendtest.SpentWindow+1, f.getPayment(id))
	payouts, err := f.operator.ListPayouts(ctx, 0)
	require.NoError(t, err)
	require.Equal(t, []contracts.PayoutView{f.requirePayout(lend.PayoutPaid, id)}, payouts)
	payouts, err = f.operator.ListPayouts(ctx, 2)
	require.NoError(t, err)
	require.Empty(t, payouts)
}

func TestRecordedOutcomeOutlastsTheSpentWindowButNotItsBlock(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(coin, coin, coin, coin)
	for vout := range 4 {
		f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(vout), payeeScript))
	}
	requireStatuses := func(expected ...lend.PayoutStatus) {
		t.Helper()
		for vout, status := range expected {
			f.requirePayout(status, deposits.getID(vout))
		}
	}
	// Without an unspent output, the precompile forgets a payment.
	spendOutputs := func(transaction *wire.MsgTx) *wire.MsgTx {
		outpoints := []wire.OutPoint{bitcointest.GetOutpoint(transaction, 0), bitcointest.GetOutpoint(transaction, 1)}
		return bitcointest.NewTransaction(outpoints, bitcointest.NewOutput(1))
	}
	fork, recorded, proved := f.Pin, f.getPayment(deposits.getID(0)), f.getPayment(deposits.getID(2))
	f.MineBlocks(1, recorded, deposits.newSpend(1), proved, deposits.newSpend(3), spendOutputs(recorded), spendOutputs(proved))
	block := f.Pin
	requireStatuses(lend.PayoutPaid, lend.PayoutStolen, lend.PayoutPaid, lend.PayoutStolen)
	f.requireSuccess(f.thirdParty.RefreshPayout(ctx, deposits.getID(0)))
	f.requireSuccess(f.thirdParty.RefreshPayout(ctx, deposits.getID(1)))
	f.MineBlocks(lendtest.SpentWindow)
	requireStatuses(lend.PayoutPaid, lend.PayoutStolen, lend.PayoutUnproven, lend.PayoutUnproven)

	f.requireSuccess(f.thirdParty.ProvePayout(ctx, deposits.getID(2), block.Ref.Height, btcutil.NewBlock(block.MsgBlock), 3))
	f.requireRevert("InvalidMerkleProof")(f.thirdParty.ProvePayout(ctx, deposits.getID(3), block.Ref.Height, btcutil.NewBlock(block.MsgBlock), 4))
	requireStatuses(lend.PayoutPaid, lend.PayoutStolen, lend.PayoutPaid, lend.PayoutUnproven)

	f.reorganizeChain(fork)
	requireStatuses(slices.Repeat([]lend.PayoutStatus{lend.PayoutPending}, 4)...)
	f.MineBlocks(1, deposits.newSpend(0), f.getPayment(deposits.getID(1)))
	requireStatuses(lend.PayoutStolen, lend.PayoutPaid)
}

func TestSignedPaymentHasTheFeeRateOfItsCreation(t *testing.T) {
	const feeRate = 20
	f, ctx := newFixture(t), t.Context()
	for _, test := range []struct {
		signerKeys []*btcec.PrivateKey
		// spareBytes is the difference from the largest witness: here one signature and three empty items.
		spareBytes int64
	}{{[]*btcec.PrivateKey{custodianKey}, 0}, {lendtest.DeriveKeys(0).Cold[1:], 0}, {lendtest.DeriveKeys(1).Signers[1:], (73 + 3) / 4}} {
		deposit := f.confirmPayment(coin)
		f.requireSuccess(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
		f.requireSuccess(f.operator.SetFeeRate(ctx, feeRate))
		f.requireSuccess(f.borrower.RequestRelease(ctx, deposit.getID(0), payeeScript))
		f.requireSuccess(f.operator.SetFeeRate(ctx, 2*feeRate))
		transaction := f.getPayment(deposit.getID(0))
		require.NoError(t, f.scheme.SignSpend(transaction, f.borrower.Address(), coin, test.signerKeys...))
		require.NoError(t, lendtest.VerifyInput(transaction, 0, deposit.TxOut[0]))
		require.EqualValues(t, 3, transaction.Version)
		require.Equal(t, wire.NewTxOut(lend.AnchorValue, txscript.PayToAnchorScript), transaction.TxOut[1])
		paidBytes := (coin - transaction.TxOut[0].Value - lend.AnchorValue) / feeRate
		excessBytes := paidBytes - mempool.GetTxVirtualSize(btcutil.NewTx(transaction)) - test.spareBytes
		require.True(t, excessBytes >= 0 && excessBytes <= 2, "the fee covers %d more virtual bytes than the transaction has", excessBytes)
		f.addKey()
	}
}

func TestPaymentNeverHasAnOutputBelowTheDustLimit(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.operator.SetFeeRate(ctx, 200))
	listValues := func(id bitcoin.OutputID) (values []int64) {
		for _, output := range f.getPayment(id).TxOut {
			values = append(values, output.Value)
		}
		return values
	}
	deposits := f.creditDeposits(10_000, 100_000)
	f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	require.Equal(t, []int64{lend.MinOutputValue, lend.AnchorValue}, listValues(deposits.getID(0)))

	// The liquidator's share of 26,250 satoshis cannot pay the 175 virtual bytes, so the surplus pays the rest.
	f.requireSuccess(f.borrowTokens(10))
	f.parameters.Risk.LoanToValueBps, f.parameters.Risk.LiquidationThresholdBps = 1000, 1000
	f.requireSuccess(f.operator.SetParameters(ctx, f.parameters.Risk))
	f.setPrice(40_000)
	f.requireSuccess(f.liquidateDeposit(deposits.getID(1)))
	require.Equal(t, []int64{100_000 - 200*175 - lend.AnchorValue, lend.AnchorValue}, listValues(deposits.getID(1)))
	require.Equal(t, deposits.TxOut[1].PkScript, f.getPayment(deposits.getID(1)).TxOut[0].PkScript)
}

// The values surround the cases of the contract's PaymentEncoding: a share that cannot pay the fee, and a surplus below the dust limit.
func TestEveryPaymentPassesTheRelayPolicy(t *testing.T) {
	const seed, caseCount = 1, 40
	f, ctx, random := newFixture(t), t.Context(), rand.New(rand.NewPCG(seed, 0))
	f.parameters.Risk.LoanToValueBps, f.parameters.Risk.LiquidationThresholdBps = 9500, 9500
	budget, scripts := lend.NewAmount(1_000_000), lendtest.ListPayeeScripts()
	f.requireSuccess(f.operator.MintTokens(ctx, f.thirdParty.Address(), budget))
	signerKeys, outputCounts := []*btcec.PrivateKey{custodianKey}, make(map[int]int)
	for index := range caseCount {
		if index == caseCount/2 {
			f.addKey()
			signerKeys = lendtest.DeriveKeys(0).Signers[1:]
		}
		value, script := 10_000+random.Int64N(1<<random.IntN(20)), scripts[index%len(scripts)]
		deposit := f.confirmPayment(value)
		f.requireSuccess(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
		f.requireSuccess(f.operator.SetFeeRate(ctx, []uint16{1, 5, 40, 200}[random.IntN(4)]))
		if debtBps := []int64{0, 2, 100, 5000, 9400}[random.IntN(5)]; debtBps == 0 {
			f.requireSuccess(f.borrower.RequestRelease(ctx, deposit.getID(0), script))
		} else {
			risk := f.parameters.Risk
			f.requireSuccess(f.operator.SetParameters(ctx, risk))
			f.requireSuccess(f.borrower.Borrow(ctx, big.NewInt(value*500*debtBps/10_000))) // A satoshi is worth 500 base units.
			risk.LoanToValueBps, risk.LiquidationThresholdBps = 1, 1
			f.requireSuccess(f.operator.SetParameters(ctx, risk))
			f.requireSuccess(f.thirdParty.Liquidate(ctx, deposit.getID(0), budget, script))
		}
		transaction, fee := f.getPayment(deposit.getID(0)), value
		require.NoError(t, f.scheme.SignSpend(transaction, f.borrower.Address(), uint64(value), signerKeys...))
		require.NoError(t, lendtest.VerifyInput(transaction, 0, deposit.TxOut[0]), "case %d", index)
		for _, output := range transaction.TxOut {
			fee -= output.Value
		}
		payment := btcutil.NewTx(transaction)
		require.NoError(t, mempool.CheckTransactionStandard(payment, 1, time.Time{}, mempool.DefaultMinRelayTxFee, 3), "case %d", index)
		require.GreaterOrEqual(t, fee, mempool.GetTxVirtualSize(payment), "case %d", index)
		outputCounts[len(transaction.TxOut)]++
	}
	require.Len(t, outputCounts, 2, "expected payments with and without a surplus")
}

func TestPayoutIsUnpayableUntilItsOutputReturns(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrower.RequestRelease(ctx, id, payeeScript))
	f.AnchorHead()
	f.reorganizeChain(deposit.parent)
	f.requirePayout(lend.PayoutUnpayable, id)
	f.requireRevert("PayoutNotSettled")(f.thirdParty.RefreshPayout(ctx, id))

	f.MineBlocks(1, deposit.MsgTx)
	f.requirePayout(lend.PayoutPayable, id)
	f.MineBlocks(lendtest.SpentWindow+1, f.getPayment(id))
	f.requirePayout(lend.PayoutPaid, id)
}

func TestLiquidationPaysTheBonusAndReturnsTheSurplus(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrowTokens(32_000))
	f.setPrice(40_000) // exactly at the threshold
	f.requireRevert("PositionHealthy")(f.thirdParty.Liquidate(t.Context(), id, lend.NewAmount(32_000), payeeScript))
	f.setPrice(35_000)
	f.requireRevert("RepaymentAboveMaximum")(f.thirdParty.Liquidate(t.Context(), id, lend.NewAmount(31_999), payeeScript))
	require.True(t, f.getPosition().Liquidatable)

	requireAmount(t, "0", requireOneEvent(t, f.requireSuccess(f.liquidateDeposit(id)), binding.UnpackDepositSeizedEvent).Debt)
	f.requireBalance("68000", f.thirdParty)
	f.requireState(lend.DepositSeized, deposit.getOutpoint(0))
	f.requireRevert("UnexpectedDepositState")(f.liquidateDeposit(id))
	f.requireRevert("UnexpectedDepositState")(f.borrower.RequestRelease(t.Context(), id, payeeScript))
	payout := f.requirePayout(lend.PayoutPending, id)
	require.EqualValues(t, 96_000_000, payout.PayeeValue) // 32,000 * 1.05 / 35,000 coins

	spend := f.getPayment(id)
	f.MineBlocks(6, spend)
	f.requireSuccess(f.claimDeposit(f.borrower, bitcointest.GetOutpoint(spend, 1)))
	require.EqualValues(t, 4_000_000, f.getPosition().Collateral)
}

func TestLiquidationStopsOnceThePositionIsHealthy(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(70_000))
	f.setPrice(42_000)
	f.requireSuccess(f.liquidateDeposit(deposits.getID(0)))
	requireAmount(t, "30000", f.getPosition().Debt)
	require.Zero(t, f.requirePayout(lend.PayoutPending, deposits.getID(0)).SurplusValue)
	f.requireRevert("PositionHealthy")(f.liquidateDeposit(deposits.getID(1)))
}

func TestUncoveredDebtStaysOnTheAccount(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(35_000))
	f.setPrice(21_000)
	receipt := f.requireSuccess(f.liquidateDeposit(deposit.getID(0)))
	requireAmount(t, "15000", requireOneEvent(t, receipt, binding.UnpackBadDebtDetectedEvent).Amount)

	later := f.creditDeposits(coin / 2)
	requireAmount(t, "4500", f.getPosition().BadDebt)
	f.requireRevert("DebtLimitExceeded")(f.borrower.RequestRelease(t.Context(), later.getID(0), payeeScript))
}

func TestRemovingADepositKeepsTheStatesOfTheOthers(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin, coin)
	f.MineBlocks(1, deposits.newSpend(2))
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(0), payeeScript))
	added := f.creditDeposits(coin)
	f.requireState(lend.DepositCredited, deposits.getOutpoint(1))
	f.requireState(lend.DepositImpaired, deposits.getOutpoint(2))
	f.requireState(lend.DepositCredited, added.getOutpoint(0))
	require.Len(t, f.checkCollateral().Logs, 1, "no state change")
}
