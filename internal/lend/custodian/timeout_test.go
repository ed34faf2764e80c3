package custodian

import (
	"bytes"
	"cmp"
	"context"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const slowReceiptDelay = taskTimeout - time.Second

var scriptHashPayee = append([]byte{0, 32}, bytes.Repeat([]byte{7}, 32)...)

// slowNode delays each receipt by slowReceiptDelay. After receiptLimit receipts, unless that is 0, it answers only dials.
type slowNode struct {
	Node
	receiptCount, receiptLimit int
	// calls run outside the synctest bubble, because a commit synchronizes with the goroutines of the node's database.
	calls   chan func()
	results chan struct{}
}

func (n *slowNode) checkStall(ctx context.Context) error {
	if n.receiptLimit > 0 && n.receiptCount >= n.receiptLimit {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *slowNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if err := n.checkStall(ctx); err != nil {
		return nil, err
	}
	return n.Node.CallContract(ctx, message, height)
}

func (n *slowNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (receipt *types.Receipt, err error) {
	if n.checkStall(ctx) != nil || !concurrency.Sleep(ctx, slowReceiptDelay) {
		return nil, ctx.Err()
	}
	n.receiptCount++
	n.calls <- func() { receipt, err = n.Node.SendTransactionVerified(context.Background(), transaction) }
	<-n.results
	return receipt, err
}

// startBubbleNode connects node to the test chain, for use inside a synctest bubble.
func (f *fixture) startBubbleNode(node *slowNode) Node {
	node.Node, node.calls, node.results = f.Node, make(chan func()), make(chan struct{})
	f.t.Cleanup(func() { close(node.calls) })
	go func() {
		for call := range node.calls {
			call()
			node.results <- struct{}{}
		}
	}()
	return node
}

// runSlowRound runs one round with node on a fake clock, and returns its duration.
func (f *fixture) runSlowRound(node *slowNode) (duration time.Duration) {
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)))
	f.custodian.scanChain(f.t.Context()) // The chain reader's goroutines are outside the bubble.
	f.nodeByURL["honest"] = f.startBubbleNode(node)
	synctest.Test(f.t, func(t *testing.T) {
		startTime := time.Now()
		require.NoError(t, f.custodian.runRound(t.Context()))
		duration = time.Since(startTime)
	})
	return duration
}

// sendPaymentToScriptHash returns the first payment of a liquidation whose payee is an unregistered P2WSH script.
func (f *fixture) sendPaymentToScriptHash() *wire.MsgTx {
	_, outpoint := f.creditDeposit()
	f.liquidateDepositTo(outpoint, scriptHashPayee)
	payments := f.runRounds()
	require.Len(f.t, payments, 1)
	return payments[0]
}

// newPaymentSearchFixture has a payout whose next attempt must search for a credited payment.
func newPaymentSearchFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.sendPaymentToScriptHash()
	fork := f.Pin
	f.MineBlocks(lend.MinConfirmations)
	f.reorganizeChain(fork)
	return f
}

func TestSurplusIsClaimedAlthoughItsSearchExceedsTheTaskTimeout(t *testing.T) {
	f := newFixture(t)
	payment := f.sendPaymentToScriptHash()
	f.MineBlocks(lend.MinConfirmations, payment)
	f.runSlowRound(new(slowNode))
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(payment, 1))
}

func TestPayoutIsPaidAlthoughItsSearchExceedsTheTaskTimeout(t *testing.T) {
	f := newPaymentSearchFixture(t)
	f.runSlowRound(new(slowNode))
	require.Len(t, f.chain.TakeTransactions(), 1)
}

func TestNodeThatAnswersOnlyDialsCostsOneTimeoutAfterItsLastReceipt(t *testing.T) {
	f := newPaymentSearchFixture(t)
	require.Equal(t, 5*slowReceiptDelay+taskTimeout+dialTimeout, f.runSlowRound(&slowNode{receiptLimit: 5}))
}

func TestReceiptsDoNotExtendATaskForItsBacklog(t *testing.T) {
	f := newFixture(t)
	var outpoints []wire.OutPoint
	for range 3 {
		_, outpoint := f.creditDeposit()
		outpoints = append(outpoints, outpoint)
	}
	for _, outpoint := range outpoints {
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), scriptHashPayee))
	}
	f.AnchorHead()
	f.runSlowRound(new(slowNode))
	require.Len(t, f.chain.TakeTransactions(), 1)
}

// distantNode delays each read by distantNodeDelay, and fails it.
type distantNode struct{ Node }

const distantNodeDelay = dialTimeout - time.Second

func (distantNode) CallContract(ctx context.Context, _ ethereum.CallMsg, _ *big.Int) ([]byte, error) {
	concurrency.Sleep(ctx, distantNodeDelay)
	return nil, cmp.Or(ctx.Err(), ethereum.NotFound)
}

func TestNodeThatAnswersEachRequestInTimePassesTheProbe(t *testing.T) {
	f := newFixture(t)
	f.custodian.Dial = func(ctx context.Context, _ string) (Node, error) {
		concurrency.Sleep(ctx, distantNodeDelay)
		return distantNode{f.Node}, ctx.Err()
	}
	synctest.Test(t, func(t *testing.T) { require.True(t, f.custodian.probeNode(t.Context(), "distant")) })
}
