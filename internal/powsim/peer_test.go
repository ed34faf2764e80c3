package powsim

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/peer"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestBtcdPeerCompletesHandshake(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	outbound, err := peer.NewOutboundPeer(&peer.Config{
		ChainParams: &chaincfg.RegressionNetParams, UserAgentName: "pinchain", UserAgentVersion: "0.1.0", UserAgentComments: []string{"validator-3"},
	}, cluster.PeerAddresses()[0])
	require.NoError(t, err)
	socket, err := net.Dial("tcp", outbound.Addr())
	require.NoError(t, err)
	outbound.AssociateConnection(socket)
	defer outbound.Disconnect()
	require.Eventually(t, outbound.VerAckReceived, waitTimeout, pollInterval)
	require.True(t, outbound.IsWitnessEnabled())
	require.EqualValues(t, cluster.history.Tip().Height, outbound.LastBlock())
	require.Equal(t, []string{"validator-3"}, cluster.readStatus().Nodes[0].Observers)
}

func TestNodeServesHeadersAndBlocks(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	observer := cluster.connectObserver("validator-0", 1)
	tip := cluster.mineBlocks(1)
	require.Equal(t, tip.Hash, receiveMessage[*wire.MsgInv](observer).InvList[0].Hash)

	for kind, expectWitness := range map[wire.InvType]bool{wire.InvTypeBlock: false, wire.InvTypeWitnessBlock: true} {
		block := exchangeMessage[*wire.MsgBlock](observer, newGetData(kind, tip.Hash))
		require.Equal(t, tip.Hash, block.BlockHash())
		require.Len(t, block.Transactions, 1+cluster.config.Settings.TransactionsPerBlock)
		require.Equal(t, expectWitness, block.Transactions[1].HasWitness())
	}
	unknown := newGetData(wire.InvTypeBlock, chainhash.Hash{1})
	require.Equal(t, unknown.InvList, exchangeMessage[*wire.MsgNotFound](observer, unknown).InvList)

	headers := exchangeMessage[*wire.MsgHeaders](observer, &wire.MsgGetHeaders{
		BlockLocatorHashes: []*chainhash.Hash{{1}, new(cluster.history.BlockAt(10).Hash)},
		HashStop:           cluster.history.BlockAt(15).Hash,
	}).Headers
	require.Len(t, headers, 5)
	require.Equal(t, cluster.history.BlockAt(11).Hash, headers[0].BlockHash())

	observer.sendAndFlush(wire.NewMsgSendHeaders())
	result := cluster.injectReorg(ReorgRequest{Depth: 3})
	headers = receiveMessage[*wire.MsgHeaders](observer).Headers
	require.Len(t, headers, 4)
	require.Equal(t, result.ForkPoint.Hash, headers[0].PrevBlock)
}

func TestNodeRelaysAndRejectsTransactions(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(1, 50_000)})
	observer, input := cluster.connectObserver("validator-0", 2), cluster.history.PaymentOutpoints[0].Outpoint
	spend := newSpend(input, 40_000)
	announcement := &wire.MsgInv{InvList: newGetData(wire.InvTypeTx, spend.TxHash()).InvList}
	require.Equal(t, spend.TxHash(), exchangeMessage[*wire.MsgGetData](observer, announcement).InvList[0].Hash)
	observer.sendAndFlush(spend)
	cluster.waitForNodes(func(node NodeStatus) bool { return node.MempoolCount == 1 })
	relayed := exchangeMessage[*wire.MsgTx](cluster.connectObserver("validator-0", 0), newGetData(wire.InvTypeWitnessTx, spend.TxHash()))
	require.Equal(t, spend.WitnessHash(), relayed.WitnessHash())

	lowerFee := newSpend(input, 45_000)
	rejection := exchangeMessage[*wire.MsgReject](observer, lowerFee)
	require.Equal(t, wire.RejectInsufficientFee, rejection.Code)
	require.Equal(t, lowerFee.TxHash(), rejection.Hash)
}

func TestSplitShowsReorgToOneGroup(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{Payments: newPayments(1, 50_000)})
	commonTip := cluster.mineBlocks(5)
	majority, minority := cluster.connectObserver("unnamed", 1), cluster.connectObserver("validator-3", 1)
	tips, err := cluster.Split(cluster.ctx, [][]string{nil, {"validator-3"}}, 3)
	require.NoError(t, err)
	require.Equal(t, commonTip, tips[0])
	require.Equal(t, commonTip.Height+1, tips[1].Height)

	require.Equal(t, tips[1].Hash, minority.queryTip())
	require.Equal(t, commonTip.Hash, majority.queryTip())
	exchangeMessage[*wire.MsgNotFound](majority, newGetData(wire.InvTypeBlock, tips[1].Hash))
	exchangeMessage[*wire.MsgBlock](majority, newGetData(wire.InvTypeBlock, commonTip.Hash))

	spend := newSpend(cluster.history.PaymentOutpoints[0].Outpoint, 40_000)
	majority.sendAndFlush(spend)
	require.Zero(t, cluster.readStatus().Nodes[1].MempoolCount)
	minority.sendAndFlush(spend)
	minorityTip, err := cluster.MineInGroup(cluster.ctx, 1, 1)
	require.NoError(t, err)
	majorityTip := cluster.mineBlocks(3)
	require.Equal(t, majorityTip.Hash, cluster.connectObserver("unnamed", 2).queryTip())
	require.Equal(t, commonTip.Hash, cluster.connectObserver("validator-3", 2).queryTip())
	require.Equal(t, minorityTip.Hash, minority.queryTip())
	_, err = cluster.Reorg(cluster.ctx, ReorgRequest{Depth: 1})
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "heal it first")

	healedTip, err := cluster.Heal(cluster.ctx)
	require.NoError(t, err)
	require.Equal(t, majorityTip, healedTip)
	require.Equal(t, healedTip.Hash, minority.queryTip())
	cluster.waitForNodes(func(node NodeStatus) bool { return node.MempoolCount == 1 }) // The orphaned spend.
	_, err = cluster.GetBlock(cluster.ctx, minorityTip.Hash)
	require.NoError(t, err)
}

func TestThreeWaySplitWithTiedBranchesHeals(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	for _, groups := range [][][]string{{{"a"}}, {{"a"}, {"a"}}, {{"a"}, {"b"}, {"c"}, {"d"}}} {
		_, err := cluster.Split(cluster.ctx, groups, 0)
		require.ErrorIs(t, err, errkind.ErrInvalid)
	}
	groups := [][]string{{"a"}, {"b"}, {"c"}}
	tips, err := cluster.Split(cluster.ctx, groups, 0)
	require.NoError(t, err)
	require.NotEqual(t, tips[1].Hash, tips[2].Hash)
	for group, names := range groups {
		require.Equal(t, tips[group].Hash, cluster.connectObserver(names[0], group).queryTip())
	}
	tip, err := cluster.Heal(cluster.ctx)
	require.NoError(t, err)
	require.Equal(t, tips[1].Height+1, tip.Height)
	for index := range groups {
		require.Equal(t, tip.Hash, cluster.connectObserver("c", index).queryTip())
	}
}

func TestWithheldAndDelayedBlocksAreNotShown(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	observer := cluster.connectObserver("validator-0", 1)
	require.NoError(t, cluster.Withhold(cluster.ctx))
	withheldTip := cluster.mineBlocks(3)
	require.NoError(t, cluster.Withhold(cluster.ctx))
	require.Equal(t, cluster.history.Tip().Hash, observer.queryTip())
	exchangeMessage[*wire.MsgNotFound](observer, newGetData(wire.InvTypeWitnessBlock, withheldTip.Hash))
	require.NoError(t, cluster.Release(cluster.ctx))
	require.Equal(t, withheldTip.Hash, receiveMessage[*wire.MsgInv](observer).InvList[0].Hash)

	require.NoError(t, cluster.Configure(cluster.ctx, Settings{DeliveryDelay: maxDeliveryDelay, MiningPaused: true}))
	cluster.mineBlocks(1)
	require.Equal(t, withheldTip.Hash, observer.queryTip())
	require.NoError(t, cluster.Configure(cluster.ctx, Settings{DeliveryDelay: time.Millisecond, MiningPaused: true}))
	tip := cluster.mineBlocks(1)
	require.Equal(t, tip.Hash, receiveMessage[*wire.MsgInv](observer).InvList[0].Hash)
}

func FuzzParseUserAgent(f *testing.F) {
	for _, seed := range []string{"", "(", ")(", "/pinchain:0.1.0(validator-3)/", formatNodeUserAgent(2), "/powsim:1(-1)/"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, userAgent string) {
		identity := parseUserAgent(userAgent)
		require.GreaterOrEqual(t, identity.nodeIndex, 0)
		require.Contains(t, userAgent, identity.observerName)
		require.True(t, !identity.isNode || strings.HasPrefix(userAgent, nodeUserAgent))
	})
}
