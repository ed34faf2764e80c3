package powsim

import (
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

// submitAnchor spends the history's payment at index, and returns the change.
func (c *testCluster) submitAnchor(index int) wire.OutPoint {
	anchor := newSpend(c.history.PaymentOutpoints[index].Outpoint, 40_000)
	anchor.AddTxOut(wire.NewTxOut(0, []byte{txscript.OP_RETURN}))
	require.NoError(c.t, c.SubmitTransaction(c.ctx, anchor))
	return wire.OutPoint{Hash: anchor.TxHash()}
}

func TestOrphanedAnchorIsDroppedAndReturnsWithItsBranch(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(1, 50_000)})
	btcd, change, deposit := newFullNode(cluster), cluster.submitAnchor(0), cluster.payWallet(1000)
	oldTip := cluster.mineBlocks(2)
	_, err := cluster.RestoreBranch(cluster.ctx, oldTip.Hash)
	require.ErrorIs(t, err, errkind.ErrInvalid)

	reorg := cluster.injectReorg(ReorgRequest{Depth: 3, DropOrphaned: ledger.Anchors})
	btcd.syncTo(reorg.NewTip)
	require.Zero(t, btcd.findUnspentHeight(change))
	require.NotZero(t, btcd.findUnspentHeight(deposit))

	restored, err := cluster.RestoreBranch(cluster.ctx, oldTip.Hash)
	require.NoError(t, err)
	require.Equal(t, reorg.ForkPoint, restored.ForkPoint)
	btcd.syncTo(restored.NewTip)
	require.Equal(t, oldTip.Height-1, btcd.findUnspentHeight(change))
}

func TestAnchorPolicyDelaysOrEvictsAnchorsAndTheirDescendants(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(2, 50_000)})
	btcd := newFullNode(cluster)
	for index, policy := range []AnchorPolicy{DelayAnchors, EvictAnchors} {
		require.NoError(t, cluster.Configure(cluster.ctx, Settings{MiningPaused: true, AnchorPolicy: policy}))
		child := newSpend(cluster.submitAnchor(index), 30_000)
		require.NoError(t, cluster.SubmitTransaction(cluster.ctx, child))
		deposit := cluster.payWallet(1000)
		cluster.waitForNodes(func(node NodeStatus) bool { return node.MempoolCount == 3 })
		btcd.syncTo(cluster.mineBlocks(1))
		require.NotZero(t, btcd.findUnspentHeight(deposit))
		require.Equal(t, 2*(index+1), cluster.readStatus().Nodes[0].ExcludedAnchorCount)

		require.NoError(t, cluster.Configure(cluster.ctx, Settings{MiningPaused: true}))
		tip := cluster.mineBlocks(1)
		btcd.syncTo(tip)
		require.Equal(t, policy == DelayAnchors, btcd.findUnspentHeight(wire.OutPoint{Hash: child.TxHash()}) == tip.Height)
	}
}

func TestHealWithWinnerOvertakesALongerBranch(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	tips, err := cluster.Split(cluster.ctx, [][]string{nil, {"a"}, {"b"}}, 2)
	require.NoError(t, err)
	_, err = cluster.MineInGroup(cluster.ctx, 2, 4)
	require.NoError(t, err)
	tip, err := cluster.HealWithWinner(cluster.ctx, 1)
	require.NoError(t, err)
	headers, err := cluster.GetHeaders(cluster.ctx, tip.Hash, tips[1].Height)
	require.NoError(t, err)
	require.Equal(t, tips[1].Hash, headers[0].BlockHash())
}

func TestBtcdRejectsEachDefectiveBranchForItsDefect(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100})
	btcd, observer := newFullNode(cluster), cluster.connectObserver("a", 0)
	btcd.syncTo(cluster.history.Tip())
	announceBranch := func(defect Defect) *wire.MsgGetData {
		require.Equal(t, cluster.history.Tip().Hash, observer.queryTip())
		tip, err := cluster.AnnounceDefectiveBranch(cluster.ctx, DefectRequest{defect, 3})
		require.NoError(t, err)
		headers := receiveMessage[*wire.MsgHeaders](observer).Headers
		require.Equal(t, tip.Hash, headers[2].BlockHash())
		require.Zero(t, cluster.readStatus().Nodes[0].DefectRequesterCount)
		return newGetData(wire.InvTypeWitnessBlock, headers[0].BlockHash())
	}
	for defect, expected := range map[Defect]blockchain.ErrorCode{
		MissingInput: blockchain.ErrMissingTxOut, DoubleSpend: blockchain.ErrMissingTxOut,
		RepeatedTxid: blockchain.ErrDuplicateTx, CreatedValue: blockchain.ErrSpendTooHigh,
	} {
		_, _, err := btcd.ProcessBlock(btcutil.NewBlock(exchangeMessage[*wire.MsgBlock](observer, announceBranch(defect))), blockchain.BFNone)
		var violation blockchain.RuleError
		require.ErrorAs(t, err, &violation, defect)
		require.Equal(t, expected, violation.ErrorCode, defect)
	}
	exchangeMessage[*wire.MsgNotFound](observer, announceBranch(NoBodies))
	require.Equal(t, 1, cluster.readStatus().Nodes[0].DefectRequesterCount)
}
