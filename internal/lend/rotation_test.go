package lend_test

import (
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

const migrationFee = 500

// addKey makes a new key version the one of f.scheme.
func (f *fixture) addKey() {
	keys := lendtest.DeriveKeys(f.scheme.KeyVersion).Set
	if version, _ := f.operator.GetVersion(f.t.Context()); version < lend.FixedPaymentVersion {
		keys = lend.NewSingleKeySet(keys.Signers.Keys[0])
	}
	f.requireSuccess(f.operator.AddCustodianKey(f.t.Context(), keys))
	f.borrower.Deployment.CustodianKeys = append(f.borrower.Deployment.CustodianKeys, keys.Encode())
	f.scheme.KeyVersion, f.scheme.Keys = f.scheme.KeyVersion+1, keys
}

// migrateDeposit returns the unmined migration of an output of deposit.
func (f *fixture) migrateDeposit(deposit payment, vout int) payment {
	f.t.Helper()
	f.requireSuccess(f.operator.MigrateDeposit(f.t.Context(), deposit.getID(vout), migrationFee))
	view, err := f.operator.GetDeposit(f.t.Context(), deposit.getOutpoint(vout))
	require.NoError(f.t, err)
	output := wire.NewTxOut(deposit.TxOut[vout].Value-migrationFee, f.scheme.BuildOutputScript(view.Account))
	migration := f.getPayment(deposit.getID(vout))
	if migration == nil {
		migration = lend.BuildPayment(deposit.getOutpoint(vout), output)
	}
	require.Equal(f.t, output, migration.TxOut[0])
	return payment{migration, f.Pin}
}

func TestRetiredKeyIsNotCreditedAndKeepsItsCollateral(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.creditDeposits(coin)
	late := f.confirmPayment(coin).getOutpoint(0)
	f.requireRevert("InvalidParameter")(f.operator.SetKeyRetired(ctx, 0, true))
	f.addKey()
	f.requireSuccess(f.operator.SetKeyRetired(ctx, 0, true))
	f.requireRevert("KeyRetired")(f.borrower.ClaimDeposit(ctx, f.borrower.Address(), 0, late))
	f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(coin).getOutpoint(0)))
	require.EqualValues(t, 2*coin, f.getPosition().Collateral)
	f.requireSuccess(f.operator.SetKeyRetired(ctx, 0, false))
	f.requireSuccess(f.borrower.ClaimDeposit(ctx, f.borrower.Address(), 0, late))
}

// The deposit and two successive migrations are mined and orphaned at random.
func TestMigratedDepositCountsExactlyOnceThroughAnyReorg(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	transactions := []payment{deposit}
	for range 2 {
		f.addKey()
		transactions = append(transactions, f.migrateDeposit(transactions[len(transactions)-1], 0))
	}
	type step struct {
		block *bitcointest.Block
		// minedCount counts the mined prefix of transactions, and confirmations those of the deposit.
		minedCount, confirmations int
	}
	chain, random := []step{{block: deposit.parent}}, rand.New(rand.NewPCG(1, 1))
	visitedCases := make(map[[2]int]bool)
	for range 120 {
		length := max(len(chain), lend.MinConfirmations+1) + 1
		chain = chain[:max(1, len(chain)-[]int{0, random.IntN(8), random.IntN(len(chain)), len(chain)}[random.IntN(4)])]
		for firstMinedIndex := random.IntN(2) * (length - 7); len(chain) < length; {
			next := chain[len(chain)-1]
			var mined []*wire.MsgTx
			for ; len(chain) >= firstMinedIndex && next.minedCount < len(transactions) && random.IntN(4) == 0; next.minedCount++ {
				mined = append(mined, transactions[next.minedCount].MsgTx)
			}
			next.block, next.confirmations = f.External.MineBlock(next.block, mined...), next.confirmations+min(1, next.minedCount)
			chain = append(chain, next)
		}
		tip := chain[len(chain)-1]
		f.ExecuteBlock(tip.block)
		expectedCount := min(1, tip.confirmations/lend.MinConfirmations)
		visitedCases[[2]int{tip.minedCount, expectedCount}] = true
		checked := requireOneEvent(t, f.checkCollateral(), binding.UnpackCollateralCheckedEvent)
		require.EqualValues(t, expectedCount*(coin-2*migrationFee), checked.Collateral, "%d mined, %d confirmations", tip.minedCount, tip.confirmations)
		if index := tip.minedCount - 1; index >= 0 {
			f.requireRevert("AlreadyCredited")(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), uint8(index), transactions[index].getOutpoint(0)))
		}
	}
	require.Len(t, visitedCases, 7, "each unspent output with a shallow and a deep deposit, and no deposit")
}

func TestSpendOutsideTheMigrationImpairsTheSuccessor(t *testing.T) {
	for _, isMined := range []bool{false, true} {
		f := newFixture(t)
		stolen := f.creditDeposits(coin)
		f.addKey()
		migration := f.migrateDeposit(stolen, 0)
		if isMined {
			stolen = migration
			f.MineBlocks(1, migration.MsgTx)
		}
		f.MineBlocks(1, stolen.newSpend(0))
		require.Zero(t, f.getPosition().Collateral)
		f.MineBlocks(lendtest.SpentWindow + 1)
		f.checkCollateral()
		f.requireState(lend.DepositImpaired, migration.getOutpoint(0))
	}
}

func TestTheftOfAPredecessorIsTheTheftOfItsReleasedSuccessor(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	f.addKey()
	successorID := f.migrateDeposit(deposit, 0).getID(0)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), successorID, payeeScript))
	f.MineBlocks(1, deposit.newSpend(0))
	f.requirePayout(lend.PayoutStolen, successorID)
}

func TestSuccessorIsLiquidatedBeforeItsMigrationIsMined(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(10_000, coin)
	f.requireSuccess(f.borrowTokens(35_000))
	f.addKey()
	migration := f.migrateDeposit(deposits, 1)
	f.requireResults(resultsByOutpoint{deposits.getOutpoint(0): reconcile.Held, deposits.getOutpoint(1): reconcile.AwaitingPayment})
	f.setPrice(30_000)
	f.requireRevert("UnexpectedDepositState")(f.liquidateDeposit(deposits.getID(1)))
	f.requireRevert("UnexpectedDepositState")(f.borrower.ReinstateDeposit(ctx, deposits.getID(1)))
	f.requireRevert("UnexpectedDepositState")(f.operator.MigrateDeposit(ctx, deposits.getID(1), migrationFee+1))
	f.requireSuccess(f.liquidateDeposit(migration.getID(0)))
	f.AnchorHead()
	f.requirePayout(lend.PayoutPayable, migration.getID(0))

	fork, spend := f.Pin, f.getPayment(migration.getID(0))
	f.MineBlocks(lendtest.SpentWindow+1, migration.MsgTx, spend)
	f.requirePayout(lend.PayoutPaid, migration.getID(0))
	f.requireResults(resultsByOutpoint{deposits.getOutpoint(0): reconcile.Held, deposits.getOutpoint(1): reconcile.Migrated, migration.getOutpoint(0): reconcile.Paid})
	f.reorganizeChain(fork)
	f.requirePayout(lend.PayoutPayable, migration.getID(0))
	require.EqualValues(t, 10_000, f.getPosition().Collateral)
}

func TestMigrationFeeIsBoundedAndCausesNoLiquidation(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id := f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrowTokens(32_000))
	f.requireRevert("AlreadyMigrated")(f.operator.MigrateDeposit(ctx, id, migrationFee))
	f.addKey()
	f.requireRevert("MigrationFeeTooLow")(f.operator.MigrateDeposit(ctx, id, lend.AnchorValue))
	f.requireRevert("InvalidMigrationFee")(f.operator.MigrateDeposit(ctx, id, coin/10+1))
	f.setPrice(40_000) // exactly at the threshold
	f.requireRevert("PositionLiquidatable")(f.operator.MigrateDeposit(ctx, id, migrationFee))
}

func TestMigrationFeeIsAtMostATenthAndTheCostAtTheHighestFeeRate(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for range 2 { // From a single key, and then from a quorum.
		deposits, maxFee := f.confirmPayment(10_000, coin), f.scheme.Keys.ComputeMigrationFee(200)
		for vout := range 2 {
			f.requireSuccess(f.claimDeposit(f.borrower, deposits.getOutpoint(vout)))
		}
		f.addKey()
		for vout, fee := range []uint64{1000, maxFee} {
			f.requireRevert("InvalidMigrationFee")(f.operator.MigrateDeposit(ctx, deposits.getID(vout), fee+1))
			f.requireSuccess(f.operator.MigrateDeposit(ctx, deposits.getID(vout), fee))
		}
	}
}

func TestSuccessorOfAnEvictedDepositIsEvicted(t *testing.T) {
	f := newFixture(t)
	smallest := f.creditDeposits(10_000)
	for range lend.MaxPositionDeposits {
		f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(20_000).getOutpoint(0)))
	}
	f.addKey()
	expected := f.getPosition()
	migration := f.migrateDeposit(smallest, 0)
	f.requireState(lend.DepositEvicted, migration.getOutpoint(0))
	require.Equal(t, expected, f.getPosition())
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), migration.getID(0), payeeScript))
}

func TestPageOfMigratingPositionsFitsTheGasLimitOfACall(t *testing.T) {
	const callGasLimit = 50_000_000
	f := newFixture(t)
	accounts, deposits := f.buildLoanBook(1, lend.MaxPositionDeposits)
	f.addKey()
	for vout := range lend.MaxPositionDeposits {
		f.migrateDeposit(deposits, vout)
	}
	receipts := f.ExecuteCalls(0, &f.deployment.Lend, binding.PackGetPosition(accounts[0]), binding.PackCheckCollateral(accounts[0]))
	t.Logf("getPosition takes %d gas, and checkCollateral %d", receipts[0].GasUsed, receipts[1].GasUsed)
	require.Equal(t, types.ReceiptStatusSuccessful, receipts[0].Status)
	require.Less(t, receipts[0].GasUsed*lend.PositionPageLength, uint64(callGasLimit))
}
