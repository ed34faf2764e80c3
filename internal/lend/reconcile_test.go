package lend_test

import (
	"cmp"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

const maxFee = 1000

type resultsByOutpoint = map[wire.OutPoint]reconcile.Result

func (f *fixture) reconcileBook(accounts ...common.Address) (resultsByOutpoint, reconcile.Report) {
	report, err := reconcile.CompareOutputs(f.t.Context(), reconcile.Config{
		Network: f.Network, Reader: f.borrower.Reader, Pins: f.Node, Chain: readertest.StartReader(f.t, f.External, f.Pin).Reader,
		Accounts: accounts, MaxFee: maxFee, OverdueBlocks: lend.OverdueBlocks,
	})
	require.NoError(f.t, err)
	results := make(resultsByOutpoint)
	for _, entry := range report.Entries {
		results[entry.Outpoint] = entry.Result
	}
	return results, report
}

func (f *fixture) requireResults(expected resultsByOutpoint, accounts ...common.Address) {
	f.t.Helper()
	results, _ := f.reconcileBook(accounts...)
	require.Equal(f.t, expected, results)
}

func TestReconciliationClassifiesEachOutput(t *testing.T) {
	for _, deploy := range []lendtest.Deployer{lendtest.DeployVersion3, lend.Deploy} {
		checkClassification(t, newVersionFixture(t, deploy))
	}
}

func checkClassification(t *testing.T, f *fixture) {
	deposits := f.creditDeposits(coin, coin, coin, coin, coin, coin)
	for vout := 2; vout < 6; vout++ {
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(vout), payeeScript))
	}
	newSpend := func(vout int, output *wire.TxOut) *wire.MsgTx {
		return bitcointest.NewTransaction([]wire.OutPoint{deposits.getOutpoint(vout)}, output)
	}
	f.MineBlocks(1, deposits.newSpend(1), cmp.Or(f.getPayment(deposits.getID(3)), newSpend(3, wire.NewTxOut(coin-maxFee, payeeScript))),
		newSpend(4, wire.NewTxOut(coin-maxFee-1, payeeScript)), newSpend(5, bitcointest.NewOutput(coin)))
	unclaimed, orphaned := f.confirmPayment(coin), f.creditDeposits(coin)
	f.reorganizeChain(orphaned.parent)

	for _, expectedOrphanResult := range []reconcile.Result{reconcile.Missing, reconcile.Orphaned} {
		results, _ := f.reconcileBook()
		require.Equal(t, map[wire.OutPoint]reconcile.Result{
			deposits.getOutpoint(0):  reconcile.Held,
			deposits.getOutpoint(1):  reconcile.SpentWithoutPayout,
			deposits.getOutpoint(2):  reconcile.AwaitingPayment,
			deposits.getOutpoint(3):  reconcile.Paid,
			deposits.getOutpoint(4):  reconcile.Mispaid,
			deposits.getOutpoint(5):  reconcile.Mispaid,
			unclaimed.getOutpoint(0): reconcile.Unclaimed,
			orphaned.getOutpoint(0):  expectedOrphanResult,
		}, results)
		f.checkCollateral()
	}
}

func TestReconciliationReportsOverduePayoutsAlsoThroughAPrunedNode(t *testing.T) {
	for name, deploy := range lendtest.DeployerByVersion {
		t.Run(name, func(t *testing.T) {
			f := newVersionFixture(t, deploy)
			deposits := f.creditDeposits(coin, coin)
			anchored, unanchored := deposits.getOutpoint(0), deposits.getOutpoint(1)
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(0), payeeScript))
			f.AnchorHead()
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(1), payeeScript))
			f.MineBlocks(lend.OverdueBlocks - int(f.Network.External.ConfirmationDepth))
			f.requireResults(resultsByOutpoint{anchored: reconcile.AwaitingPayment, unanchored: reconcile.AwaitingPayment})
			f.MineBlocks(1)
			f.requireResults(resultsByOutpoint{anchored: reconcile.Overdue, unanchored: reconcile.AwaitingPayment})
			f.MineBlocks(int(f.Network.External.ConfirmationDepth))
			f.requireResults(resultsByOutpoint{anchored: reconcile.Overdue, unanchored: reconcile.Overdue})

			f.PruneHistory()
			results, report := f.reconcileBook()
			require.Equal(t, resultsByOutpoint{anchored: reconcile.Overdue, unanchored: reconcile.Unchecked}, results)
			require.Equal(t, name != "version 1", report.IsBookComplete)
		})
	}
}

func TestReconciliationScansTheGivenAccounts(t *testing.T) {
	f := newFixture(t)
	deposits := f.confirmPayment(coin, coin)
	f.MineBlocks(1, deposits.newSpend(1))
	f.requireResults(resultsByOutpoint{})
	f.requireResults(resultsByOutpoint{deposits.getOutpoint(0): reconcile.Unclaimed, deposits.getOutpoint(1): reconcile.SpentWithoutPayout}, f.borrower.Address())
}

func TestReconciliationChecksDepositsBeforeTheGenesisPinOnlyFromALowerHeight(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin)
	network := *f.Network
	network.External.SetPin(f.Pin.Ref)
	depositHeight := deposits.parent.Ref.Height + 1
	for fromHeight, expected := range map[bitcoin.Height]reconcile.Result{
		0: reconcile.Unchecked, 1: reconcile.Held, depositHeight: reconcile.Held, depositHeight + 1: reconcile.Unchecked, 1 << 20: reconcile.Unchecked,
	} {
		report, err := reconcile.CompareOutputs(t.Context(), reconcile.Config{
			Network: &network, FromHeight: fromHeight, Reader: f.borrower.Reader, Pins: f.Node, Chain: readertest.StartReader(t, f.External, f.Pin).Reader,
		})
		require.NoError(t, err)
		require.Len(t, report.Entries, 1)
		require.Equal(t, expected, report.Entries[0].Result, "from height %d", fromHeight)
	}
}
