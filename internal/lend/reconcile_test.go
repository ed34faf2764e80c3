package lend_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/external/externaltest"
	"github.com/pinchain/pinchain/internal/external/follower/followertest"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

func TestReconciliationClassifiesEachOutput(t *testing.T) {
	const maxFee = 1000
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin, coin, coin, coin, coin)
	for vout := 2; vout < 6; vout++ {
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(vout), payeeScript))
	}
	newSpend := func(vout int, output *wire.TxOut) *wire.MsgTx {
		return externaltest.NewTransaction([]wire.OutPoint{deposits.getOutpoint(vout)}, output)
	}
	f.MineBlocks(1, deposits.newSpend(1), newSpend(3, wire.NewTxOut(coin-maxFee, payeeScript)),
		newSpend(4, wire.NewTxOut(coin-maxFee-1, payeeScript)), newSpend(5, externaltest.NewOutput(coin)))
	unclaimed, orphaned := f.confirmPayment(coin), f.creditDeposits(coin)
	f.reorganizeChain(orphaned.parent)

	config := reconcile.Config{
		Reader: f.borrower.Reader, Chain: followertest.StartFollower(t, f.External, f.Pin).Follower, Start: f.Network.External.Pin(), MaxFee: maxFee,
	}
	for _, expectedOrphanResult := range []reconcile.Result{reconcile.Missing, reconcile.Orphaned} {
		entries, _, err := reconcile.CompareOutputs(t.Context(), config)
		require.NoError(t, err)
		results := make(map[wire.OutPoint]reconcile.Result)
		for _, entry := range entries {
			results[entry.Outpoint] = entry.Result
		}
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
