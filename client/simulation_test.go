package client

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

const (
	baseLatency  = 400 * time.Millisecond
	sendInterval = 10 * time.Millisecond
)

// simulatedNetwork runs on the clock of a synctest bubble. It executes a transaction at delay after a
// node first accepts it.
type simulatedNetwork struct {
	t            *testing.T
	client       *MultiClient
	nodes        []*simulatedNode
	transactions types.Transactions
	proofs       map[common.Hash][]byte
	delay        watch.Value[time.Duration]
	// executionTimes maps a transaction hash to a time.Time.
	executionTimes sync.Map
}

type nodeBehavior struct {
	// lag delays every receipt. A stalled node also forwards nothing.
	lag                  time.Duration
	isStalled, isForging bool
	reportsLag           bool
	// A dropping node forwards nothing, but delivers the receipt once another node has.
	isDropping bool
	// maxPendingCount, if positive, makes further requests fail as overloaded.
	maxPendingCount int64
	err             error
}

type simulatedNode struct {
	network                    *simulatedNetwork
	behavior                   watch.Value[nodeBehavior]
	requestCount, pendingCount atomic.Int64
}

func (n *simulatedNode) GetStatus() pinapi.NodeStatus {
	return pinapi.NodeStatus{Late: n.behavior.Load().reportsLag}
}

func (n *simulatedNode) SendRawTransactionWithProof(raw hexutil.Bytes) ([]byte, error) {
	n.requestCount.Add(1)
	behavior, hash, ctx := n.behavior.Load(), crypto.Keccak256Hash(raw), n.network.t.Context()
	pendingCount := n.pendingCount.Add(1)
	defer n.pendingCount.Add(-1)
	switch {
	case behavior.isStalled:
		<-ctx.Done()
		return nil, ctx.Err()
	case behavior.isForging || behavior.err != nil:
		return []byte("forged"), behavior.err
	case behavior.maxPendingCount > 0 && pendingCount > behavior.maxPendingCount:
		return nil, &nodeError{Code: pinapi.CodeOverloaded}
	}
	for _, isAccepted := n.network.executionTimes.Load(hash); behavior.isDropping && !isAccepted && concurrency.Sleep(ctx, baseLatency/2); {
		_, isAccepted = n.network.executionTimes.Load(hash)
	}
	executedAt, _ := n.network.executionTimes.LoadOrStore(hash, time.Now().Add(n.network.delay.Load()))
	concurrency.Sleep(ctx, time.Until(executedAt.(time.Time).Add(behavior.lag)))
	return n.network.proofs[hash], nil
}

// runSimulation calls test with nodeCount nodes, and with transactionCount transactions that
// senderCount senders have signed in turn.
func runSimulation(t *testing.T, nodeCount, senderCount, transactionCount int, test func(*testing.T, *simulatedNetwork)) {
	fixture := protocoltest.NewFixture(t, 4)
	verifier, err := LoadVerifier(prooftest.WriteGenesis(t, fixture.Network))
	require.NoError(t, err)
	block := prooftest.NewBlock(fixture.Network, transactionCount)
	for index := range block.Transactions {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256(binary.AppendUvarint(nil, uint64(index%senderCount))))
		fields := &types.DynamicFeeTx{Nonce: uint64(index / senderCount), GasFeeCap: common.Big257, Gas: params.TxGas}
		block.Transactions[index], block.Receipts[index].Type = types.MustSignNewTx(key, verifier.Signer(), fields), types.DynamicFeeTxType
	}
	block.Seal()
	proofs, prover, blockProof := make(map[common.Hash][]byte), block.NewProver(t), block.ProveBlock(fixture, 0)
	for index, transaction := range block.Transactions {
		proofs[transaction.Hash()] = prover.ProveReceipt(blockProof, uint32(index))
	}
	synctest.Test(t, func(t *testing.T) {
		network := &simulatedNetwork{t: t, transactions: block.Transactions, proofs: proofs}
		network.delay.Store(baseLatency)
		var dials []dialFunc
		for range nodeCount {
			node, server := &simulatedNode{network: network}, rpc.NewServer()
			require.NoError(t, server.RegisterName("pin", node))
			network.nodes = append(network.nodes, node)
			dials = append(dials, func(context.Context) (*Client, error) { return NewClient(rpc.DialInProc(server), verifier), nil })
		}
		network.client = newMultiClient(dials, verifier, 1)
		defer network.client.Close()
		synctest.Wait()
		test(t, network)
	})
}

// sendSeries sends the next count transactions at sendInterval, and returns their latencies.
func (n *simulatedNetwork) sendSeries(count int, options SendOptions) []time.Duration {
	latencies := make([]time.Duration, count)
	var sends sync.WaitGroup
	for index, transaction := range n.transactions[:count] {
		sends.Go(func() {
			startTime := time.Now()
			_, err := n.client.SendTransactionVerified(n.t.Context(), transaction, options)
			assert.NoError(n.t, err)
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(sendInterval)
	}
	sends.Wait()
	n.transactions = n.transactions[count:]
	return latencies
}

// takeRequestCounts returns the requests to each node since the previous call, and their sum.
func (n *simulatedNetwork) takeRequestCounts() (counts []int, sum int) {
	for _, node := range n.nodes {
		count := int(node.requestCount.Swap(0))
		counts, sum = append(counts, count), sum+count
	}
	return counts, sum
}
