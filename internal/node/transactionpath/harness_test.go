package transactionpath

import (
	"log/slog"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// These are the documented limits.
const (
	blockInterval         = 100 * time.Millisecond
	maxTransactionBytes   = 128 << 10
	maxLocalWeight        = 32_768
	maxSenderNonces       = 4096
	peerLifetime          = 5 * time.Second
	submissionLifetime    = 2 * time.Minute
	retryInterval         = time.Second
	gapTimeout            = 10 * time.Second
	restrictedSenderBytes = 4 << 10

	testTimeout = time.Minute
)

type sentMessage struct {
	to       quorum.ValidatorIndex
	encoding []byte
}

// driver runs one path in the test's goroutine with a manual clock, and records its output.
type driver struct {
	t             testing.TB
	path          *LeaderPool
	now           time.Time
	leaders       []quorum.ValidatorIndex
	networkHeight protocol.Height

	jobs          []func()
	sent          []sentMessage
	invalidErrors []error
	// decodedBatches has the lengths of the validated batches, and hintBytes the size of their hints.
	decodedBatches           []int
	hintBytes, recoveryCount int
}

// startPath completes environment, which has the chain and the decoders. Validator 0 leads.
func (d *driver) startPath(network *protocol.Network, self quorum.ValidatorIndex, environment mempool.Environment) {
	d.now, d.leaders = time.Unix(1_700_000_000, 0), []quorum.ValidatorIndex{0, 1, 2, 3}
	decodeSubmitted, decodeReceived := environment.DecodeSubmitted, environment.DecodeReceived
	environment.DecodeSubmitted = func(client mempool.Client, raw []byte, tip int64) (*execution.Transaction, error) {
		d.recoveryCount++
		return decodeSubmitted(client, raw, tip)
	}
	environment.DecodeReceived = func(encodings [][]byte, hints []byte) []*execution.Transaction {
		d.decodedBatches, d.hintBytes = append(d.decodedBatches, len(encodings)), d.hintBytes+len(hints)
		return decodeReceived(encodings, hints)
	}
	environment.StartValidation = func(job func()) { d.jobs = append(d.jobs, job) }
	environment.Send = func(_ p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
		d.sent = append(d.sent, sentMessage{to, message})
	}
	environment.ReportInvalid = func(_ p2p.ChannelID, _ quorum.ValidatorIndex, err error) {
		d.invalidErrors = append(d.invalidErrors, err)
	}
	environment.RequestTick, environment.Random = func() {}, rand.New(rand.NewPCG(1, 2))
	d.path = New(mempool.Config{
		Network: network, Self: self, BlockInterval: blockInterval, Now: func() time.Time { return d.now }, Logger: slog.New(slog.DiscardHandler),
		NextLeaders:      func(count int) []quorum.ValidatorIndex { return d.leaders[:min(count, len(d.leaders))] },
		GetNetworkHeight: func() protocol.Height { return d.networkHeight },
	}, environment)
	d.advanceTime(0)
}

func (d *driver) advanceTime(duration time.Duration) {
	d.now = d.now.Add(duration)
	_, err := d.path.Tick()
	require.NoError(d.t, err)
}

// runFor ticks every 10 ms, and returns the transactions that each validator was forwarded meanwhile.
func (d *driver) runFor(duration time.Duration) map[quorum.ValidatorIndex][][]byte {
	const step = 10 * time.Millisecond
	d.sent = nil
	for range duration / step {
		d.advanceTime(step)
	}
	return d.listForwarded()
}

func (d *driver) listForwarded() map[quorum.ValidatorIndex][][]byte {
	forwarded := make(map[quorum.ValidatorIndex][][]byte)
	for _, message := range d.sent {
		kind, items, err := mempool.DecodeMessage(message.encoding)
		require.NoError(d.t, err)
		if kind == mempool.KindForwarded {
			forwarded[message.to] = append(forwarded[message.to], items...)
		}
	}
	return forwarded
}

func (d *driver) runJob() {
	job := d.jobs[0]
	d.jobs = d.jobs[1:]
	job()
}

// validateQueued runs the validations of all received transactions.
func (d *driver) validateQueued() {
	for d.advanceTime(20 * time.Millisecond); len(d.jobs) > 0; d.advanceTime(0) {
		d.runJob()
	}
}

func (d *driver) queueTransactions(kind mempool.MessageKind, from quorum.ValidatorIndex, transactions ...[]byte) {
	for _, message := range mempool.EncodeMessages(kind, transactions) {
		require.NoError(d.t, d.path.ReceiveMessage(from, message))
	}
}

func (d *driver) forwardTransactions(from quorum.ValidatorIndex, transactions ...[]byte) {
	d.queueTransactions(mempool.KindForwarded, from, transactions...)
	d.validateQueued()
}

func (d *driver) submitTransaction(raw []byte) *mempool.Submission {
	d.t.Helper()
	submission, err := d.path.Submit(mempool.Client{}, raw)
	require.NoError(d.t, err)
	return submission
}

func (d *driver) requireRefusal(raw []byte, expected error) {
	d.t.Helper()
	_, err := d.path.Submit(mempool.Client{}, raw)
	require.ErrorIs(d.t, err, expected)
}

func (d *driver) isPooled(raw []byte) bool {
	return d.path.GetPendingTransaction(crypto.Keccak256Hash(raw)) != nil
}

func isDone(submission *mempool.Submission) bool {
	select {
	case <-submission.Done():
		return true
	default:
		return false
	}
}

func requireOutcome(t testing.TB, submission *mempool.Submission, expected error) {
	t.Helper()
	require.True(t, isDone(submission))
	require.ErrorIs(t, submission.Err(), expected)
}

// testNode is validator 0 on a real chain.
type testNode struct {
	*executiontest.Harness
	driver
}

func newTestNode(t testing.TB, edits ...func(*protocol.Genesis)) *testNode {
	node := &testNode{Harness: executiontest.NewHarness(t, edits...), driver: driver{t: t}}
	node.resetPath()
	return node
}

// resetPath also empties the cache of decoded transactions.
func (n *testNode) resetPath() {
	cache := execution.NewTransactionCache(n.Network)
	n.startPath(n.Network, 0, mempool.Environment{
		Chain:               n.Chain,
		GetState:            func(height protocol.Height) (mempool.State, error) { return n.Chain.GetState(height) },
		FindSpeculatedState: func(payloadHash common.Hash) (mempool.State, bool) { return n.Chain.FindSpeculatedState(payloadHash) },
		DecodeSubmitted:     func(_ mempool.Client, raw []byte, _ int64) (*execution.Transaction, error) { return cache.Decode(raw) },
		DecodeReceived:      cache.DecodeBatch,
	})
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

func (n *testNode) buildPayload(parent *protocol.SealedPayload) *protocol.Payload {
	payload := n.NewPayload(parent, nil)
	payload.SetLists(n.path.SelectTransactions(parent, payload.Timestamp, parent.Height))
	return payload
}

func (n *testNode) selectTransactions(parent *protocol.SealedPayload) [][]byte {
	return slices.Clip(n.buildPayload(parent).Transactions)
}

func (n *testNode) proposePayload(parent *protocol.SealedPayload) *protocol.SealedPayload {
	payload := n.buildPayload(parent).Seal()
	n.path.ObservePayload(payload)
	return payload
}

// finalizeChild finalizes another leader's payload without executing it.
func (n *testNode) finalizeChild(parent *protocol.SealedPayload, transactions ...[]byte) *protocol.SealedPayload {
	payload := n.NewPayload(parent, nil, transactions...).Seal()
	n.path.FinalizePayload(payload)
	return payload
}

func (n *testNode) commitPayload(payload *protocol.SealedPayload) *execution.Block {
	n.path.FinalizePayload(payload)
	block := n.ExecutePayload(payload)
	n.advanceTime(0)
	return block
}
