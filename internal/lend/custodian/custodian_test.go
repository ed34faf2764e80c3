package custodian

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestDepositIsClaimedWhenDeepRegisteredAndUnpaused(t *testing.T) {
	f := newFixture(t)
	_, unregistered := f.mineDeposit(f.operator, coin, 1)
	_, dust := f.mineDeposit(f.borrower, 600, 1)
	_, registered := f.mineDeposit(f.borrower, coin, lend.MinConfirmations-1)
	f.runRounds()
	f.requireState(0, registered)
	f.MineBlocks(1)
	f.requireSuccess(f.operator.Pause(t.Context()))
	f.runRounds()
	f.requireSuccess(f.operator.Unpause(t.Context()))
	f.runRounds()
	f.requireState(lend.DepositCredited, registered)
	f.requireState(0, unregistered)
	f.requireState(0, dust)

	f.writeAccounts("\ufeff# accounts\r\n\r\n  " + strings.ToUpper(f.operator.Address().Hex()) + " # new\r\n" + f.borrower.Address().Hex())
	f.runRounds()
	f.requireState(lend.DepositCredited, unregistered)
	require.Empty(t, f.custodian.state.Deposits)
}

func TestCoinbaseDepositIsClaimedWhenMatureAndPaid(t *testing.T) {
	f := newFixture(t)
	block := f.External.MineCustomBlock(f.Pin, func(block *wire.MsgBlock) {
		block.Transactions[0].TxOut[0] = wire.NewTxOut(coin, f.scheme.BuildOutputScript(f.borrower.Address()))
	})
	outpoint := wire.OutPoint{Hash: block.Transactions[0].TxHash()}
	f.MineBranch(block, 98)
	f.runRounds()
	f.requireState(0, outpoint)
	f.MineBlocks(1)
	f.runRounds()
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
	f.MineBlocks(1) // An anchor spends the coinbase output that has just matured.
	f.anchorAnnouncements()
	f.requirePayment(outpoint)
}

func TestReorgIsAuditedUntilTheDepositIsRestored(t *testing.T) {
	f := newFixture(t)
	fork := f.Pin
	transaction, outpoint := f.creditDeposit()
	for range 2 {
		f.reorganizeChain(fork)
		f.runRounds()
		f.requireState(lend.DepositImpaired, outpoint)
		height := f.GetHeadPayload().Height
		f.runRounds()
		require.Equal(t, height, f.GetHeadPayload().Height, "an unchanged position causes no transaction")

		f.restartCustodian()
		fork = f.Pin
		f.MineBlocks(lend.MinConfirmations, transaction)
		f.runRounds()
		f.requireState(lend.DepositCredited, outpoint)
		f.runRounds()
		require.Empty(t, f.custodian.progressByURL["honest"].affectedAccounts)
	}
}

func TestReleaseIsSignedOnceWhenSuperfinalAndSentAgainInEachBlock(t *testing.T) {
	f, signatureCount := newFixture(t), 0
	f.config.SingleKeys = []keystore.Store{newApprovingSigner(f.config.Key, func(wire.OutPoint) error { signatureCount++; return nil })}
	f.restartCustodian()
	_, outpoint := f.releaseDeposit()
	f.MineBlocks(12)
	require.Empty(t, f.runRounds())
	f.AnchorHead()
	payment := f.requirePayment(outpoint)
	require.Equal(t, []*wire.TxOut{wire.NewTxOut(coin-releaseCost, payeeScript), anchorOutput}, payment.TxOut)
	for range 2 * childIntervalBlocks {
		f.rebroadcasts = nil
		f.MineBlocks(1)
		require.Empty(t, f.runRounds())
		require.Equal(t, []*wire.MsgTx{payment}, f.rebroadcasts)
	}
	f.restartWithState()
	require.Equal(t, payment, f.requirePayment(outpoint))
	require.Equal(t, 1, signatureCount)
	f.rebroadcasts = nil
	f.MineBlocks(1, payment)
	require.Empty(t, append(f.runRounds(), f.rebroadcasts...))
}

// liquidateDeposit creates a superfinal payout of the borrower's one coin, with a surplus of 0.15.
func (f *fixture) liquidateDeposit(outpoint wire.OutPoint) {
	ctx := f.t.Context()
	f.requireSuccess(f.borrower.Borrow(ctx, lend.NewAmount(34_000)))
	f.requireSuccess(f.operator.SetPrice(ctx, lend.NewAmount(42_000)))
	f.requireSuccess(f.operator.MintTokens(ctx, f.operator.Address(), lend.NewAmount(34_000)))
	f.requireSuccess(f.operator.Liquidate(ctx, bitcoin.NewOutputID(outpoint), lend.NewAmount(34_000), payeeScript))
	f.anchorAnnouncements()
}

func TestLiquidationPaysTheSurplusWhichIsThenClaimed(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	payment := f.requirePayment(outpoint)
	require.Equal(t, []*wire.TxOut{
		wire.NewTxOut(0.85*coin-releaseCost-5*43, payeeScript), wire.NewTxOut(0.15*coin, f.scheme.BuildOutputScript(f.borrower.Address())), anchorOutput,
	}, payment.TxOut)
	f.MineBlocks(lend.MinConfirmations, payment)
	require.Empty(t, f.runRounds())
	f.requireState(lend.DepositCredited, wire.OutPoint{Hash: payment.TxHash(), Index: 1})
}

func TestPayoutOfAnOrphanedDepositIsPaidWhenItReturns(t *testing.T) {
	f := newFixture(t)
	fork := f.Pin
	transaction, outpoint := f.releaseDeposit()
	f.reorganizeChain(fork)
	f.AnchorHead()
	require.Empty(t, f.runRounds())
	f.MineBlocks(1, transaction)
	f.requirePayment(outpoint)
}

func TestRestartsAndAReorgOfThePaymentNeitherRepeatNorLoseIt(t *testing.T) {
	for name, editFile := range map[string]func(f *fixture, path string) error{
		"current state": func(f *fixture, _ string) error { return f.custodian.saveState() },
		"old state":     func(*fixture, string) error { return nil },
		"lost state":    func(_ *fixture, path string) error { return os.RemoveAll(path) },
		"damaged state": func(_ *fixture, path string) error { return os.Truncate(path, 200) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			restartCustodian := func() {
				require.NoError(t, editFile(f, filepath.Join(f.config.Directory, finality.StateFileName)))
				f.restartCustodian()
			}
			_, outpoint := f.releaseDeposit()
			announcementHeight := f.GetHeadPayload().Height
			require.NoError(t, f.custodian.saveState())
			f.AnchorHead()
			// A custodian without the signed payment announces it again.
			requirePayment := func() *wire.MsgTx {
				if payouts := f.custodian.state.Payouts; len(payouts) == 0 || payouts[0].AnnouncementBlock.Height > announcementHeight {
					f.anchorAnnouncements()
				}
				return f.requirePayment(outpoint)
			}
			for range 2 {
				first := requirePayment()
				restartCustodian()
				require.Equal(t, first, requirePayment())
				fork := f.Pin
				f.MineBlocks(12, first)
				require.Empty(t, f.runRounds())
				restartCustodian()
				require.Empty(t, f.runRounds())
				require.True(t, f.custodian.isSpent(f.custodian.state.Payouts[0]))
				f.reorganizeChain(fork)
			}
		})
	}
}

func TestInvalidConfigurationNamesItsCause(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.custodian.saveState())
	f.writeAccounts("\n0x1234\n")
	for expectedError, edit := range map[string]func(*Config){
		"accounts.txt:2: invalid address": func(*Config) {},
		"no such file":                    func(c *Config) { c.AccountsPath += "2" },
		"minimum fee rate is 0":           func(c *Config) { c.Fees.MinFeeRate = 0 },
		"maximum fee is -1":               func(c *Config) { c.Fees.MaxFee = -1 },
		"not among the deployment's":      func(c *Config) { c.Key, _ = btcec.PrivKeyFromBytes([]byte{1}) },
		"is in a quorum of key version 1": func(c *Config) {
			keys := lendtest.DeriveKeys(0)
			c.Key, c.Deployment.CustodianKeys = keys.Cold[0], append(c.Deployment.CustodianKeys[:1:1], keys.Set.Encode())
		},
		"belongs to contract": func(c *Config) { c.Deployment.Lend[0]++ },
	} {
		config := f.config
		edit(&config)
		require.ErrorContains(t, Run(t.Context(), config), expectedError)
	}
}

func TestSuccessorIsPaidOnlyAfterItsMigrationIsMined(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	newScheme := f.addKey()
	f.restartCustodian()
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), migrationFee))
	f.anchorAnnouncements()
	migration := f.requirePayment(outpoint)
	require.Equal(t, []*wire.TxOut{wire.NewTxOut(coin-migrationFee, newScheme.BuildOutputScript(f.borrower.Address())), anchorOutput}, migration.TxOut)
	successor := wire.OutPoint{Hash: migration.TxHash()}
	f.requestRelease(successor)
	f.anchorAnnouncements()
	for range 2 {
		require.Empty(t, f.runRounds())
		fork := f.Pin
		f.MineBlocks(1, migration)
		f.MineBlocks(1, f.requirePayment(successor))
		require.Empty(t, f.runRounds())
		f.requirePayoutStatus(lend.PayoutPaid, successor)
		f.reorganizeChain(fork)
		require.Equal(t, migration, f.requirePayment(outpoint))
	}
}

func TestBacklogIsClaimedInBatchesThatAPauseDoesNotWaste(t *testing.T) {
	const dustVout = 5
	f := newFixture(t)
	f.creditDeposit()
	deposits := f.External.NewPayment(f.Pin)
	for range lend.MaxPositionDeposits {
		deposits.AddTxOut(wire.NewTxOut(10_000, f.scheme.BuildOutputScript(f.borrower.Address())))
	}
	deposits.TxOut[dustVout].Value = 600
	f.MineBlocks(lend.MinConfirmations, deposits)
	countTransactions := func() protocol.Height {
		height := f.GetHeadPayload().Height
		f.runRounds()
		return f.GetHeadPayload().Height - height
	}
	f.requireSuccess(f.operator.Pause(t.Context()))
	require.Zero(t, countTransactions())
	f.requireSuccess(f.operator.Unpause(t.Context()))
	require.EqualValues(t, 2, countTransactions())
	position, err := f.borrower.GetPosition(t.Context(), f.borrower.Address())
	require.NoError(t, err)
	require.Len(t, position.Deposits, lend.MaxPositionDeposits)
	require.Empty(t, f.custodian.state.Deposits)
}
