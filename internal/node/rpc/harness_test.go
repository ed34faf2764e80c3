package rpc

import (
	"context"
	"log/slog"
	"math"
	"math/big"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
)

// testNode is a server on a real chain and mempool. The test orders and certifies the blocks, and
// the node itself implements Checkpoints and Observer.
type testNode struct {
	*executiontest.Harness
	t      testing.TB
	server *Server
	pool   *transactionpath.Service
	client *client.Client
	// stopServer ends Run, and waitForServer returns its result.
	stopServer    func()
	waitForServer func() error
	// expectedRunError is what Run must have returned when the test ends.
	expectedRunError error

	// payloadByHeight has each finalized *protocol.SealedPayload.
	payloadByHeight sync.Map
	finalized       watch.Value[*protocol.SealedPayload]
	certified       watch.Value[protocol.CertifiedCheckpoint]
	isLate          watch.Value[bool]
	// These errors, if set, are the results of CheckCurrent, FindCertificate and GetView.
	currentError, certificateError, viewError watch.Value[error]
	observeViewContext                        atomic.Pointer[func(context.Context) error]
	// waitForConfirmation, if set, implements WaitForConfirmation.
	waitForConfirmation watch.Value[func(context.Context, time.Time) error]
	// fetchedHeight is that of the last RecordFetched.
	fetchedHeight    watch.Value[protocol.Height]
	payloadReadDelay watch.Value[time.Duration]
}

func (n *testNode) WaitForConfirmation(ctx context.Context, minStart time.Time) error {
	if wait := n.waitForConfirmation.Load(); wait != nil {
		return wait(ctx, minStart)
	}
	return nil
}

func (n *testNode) Certified() *watch.Value[protocol.CertifiedCheckpoint] { return &n.certified }

func (n *testNode) CheckCurrent() error { return n.currentError.Load() }

func (n *testNode) CheckFollowing() error {
	if n.fetchedHeight.Load() > 0 {
		return nil
	}
	return n.CheckCurrent()
}

func (n *testNode) IsLagging() bool { return n.isLate.Load() }

// FindCertificate holds only the last certificate, so proofs of earlier blocks need header chains.
func (n *testNode) FindCertificate(protocol.Height) (protocol.CertifiedCheckpoint, error) {
	return n.certified.Load(), n.certificateError.Load()
}

func (*testNode) CertifyAncestor(protocol.Height) (protocol.CertifiedCheckpoint, quorum.Epoch, error) {
	panic("testNode has no earlier epoch")
}

func (n *testNode) GetHistoricalView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	if observe := n.observeViewContext.Load(); observe != nil {
		if err := (*observe)(ctx); err != nil {
			return nil, err
		}
	}
	if err := n.viewError.Load(); err != nil {
		return nil, err
	}
	return n.External.GetView(pinHash)
}

func (n *testNode) GetStatus() observer.Status {
	return observer.Status{HeaderHeight: 9, Tip: n.External.Genesis.Ref, PeerCount: 3}
}

func (n *testNode) getPayload(height protocol.Height) (*protocol.SealedPayload, error) {
	payload, _ := n.payloadByHeight.Load(height)
	return payload.(*protocol.SealedPayload), nil
}

func (n *testNode) getPayloadEntries(height protocol.Height) ([][]byte, error) {
	time.Sleep(n.payloadReadDelay.Load())
	payload, err := n.getPayload(height)
	return payload.Transactions, err
}

// startNode returns a node with one certified, empty block.
func startNode(t testing.TB, edits ...func(*Config)) *testNode {
	node := &testNode{Harness: executiontest.NewHarness(t), t: t}
	node.Config.GetPayloadEntries = node.getPayloadEntries
	node.Reopen()
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	mesh := p2ptest.NewCluster(t, node.Fixture).Meshes[1]
	node.pool = transactionpath.NewService(mempool.Config{
		Network: node.Network, Self: 1, BlockInterval: 200 * time.Millisecond, Logger: logger,
		GetNetworkHeight: func() protocol.Height { return math.MaxUint64 },
		NextLeaders:      func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{1} },
		Now:              sync.OnceValue(time.Now), // With a stopped clock, a busy machine causes no refusal.
	}, mesh, node.Chain, node.Config.Transactions)
	node.finalized.Store(node.GetHeadPayload())
	config := Config{
		Now:      func() time.Time { return time.UnixMilli(1234) },
		GetEpoch: func() Epoch { return Epoch{Network: node.Network, Self: 1} },
		Network:  node.Network, ListenAddress: "127.0.0.1:0", Version: "v0.test", Finalized: &node.finalized,
		Chain: node.Chain, Checkpoints: node, PeerBlocks: new(peerblocks.Cache), Pool: node.pool.Pool, Observer: node, Mesh: mesh, Logger: logger,
		GetLeadership:      func() consensus.Leadership { return consensus.Leadership{} },
		GetSyncStatus:      func() pinapi.SyncStatus { return pinapi.SyncStatus{Stage: pinapi.StageWaiting} },
		GetPublisherStatus: func() pinapi.PublisherStatus { return pinapi.PublisherStatus{Balance: 77} },
		GetPayload:         node.getPayload,
		Pages:              http.NotFoundHandler(),
		ObserveSubmission:  func(time.Time, *mempool.Submission, error) {},
	}
	for _, edit := range edits {
		edit(&config)
	}
	var err error
	node.server, err = New(config)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return node.pool.Run(ctx) })
	group.Go(func() error {
		defer cancel()
		return node.server.Run(ctx)
	})
	node.stopServer, node.waitForServer = cancel, group.Wait
	t.Cleanup(func() {
		node.stopServer()
		require.ErrorIs(t, node.waitForServer(), node.expectedRunError)
	})
	node.commitBlock()
	node.client = node.dial("http")
	return node
}

func (n *testNode) dial(scheme string) *client.Client {
	c, err := client.Dial(n.t.Context(), scheme+"://"+n.server.Address(), prooftest.WriteGenesis(n.t, n.Network))
	require.NoError(n.t, err)
	n.t.Cleanup(c.Close)
	return c
}

// executePayload finalizes and executes payload, without certifying it.
func (n *testNode) executePayload(payload *protocol.Payload) *execution.Block {
	sealed := payload.Seal()
	n.finalized.Store(sealed)
	n.payloadByHeight.Store(sealed.Height, sealed)
	n.pool.FinalizePayload(sealed)
	return n.ExecutePayload(sealed)
}

// executeBlock executes the mempool's transactions and then extra, without certifying the block.
func (n *testNode) executeBlock(extra ...*types.Transaction) *execution.Block {
	parent := n.GetHeadPayload()
	lists := n.pool.SelectTransactions(parent, parent.Timestamp+executiontest.BlockInterval, parent.Height)
	encodings := slices.Concat(lists[:]...)
	for _, transaction := range extra {
		encodings = append(encodings, mustSucceed(transaction.MarshalBinary())(n.t))
	}
	return n.executePayload(n.NewPayload(parent, nil, encodings...))
}

func (n *testNode) signCheckpoint(height protocol.Height, hash common.Hash, signerCount int) protocol.CertifiedCheckpoint {
	checkpoint := protocol.Checkpoint{Height: height, BlockHash: hash}
	return protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: n.SignCertificate(checkpoint.Statement(), signerCount)}
}

func (n *testNode) certifyBlock(block *execution.Block) *execution.Block {
	n.certified.Store(n.signCheckpoint(block.Height(), block.Hash(), n.Network.ValidatorSet.WeakQuorum()))
	return block
}

func (n *testNode) commitBlock(extra ...*types.Transaction) *execution.Block {
	return n.certifyBlock(n.executeBlock(extra...))
}

func (n *testNode) signCall(accountIndex int, recipient *common.Address, data []byte) *types.Transaction {
	transaction := new(types.Transaction)
	require.NoError(n.t, transaction.UnmarshalBinary(n.SignCall(n.Accounts[accountIndex], recipient, data)))
	return transaction
}

func (n *testNode) signTransfer(accountIndex int) *types.Transaction {
	return n.signCall(accountIndex, &common.Address{0xaa}, nil)
}

func (n *testNode) waitUntilPooled(transactions ...*types.Transaction) {
	for _, transaction := range transactions {
		require.Eventually(n.t, func() bool { return n.pool.GetPendingTransaction(transaction.Hash()) != nil }, testTimeout, pollInterval)
	}
}

// startSend sends transaction in the background, and returns a function that waits for the result.
func (n *testNode) startSend(c *client.Client, transaction *types.Transaction) func() (*types.Receipt, error) {
	return startCall(func() (*types.Receipt, error) { return c.SendTransactionVerified(n.t.Context(), transaction) })
}

// callMethod returns the result of a method as generic JSON values.
func (n *testNode) callMethod(method string, parameters ...any) (result any, err error) {
	err = n.client.Client.Client().CallContext(n.t.Context(), &result, method, parameters...)
	return result, err
}

// startCall runs call in the background, and returns a function that waits for its results.
func startCall[Result any](call func() (Result, error)) func() (Result, error) {
	waitForResult := sync.OnceValues(call)
	go func() { _, _ = waitForResult() }()
	return waitForResult
}

// mustSucceed takes the results of a call, and returns a function that fails a test on the error.
func mustSucceed[Result any](result Result, err error) func(testing.TB) Result {
	return func(t testing.TB) Result {
		t.Helper()
		require.NoError(t, err)
		return result
	}
}

func getError[Result any](_ Result, err error) error { return err }

func requireCode(t testing.TB, expectedCode int, expectedMessage string, err error) {
	t.Helper()
	var reply ethrpc.Error
	require.ErrorAs(t, err, &reply)
	require.Equal(t, expectedCode, reply.ErrorCode(), "%v", err)
	require.ErrorContains(t, err, expectedMessage)
}

// The register contract stores one word. set reverts with registerRevertData if the word is zero.
const registerABI = `[
	{"type": "function", "name": "get", "outputs": [{"type": "uint256"}], "stateMutability": "view"},
	{"type": "function", "name": "set", "inputs": [{"type": "uint256"}]},
	{"type": "event", "name": "Stored", "inputs": [{"name": "value", "type": "uint256", "indexed": true}]}
]`

var (
	storedTopic        = crypto.Keccak256Hash([]byte("Stored(uint256)"))
	registerRevertData = []byte{0xde, 0xad, 0xbe, 0xef}
)

func buildRegisterInitCode() []byte {
	code := program.New()
	// appendIfZero appends a branch that runs body if the top of the stack is zero.
	appendIfZero := func(body *program.Program) {
		const jumpBytes = 3
		code.Push(code.Size() + jumpBytes + body.Size()).Op(vm.JUMPI).Append(body.Bytes()).Op(vm.JUMPDEST)
	}
	code.Push(4).Op(vm.CALLDATASIZE, vm.SUB)
	appendIfZero(program.New().Push(0).Op(vm.SLOAD).Push(0).Op(vm.MSTORE).Return(0, 32))
	code.Push(4).Op(vm.CALLDATALOAD, vm.DUP1)
	appendIfZero(program.New().Mstore(registerRevertData, 0).Push(len(registerRevertData)).Push(0).Op(vm.REVERT))
	code.Op(vm.DUP1).Push(0).Op(vm.SSTORE).Push(storedTopic).Push(0).Push(0).Op(vm.LOG2)
	return program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()
}

func (n *testNode) deployRegister() *common.Address {
	return &n.commitBlock(n.signCall(0, nil, buildRegisterInitCode())).Receipts[0].ContractAddress
}

func encodeWord(value int64) common.Hash { return common.BigToHash(big.NewInt(value)) }

func encodeSet(value int64) []byte { return append(make([]byte, 4), encodeWord(value).Bytes()...) }
