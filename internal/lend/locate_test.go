package lend_test

import (
	"context"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/locate"
	"github.com/pinchain/pinchain/internal/lend/settlement"
)

func TestOldOutputWithAHighIndexIsFoundByItsTxid(t *testing.T) {
	const vout = 300
	f := newFixture(t)
	scheme, err := f.borrower.GetDepositScheme()
	require.NoError(t, err)
	outputs := append(slices.Repeat([]*wire.TxOut{bitcointest.NewOutput(1)}, vout), wire.NewTxOut(coin, scheme.BuildOutputScript(f.borrower.Address())))
	transaction := f.External.NewPayment(f.Pin, outputs...)
	outpoint, fork := bitcointest.GetOutpoint(transaction, vout), f.Pin
	f.MineBlocks(lend.MinConfirmations, transaction)
	requireStage := func(expected locate.Stage) {
		t.Helper()
		config := locate.Config{Reader: f.borrower.Reader, Accounts: []common.Address{f.borrower.Address()}, BlockCount: 1}
		for _, config.Chain = range []*chainreader.Reader{nil, readertest.StartReader(t, f.External, f.Pin).Reader} {
			found, err := locate.FindOutputs(t.Context(), config, locate.Query{Txid: &outpoint.Hash})
			require.NoError(t, err)
			require.Equal(t, outpoint, found[len(found)-1].Outpoint)
			require.Equal(t, expected, found[len(found)-1].Stage)
		}
	}
	requireStage(locate.Unclaimed)
	f.requireSuccess(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), 0, outpoint))
	f.reorganizeChain(fork)
	requireStage(locate.Credited)
	f.MineBlocks(lend.MinConfirmations, transaction)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
	f.MineBlocks(lendtest.SpentWindow+1, lend.BuildPayment(outpoint, bitcointest.NewOutput(1)))
	requireStage(locate.Credited)
}

func TestScanTellsAMovedAndPaidPayoutFromAnOrphanedOne(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion3)
	moved, orphaned := f.creditDeposits(coin), f.creditDeposits(coin)
	for _, id := range []bitcoin.OutputID{moved.getID(0), orphaned.getID(0)} {
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), id, payeeScript))
	}
	f.reorganizeChain(moved.parent)
	f.MineBlocks(lendtest.SpentWindow+1, moved.MsgTx, lend.BuildPayment(moved.getOutpoint(0), wire.NewTxOut(coin-350, payeeScript)))
	payouts, err := f.operator.ListPayouts(t.Context(), 0)
	require.NoError(t, err)
	checker := settlement.Checker{Reader: f.operator.Reader, MaxFee: lend.DefaultMaxFee, OpenChain: func(context.Context) (*chainreader.Reader, error) {
		return readertest.StartReader(t, f.External, f.Pin).Reader, nil
	}}
	checked := []*settlement.Payout{{PayoutView: payouts[0]}, {PayoutView: payouts[1]}}
	require.NoError(t, checker.CorrectStatuses(t.Context(), checked...))
	require.Equal(t, []lend.PayoutStatus{lend.PayoutPaid, lend.PayoutUnproven}, []lend.PayoutStatus{checked[0].GetStatus(), checked[1].GetStatus()})
}

func TestFirstDepositOfARegisteredAccountHasItsOwner(t *testing.T) {
	f := newFixture(t)
	scheme, err := f.borrower.GetDepositScheme()
	require.NoError(t, err)
	f.requireSuccess(f.borrower.RegisterAccounts(t.Context(), []common.Address{f.borrower.Address()}))
	transaction := f.External.NewPayment(f.Pin, wire.NewTxOut(coin, scheme.BuildOutputScript(f.borrower.Address())))
	f.MineBlocks(lend.MinConfirmations, transaction)
	found, err := locate.FindOutputs(t.Context(), locate.Config{Reader: f.operator.Reader}, locate.Query{Txid: new(transaction.TxHash()), Vout: new(uint32)})
	require.NoError(t, err)
	require.Equal(t, &locate.Owner{Account: f.borrower.Address()}, found[0].Owner)
}

func TestScanFindsTheTheftOfAnUnprovenPayoutAndOfItsPredecessor(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(0), payeeScript))
	f.requireSuccess(f.operator.AddCustodianKey(t.Context(), lendtest.DeriveKeys(1).Set))
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), deposits.getID(1), 1200))
	migration, err := f.operator.GetPaymentTransaction(t.Context(), deposits.getID(1))
	require.NoError(t, err)
	successor := wire.OutPoint{Hash: migration.TxHash()}
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(successor), payeeScript))
	f.MineBlocks(lendtest.SpentWindow+1, bitcointest.NewTransaction([]wire.OutPoint{deposits.getOutpoint(0), deposits.getOutpoint(1)}, bitcointest.NewOutput(1)))
	for _, outpoint := range []wire.OutPoint{deposits.getOutpoint(0), successor} {
		view, err := f.operator.GetPayout(t.Context(), bitcoin.NewOutputID(outpoint))
		require.NoError(t, err)
		require.Equal(t, lend.PayoutUnproven, lend.PayoutStatus(view.Status))
		waiter := settlement.Waiter{Outpoint: outpoint, Client: f.borrower, Checker: &settlement.Checker{
			Reader: f.operator.Reader,
			OpenChain: func(context.Context) (*chainreader.Reader, error) {
				return readertest.StartReader(t, f.External, f.Pin).Reader, nil
			},
		}}
		_, err = waiter.PollProgress(t.Context())
		require.ErrorIs(t, err, lend.ErrStolen)
	}
}
