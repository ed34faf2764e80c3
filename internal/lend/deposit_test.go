package lend_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestClaimNeedsSixConfirmationsAndCreditsOnce(t *testing.T) {
	f := newFixture(t)
	deposit := f.newPayment(coin)
	outpoint := deposit.getOutpoint(0)
	f.requireRevert("OutputNotFound")(f.claimDeposit(f.borrower, outpoint))
	f.MineBlocks(5, deposit.MsgTx)
	_, err := f.claimDeposit(f.borrower, outpoint)
	require.EqualError(t, err, "InsufficientConfirmations: the output has 5 of 6 required confirmations at the pin")

	f.MineBlocks(1)
	event := requireOneEvent(t, f.requireSuccess(f.claimDeposit(f.thirdParty, outpoint)), binding.UnpackDepositCreditedEvent)
	require.Equal(t, f.borrower.Address(), event.Account)
	require.EqualValues(t, deposit.getID(0), event.OutputId)
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, outpoint))
	f.requireState(lend.DepositCredited, outpoint)
	require.EqualValues(t, coin, f.getPosition().Collateral)
}

func TestClaimRefusesUnsuitableOutputs(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.confirmPayment(9_999, coin, 10_000)
	f.MineBlocks(1, deposits.newSpend(1))
	valid := deposits.getOutpoint(2)
	f.requireRevert("DepositTooSmall")(f.claimDeposit(f.borrower, deposits.getOutpoint(0)))
	f.requireRevert("OutputSpent")(f.claimDeposit(f.borrower, deposits.getOutpoint(1)))
	f.requireRevert("ScriptMismatch")(f.thirdParty.ClaimDeposit(ctx, f.thirdParty.Address(), 0, valid))
	f.requireRevert("UnknownKeyVersion")(f.borrower.ClaimDeposit(ctx, f.borrower.Address(), 1, valid))
	f.requireRevert("ZeroAccount")(f.borrower.ClaimDeposit(ctx, common.Address{}, 0, valid))
	f.requireSuccess(f.claimDeposit(f.borrower, valid))
}

func TestTxidThatDiffersInItsLastByteIsNotFound(t *testing.T) {
	f := newFixture(t)
	outpoint := f.confirmPayment(coin).getOutpoint(0)
	altered := outpoint
	altered.Hash[0] ^= 1 // the last byte in display order
	f.requireRevert("OutputNotFound")(f.claimDeposit(f.borrower, altered))
	f.requireSuccess(f.claimDeposit(f.borrower, outpoint))
	f.requireRevert("UnknownDeposit")(f.borrower.GetDeposit(t.Context(), altered))
}

func TestCoinbaseDepositNeedsOneHundredConfirmations(t *testing.T) {
	f := newFixture(t)
	block := f.External.MineCustomBlock(f.Pin, func(block *wire.MsgBlock) {
		block.Transactions[0].TxOut[0].PkScript = f.scheme.BuildOutputScript(f.borrower.Address())
	})
	outpoint := bitcointest.GetOutpoint(block.Transactions[0], 0)
	f.MineBranch(block, 98)
	_, err := f.claimDeposit(f.borrower, outpoint)
	f.requireRevert("InsufficientConfirmations")(nil, err)
	require.ErrorContains(t, err, "99 of 100")
	f.MineBlocks(1)
	f.requireSuccess(f.claimDeposit(f.borrower, outpoint))
	require.EqualValues(t, 50*coin, f.getPosition().Collateral)
}

func TestDuplicateClaimsInOneBlockCreditEachOutputOnce(t *testing.T) {
	f := newFixture(t)
	deposits := f.newPayment(coin)
	deposits.AddTxOut(wire.NewTxOut(2*coin, f.scheme.BuildOutputScript(f.thirdParty.Address())))
	f.MineBlocks(6, deposits.MsgTx)
	first, second := packClaim(f.borrower, deposits.getOutpoint(0)), packClaim(f.thirdParty, deposits.getOutpoint(1))
	for index, receipt := range f.ExecuteCalls(0, &f.deployment.Lend, first, first, second, second) {
		require.EqualValues(t, 1-index%2, receipt.Status)
	}
	accounts := []common.Address{f.borrower.Address(), f.operator.Address(), f.thirdParty.Address()}
	audit := requireOneEvent(t, f.requireSuccess(f.operator.AuditPositions(t.Context(), accounts)), binding.UnpackPositionsAuditedEvent)
	require.Equal(t, []uint64{coin, 0, 2 * coin}, audit.Collaterals)
}

func TestSecondDeploymentCannotCreditTheSameOutput(t *testing.T) {
	f := newFixture(t)
	second, err := lend.Deploy(t.Context(), f.Node, f.Accounts[0].Key, f.parameters)
	require.NoError(t, err)
	outpoint := f.creditDeposits(coin).getOutpoint(0)
	f.requireRevert("ScriptMismatch")(f.claimDeposit(lend.NewClient(f.Node, second, f.Accounts[1].Key), outpoint))
}

func TestKeyRotationKeepsEarlierAddressesValid(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	earlier := f.confirmPayment(coin)
	_, newKey := btcec.PrivKeyFromBytes([]byte{2})
	require.NoError(t, f.deployment.CheckCurrent(ctx, f.Node))
	f.requireSuccess(f.operator.AddCustodianKey(ctx, lend.NewSingleKeySet(newKey)))
	require.ErrorContains(t, f.deployment.CheckCurrent(ctx, f.Node), "custodian_keys")

	f.scheme.KeyVersion, f.scheme.Keys = 1, lend.NewSingleKeySet(newKey)
	f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(coin).getOutpoint(0)))
	f.requireRevert("ScriptMismatch")(f.claimDeposit(f.borrower, earlier.getOutpoint(0)))
	f.requireSuccess(f.borrower.ClaimDeposit(ctx, f.borrower.Address(), 0, earlier.getOutpoint(0)))
}

func TestOrphanedDepositIsImpairedThenRestoredAtAnotherHeight(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	outpoint := deposit.getOutpoint(0)
	f.requireSuccess(f.borrowTokens(1000))

	f.reorganizeChain(deposit.parent)
	f.requireState(lend.DepositCredited, outpoint)
	require.Zero(t, f.getPosition().Collateral, "the deposit counts as zero before any recheck")
	f.requireRevert("UnexpectedDepositState")(f.borrower.RequestRelease(t.Context(), deposit.getID(0), payeeScript))
	f.requireRevert("UnexpectedDepositState")(f.liquidateDeposit(deposit.getID(0)))
	receipt := f.checkCollateral()
	require.EqualValues(t, deposit.getID(0), requireOneEvent(t, receipt, binding.UnpackDepositImpairedEvent).OutputId)
	requireAmount(t, "1000", requireOneEvent(t, receipt, binding.UnpackBadDebtDetectedEvent).Amount)
	requireAmount(t, "1000", f.getPosition().BadDebt)

	f.MineBlocks(5, deposit.MsgTx)
	require.Len(t, f.checkCollateral().Logs, 1, "no state change at 5 confirmations")
	f.requireState(lend.DepositImpaired, outpoint)
	f.MineBlocks(1)
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, outpoint))
	receipt = f.checkCollateral()
	requireOneEvent(t, receipt, binding.UnpackDepositRestoredEvent)
	require.EqualValues(t, coin, requireOneEvent(t, receipt, binding.UnpackCollateralCheckedEvent).Collateral)
	requireAmount(t, "0", f.getPosition().BadDebt)
}

func TestOrphanedDepositCountsAsZeroInTheBlockOfTheReorg(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	signBorrow := func() []byte { return f.SignCall(f.Accounts[1], &f.deployment.Lend, binding.PackBorrow(common.Big1)) }
	require.EqualValues(t, 1, f.ExecuteBlock(nil, signBorrow()).Receipts[0].Status)
	// Receipt 0 is the system transaction with the reorg event.
	require.EqualValues(t, 0, f.ExecuteBlock(f.External.MineEmptyBlocks(deposit.parent, 7), signBorrow()).Receipts[1].Status)
}

func TestFeeBumpedCopyNeverCountsTogetherWithTheOriginal(t *testing.T) {
	f := newFixture(t)
	replacement := f.newPayment(coin - 500)
	original := f.creditDeposits(coin)
	f.reorganizeChain(original.parent, replacement.MsgTx)
	f.requireSuccess(f.claimDeposit(f.borrower, replacement.getOutpoint(0)))
	require.EqualValues(t, coin-500, f.getPosition().Collateral)
	f.requireRevert("DebtLimitExceeded")(f.borrowTokens(35_000))
	f.reorganizeChain(original.parent, original.MsgTx)
	require.EqualValues(t, coin, f.getPosition().Collateral)
}

func TestThirdPartyDepositsCannotLockTheOwnerOut(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	values := slices.Repeat([]int64{20_000}, lend.MaxPositionDeposits)
	values[7] = 10_000
	dust := f.creditDeposits(values...)
	own := f.confirmPayment(coin, 20_000)
	f.requireRevert("PositionFull")(f.claimDeposit(f.thirdParty, own.getOutpoint(0)))

	receipt := f.requireSuccess(f.claimDeposit(f.borrower, own.getOutpoint(0)))
	require.EqualValues(t, dust.getID(7), requireOneEvent(t, receipt, binding.UnpackDepositEvictedEvent).OutputId)
	f.requireState(lend.DepositEvicted, dust.getOutpoint(7))
	require.EqualValues(t, coin+31*20_000, f.getPosition().Collateral)
	require.Less(t, f.checkCollateral().GasUsed, uint64(130_000))
	f.requireRevert("PositionFull")(f.claimDeposit(f.borrower, own.getOutpoint(1)))
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, dust.getOutpoint(7)))
	f.requireRevert("PositionFull")(f.thirdParty.ReinstateDeposit(ctx, dust.getID(7)))

	f.requireSuccess(f.borrower.RequestRelease(ctx, dust.getID(7), payeeScript))
	f.requireRevert("UnexpectedDepositState")(f.borrower.ReinstateDeposit(ctx, dust.getID(7)))
	require.Len(t, f.getPosition().Deposits, lend.MaxPositionDeposits)
}

func TestEvictingAnImpairedDepositDoesNotHideItFromLiquidators(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	dust := f.creditDeposits(slices.Repeat([]int64{10_000}, lend.MaxPositionDeposits-1)...)
	large := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(30_000))
	f.reorganizeChain(large.parent)
	f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(10_000).getOutpoint(0)))
	f.requireState(lend.DepositEvicted, large.getOutpoint(0))
	f.requireRevert("DepositNotSpendable")(f.borrower.ReinstateDeposit(ctx, large.getID(0)))
	f.requireRevert("DepositNotSpendable")(f.borrower.RequestRelease(ctx, large.getID(0), payeeScript))

	f.MineBlocks(6, large.MsgTx)
	f.requireRevert("DebtLimitExceeded")(f.borrower.RequestRelease(ctx, large.getID(0), payeeScript))
	f.requireSuccess(f.liquidateDeposit(dust.getID(0)))
	f.requireSuccess(f.thirdParty.ReinstateDeposit(ctx, large.getID(0)))
	f.requireRevert("UnexpectedDepositState")(f.borrower.ReinstateDeposit(ctx, large.getID(0)))
	require.EqualValues(t, coin+31*10_000, f.getPosition().Collateral)
}

func TestDepositNeedsTheConfirmationDepthOfTheNetwork(t *testing.T) {
	const depth = 9
	for name, deploy := range map[string]lendtest.Deployer{"new": lend.Deploy, "upgraded": lendtest.DeployVersion4} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureAtNode(t, lendtest.NewCustomNode(t, func(genesis *protocol.Genesis) { genesis.External.ConfirmationDepth = depth }), deploy)
			if name == "upgraded" {
				f.requireSuccess(f.operator.UpgradeContract(t.Context()))
				require.True(t, lend.IsRevert(f.operator.CheckLiquidationsResumed(t.Context()), "LiquidationGracePeriod"))
			}
			deposit := f.newPayment(coin)
			f.MineBlocks(depth-1, deposit.MsgTx)
			f.requireRevert("InsufficientConfirmations")(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
			f.MineBlocks(1)
			f.requireSuccess(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
			f.MineBranch(f.External.MineEmptyBlocks(deposit.parent, 2), depth-1, deposit.MsgTx)
			require.Zero(t, f.getPosition().Collateral)
			count, err := f.operator.GetMinConfirmations(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, depth, count)
		})
	}
}
