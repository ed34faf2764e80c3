package custodian

import (
	"cmp"
	"context"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const slowReceiptDelay = taskTimeout - time.Second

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

func TestNodeThatAnswersOnlyDialsCostsOneTimeout(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.requestRelease(outpoint)
	require.Equal(t, slowReceiptDelay+taskTimeout+dialTimeout, f.runSlowRound(&slowNode{receiptLimit: 1}))
}

func TestSlowReceiptsCompleteOneClaimInEachRound(t *testing.T) {
	f := newFixture(t)
	f.creditDeposit()
	_, first := f.mineDeposit(f.borrower, coin, 1)
	_, second := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	require.Equal(t, slowReceiptDelay, f.runSlowRound(new(slowNode)))
	f.requireState(lend.DepositCredited, first)
	f.requireState(0, second)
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
