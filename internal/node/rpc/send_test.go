package rpc

import (
	"encoding/json"
	"errors"
	"math/big"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

func TestSynchronousSendWaitsForTheCertificate(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signTransfer(0)
	waitForReceipt := startCall(func() (*types.Receipt, error) { return node.client.SendTransactionSync(ctx, transaction, nil) })
	node.waitUntilPooled(transaction)
	requireTimeout := func() {
		_, err := node.client.SendTransactionSync(ctx, transaction, new(20*time.Millisecond))
		requireCode(t, pinapi.CodeReceiptTimeout, "not processed in 20ms", err)
		reply, _ := errors.AsType[ethrpc.DataError](err)
		require.Equal(t, transaction.Hash().Hex(), reply.ErrorData())
	}
	requireTimeout()
	block := node.executeBlock()
	requireTimeout()

	node.commitBlock() // the child's certificate covers block
	require.Equal(t, block.Hash(), mustSucceed(waitForReceipt())(t).BlockHash)
}

func TestResubmittingAFinalTransactionReturnsItsReceipt(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signTransfer(0)
	block := node.commitBlock(transaction)
	for range proofCacheBlocks + 2 {
		require.Equal(t, block.Hash(), mustSucceed(node.client.SendTransactionSync(ctx, transaction, nil))(t).BlockHash)
		require.Equal(t, block.Hash(), mustSucceed(node.client.SendTransactionVerified(ctx, transaction))(t).BlockHash)
		require.NoError(t, node.client.SendTransaction(ctx, transaction))
		node.commitBlock()
	}
}

func TestRefusedAndDroppedTransactionsGetFinalErrors(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	requireCode(t, codeRefused, "", getError(node.callMethod("eth_sendRawTransactionSync", "0x1234")))
	unfunded := types.MustSignNewTx(node.Accounts[1].Key, node.client.Verifier().Signer(), &types.DynamicFeeTx{
		Gas: 21_000, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &common.Address{}, Value: new(big.Int).Lsh(common.Big1, 200),
	})
	requireCode(t, codeRefused, "insufficient funds", node.client.SendTransaction(ctx, unfunded))

	dropped := node.signTransfer(0)
	waitForReceipt := node.startSend(node.client, dropped)
	node.waitUntilPooled(dropped)
	node.Accounts[0].Nonce--
	node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), nil, node.SignCall(node.Accounts[0], nil, nil))))
	requireCode(t, codeRefused, "nonce too low", getError(waitForReceipt()))
	requireCode(t, codeRefused, "nonce too low", getError(node.client.SendTransactionVerified(ctx, dropped)))
}

func TestMissingCertificateIsRetryableAndNotCached(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signTransfer(0)
	node.commitBlock(transaction)
	node.commitBlock()
	node.certificateError.Store(errkind.Unavailablef("no certificate"))
	require.True(t, client.IsSyncing(getError(node.client.GetVerifiedReceipt(ctx, transaction.Hash()))))
	node.certificateError.Store(nil)
	mustSucceed(node.client.GetVerifiedReceipt(ctx, transaction.Hash()))(t)
}

func TestLaggingNodeAcceptsTransactions(t *testing.T) {
	node := startNode(t)
	node.isLate.Store(true)
	require.True(t, mustSucceed(node.client.GetStatus(t.Context()))(t).Late)
	transaction := node.signTransfer(0)
	require.NoError(t, node.client.SendTransaction(t.Context(), transaction))
	require.Len(t, node.commitBlock().Receipts, 1)
}

func TestMultiClientDoesNotMistakeAFailureAfterAcceptanceForARefusal(t *testing.T) {
	node := startNode(t)
	node.certificateError.Store(errkind.Unavailablef("no certificate"))
	for _, scheme := range []string{"http", "ws"} {
		nodes := mustSucceed(client.NewMultiClient([]string{scheme + "://" + node.server.Address()}, node.client.Verifier(), 1))(t)
		t.Cleanup(nodes.Close)
		startSend := func(transaction *types.Transaction) func() (bool, error) {
			return startCall(func() (wasAccepted bool, err error) {
				_, err = nodes.SendTransactionVerified(t.Context(), transaction, client.SendOptions{ShouldAbandon: func(_ error, mayBeAccepted bool) bool {
					wasAccepted = mayBeAccepted
					return true
				}})
				return wasAccepted, err
			})
		}
		transaction := node.signTransfer(0)
		node.currentError.Store(errkind.ErrUnavailable)
		mayBeAccepted, err := startSend(transaction)()
		require.True(t, client.IsSyncing(err), err)
		require.False(t, mayBeAccepted, "the node refused the transaction")

		node.currentError.Store(nil)
		waitForFailure := startSend(transaction)
		node.waitUntilPooled(transaction)
		require.Len(t, node.commitBlock().Receipts, 1)
		mayBeAccepted, err = waitForFailure()
		require.True(t, client.IsSyncing(err), err)
		require.True(t, mayBeAccepted, "the transaction is in a finalized block")
	}
}

// startSends pools count calls of register, and returns a function that waits for their verified receipts.
func (n *testNode) startSends(c *client.Client, register *common.Address, count int) func() {
	var transactions []*types.Transaction
	var waiters []func() (*types.Receipt, error)
	for index := range count {
		sender := n.Accounts[index%executiontest.AccountCount]
		transaction := types.MustSignNewTx(sender.Key, c.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: sender.Nonce, Gas: 1e5, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: register, Data: encodeSet(int64(index + 1)),
		})
		sender.Nonce++
		transactions, waiters = append(transactions, transaction), append(waiters, n.startSend(c, transaction))
	}
	n.waitUntilPooled(transactions...)
	return func() {
		for index, waitForReceipt := range waiters {
			require.Equal(n.t, encodeWord(int64(index+1)), mustSucceed(waitForReceipt())(n.t).Logs[0].Topics[1])
		}
	}
}

func TestConcurrentSendsGetTheirReceiptsFromOneProver(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	var buildCount atomic.Int64
	node.server.provers.mutex.Lock()
	node.server.provers.build = func(height protocol.Height) (*receiptproof.Prover, error) {
		buildCount.Add(1)
		return node.server.buildProver(height)
	}
	node.server.provers.mutex.Unlock()
	for _, scheme := range []string{"http", "ws"} {
		waitForReceipts := node.startSends(node.dial(scheme), register, 300)
		require.Len(t, node.commitBlock().Receipts, 300)
		waitForReceipts()
		require.EqualValues(t, 1, buildCount.Swap(0))
	}
}

// BenchmarkDeliver1000Receipts measures from a block's certificate until a client in the same
// process has verified all its receipts. The certificate follows execution at once, so the time
// includes most of the hashing of the tries.
func BenchmarkDeliver1000Receipts(b *testing.B) {
	for _, scheme := range []string{"http", "ws"} {
		b.Run(scheme, func(b *testing.B) {
			node := startNode(b)
			register, c := node.deployRegister(), node.dial(scheme)
			for b.Loop() {
				b.StopTimer()
				waitForReceipts := node.startSends(c, register, 1000)
				block := node.executeBlock()
				b.StartTimer()
				node.certifyBlock(block)
				waitForReceipts()
			}
		})
	}
}

func TestParseReceiptTimeout(t *testing.T) {
	for parameter, expected := range map[string]time.Duration{
		`5000`: 5 * time.Second, `"0x3e8"`: time.Second, `60000`: maxReceiptTimeout,
		`60001`: defaultReceiptTimeout, `0`: defaultReceiptTimeout, `-1`: defaultReceiptTimeout, `"soon"`: defaultReceiptTimeout,
		`18446744073709551615`: defaultReceiptTimeout,
	} {
		require.Equal(t, expected, parseReceiptTimeout(new(json.RawMessage(parameter))), parameter)
	}
}

func TestCertificateWakesOnlyTheWaitersThatItCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiters := newHeightWaiters()
		var wokenCount atomic.Uint64
		for height := protocol.Height(1); height <= 5; height++ {
			go func() {
				if waiters.waitForHeight(t.Context(), height) == nil {
					wokenCount.Add(1)
				}
			}()
		}
		for _, height := range []protocol.Height{0, 1, 3, 5} {
			waiters.advanceHeight(height)
			synctest.Wait()
			require.EqualValues(t, height, wokenCount.Load())
		}
		require.Empty(t, waiters.reachedByHeight)
	})
}

func TestWebSocketClientFailsRetryablyAndReconnectsAfterARestart(t *testing.T) {
	node := startNode(t)
	c, transaction := node.dial("ws"), node.signTransfer(0)
	waitForReceipt := node.startSend(c, transaction)
	node.waitUntilPooled(transaction)
	node.stopServer()
	require.NoError(t, node.waitForServer())
	require.True(t, client.IsRetryable(getError(waitForReceipt())))
	require.True(t, client.IsRetryable(getError(c.GetReceiptProof(t.Context(), transaction.Hash()))))

	startNode(t, func(config *Config) { config.ListenAddress = node.server.Address() })
	require.ErrorIs(t, getError(c.GetReceiptProof(t.Context(), transaction.Hash())), ethereum.NotFound)
	c.Close()
	require.ErrorIs(t, getError(c.GetReceiptProof(t.Context(), transaction.Hash())), ethrpc.ErrClientQuit)
}
