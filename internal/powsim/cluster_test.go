package powsim

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

func TestBtcdValidatesHistoryAndLiveBlocks(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 3000, Payments: newPayments(10, 50_000)})
	btcd := newFullNode(cluster)
	btcd.syncTo(cluster.history.Tip())
	segwitActive, err := btcd.IsDeploymentActive(chaincfg.DeploymentSegwit)
	require.NoError(t, err)
	require.True(t, segwitActive)

	spend := newSpend(cluster.history.PaymentOutpoints[9].Outpoint, 40_000)
	require.NoError(t, cluster.SubmitTransaction(cluster.ctx, spend))
	payment := cluster.payWallet(200 * 1e8)
	btcd.syncTo(cluster.mineBlocks(20))
	require.Equal(t, cluster.history.Tip().Height+1, btcd.findUnspentHeight(payment))
	require.Equal(t, cluster.history.Tip().Height+1, btcd.findUnspentHeight(wire.OutPoint{Hash: spend.TxHash()}))

	// Submitted transactions displace background transactions at the weight limit.
	require.NoError(t, cluster.Configure(cluster.ctx, Settings{TransactionsPerBlock: traffic.MaxTransactionsPerBlock, MiningPaused: true}))
	for range 4 {
		_, err := cluster.Pay(cluster.ctx, newPayments(2000, 1000))
		require.NoError(t, err)
	}
	btcd.syncTo(cluster.mineBlocks(1))
	require.Greater(t, btcd.BestSnapshot().BlockWeight, uint64(3_990_000))
	require.Zero(t, cluster.readStatus().Nodes[0].MempoolCount)
}

func TestExtremeBlocksAreValidOnBtcd(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 21_000})
	btcd := newFullNode(cluster)
	require.NoError(t, cluster.Configure(cluster.ctx, Settings{TransactionsPerBlock: 1, MiningPaused: true, Traffic: traffic.Profile{Shapes: "extreme"}}))
	var maxBytes, maxTransactionCount, maxInputCount int
	for range 4 {
		btcd.syncTo(cluster.mineBlocks(1))
		block, err := btcd.BlockByHash(&btcd.BestSnapshot().Hash)
		require.NoError(t, err)
		transactions := block.MsgBlock().Transactions
		maxBytes, maxTransactionCount = max(maxBytes, block.MsgBlock().SerializeSize()), max(maxTransactionCount, len(transactions))
		maxInputCount = max(maxInputCount, len(transactions[len(transactions)-1].TxIn))
	}
	require.Greater(t, maxBytes, 3_990_000)
	require.Equal(t, 1+12_000, maxTransactionCount)
	require.Equal(t, 20_000, maxInputCount)
}

func TestReorgHasExactDepth(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100})
	btcd, tip := newFullNode(cluster), cluster.mineBlocks(10)
	for _, depth := range []int{1, 3, 4, 8, 9, 10} {
		btcd.syncTo(tip)
		result := cluster.injectReorg(ReorgRequest{Depth: depth})
		require.Equal(t, tip, result.OldTip)
		require.EqualValues(t, depth, tip.Height-result.ForkPoint.Height)
		require.Equal(t, tip.Height+1, result.NewTip.Height)

		btcd.syncTo(result.NewTip)
		orphaned, err := cluster.GetHeaders(cluster.ctx, tip.Hash, result.ForkPoint.Height+1)
		require.NoError(t, err)
		require.True(t, btcd.MainChainHasBlock(&orphaned[0].PrevBlock))
		require.False(t, btcd.MainChainHasBlock(new(orphaned[0].BlockHash())))
		tip = result.NewTip
	}
}

func TestReorgGrowsToRemoveAHeight(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100})
	tip := cluster.mineBlocks(10)
	grown := cluster.injectReorg(ReorgRequest{Depth: 2, RemovedHeight: tip.Height - 4})
	require.Equal(t, tip.Height-5, grown.ForkPoint.Height)
	unchanged := cluster.injectReorg(ReorgRequest{Depth: 2, RemovedHeight: grown.NewTip.Height})
	require.Equal(t, grown.NewTip.Height-2, unchanged.ForkPoint.Height)
}

func TestReorgToGenesis(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100, Payments: newPayments(5, 1000)})
	height := int(cluster.history.Tip().Height)
	_, err := cluster.Reorg(cluster.ctx, ReorgRequest{Depth: height + 1})
	require.ErrorIs(t, err, errkind.ErrInvalid)
	_, err = cluster.Reorg(cluster.ctx, ReorgRequest{Depth: 3, ReplacementLength: 3})
	require.ErrorContains(t, err, "no more work")
	newFullNode(cluster).syncTo(cluster.injectReorg(ReorgRequest{Depth: height}).NewTip)
}

func TestOrphanedTransactionIsReminedOrDropped(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(1, 50_000)})
	btcd, spend := newFullNode(cluster), newSpend(cluster.history.PaymentOutpoints[0].Outpoint, 40_000)
	deposit := wire.OutPoint{Hash: spend.TxHash()}
	require.NoError(t, cluster.SubmitTransaction(cluster.ctx, spend))
	cluster.mineBlocks(2)

	remined := cluster.injectReorg(ReorgRequest{Depth: 4})
	btcd.syncTo(remined.NewTip)
	require.Equal(t, remined.ForkPoint.Height+1, btcd.findUnspentHeight(deposit))

	cluster.injectReorg(ReorgRequest{Depth: 5, DropOrphaned: ledger.Payments})
	btcd.syncTo(cluster.mineBlocks(1))
	require.Zero(t, btcd.findUnspentHeight(deposit))
	for _, node := range cluster.readStatus().Nodes {
		require.Zero(t, node.MempoolCount)
	}

	require.NoError(t, cluster.SubmitTransaction(cluster.ctx, spend))
	tip := cluster.mineBlocks(1)
	btcd.syncTo(tip)
	require.Equal(t, tip.Height, btcd.findUnspentHeight(deposit))
}

func TestTransactionThatIsPrematureAtTheForkIsRemined(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(1, 50_000)})
	spend := newSpend(cluster.history.PaymentOutpoints[0].Outpoint, 40_000)
	spend.LockTime, spend.TxIn[0].Sequence = uint32(cluster.history.Tip().Height), wire.MaxTxInSequenceNum-1
	require.NoError(t, cluster.SubmitTransaction(cluster.ctx, spend))
	confirmation := cluster.mineBlocks(1)
	btcd := newFullNode(cluster)
	btcd.syncTo(cluster.injectReorg(ReorgRequest{Depth: 5}).NewTip)
	require.Equal(t, confirmation.Height, btcd.findUnspentHeight(wire.OutPoint{Hash: spend.TxHash()}))
}

func TestShorterBranchHasMoreWorkOnRetarget(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Network: bitcoin.Retarget})
	btcd := newFullNode(cluster)
	btcd.syncTo(cluster.mineBlocks(20))
	result := cluster.injectReorg(ReorgRequest{Depth: 24, ReplacementLength: 22})
	require.Less(t, result.NewTip.Height, result.OldTip.Height)
	btcd.syncTo(result.NewTip)

	// The last 4 blocks then contain no retarget.
	tip := cluster.mineBlocks(13 - int(result.NewTip.Height)%8)
	result = cluster.injectReorg(ReorgRequest{Depth: 4, ReplacementLength: 3})
	require.Greater(t, result.OldTip.Height, tip.Height)
	require.Equal(t, []bitcoin.Height{result.OldTip.Height - 4, result.OldTip.Height - 1}, []bitcoin.Height{result.ForkPoint.Height, result.NewTip.Height})
	btcd.syncTo(result.NewTip)
}

func TestPoissonMiningForksAndConfirmsConcurrentPayments(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100})
	observer := cluster.connectObserver("validator-0", 0)
	observer.sendAndFlush(wire.NewMsgSendHeaders())
	require.NoError(t, cluster.Configure(cluster.ctx, Settings{BlockInterval: 100 * time.Millisecond, TransactionsPerBlock: 4, ForkRate: 1}))

	var payers errgroup.Group
	payments := make([][]wire.OutPoint, 200) // More than the faucet has confirmed outputs.
	payers.SetLimit(8)
	for index := range payments {
		payers.Go(func() (err error) {
			payments[index], err = cluster.Pay(cluster.ctx, newPayments(2, 1000))
			return err
		})
	}
	require.NoError(t, payers.Wait())

	// A natural reorg announces a second child of some block.
	for parents, forked := make(map[chainhash.Hash]bool), false; !forked; {
		for _, header := range receiveMessage[*wire.MsgHeaders](observer).Headers {
			forked, parents[header.PrevBlock] = forked || parents[header.PrevBlock], true
		}
	}
	result := cluster.injectReorg(ReorgRequest{Depth: 3})
	require.EqualValues(t, 3, result.OldTip.Height-result.ForkPoint.Height)
	require.NoError(t, cluster.Configure(cluster.ctx, cluster.config.Settings))

	btcd := newFullNode(cluster)
	btcd.syncTo(result.NewTip)
	for _, outpoints := range payments {
		require.NotZero(t, btcd.findUnspentHeight(outpoints[1]))
	}
}

func TestClusterResumesAfterKillAndStop(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{UnspentOutputCount: 100})
	confirmed := cluster.payWallet(50_000)
	cluster.mineBlocks(3)
	reorg := cluster.injectReorg(ReorgRequest{Depth: 2})
	_, err := StartCluster(cluster.ctx, cluster.config)
	require.ErrorContains(t, err, "in use by another process")

	for _, child := range cluster.Children() {
		child.Kill()
	}
	cluster.Stop()
	cluster.startProcesses()
	for _, node := range cluster.readStatus().Nodes {
		require.Equal(t, reorg.NewTip, node.Tip)
	}
	_, err = cluster.GetBlock(cluster.ctx, reorg.OldTip.Hash)
	require.NoError(t, err)

	pending := newSpend(confirmed, 40_000)
	require.NoError(t, cluster.SubmitTransaction(cluster.ctx, pending))
	cluster.Stop()
	cluster.config.NodeCount = 4
	cluster.startProcesses()
	btcd := newFullNode(cluster)
	btcd.syncTo(cluster.mineBlocks(2))
	require.Equal(t, reorg.NewTip.Height+1, btcd.findUnspentHeight(wire.OutPoint{Hash: pending.TxHash()}))

	cluster.Stop()
	cluster.config.HistoryDirectory = t.TempDir()
	_, err = BuildHistory(cluster.ctx, cluster.config.HistoryDirectory, HistoryConfig{Seed: 2})
	require.NoError(t, err)
	_, err = StartCluster(cluster.ctx, cluster.config)
	require.ErrorContains(t, err, "was not built on the history")
}
