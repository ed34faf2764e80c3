package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// slowNode has no lease, and finalizes the payloads of peer without executing them. Both have the same genesis.
type slowNode struct {
	*testNode
	peer             *testNode
	networkCertified watch.Value[protocol.CertifiedCheckpoint]
}

func (*slowNode) HasFallenBehind() bool                     { return true }
func (*slowNode) CountBlocks(time.Duration) protocol.Height { return 100 }
func (n *slowNode) RecordFetched(height protocol.Height)    { n.fetchedHeight.Store(height) }

// fetchBlock returns one block, as a peer may.
func (n *slowNode) fetchBlock(_ context.Context, heights gaps.Range, hash common.Hash) ([]*execution.Block, error) {
	original, err := n.peer.Chain.GetBlock(heights.Last)
	if err != nil {
		return nil, err
	}
	payload, _ := n.peer.getPayload(heights.Last)
	block, err := n.Chain.DecodeBlockWithoutSenders(execution.EncodeBlock(original), hash, payload)
	return []*execution.Block{block}, err
}

// startSlowNode returns a node that has executed one transfer of account 0.
func startSlowNode(t *testing.T) *slowNode {
	n := &slowNode{testNode: startNode(t), peer: startNode(t)}
	n.peer.commitBlock(n.peer.signTransfer(0))
	n.catchUp()
	n.currentError.Store(errkind.Unavailablef("the lease has ended"))
	n.waitForConfirmation.Store(func(ctx context.Context, _ time.Time) error {
		if readiness.AcceptsFetchedBlocks(ctx) {
			return nil
		}
		return context.DeadlineExceeded
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	n.server.config.PeerBlocks.RecordDemand()
	running.Go(func() {
		assert.NoError(t, n.server.config.PeerBlocks.Run(t.Context(), peerblocks.Source{
			Network: n.Network, Readiness: n, Certified: &n.certified, NetworkCertified: &n.networkCertified, Finalized: &n.finalized, FetchBlocks: n.fetchBlock,
		}))
	})
	return n
}

// followPeer returns once the node has fetched every block of its peer.
func (n *slowNode) followPeer() {
	latest := n.peer.certified.Load()
	n.finalized.Store(n.peer.finalized.Load())
	n.networkCertified.Store(latest)
	require.Eventually(n.t, func() bool { return n.fetchedHeight.Load() == latest.Height }, testTimeout, pollInterval)
}

// executePeerBlocks executes and certifies every block of the peer.
func (n *slowNode) executePeerBlocks() {
	for height := n.Chain.Head().Load().Height() + 1; height <= n.peer.certified.Load().Height; height++ {
		n.certifyBlock(n.executePayload(&mustSucceed(n.peer.getPayload(height))(n.t).Payload))
	}
}

// catchUp is executePeerBlocks, and also renews the lease.
func (n *slowNode) catchUp() {
	n.executePeerBlocks()
	n.currentError.Store(nil)
	n.waitForConfirmation.Store(nil)
}

func TestSlowNodeGivesAWalletTheAnswersOfAFasterPeer(t *testing.T) {
	node := startSlowNode(t)
	peer, sender, idleSender := node.peer, node.Accounts[0].Address, node.Accounts[3].Address
	register := peer.deployRegister()
	block := peer.commitBlock(peer.signCall(1, register, encodeSet(1)), peer.signCall(0, register, encodeSet(2)))
	logging := block.Transactions()[1]
	peer.commitBlock(peer.signTransfer(2))
	node.followPeer()

	compareAnswers := func() {
		for _, call := range [][]any{
			{"eth_blockNumber"},
			{"eth_getBlockByNumber", "latest", false},
			{"eth_getTransactionCount", sender, "pending"},
			// While a receipt is late, viem and ethers search for a replacement of the transaction.
			{"eth_getTransactionCount", sender, "latest"},
			{"eth_getTransactionByHash", logging.Hash()},
			{"eth_getTransactionByHash", common.Hash{1}},
			{"eth_getBlockByNumber", "latest", true},
			{"eth_getBlockByNumber", hexutil.Uint64(block.Height()), true},
			{"eth_getBlockByNumber", hexutil.Uint64(block.Height() + 2), true},
			{"eth_getBlockByNumber", "0x1", true},
			{"eth_getBlockByHash", block.Hash(), true},
			{"eth_getBlockByHash", common.Hash{1}, false},
			{"eth_getTransactionReceipt", logging.Hash()},
			{"eth_getTransactionReceipt", common.Hash{1}},
			{"pin_getReceiptProof", common.Hash{1}},
			{"eth_fillTransaction", jsonObject{"from": sender, "to": sender, "gas": "0x5208"}},
			{"eth_fillTransaction", jsonObject{"from": node.Accounts[1].Address, "to": sender, "gas": "0x5208"}},
			{"eth_fillTransaction", jsonObject{"from": idleSender, "to": sender}},
			{"eth_estimateGas", jsonObject{"from": idleSender, "to": sender}},
			{"eth_gasPrice"},
			{"eth_maxPriorityFeePerGas"},
		} {
			method := call[0].(string)
			require.Equal(t, mustSucceed(peer.callMethod(method, call[1:]...))(t), mustSucceed(node.callMethod(method, call[1:]...))(t), method)
		}
		expected := mustSucceed(peer.client.GetVerifiedReceipt(t.Context(), logging.Hash()))(t)
		requireEqualJSON(t, expected, mustSucceed(node.client.GetVerifiedReceipt(t.Context(), logging.Hash()))(t))
	}
	compareAnswers()
	node.catchUp()
	require.Eventually(t, func() bool { return len(node.server.config.PeerBlocks.Load()) == 0 }, testTimeout, pollInterval)
	compareAnswers()
}

func TestSlowNodeRefusesReadsOfTheLatestState(t *testing.T) {
	node := startSlowNode(t)
	register := node.peer.deployRegister()
	node.followPeer()
	for name, call := range map[string][]any{
		"a balance":                     {"eth_getBalance", node.Accounts[0].Address},
		"a fee history":                 {"eth_feeHistory", 1, "latest"},
		"a call":                        {"eth_call", jsonObject{"to": register}},
		"the state at a fetched height": {"eth_getCode", register, hexutil.Uint64(node.fetchedHeight.Load())},
		"the superfinal block":          {"eth_getBlockByNumber", "superfinal", false},
	} {
		result, err := node.callMethod(call[0].(string), call[1:]...)
		require.True(t, client.IsSyncing(err), "%s: result %v and error %v", name, result, err)
	}
}

func TestSlowNodeExecutesTheFetchedBlocksOnWhichAWalletCallDependsBeforeItAnswers(t *testing.T) {
	callRegister := func(peer *testNode) jsonObject {
		return jsonObject{"from": peer.Accounts[0].Address, "to": peer.deployRegister(), "data": hexutil.Bytes(encodeSet(1))}
	}
	payFromNewAccount := func(peer *testNode) jsonObject {
		user := crypto.PubkeyToAddress(mustSucceed(crypto.GenerateKey())(t).PublicKey)
		peer.commitBlock(peer.signPayment(peer.Accounts[1], user, 1e18, 1))
		return jsonObject{"from": user, "to": peer.Accounts[0].Address, "value": "0x1", "nonce": "0x0"}
	}
	// Each function commits the blocks on which the call that it returns depends.
	for name, prepareCall := range map[string]func(peer *testNode) []any{
		"an estimate after the sender's deployment": func(peer *testNode) []any { return []any{"eth_estimateGas", callRegister(peer)} },
		"a filled estimate after that":              func(peer *testNode) []any { return []any{"eth_fillTransaction", callRegister(peer)} },
		"an estimate that fails on the old state":   func(peer *testNode) []any { return []any{"eth_estimateGas", payFromNewAccount(peer)} },
		"a filled estimate that does":               func(peer *testNode) []any { return []any{"eth_fillTransaction", payFromNewAccount(peer)} },
		"the nonce of a new contract":               func(peer *testNode) []any { return []any{"eth_getTransactionCount", peer.deployRegister(), "pending"} },
		"the nonce of an authority": func(peer *testNode) []any {
			authority, sender := peer.Accounts[3], peer.Accounts[0]
			authorization := mustSucceed(types.SignSetCode(authority.Key, types.SetCodeAuthorization{Address: *peer.deployRegister()}))(peer.t)
			delegation := mustSucceed(peer.fillTransaction(jsonObject{"to": sender.Address, "authorizationList": []any{authorization}}))(peer.t)
			peer.commitBlock(mustSucceed(types.SignTx(delegation, peer.client.Verifier().Signer(), sender.Key))(peer.t))
			require.EqualValues(peer.t, 1, mustSucceed(peer.GetHeadState().GetNonce(authority.Address))(peer.t))
			return []any{"eth_fillTransaction", jsonObject{"from": authority.Address, "to": sender.Address, "gas": "0x5208"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startSlowNode(t)
			call := prepareCall(node.peer)
			node.followPeer()
			result := node.callBesideExecution(func() (any, error) { return node.callMethod(call[0].(string), call[1:]...) })
			require.Equal(t, mustSucceed(node.peer.callMethod(call[0].(string), call[1:]...))(t), result)
		})
	}
}

func (n *slowNode) hasHeightWaiter() bool {
	waiters := n.server.certifiedWaiters
	waiters.mutex.Lock()
	defer waiters.mutex.Unlock()
	return len(waiters.reachedByHeight) > 0
}

func TestSlowNodeAcceptsSendsAndReturnsTheirReceiptsBeforeItExecutes(t *testing.T) {
	node, ctx := startSlowNode(t), t.Context()
	peer := node.peer
	require.True(t, client.IsSyncing(node.client.SendTransaction(ctx, node.signTransfer(5))), "it has fetched nothing")
	peer.commitBlock(peer.signTransfer(0))
	node.followPeer()

	verified, synchronous, polled := peer.signTransfer(0), peer.signTransfer(1), peer.signTransfer(2)
	require.NoError(t, node.client.SendTransaction(ctx, polled))
	waits := []func() (*types.Receipt, error){
		node.startSend(node.client, verified),
		startCall(func() (*types.Receipt, error) {
			return node.client.SendTransactionSync(ctx, synchronous, new(maxReceiptTimeout))
		}),
		func() (*types.Receipt, error) { return node.client.TransactionReceipt(ctx, polled.Hash()) },
	}
	node.waitUntilPooled(verified, synchronous)
	require.EqualValues(t, 3, mustSucceed(node.client.PendingNonceAt(ctx, node.Accounts[0].Address))(t), "executed, fetched and pooled")
	block := peer.commitBlock(verified, synchronous, polled)
	node.followPeer()
	for index, waitForReceipt := range waits {
		receipt := mustSucceed(waitForReceipt())(t)
		require.Equal(t, []any{block.Hash(), uint(index)}, []any{receipt.BlockHash, receipt.TransactionIndex})
	}
}

func TestSlowNodeEstimatesForASenderWithCodeOnlyAfterAllFetchedBlocks(t *testing.T) {
	node := startSlowNode(t)
	peer, authority, sponsor := node.peer, node.peer.Accounts[0], node.peer.Accounts[1]
	creatorCode := program.New().Push(0).Push(0).Push(0).Op(vm.CREATE).Bytes()
	creator := peer.commitBlock(peer.signCall(1, nil, program.New().ReturnViaCodeCopy(creatorCode).Bytes())).Receipts[0].ContractAddress
	authorization := mustSucceed(types.SignSetCode(authority.Key, types.SetCodeAuthorization{Address: creator, Nonce: authority.Nonce}))(t)
	delegation := mustSucceed(peer.fillTransaction(jsonObject{"from": peer.Accounts[2].Address, "to": sponsor.Address, "authorizationList": []any{authorization}}))(t)
	peer.commitBlock(mustSucceed(types.SignTx(delegation, peer.client.Verifier().Signer(), peer.Accounts[2].Key))(t))
	node.executePeerBlocks()

	peer.commitBlock(peer.signCall(1, &authority.Address, nil))
	authority.Nonce += 2 // The authorization and the CREATE have each used one.
	call := jsonObject{"from": authority.Address, "to": peer.deployRegister(), "data": hexutil.Bytes(encodeSet(1))}
	node.followPeer()
	estimate := node.callBesideExecution(func() (any, error) { return node.callMethod("eth_estimateGas", call) })
	require.Equal(t, mustSucceed(peer.callMethod("eth_estimateGas", call))(t), estimate)
}

func TestBatchAtASlowNodeReadsNoStateFromBeforeABlockThatItHasShown(t *testing.T) {
	node := startSlowNode(t)
	transfer, sender := node.peer.signTransfer(0), node.Accounts[0].Address
	node.peer.commitBlock(transfer)
	node.followPeer()
	// The node has a lease, and had executed every block that was final when the batch arrived.
	node.currentError.Store(nil)
	node.waitForConfirmation.Store(nil)
	var receipt, balance any
	node.callBesideExecution(func() (any, error) {
		return nil, node.client.Client.Client().BatchCall([]ethrpc.BatchElem{
			{Method: "eth_getTransactionReceipt", Args: []any{transfer.Hash()}, Result: &receipt},
			{Method: "eth_getBalance", Args: []any{sender}, Result: &balance},
		})
	})
	require.NotNil(t, receipt)
	require.Equal(t, mustSucceed(node.peer.callMethod("eth_getBalance", sender))(t), balance)
}

// callBesideExecution executes the peer's blocks once call has returned or waits for them, and returns its result.
func (n *slowNode) callBesideExecution(call func() (any, error)) any {
	var hasReturned atomic.Bool
	waitForResult := startCall(func() (any, error) {
		defer hasReturned.Store(true)
		return call()
	})
	require.Eventually(n.t, func() bool { return hasReturned.Load() || n.hasHeightWaiter() }, testTimeout, pollInterval)
	n.executePeerBlocks()
	return mustSucceed(waitForResult())(n.t)
}
