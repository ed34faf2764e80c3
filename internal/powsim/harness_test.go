package powsim

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/database"
	_ "github.com/btcsuite/btcd/database/ffldb"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 5 * time.Millisecond

	walletTag traffic.Tag = 77
)

// TestMain lets the test binary act as `pinchain sim node DIRECTORY INDEX`.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "sim" {
		os.Exit(m.Run())
	}
	process.RunCommand(&cobra.Command{RunE: func(command *cobra.Command, arguments []string) error {
		index, _ := strconv.Atoi(arguments[3])
		return RunNode(command.Context(), arguments[2], index, slog.Default())
	}})
}

type testCluster struct {
	*Cluster
	*Controller
	t       *testing.T
	ctx     context.Context
	config  ClusterConfig
	history *History
}

// startTestCluster starts 3 nodes that mine only on request.
func startTestCluster(t *testing.T, historyConfig HistoryConfig) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	executable, err := os.Executable()
	require.NoError(t, err)
	cluster := &testCluster{t: t, ctx: ctx, config: ClusterConfig{
		Executable:       executable,
		Directory:        t.TempDir(),
		HistoryDirectory: t.TempDir(),
		Settings:         Settings{TransactionsPerBlock: 21, MiningPaused: true},
	}}
	cluster.history, err = BuildHistory(ctx, cluster.config.HistoryDirectory, historyConfig)
	require.NoError(t, err)
	cluster.startProcesses()
	t.Cleanup(func() {
		cluster.Stop()
		for index := range cluster.Children() {
			log, err := os.ReadFile(getNodeDirectory(cluster.config.Directory, index) + ".log")
			require.NoError(t, err)
			require.NotRegexp(t, "DATA RACE|panic", string(log))
		}
	})
	return cluster
}

func (c *testCluster) startProcesses() {
	cluster, err := StartCluster(c.ctx, c.config)
	require.NoError(c.t, err)
	c.Cluster = cluster
	c.Controller, err = OpenController(c.config.Directory)
	require.NoError(c.t, err)
}

func (c *testCluster) mineBlocks(count int) bitcoin.BlockRef {
	tip, err := c.Mine(c.ctx, count)
	require.NoError(c.t, err)
	return tip
}

func (c *testCluster) injectReorg(request ReorgRequest) ReorgResult {
	result, err := c.Reorg(c.ctx, request)
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) payWallet(value int64) wire.OutPoint {
	outpoints, err := c.Pay(c.ctx, newPayments(1, value))
	require.NoError(c.t, err)
	return outpoints[0]
}

func (c *testCluster) readStatus() Status {
	status, err := c.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

// waitForNodes waits until condition holds on every node. The cluster's context bounds the wait.
func (c *testCluster) waitForNodes(condition func(NodeStatus) bool) {
	for index := range c.nodes {
		for !condition(c.readStatus().Nodes[index]) {
			time.Sleep(pollInterval)
		}
	}
}

func newPayments(count int, value int64) []wire.TxOut {
	payments := make([]wire.TxOut, count)
	for index := range payments {
		payments[index] = wire.TxOut{Value: value + int64(index), PkScript: walletTag.BuildOutputScript()}
	}
	return payments
}

func newSpend(outpoint wire.OutPoint, value int64) *wire.MsgTx {
	return &wire.MsgTx{
		Version: 2,
		TxIn:    []*wire.TxIn{wire.NewTxIn(&outpoint, nil, walletTag.BuildWitness())},
		TxOut:   []*wire.TxOut{&newPayments(1, value)[0]},
	}
}

// fullNode is btcd's chain with full validation, scripts included.
type fullNode struct {
	*blockchain.BlockChain
	cluster *testCluster
}

func newFullNode(cluster *testCluster) *fullNode {
	t := cluster.t
	shared, err := cluster.history.Network.Params()
	require.NoError(t, err)
	params := *shared
	for index := range params.Deployments { // blockchain.New binds these objects to its chain.
		params.Deployments[index].DeploymentStarter = chaincfg.NewMedianTimeDeploymentStarter(time.Time{})
		params.Deployments[index].DeploymentEnder = chaincfg.NewMedianTimeDeploymentEnder(time.Time{})
	}
	store, err := database.Create("ffldb", filepath.Join(t.TempDir(), "btcd"), params.Net)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	chain, err := blockchain.New(&blockchain.Config{DB: store, ChainParams: &params, TimeSource: blockchain.NewMedianTime(), UtxoCacheMaxSize: 8 << 20})
	require.NoError(t, err)
	return &fullNode{chain, cluster}
}

// syncTo requires that btcd accepts the chain of tip as its best chain.
func (n *fullNode) syncTo(tip bitcoin.BlockRef) {
	t, ctx := n.cluster.t, n.cluster.ctx
	headers, err := n.cluster.GetHeaders(ctx, tip.Hash, 1)
	require.NoError(t, err)
	for _, header := range headers {
		hash := header.BlockHash()
		known, err := n.HaveBlock(&hash)
		require.NoError(t, err)
		if known {
			continue
		}
		block, err := n.cluster.GetBlock(ctx, hash)
		require.NoError(t, err)
		_, _, err = n.ProcessBlock(btcutil.NewBlock(block), blockchain.BFNone)
		require.NoError(t, err)
	}
	require.Equal(t, tip.Hash, n.BestSnapshot().Hash)
}

// findUnspentHeight returns 0 for a missing or spent output.
func (n *fullNode) findUnspentHeight(outpoint wire.OutPoint) bitcoin.Height {
	entry, err := n.FetchUtxoEntry(outpoint)
	require.NoError(n.cluster.t, err)
	if entry == nil || entry.IsSpent() {
		return 0
	}
	return bitcoin.Height(entry.BlockHeight())
}

// testObserver is one connection of an observer.
type testObserver struct {
	*peerConnection
	t *testing.T
}

func (c *testCluster) connectObserver(name string, nodeIndex int) testObserver {
	return c.dialObserver(name, c.PeerAddresses()[nodeIndex])
}

func (c *testCluster) dialObserver(name, address string) testObserver {
	socket, err := net.Dial("tcp", address)
	require.NoError(c.t, err)
	closeOnDone(c.ctx, socket)
	observer := testObserver{&peerConnection{socket: socket, network: chaincfg.RegressionNetParams.Net}, c.t}
	require.NoError(c.t, observer.initiateHandshake("/btcwire:0.5.0/pinchain:0.1.0("+name+")/"))
	return observer
}

func receiveMessage[M wire.Message](observer testObserver) M {
	message, err := waitForMessage[M](observer.peerConnection)
	require.NoError(observer.t, err)
	return message
}

func exchangeMessage[M wire.Message](observer testObserver, request wire.Message) M {
	require.NoError(observer.t, observer.writeMessage(request))
	return receiveMessage[M](observer)
}

// sendAndFlush returns once the node has handled message.
func (o testObserver) sendAndFlush(message wire.Message) {
	require.NoError(o.t, o.writeMessage(message))
	require.EqualValues(o.t, 7, exchangeMessage[*wire.MsgPong](o, wire.NewMsgPing(7)).Nonce)
}

// queryTip requires a chain of fewer than 2,000 blocks and an observer without sendheaders.
func (o testObserver) queryTip() chainhash.Hash {
	request := &wire.MsgGetHeaders{BlockLocatorHashes: []*chainhash.Hash{chaincfg.RegressionNetParams.GenesisHash}}
	headers := exchangeMessage[*wire.MsgHeaders](o, request).Headers
	return headers[len(headers)-1].BlockHash()
}

func newGetData(kind wire.InvType, hash chainhash.Hash) *wire.MsgGetData {
	return &wire.MsgGetData{InvList: []*wire.InvVect{{Type: kind, Hash: hash}}}
}

// waitForMessage discards messages until one of type M arrives, for at most peerTimeout.
func waitForMessage[M wire.Message](c *peerConnection) (expected M, err error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(peerTimeout)); err != nil {
		return expected, err
	}
	for {
		message, _, err := c.readMessage()
		if err != nil {
			return expected, err
		}
		if expected, matches := message.(M); matches {
			return expected, c.socket.SetReadDeadline(time.Time{})
		}
	}
}
