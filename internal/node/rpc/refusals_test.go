package rpc

import (
	"context"
	"encoding/json"
	"math/big"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// signPayment returns a transfer of value with nonce 0, whose fees are feeFactor times the usual ones.
func (n *testNode) signPayment(sender *executiontest.Account, recipient common.Address, value, feeFactor int64) *types.Transaction {
	return types.MustSignNewTx(sender.Key, n.client.Verifier().Signer(), &types.DynamicFeeTx{
		Gas: params.TxGas, GasFeeCap: big.NewInt(feeFactor * executiontest.GasFeeCap), GasTipCap: big.NewInt(feeFactor), To: &recipient, Value: big.NewInt(value),
	})
}

func TestNodeThatIsBehindDoesNotRefuseAFinalTransaction(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	user := &executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}
	funding := node.signPayment(node.Accounts[0], crypto.PubkeyToAddress(user.Key.PublicKey), params.Ether, 1)
	payment := node.signPayment(user, common.Address{1}, 1, 1)

	node.waitForConfirmation.Store(func(ctx context.Context, _ time.Time) error { <-ctx.Done(); return ctx.Err() })
	_, err := node.client.SendTransactionSync(ctx, payment, new(time.Millisecond))
	require.True(t, client.IsSyncing(err), "%v", err)

	steps := make(chan struct{})
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { <-steps; <-steps; return nil })
	waitForReceipt := node.startSend(node.client, payment)
	steps <- struct{}{}
	node.commitBlock(funding)
	block := node.commitBlock(payment)
	close(steps)
	require.Equal(t, block.Hash(), mustSucceed(waitForReceipt())(t).BlockHash)
}

func TestRefusedTransactionHasAnUnknownOutcomeAndCanExecuteLater(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	user := &executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}
	payment := node.signPayment(user, common.Address{1}, 1, 1)
	for method, err := range map[string]error{
		"SendTransaction":         node.client.SendTransaction(ctx, payment),
		"SendTransactionSync":     getError(node.client.SendTransactionSync(ctx, payment, nil)),
		"SendRawTransactionSync":  getError(node.client.SendRawTransactionSync(ctx, mustSucceed(payment.MarshalBinary())(t), nil)),
		"SendTransactionVerified": getError(node.client.SendTransactionVerified(ctx, payment)),
	} {
		requireCode(t, codeRefused, "insufficient funds", err)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, method)
	}
	node.commitBlock(node.signPayment(node.Accounts[0], crypto.PubkeyToAddress(user.Key.PublicKey), params.Ether, 1))
	require.Nil(t, node.commitBlock().Transaction(payment.Hash()), "the node keeps no refused transaction")
	require.NotNil(t, node.commitBlock(payment).Transaction(payment.Hash()), "a refusal does not invalidate the signed bytes")
}

func TestPrunedNodeReportsWhyItDroppedATransaction(t *testing.T) {
	node := startNode(t, func(config *Config) {
		config.GetSyncStatus = func() pinapi.SyncStatus { return pinapi.SyncStatus{FirstRetainedHeight: 2} }
	})
	node.commitBlock()
	require.NoError(t, node.Chain.PruneBlocks(2))
	require.NotEmpty(t, node.Chain.ListGaps())
	dropped := node.signTransfer(0)
	waitForReceipt := node.startSend(node.client, dropped)
	node.waitUntilPooled(dropped)
	node.Accounts[0].Nonce--
	node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), nil, node.SignCall(node.Accounts[0], nil, nil))))
	_, err := waitForReceipt()
	requireCode(t, codeRefused, "nonce too low", err)
	var reply ethrpc.DataError
	require.ErrorAs(t, err, &reply)
	require.Equal(t, dropped.Hash().Hex(), reply.ErrorData())
}

func TestReplacedTransactionHasNoOutcomeUntilItsNonceIsUsed(t *testing.T) {
	node := startNode(t)
	for index, doesOriginalExecute := range []bool{true, false} {
		original := node.signPayment(node.Accounts[index], common.Address{1}, 1, 1)
		waitForReceipt := node.startSend(node.client, original)
		node.waitUntilPooled(original)
		require.NoError(t, node.client.SendTransaction(t.Context(), node.signPayment(node.Accounts[index], common.Address{1}, 1, 2)))
		node.executePayload(node.NewPayload(node.GetHeadPayload(), nil))
		if doesOriginalExecute {
			block := node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), nil, mustSucceed(original.MarshalBinary())(t))))
			require.Equal(t, block.Hash(), mustSucceed(waitForReceipt())(t).BlockHash)
		} else {
			node.commitBlock()
			requireCode(t, codeRefused, "was replaced", getError(waitForReceipt()))
		}
	}
}

func TestNonceIsTooLowOnlyAfterItsExecution(t *testing.T) {
	node := startNode(t)
	for index, doesOriginalExecute := range []bool{true, false} {
		original, replacement := node.signPayment(node.Accounts[index], common.Address{1}, 1, 1), node.signPayment(node.Accounts[index], common.Address{1}, 1, 2)
		node.waitForConfirmation.Store(nil)
		require.NoError(t, node.client.SendTransaction(t.Context(), original))
		proposal := node.NewPayload(node.GetHeadPayload(), nil, mustSucceed(original.MarshalBinary())(t))
		node.pool.ObservePayload(proposal.Seal())
		err := node.client.SendTransaction(t.Context(), replacement)
		requireCode(t, pinapi.CodeOverloaded, original.Hash().String(), err)
		require.NotContains(t, err.Error(), "nonce too low")

		// The height is executed while the request waits.
		if !doesOriginalExecute {
			proposal = node.NewPayload(node.GetHeadPayload(), nil)
		}
		executeProposal := sync.OnceFunc(func() { node.certifyBlock(node.executePayload(proposal)) })
		node.waitForConfirmation.Store(func(context.Context, time.Time) error { executeProposal(); return nil })
		if err = node.client.SendTransaction(t.Context(), replacement); doesOriginalExecute {
			requireCode(t, codeRefused, "nonce too low", err)
		} else {
			require.NoError(t, err)
			require.NotNil(t, node.commitBlock().Transaction(replacement.Hash()))
		}
	}
}

// startNodeWithClock returns a node whose clock stands at offset after the timestamp of its head.
func startNodeWithClock(t *testing.T, offset time.Duration) (*testNode, time.Time) {
	var clock watch.Value[time.Time]
	node := startNode(t, func(config *Config) { config.Now = clock.Load })
	clock.Store(time.UnixMilli(int64(node.GetHeadPayload().Timestamp)).Add(offset))
	return node, clock.Load()
}

func TestRefusalNeedsAConfirmationAtAnyClockOffset(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		node, now := startNodeWithClock(t, clockOffset)
		user := &executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}
		payment := node.signPayment(user, common.Address{1}, 1, 1)
		node.waitForConfirmation.Store(func(_ context.Context, arrivalTime time.Time) error {
			assert.WithinDuration(t, now, arrivalTime, time.Minute)
			return context.DeadlineExceeded
		})
		err := node.client.SendTransaction(t.Context(), payment)
		require.True(t, client.IsSyncing(err), "clock offset %v: %v", clockOffset, err)
		node.waitForConfirmation.Store(nil)
		requireCode(t, codeRefused, "insufficient funds", node.client.SendTransaction(t.Context(), payment))

		funding := node.signPayment(node.Accounts[0], crypto.PubkeyToAddress(user.Key.PublicKey), params.Ether, 1)
		node.waitForConfirmation.Store(func(context.Context, time.Time) error { node.commitBlock(funding); return nil })
		require.NoError(t, node.client.SendTransaction(t.Context(), payment), "the confirmed block funds the sender")
	}
}

func TestSkippedTransactionGetsARetryableError(t *testing.T) {
	node := startNode(t)
	user := &executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}
	node.commitBlock(node.signPayment(node.Accounts[0], crypto.PubkeyToAddress(user.Key.PublicKey), params.Ether, 1))
	skipped := types.MustSignNewTx(user.Key, node.client.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: 1, Gas: params.TxGas, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &common.Address{1}, Value: big.NewInt(params.Ether / 2),
	})
	waitForReceipt := node.startSend(node.client, skipped)
	node.waitUntilPooled(skipped)
	block := node.commitBlock(node.signPayment(user, common.Address{1}, params.Ether/2, 1), skipped)
	require.Len(t, block.Skipped, 1)
	requireCode(t, pinapi.CodeReceiptTimeout, "the balance does not suffice", getError(waitForReceipt()))
}

func TestRefusedAndRepeatedSendsAreThrottled(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	executed, pooled := node.signTransfer(0), node.signTransfer(1)
	node.commitBlock(executed)
	unfunded := node.signPayment(&executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}, common.Address{1}, 1, 1)
	for _, transaction := range []*types.Transaction{executed, pooled, unfunded} {
		// The throttle grants 250 ms at once, so these calls need 250 ms more.
		batchCount := countTransportCores() * int(500*time.Millisecond/unpaidSendCost) / 500
		batch := slices.Repeat([]ethrpc.BatchElem{{
			Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(mustSucceed(transaction.MarshalBinary())(t))}, Result: new(common.Hash),
		}}, 500)
		time.Sleep(250 * time.Millisecond)
		startTime := time.Now()
		for range batchCount {
			require.NoError(t, node.client.Client.Client().BatchCall(batch))
		}
		require.GreaterOrEqual(t, time.Since(startTime), 240*time.Millisecond)
	}
}

// requireCharge runs method, which must wait for CPU time after its call of exhaustThrottle, and returns its error.
// Only the least duration is asserted, which a busy machine cannot violate.
func (n *testNode) requireCharge(method func(ctx context.Context, exhaustThrottle func()) error) error {
	const burst = 250 * time.Millisecond
	throttle, otherClient := fairshare.NewThrottle(1), newTestClient()
	canceledCtx, cancel := context.WithCancel(n.t.Context())
	cancel()
	exhaustThrottle := func() {
		_ = throttle.ChargeTime(n.t.Context(), otherClient, burst)
		var isCharged atomic.Bool
		go func() {
			_ = throttle.ChargeTime(n.t.Context(), otherClient, burst)
			isCharged.Store(true)
		}()
		// A charge with canceledCtx fails once the goroutine waits for its tokens.
		for !isCharged.Load() && throttle.ChargeTime(canceledCtx, otherClient, time.Nanosecond) == nil {
			time.Sleep(time.Millisecond)
		}
	}
	var duration watch.Value[time.Duration]
	transport := jsonrpc.NewServer(n.server.workers, throttle, n.server.config.Logger)
	require.NoError(n.t, transport.RegisterAPI("test", scanAPI(func(ctx context.Context) (json.RawMessage, error) {
		startTime := time.Now()
		err := method(ctx, exhaustThrottle)
		duration.Store(time.Since(startTime))
		return nil, err
	})))
	connection := transport.DialInProcess()
	defer connection.Close()
	err := connection.Call(nil, "test_scan")
	require.Greater(n.t, duration.Load(), burst/2, "the method returned error %v", err)
	return err
}

func TestRefusedSendIsChargedAfterItsWait(t *testing.T) {
	node := startNode(t)
	unfunded := node.signPayment(&executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}, common.Address{1}, 1, 1)
	raw := mustSucceed(unfunded.MarshalBinary())(t)
	requireCode(t, codeRefused, "insufficient funds", node.requireCharge(func(ctx context.Context, exhaustThrottle func()) error {
		exhaustOnce := sync.OnceFunc(exhaustThrottle)
		node.waitForConfirmation.Store(func(context.Context, time.Time) error { exhaustOnce(); return nil })
		return getError(node.server.submitTransaction(ctx, raw, time.Minute))
	}))
}

func TestRepeatedSendIsChargedAfterItsWait(t *testing.T) {
	node := startNode(t)
	raw := mustSucceed(node.commitBlock(node.signTransfer(0)).Transactions()[0].MarshalBinary())(t)
	require.NoError(t, node.requireCharge(func(ctx context.Context, exhaustThrottle func()) error {
		accepted, err := node.server.submitTransaction(ctx, raw, time.Minute)
		if err != nil {
			return err
		}
		exhaustThrottle()
		return getError(node.server.followSubmission(ctx, accepted, func(context.Context, execution.TransactionLocation) (any, error) { return true, nil }))
	}))
}

// stockFinalErrors has the patterns by which viem and ethers classify an error that depends on the state.
var stockFinalErrors = regexp.MustCompile(`(?i)insufficient funds|too low|nonce too high|less than block base fee|underpriced|gas limit reached`)

func TestRetryableErrorOfASendDoesNotReadAsAFinalOne(t *testing.T) {
	node := startNode(t)
	node.commitBlock(node.signPayment(node.Accounts[0], common.Address{1}, 1, 1))
	require.NoError(t, node.client.SendTransaction(t.Context(), node.signPayment(node.Accounts[1], common.Address{1}, 1, 2)))
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { return context.DeadlineExceeded })
	signTransfer := func(nonce uint64, feeCap int64) *types.Transaction {
		return types.MustSignNewTx(node.Accounts[2].Key, node.client.Verifier().Signer(), &types.DynamicFeeTx{Nonce: nonce, Gas: params.TxGas, GasFeeCap: big.NewInt(feeCap), To: &common.Address{1}})
	}
	for name, transaction := range map[string]*types.Transaction{
		"no funds":        node.signPayment(&executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}, common.Address{1}, 1, 1),
		"used nonce":      node.signPayment(node.Accounts[0], common.Address{1}, 2, 1),
		"low replacement": node.signPayment(node.Accounts[1], common.Address{1}, 1, 1),
		"low fee cap":     signTransfer(0, 1),
		"distant nonce":   signTransfer(mempool.MaxSenderNonces, executiontest.GasFeeCap),
	} {
		for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
			_, err := node.callMethod(method, hexutil.Bytes(mustSucceed(transaction.MarshalBinary())(t)))
			var reply ethrpc.Error
			require.ErrorAs(t, err, &reply, name)
			require.Contains(t, []int{pinapi.CodeSyncing, pinapi.CodeNotReady, pinapi.CodeOverloaded}, reply.ErrorCode(), name)
			require.NotRegexp(t, stockFinalErrors, reply.Error(), name)
		}
	}
}

func TestSendThatIsRefusedForLoadOrThatDisplacesAnotherIsCharged(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	require.NoError(t, node.client.SendTransaction(t.Context(), node.signPayment(node.Accounts[0], common.Address{1}, 1, 1)))
	distant := types.MustSignNewTx(node.Accounts[1].Key, node.client.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: mempool.MaxSenderNonces, Gas: params.TxGas, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &common.Address{1},
	})
	for transaction, expectedErr := range map[*types.Transaction]error{distant: mempool.ErrOverloaded, node.signPayment(node.Accounts[0], common.Address{1}, 1, 2): nil} {
		require.NoError(t, node.requireCharge(func(ctx context.Context, exhaustThrottle func()) error {
			exhaustThrottle()
			assert.ErrorIs(t, getError(node.server.submitTransaction(ctx, mustSucceed(transaction.MarshalBinary())(t), time.Minute)), expectedErr)
			return nil
		}))
	}
}

func TestResendReadsABlockFromDiskOnlyOnAWorker(t *testing.T) {
	history := executiontest.NewHarness(t)
	old, recent := history.SignCall(history.Accounts[0], &common.Address{1}, nil), history.SignCall(history.Accounts[1], &common.Address{1}, nil)
	history.ExecuteBlock(nil, old)
	history.ExecuteBlock(nil)
	history.Reopen() // This empties the cache of blocks.
	history.ExecuteBlock(nil, recent)
	node := startNode(t)
	server := &Server{workers: node.server.workers, config: Config{Chain: history.Chain, Pool: mempool.New(mempool.Config{Network: history.Network, Now: time.Now}, mempool.Environment{
		Chain: history.Chain, GetState: func(height protocol.Height) (mempool.State, error) { return history.Chain.GetState(height) },
		DecodeSubmitted: func(_ mempool.Client, raw []byte, _ int64) (*execution.Transaction, error) {
			return history.Config.Transactions.Decode(raw)
		},
	})}}
	resendTransaction := func(raw []byte, timeout time.Duration) (err error) {
		transport := jsonrpc.NewServer(fairshare.NewPool(2), fairshare.NewThrottle(1), node.server.config.Logger)
		require.NoError(t, transport.RegisterAPI("test", scanAPI(func(ctx context.Context) (json.RawMessage, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_, err = server.submitOnce(ctx, raw, false)
			return json.RawMessage("true"), nil
		})))
		connection := transport.DialInProcess()
		defer connection.Close()
		require.NoError(t, connection.Call(nil, "test_scan"))
		return err
	}
	require.NoError(t, resendTransaction(old, time.Minute))
	node.occupyWorkers(countReadWorkers(), server.workers.RunTask)
	require.NoError(t, resendTransaction(recent, time.Minute))
	require.ErrorIs(t, resendTransaction(old, time.Millisecond), errkind.ErrUnavailable)
}
