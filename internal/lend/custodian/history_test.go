package custodian

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// claimOwnDeposits has the operator, which is not registered, claim one deposit for each of values.
func (f *fixture) claimOwnDeposits(values ...int64) (outpoints []wire.OutPoint) {
	payment := f.External.NewPayment(f.Pin)
	for _, value := range values {
		payment.AddTxOut(wire.NewTxOut(value, f.scheme.BuildOutputScript(f.operator.Address())))
	}
	f.MineBlocks(lend.MinConfirmations, payment)
	for vout := range values {
		outpoints = append(outpoints, bitcointest.GetOutpoint(payment, vout))
		f.requireSuccess(f.operator.ClaimDeposit(f.t.Context(), f.operator.Address(), 0, outpoints[vout]))
	}
	return outpoints
}

func TestTheftIsReportedAlthoughItsAccountWasUnknownAtThatTime(t *testing.T) {
	t.Parallel()
	stealUnclaimedDeposit := func(f *fixture) wire.OutPoint {
		_, outpoint := f.mineDeposit(f.operator, coin, 1)
		f.MineBlocks(1, buildTheft(outpoint))
		f.runRounds()
		return outpoint
	}
	for name, stealDeposit := range map[string]func(*fixture) wire.OutPoint{
		"evicted": func(f *fixture) wire.OutPoint {
			evicted := f.claimOwnDeposits(coin)[0]
			for range 2 { // The pin would become stale during the claims of one payment.
				f.claimOwnDeposits(slices.Repeat([]int64{coin + 1}, lend.MaxPositionDeposits/2)...)
			}
			f.requireState(lend.DepositEvicted, evicted)
			f.MineBlocks(1, buildTheft(evicted))
			return evicted
		},
		"credited, beyond the spent window": func(f *fixture) wire.OutPoint {
			outpoint := f.claimOwnDeposits(coin)[0]
			f.MineBlocks(lendtest.SpentWindow+1, buildTheft(outpoint))
			return outpoint
		},
		"unclaimed, before a credit":         func(f *fixture) wire.OutPoint { defer f.claimOwnDeposits(coin); return stealUnclaimedDeposit(f) },
		"unclaimed, before the registration": func(f *fixture) wire.OutPoint { defer f.registerOperator(); return stealUnclaimedDeposit(f) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.MineBlocks(1)
			f.runRounds()
			outpoint := stealDeposit(f)
			for _, restartCustodian := range []func(){func() {}, f.restartWithState, f.replaceDisk} {
				restartCustodian()
				f.runRounds()
				require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1, including "+outpoint.String())
			}
		})
	}
}

func TestOutputOfAnUnregisteredBorrowerIsWatchedAndIsClaimedAfterItsRegistration(t *testing.T) {
	f := newFixture(t)
	f.claimOwnDeposits(coin)
	f.runRounds()
	f.restartWithState()
	stolenDeposit, stolen := f.mineDeposit(f.operator, coin, 1)
	_, kept := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
	block := f.Pin.Ancestor(f.Pin.Ref.Height - lend.MinConfirmations)
	require.Contains(t, block.Transactions, stolenDeposit)
	f.MineBlocks(1, buildTheft(stolen))
	f.runRounds()
	f.runRounds()
	require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1, including "+stolen.String())
	require.Equal(t, 1, f.chain.Peer.CountRequests(block), "a known account needs no history scan")
	f.requireState(0, kept)
	f.registerOperator()
	f.runRounds()
	f.requireState(lend.DepositCredited, kept)
}

func TestHistoryScanClaimsAnOldDepositDuringAFlood(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.mineDeposit(f.operator, coin, 2*rescanBlocks)
	f.runRounds()
	f.registerOperator()
	f.custodian.maxSearchBatchCount = 0
	f.runRounds()
	f.requireState(lend.DepositCredited, outpoint)
}

func TestHistoryScanReadsWhatAPrunedPeerServesAndIsNoProblem(t *testing.T) {
	f := newFixture(t)
	f.MineBlocks(wire.NodeNetworkLimitedBlockThreshold)
	_, outpoint := f.mineDeposit(f.operator, coin, 1)
	f.MineBlocks(1, buildTheft(outpoint))
	f.runRounds()
	f.chain.Peer.SetBehavior(peerstest.Behavior{IsPruned: true})
	f.chain.Peer.CloseSockets()
	require.Eventually(t, func() bool { return f.chain.GetStatus(0).IsPruned }, time.Minute, time.Millisecond)
	f.registerOperator()
	f.MineBlocks(1) // The test peer serves only its best chain, so that must be longer than the scanned one.
	f.runRounds()
	require.NotContains(t, f.custodian.status.failures, historyTask)
	require.Contains(t, f.listProblemNames(0), "stolen deposits")
}

func TestPositionIsAuditedInTheFirstRoundAfterThePinReachesItsTheft(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	abovePin := f.External.MineCustomBlock(f.Pin, func(block *wire.MsgBlock) { block.Transactions = append(block.Transactions, buildTheft(outpoint)) })
	f.chain.SetTip(f.External.MineEmptyBlocks(abovePin, int(f.Network.External.PinLag)))
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.custodian.progressByURL["honest"].sweep.nextSweepTime = time.Now().Add(time.Hour) // As after the sweep of a large loan book.
	f.MineBranch(abovePin, 1)
	f.runRounds()
	f.requireState(lend.DepositImpaired, outpoint)
}
