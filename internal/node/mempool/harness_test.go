package mempool

import (
	"log/slog"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const blockInterval = 100 * time.Millisecond

// testNode is validator 0 on a real chain, with a manual clock and no running goroutine.
type testNode struct {
	*executiontest.Harness
	t       *testing.T
	cluster *p2ptest.Cluster
	pool    *Pool
	now     time.Time
}

func newTestNode(t *testing.T, edits ...func(*protocol.Genesis)) *testNode {
	node := &testNode{Harness: executiontest.NewHarness(t, edits...), t: t, now: time.Now()}
	node.cluster = p2ptest.NewCluster(t, node.Fixture)
	node.resetPool()
	return node
}

func (n *testNode) newPool(self int, mesh *p2p.Mesh, listNextLeaders func(int) []quorum.ValidatorIndex) *Pool {
	return New(Config{
		Network: n.Network, Self: quorum.ValidatorIndex(self), BlockInterval: blockInterval, NextLeaders: listNextLeaders,
		GetNetworkHeight: func() protocol.Height { return n.Chain.Head().Load().Height() },
		Now:              time.Now, Logger: slog.New(slog.DiscardHandler),
	}, mesh, n.Chain, n.Config.Transactions, NewMachine)
}

func (n *testNode) resetPool() {
	mesh, err := p2p.New(n.cluster.GetConfig(0))
	require.NoError(n.t, err)
	n.pool = n.newPool(0, mesh, func(int) []quorum.ValidatorIndex { return nil })
	n.pool.config.Now = func() time.Time { return n.now }
}

func (n *testNode) signTransfer(sender int, nonce uint64, edits ...func(*types.DynamicFeeTx)) []byte {
	data := &types.DynamicFeeTx{
		Nonce: nonce, To: &common.Address{0xee}, Gas: params.TxGas,
		GasFeeCap: big.NewInt(executiontest.GasFeeCap), GasTipCap: big.NewInt(100),
	}
	for _, edit := range edits {
		edit(data)
	}
	return n.SignTransaction(n.Accounts[sender], data)
}

func raiseFees(percent int64) func(*types.DynamicFeeTx) {
	return func(data *types.DynamicFeeTx) {
		data.GasFeeCap, data.GasTipCap = big.NewInt(executiontest.GasFeeCap*(100+percent)/100), big.NewInt(100+percent)
	}
}

// spendMostFunds makes a transfer that its sender can afford only once.
func spendMostFunds(data *types.DynamicFeeTx) {
	data.Value = new(big.Int).Mul(big.NewInt(600_000), big.NewInt(params.Ether))
}

func setDataBytes(byteCount int) func(*types.DynamicFeeTx) {
	return func(data *types.DynamicFeeTx) { data.Data, data.Gas = make([]byte, byteCount), 2_000_000 }
}

func (n *testNode) submitTransaction(raw []byte) *Submission {
	n.t.Helper()
	submission, err := n.pool.SubmitTracked(raw)
	require.NoError(n.t, err)
	return submission
}

func (n *testNode) requireRefusal(raw []byte, expected error) {
	n.t.Helper()
	_, err := n.pool.Submit(raw)
	require.ErrorIs(n.t, err, expected)
}

func (n *testNode) forwardTransactions(from quorum.ValidatorIndex, transactions ...[]byte) {
	for _, message := range EncodeMessages(KindForwarded, transactions) {
		_ = n.pool.ReceiveMessage(from, message)
	}
}

func (n *testNode) selectTransactions(parent *protocol.SealedPayload) [][]byte {
	return n.pool.SelectTransactions(parent, parent.Timestamp+executiontest.BlockInterval)
}

func (n *testNode) proposePayload(parent *protocol.SealedPayload) *protocol.SealedPayload {
	payload := n.NewPayload(parent, nil, n.selectTransactions(parent)...).Seal()
	n.pool.ObservePayload(payload)
	return payload
}

// finalizeChild finalizes another leader's payload without executing it.
func (n *testNode) finalizeChild(parent *protocol.SealedPayload, transactions ...[]byte) *protocol.SealedPayload {
	payload := n.NewPayload(parent, nil, transactions...).Seal()
	n.pool.FinalizePayload(payload)
	return payload
}

func (n *testNode) commitPayload(payload *protocol.SealedPayload) *execution.Block {
	n.pool.FinalizePayload(payload)
	block := n.ExecutePayload(payload)
	block.ExecutionTime = 0 // A busy machine must not shrink proposals.
	n.advanceTime(0)
	return block
}

func (n *testNode) advanceTime(duration time.Duration) {
	n.now = n.now.Add(duration)
	_, err := n.pool.Tick()
	require.NoError(n.t, err)
}

func isDone(submission *Submission) bool {
	select {
	case <-submission.Done():
		return true
	default:
		return false
	}
}

func requireOutcome(t *testing.T, submission *Submission, expected error) {
	t.Helper()
	require.True(t, isDone(submission))
	require.ErrorIs(t, submission.Err(), expected)
}
