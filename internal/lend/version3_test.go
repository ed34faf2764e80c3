package lend_test

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestUpgradeOfVersion2KeepsLoansMigrationsAndSettings(t *testing.T) {
	f, ctx := newVersionFixture(t, lendtest.DeployVersion2), t.Context()
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(10))
	f.addKey()
	migration := f.migrateDeposit(deposits, 0)
	f.requireSuccess(f.operator.SetKeyRetired(ctx, 0, true))
	f.requireSuccess(f.operator.SetMaxPriceChange(ctx, 1000))
	readState := func() []any {
		return []any{
			f.getPosition(), f.callLend(binding.PackGetPayout(deposits.getID(0))),
			f.callLend(binding.PackGetParameters()), f.callLend(binding.PackGetMaxPriceChange()), f.callLend(binding.PackIsKeyRetired(0)),
		}
	}
	expected := readState()
	f.requireSuccess(f.operator.UpgradeContract(ctx))
	version, err := f.operator.GetVersion(ctx)
	require.NoError(t, err)
	require.EqualValues(t, lend.ContractVersion, version)
	require.Equal(t, expected, readState())
	f.requireAccounts(f.borrower.Address())
	f.requireRevert("PriceChangeTooLarge")(f.feedPrice(44_999))
	f.requireSuccess(f.feedPrice(45_000))
	f.addKey()
	f.migrateDeposit(migration, 0)
}

func TestUpdateOfParametersNeverHidesAConcurrentChange(t *testing.T) {
	for name, deploy := range lendtest.DeployerByVersion {
		t.Run(name, func(t *testing.T) {
			f, ctx := newVersionFixture(t, deploy), t.Context()
			expected := f.parameters.Risk
			expected.InterestRateBps = 600
			receipt := f.requireSuccess(f.operator.UpdateParameters(ctx, func(p *contracts.RiskParameters) error { p.InterestRateBps = 600; return nil }))
			require.Equal(t, expected, requireOneEvent(t, receipt, binding.UnpackParametersUpdatedEvent).Parameters)

			_, err := f.operator.UpdateParameters(ctx, func(*contracts.RiskParameters) error {
				_, err := f.newClient(0).SetParameters(ctx, f.parameters.Risk)
				return err
			})
			require.ErrorContains(t, err, "changed the parameters")
			require.Equal(t, name >= "version 3", lend.IsRevert(err, "ParametersChanged"))
		})
	}
}

func TestStalePinRefusesLiquidations(t *testing.T) {
	f := newFixture(t)
	id := f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrowTokens(35_000))
	f.setPrice(43_000)
	f.AdvanceTime(time.Minute)
	f.requireRevert("StalePin")(f.liquidateDeposit(id))
	f.MineBlocks(1)
	f.requireRevert("LiquidationGracePeriod")(f.liquidateDeposit(id))
	f.AdvanceTime(5 * time.Second)
	f.requireSuccess(f.liquidateDeposit(id))
}

func TestPriceBoundHoldsInEverySlidingHour(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	getSeconds := func() uint64 { return f.Chain.Head().Load().Header().Time }
	lastPrice, replacedAt := int64(50_000), make(map[int64]uint64)
	for range 60 {
		f.AdvanceTime(time.Duration(1+random.IntN(1500)) * time.Second)
		price := lastPrice * int64(50+random.IntN(120)) / 100
		_, err := f.feedPrice(price)
		replacedAt[lastPrice] = getSeconds()
		hasConflict := func(windowSeconds uint64) bool {
			for earlier, seconds := range replacedAt {
				if getSeconds()-seconds < windowSeconds && max(earlier, price) > 2*min(earlier, price) {
					return true
				}
			}
			return false
		}
		if err == nil {
			require.False(t, hasConflict(3600), "accepted price %d", price)
			lastPrice = price
		} else {
			f.requireRevert("PriceChangeTooLarge")(nil, err)
			require.True(t, hasConflict(4200), "refused price %d", price)
		}
	}
}

func TestLiquidatorReinstatesADepositIntoAFullPosition(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.creditDeposits(slices.Repeat([]int64{10_000}, lend.MaxPositionDeposits-2)...)
	large := f.creditDeposits(coin)
	impaired := f.creditDeposits(2 * coin)
	f.requireSuccess(f.borrowTokens(100_000))
	f.reorganizeChain(large.parent)
	f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(10_000).getOutpoint(0)))
	f.requireState(lend.DepositEvicted, large.getOutpoint(0))

	f.MineBlocks(lend.MinConfirmations, large.MsgTx)
	f.requireSuccess(f.thirdParty.ReinstateDeposit(ctx, large.getID(0)))
	f.requireState(lend.DepositImpaired, impaired.getOutpoint(0))
	f.requireSuccess(f.liquidateDeposit(large.getID(0)))
}

func TestThirdPartyEvictsALargerImpairedDepositOnlyForALiquidation(t *testing.T) {
	for _, hasDebt := range []bool{false, true} {
		f := newFixture(t)
		small := f.creditDeposits(coin)
		large := f.creditDeposits(slices.Repeat([]int64{2 * coin}, lend.MaxPositionDeposits-1)...)
		f.requireSuccess(f.claimDeposit(f.borrower, f.confirmPayment(2*coin).getOutpoint(0)))
		if hasDebt {
			f.requireSuccess(f.borrowTokens(10))
		}
		f.reorganizeChain(large.parent)
		if _, err := f.thirdParty.ReinstateDeposit(t.Context(), small.getID(0)); hasDebt {
			require.NoError(t, err)
		} else {
			f.requireRevert("PositionFull")(nil, err)
		}
	}
}

// limitedNode stands for a loan book that is large for the gas limit of a call.
type limitedNode struct {
	lend.Node
	gasLimit uint64
}

func (n limitedNode) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	message.Gas = n.gasLimit
	return n.Node.CallContract(ctx, message, number)
}

func TestPageThatExceedsTheGasLimitIsReadInParts(t *testing.T) {
	f := newFixture(t)
	expected, _ := f.buildLoanBook(lend.PositionPageLength+3, 1)
	var accounts []common.Address
	reader := lend.NewReader(limitedNode{f.Node, 150_000}, f.deployment)
	require.NoError(t, lend.NewBook(nil).VisitPositions(t.Context(), reader, func(p lend.Position) { accounts = append(accounts, p.Account) }))
	require.Equal(t, expected, accounts)
}

func TestAuditThatExceedsTheGasLimitIsSentInParts(t *testing.T) {
	f := newFixture(t)
	accounts, deposits := f.buildLoanBook(1, lend.MaxPositionDeposits)
	f.addKey()
	for vout := range lend.MaxPositionDeposits {
		f.migrateDeposit(deposits, vout)
	}
	var counts []int
	require.NoError(t, f.operator.AuditInBatches(t.Context(), slices.Repeat(accounts, lend.MaxAuditAccounts), func(receipt *types.Receipt) {
		counts = append(counts, len(requireOneEvent(t, receipt, binding.UnpackPositionsAuditedEvent).Collaterals))
	}))
	require.Equal(t, []int{32, 32}, counts)
}

func TestConfirmedMigrationsDoNotAddToTheCostOfARecheck(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	var gasUses []uint64
	for range 3 {
		f.addKey()
		deposit = f.migrateDeposit(deposit, 0)
		f.MineBlocks(lend.MinConfirmations, deposit.MsgTx)
		gasUses = append(gasUses, f.ExecuteCalls(0, &f.deployment.Lend, binding.PackGetPosition(f.borrower.Address()))[0].GasUsed)
	}
	require.Equal(t, gasUses[0], gasUses[2])
}

func TestMovedAndPaidEarlierPayoutNeverReadsUnpayable(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion3)
	moved, orphaned := f.creditDeposits(coin), f.creditDeposits(coin)
	for _, deposit := range []payment{moved, orphaned} {
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposit.getID(0), payeeScript))
	}
	f.requireSuccess(f.operator.UpgradeContract(t.Context()))
	f.reorganizeChain(moved.parent, moved.MsgTx, moved.newSpend(0))
	block := f.Pin.Ancestor(moved.parent.Ref.Height + 1)
	for ; f.Pin.Ref.Height < block.Ref.Height+lendtest.SpentWindow; f.MineBlocks(1) {
		f.requirePayout(lend.PayoutPaid, moved.getID(0))
		f.requirePayout(lend.PayoutUnpayable, orphaned.getID(0))
	}
	for _, deposit := range []payment{moved, orphaned} {
		output, err := f.operator.GetOutput(t.Context(), deposit.getOutpoint(0))
		require.NoError(t, err)
		require.Zero(t, output, "the precompile does not distinguish the two outputs")
	}
	for range 2 {
		f.requirePayout(lend.PayoutUnproven, moved.getID(0))
		f.requirePayout(lend.PayoutUnproven, orphaned.getID(0))
		f.reorganizeChain(f.Pin.Parent)
	}
	f.requireSuccess(f.thirdParty.ProvePayout(t.Context(), moved.getID(0), block.Ref.Height, btcutil.NewBlock(block.MsgBlock), 1))

	recent := f.creditDeposits(coin)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), recent.getID(0), payeeScript))
	f.reorganizeChain(recent.parent)
	var statuses []lend.PayoutStatus
	require.NoError(t, f.operator.VisitPayouts(t.Context(), 0, func(_ uint64, payout contracts.PayoutView) {
		statuses = append(statuses, lend.PayoutStatus(payout.Status))
	}))
	require.Equal(t, []lend.PayoutStatus{lend.PayoutPaid, lend.PayoutUnproven, lend.PayoutUnpayable}, statuses)
}

func TestBorrowerClaimsADepositOfAnOutageBeforeLiquidationsResume(t *testing.T) {
	f := newFixture(t)
	id := f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrowTokens(35_000))
	deposit := f.newPayment(coin)
	firstStep := f.External.MineEmptyBlocks(f.Pin, 32)
	secondStep := f.External.MineBlock(firstStep, deposit.MsgTx)
	f.AdvanceTime(24 * time.Hour)
	f.setPrice(43_000)
	for _, f.Pin = range secondStep.ListBlocksAbove(firstStep.Ref.Height - 1) {
		f.ExecuteBlock(f.Pin)
		f.AdvanceTime(20 * time.Second)
		f.requireRevert("PinCatchingUp")(f.liquidateDeposit(id))
		f.requireRevert("PinCatchingUp")(f.borrowTokens(1))
		f.requireRevert("PinCatchingUp")(f.borrower.RequestRelease(t.Context(), id, payeeScript))
	}
	f.MineBlocks(lend.MinConfirmations)
	f.requireRevert("LiquidationGracePeriod")(f.liquidateDeposit(id))
	f.requireSuccess(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
	f.requireSuccess(f.borrowTokens(1))
	f.AdvanceTime(3 * time.Second)
	f.requireRevert("PositionHealthy")(f.liquidateDeposit(id))
}
