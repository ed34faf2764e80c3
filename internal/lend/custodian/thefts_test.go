package custodian

import (
	"bytes"
	"context"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// getPage returns the body of /healthz or /metrics.
func (f *fixture) getPage(path string) string {
	response := httptest.NewRecorder()
	f.custodian.newMonitoringServer().Handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response.Body.String()
}

// captureLog restarts the custodian with a new log.
func (f *fixture) captureLog() *strings.Builder {
	log := new(strings.Builder)
	f.config.Logger = slog.New(slog.NewTextHandler(log, nil))
	f.restartWithState()
	return log
}

func buildTheft(outpoint wire.OutPoint) *wire.MsgTx {
	return lend.BuildPayment(outpoint, wire.NewTxOut(coin-releaseCost, attackerScript))
}

func TestSpendThatPaysNoPayoutIsReportedAsATheft(t *testing.T) {
	t.Parallel()
	for name, createDeposit := range map[string]func(*fixture) wire.OutPoint{
		"superfinal payout": func(f *fixture) wire.OutPoint { _, outpoint := f.releaseDeposit(); f.AnchorHead(); return outpoint },
		"pending payout":    func(f *fixture) wire.OutPoint { _, outpoint := f.releaseDeposit(); return outpoint },
		"credited deposit":  func(f *fixture) wire.OutPoint { _, outpoint := f.creditDeposit(); return outpoint },
		"unclaimed deposit": func(f *fixture) wire.OutPoint { _, outpoint := f.mineDeposit(f.borrower, coin, 1); return outpoint },
		"unregistered account": func(f *fixture) wire.OutPoint {
			_, outpoint := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
			f.requireSuccess(f.operator.ClaimDeposit(f.t.Context(), f.operator.Address(), 0, outpoint))
			return outpoint
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			outpoint := createDeposit(f)
			f.runRounds()
			log, fork := f.captureLog(), f.Pin
			f.MineBlocks(1, buildTheft(outpoint))
			for _, restartCustodian := range []func(){func() {}, f.restartWithState, f.replaceDisk} {
				restartCustodian()
				f.runRounds()
				require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1, including "+outpoint.String())
				require.Contains(t, f.getPage("/metrics"), "\npinchain_custodian_stolen_deposits 1\n")
			}
			require.Contains(t, log.String(), `level=ERROR msg="a deposit is stolen" output=`+outpoint.String())
			require.NotContains(t, log.String(), "payment is mined")

			f.reorganizeChain(fork)
			f.runRounds()
			require.NotContains(t, f.getPage("/healthz"), "stolen")
		})
	}
}

func TestTheftThatPrecedesThePayoutOfAnUnregisteredAccountIsReported(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
	f.requireSuccess(f.operator.ClaimDeposit(t.Context(), f.operator.Address(), 0, outpoint))
	abovePin := f.External.MineCustomBlock(f.Pin, func(block *wire.MsgBlock) { block.Transactions = append(block.Transactions, buildTheft(outpoint)) })
	f.chain.SetTip(abovePin)
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.requireSuccess(f.operator.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.MineBranch(abovePin, 1)
	f.AnchorHead()
	f.runRounds()
	require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1,")
}

func TestLargeTheftIsReportedAfterTheSpentWindowUntilItIsAcknowledged(t *testing.T) {
	f := newFixture(t)
	_, first := f.creditDeposit()
	_, second := f.creditDeposit()
	f.MineBlocks(lendtest.SpentWindow+1, bitcointest.NewTransaction([]wire.OutPoint{first, second}, slices.Repeat([]*wire.TxOut{wire.NewTxOut(1000, attackerScript)}, 50)...))
	f.runRounds()
	require.Contains(t, f.getPage("/healthz"), "stolen deposits: 2,")
	f.config.AcknowledgedThefts = []wire.OutPoint{first}
	f.restartWithState()
	require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1, including "+second.String())
}

func TestPaymentIsNoTheftEvenIfTheOnlyNodeHidesItsPayout(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.MineBlocks(1, f.requirePayment(outpoint))
	log := f.captureLog()
	f.nodeByURL["honest"] = payoutHider{f.Node}
	f.replaceDisk()
	f.runRounds()
	require.Empty(t, f.custodian.state.Payouts)
	require.Contains(t, log.String(), "payment is mined")
	require.NotContains(t, f.getPage("/healthz"), "stolen")
}

// payoutHider answers each listPayouts with an empty page.
type payoutHider struct{ Node }

func (n payoutHider) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if binding := contracts.NewDolmenLend(); bytes.HasPrefix(message.Data, binding.GetABI().Methods["listPayouts"].ID) {
		message.Data = binding.PackListPayouts(new(big.Int), new(big.Int))
	}
	return n.Node.CallContract(ctx, message, height)
}

func TestStolenPayoutIsRecordedEvenIfTheThiefPaysThePayee(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.MineBlocks(1, lend.BuildPayment(outpoint, wire.NewTxOut(coin-releaseCost, payeeScript)))
	f.runRounds()
	require.Contains(t, f.getPage("/healthz"), "stolen deposits: 1,")
	f.MineBlocks(lendtest.SpentWindow + 1)
	f.requirePayoutStatus(lend.PayoutStolen, outpoint)
}

func TestOutdatedContractIsAProblemAndGetsNoClaimUntilItsUpgrade(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion3)
	_, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	f.runRounds()
	f.requireState(0, outpoint)
	require.Contains(t, f.getPage("/healthz"), "outdated contract: the contract is outdated: it has version 3")
	require.Contains(t, f.getPage("/metrics"), "\npinchain_custodian_contract_version 3\n")
	f.requireSuccess(f.operator.UpgradeContract(t.Context()))
	f.runRounds()
	f.requireState(lend.DepositCredited, outpoint)
	require.NotContains(t, f.getPage("/healthz"), "outdated")
}

func TestEarlierPaymentIsNoTheftAndItsPayoutDelaysNoNewOne(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion3)
	_, earlier := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	f.requireSuccess(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), 0, earlier))
	f.requestRelease(earlier)
	f.AnchorHead()
	require.Empty(t, f.runRounds())
	require.ErrorIs(t, f.custodian.status.failures[announcementTask].lastErr, lend.ErrContractOutdated)
	f.MineBlocks(150, lend.BuildPayment(earlier, wire.NewTxOut(coin-350, payeeScript)))
	f.requireSuccess(f.operator.UpgradeContract(t.Context()))
	f.replaceDisk()
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.requirePayment(outpoint)
	require.Len(t, f.custodian.listOpenPayouts(), 1)
	require.Empty(t, f.custodian.state.Spends)
}

func TestPayoutsThatDescendFromAStolenDepositAreRecordedAsStolen(t *testing.T) {
	f := newFixture(t)
	_, original := f.creditDeposit()
	outpoints := []wire.OutPoint{original}
	for index := range 2 {
		f.requireSuccess(f.operator.AddCustodianKey(t.Context(), lendtest.DeriveKeys(byte(index)).Set))
		id := bitcoin.NewOutputID(outpoints[index])
		f.requireSuccess(f.operator.MigrateDeposit(t.Context(), id, 2*migrationFee))
		migration, err := f.operator.GetPaymentTransaction(t.Context(), id)
		require.NoError(t, err)
		outpoints = append(outpoints, wire.OutPoint{Hash: migration.TxHash()})
	}
	f.requestRelease(outpoints[2])
	f.runRounds()
	fork := f.Pin
	for range 2 { // The second theft replaces the block of the first.
		f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1, buildTheft(original))
		f.runRounds()
		f.runRounds()
	}
	require.Empty(t, f.custodian.listOpenPayouts())
	f.MineBlocks(lendtest.SpentWindow + 1)
	for _, outpoint := range outpoints {
		f.requirePayoutStatus(lend.PayoutStolen, outpoint)
	}
}
