package execution_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// waitOnlyViews is a viewsFunc that only executions call. A prefetch gets no view from it.
type waitOnlyViews viewsFunc

func (f waitOnlyViews) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	return f(ctx, pinHash)
}

func (waitOnlyViews) GetHistoricalView(context.Context, chainhash.Hash) (bitcoin.View, error) {
	return nil, errkind.ErrUnavailable
}

func TestSpeculationRunsOnSpeculativeAndQueuedParentsAndIsReused(t *testing.T) {
	h := newHarness(t)
	executions := make(chan struct{}, 16)
	replica := newReplica(t, waitOnlyViews(func(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
		executions <- struct{}{}
		return h.External.GetView(pinHash)
	}))
	payloads := []*protocol.SealedPayload{h.GetHeadPayload()}
	for height := range 4 {
		payloads = append(payloads, h.NewPayload(payloads[height], nil, h.SignCall(h.Accounts[0], &counter, nil)).Seal())
	}

	for _, payload := range payloads[2:] {
		replica.Chain.Speculate(payload)
		replica.Chain.Speculate(payload)
	}
	requireEqualBlocks(t, h.ExecutePayload(payloads[1]), replica.ExecutePayload(payloads[1]))
	for range 4 {
		<-executions
	}
	require.EqualValues(t, 1, replica.Chain.Head().Load().Height())
	require.Nil(t, replica.Chain.FindSpeculatedPayload(payloads[1].Encoding))
	for _, payload := range payloads[2:] {
		require.Same(t, payload, replica.Chain.FindSpeculatedPayload(payload.Encoding))
		requireEqualBlocks(t, h.ExecutePayload(payload), replica.ExecutePayload(payload))
	}
	require.Empty(t, executions)

	grandparent, err := replica.Chain.GetBlock(2)
	require.NoError(t, err)
	blockHash, err := replica.GetHeadState().GetStorage(counter, common.Hash{31: 1})
	require.NoError(t, err)
	require.Equal(t, grandparent.Hash(), blockHash)
}

func TestFinalizationCancelsBlockedCompetitors(t *testing.T) {
	h := newHarness(t)
	unavailablePin := h.External.MineBlock(h.External.Genesis)
	started, canceled := make(chan struct{}, 16), make(chan struct{}, 16)
	replica := newReplica(t, waitOnlyViews(func(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
		if pinHash != unavailablePin.Ref.Hash {
			return h.External.GetView(pinHash)
		}
		started <- struct{}{}
		<-ctx.Done()
		canceled <- struct{}{}
		return nil, ctx.Err()
	}))
	for index := range byte(10) {
		replica.Chain.Speculate(h.NewPayload(h.GetHeadPayload(), unavailablePin, []byte{index}).Seal())
	}
	const speculationsPerHeight = 3
	for range speculationsPerHeight {
		<-started
	}
	replica.ExecuteBlock(nil)
	for range speculationsPerHeight {
		<-canceled
	}
	replica.CloseChain()
	require.Empty(t, started)
}

// drawPayload returns a child of parent with a random pin move and random calls. It leaves the
// accounts' nonces unchanged, and the calls are valid on the head of h.
func drawPayload(t *rapid.T, h *executiontest.Harness, parent *protocol.SealedPayload) *protocol.SealedPayload {
	pin := h.External.GetBlock(parent.Pin.Hash)
	query := packCoinbaseQuery(pin)
	if rapid.IntRange(0, 3).Draw(t, "pin move") == 3 {
		depth := rapid.IntRange(0, min(7, int(pin.Ref.Height))).Draw(t, "reorg depth")
		pin = h.External.MineEmptyBlocks(pin.Ancestor(pin.Ref.Height-bitcoin.Height(depth)), depth+1)
	}
	var transactions [][]byte
	for _, account := range h.Accounts[:rapid.IntRange(0, 4).Draw(t, "sender count")] {
		nonce, err := h.GetHeadState().GetNonce(account.Address)
		require.NoError(t, err)
		recipient := rapid.SampledFrom([]*common.Address{&counter, &queryLogger, &queryReverter, nil}).Draw(t, "recipient")
		transactions = append(transactions, h.SignCall(&executiontest.Account{Key: account.Key, Nonce: nonce}, recipient, query))
	}
	return h.NewPayload(parent, pin, transactions...).Seal()
}

type countedView struct {
	bitcoin.View
	openCount *atomic.Int64
}

func (v countedView) Release() { v.openCount.Add(-1) }

// Both chains grow across the property's runs, so that competing layers also reach the depth at
// which the state database flushes them.
func TestBlocksDoNotDependOnSpeculationOrRestarts(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	var openViewCount atomic.Int64
	replica := newReplica(t, viewsFunc(func(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
		openViewCount.Add(1)
		view, err := h.External.GetView(pinHash)
		return countedView{view, &openViewCount}, err
	}))
	propertytest.Check(t, func(t *rapid.T) {
		var (
			finalized []*protocol.SealedPayload
			expected  []*execution.Block
		)
		// Deferred, because rapid abandons a run by panicking in Draw.
		defer func() {
			for index, payload := range finalized {
				requireEqualBlocks(t, expected[index], replica.ExecutePayload(payload))
			}
		}()
		if rapid.IntRange(0, 19).Draw(t, "restart") == 19 {
			replica.Config.CacheBytes = rapid.Int64Range(0, 64<<20).Draw(t, "cache bytes")
			replica.Reopen()
		}
		for range rapid.IntRange(1, 4).Draw(t, "block count") {
			parent := h.GetHeadPayload()
			winner, competitor := drawPayload(t, h, parent), drawPayload(t, h, parent)
			candidates := []*protocol.SealedPayload{winner, competitor, drawPayload(t, h, competitor)}
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, 2), 0, 4).Draw(t, "speculated") {
				replica.Chain.Speculate(candidates[index])
			}
			finalized, expected = append(finalized, winner), append(expected, h.ExecutePayload(winner))
		}
	})
	replica.CloseChain()
	require.Zero(t, openViewCount.Load())
}
