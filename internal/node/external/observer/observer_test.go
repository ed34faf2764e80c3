package observer

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestInitialSyncSpansHeaderMessages(t *testing.T) {
	h := newHarness(t, 3)
	tip := h.chain.MineEmptyBlocks(h.minePaymentBlocks(h.base, 50), wire.MaxBlockHeadersPerMsg)
	for _, peer := range h.fakePeers {
		peer.SetTip(tip)
	}
	h.startObserver()
	lookaheadLimit := tip.Ancestor(h.base.Ref.Height + maxLookaheadBlocks)
	h.waitForTip(lookaheadLimit)
	h.requireView(lookaheadLimit)
	h.requireView(tip.Ancestor(tip.Ref.Height - maxLookaheadBlocks))
	h.waitForTip(tip)
	h.requireView(tip)
	h.waitUntil("all peers are connected", func() bool { return h.GetStatus().PeerCount == 3 })
	require.Equal(t, tip.Ref.Height, h.GetStatus().HeaderHeight)
	block, err := h.FilterBlock(h.base.Ref.Hash, func([]byte) bool { return true })
	require.NoError(t, err)
	require.Equal(t, bitcointest.EncodeBlock(h.base.MsgBlock), bitcointest.EncodeBlock(block))
}

func TestReorgKeepsViewsOfBothBranches(t *testing.T) {
	h := newHarness(t, 2)
	h.startObserver()
	orphaned, replacement := h.minePaymentBlocks(h.base, 8), h.minePaymentBlocks(h.base, 9)
	h.advanceTip(orphaned)
	h.advanceTip(replacement)
	h.requireView(replacement)
	h.requireView(orphaned)
}

func TestObserverReconnectsAndNamesItself(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.waitForTip(h.base)
	peer := h.fakePeers[0]
	peer.CloseSockets()
	h.advanceTip(h.minePaymentBlocks(h.base, 3))
	require.Equal(t, wire.DefaultUserAgent+"pinchain:0.2.0(validator-3)/", peer.GetUserAgent())
}

func TestInvalidBlockAndDescendantsAreExcluded(t *testing.T) {
	spend := func(outpoint wire.OutPoint, value int64) *wire.MsgTx {
		return bitcointest.NewTransaction([]wire.OutPoint{outpoint}, bitcointest.NewOutput(value))
	}
	// Each case returns the transactions of the block, given a valid coinbase and a valid payment.
	cases := map[string]func(coinbase, payment *wire.MsgTx) []*wire.MsgTx{
		"missing output": func(coinbase, _ *wire.MsgTx) []*wire.MsgTx {
			return []*wire.MsgTx{coinbase, spend(wire.OutPoint{Hash: chainhash.Hash{1}}, 1)}
		},
		"double spend": func(coinbase, payment *wire.MsgTx) []*wire.MsgTx {
			return []*wire.MsgTx{coinbase, payment, spend(payment.TxIn[0].PreviousOutPoint, 1)}
		},
		"repeated txid": func(coinbase, payment *wire.MsgTx) []*wire.MsgTx {
			return []*wire.MsgTx{coinbase, payment, payment}
		},
		"created value": func(coinbase, payment *wire.MsgTx) []*wire.MsgTx {
			return []*wire.MsgTx{coinbase, spend(payment.TxIn[0].PreviousOutPoint, 51e8)}
		},
		"no coinbase": func(_, payment *wire.MsgTx) []*wire.MsgTx { return []*wire.MsgTx{payment} },
		"wrong BIP 34 height": func(coinbase, _ *wire.MsgTx) []*wire.MsgTx {
			coinbase.TxIn[0].SignatureScript[1]++
			return []*wire.MsgTx{coinbase}
		},
	}
	for name, listTransactions := range cases {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			payment := h.chain.NewPayment(h.base, bitcointest.NewOutput(1000))
			invalid := h.chain.MineCustomBlock(h.base, func(block *wire.MsgBlock) {
				block.Transactions = listTransactions(block.Transactions[0], payment)
			})
			h.fakePeers[0].SetTip(h.chain.MineEmptyBlocks(invalid, 10))
			h.startObserver()
			h.waitUntil("the block is marked invalid", func() bool {
				h.mutex.Lock()
				defer h.mutex.Unlock()
				return slices.Contains(h.scheduler.invalidBlocks, h.Headers().Get(invalid.Ref.Hash))
			})

			valid := h.minePaymentBlocks(h.base, 2)
			h.fakePeers[1].SetTip(valid)
			h.waitForTip(valid)
			_, err := h.GetView(invalid.Ref.Hash)
			require.ErrorIs(t, err, errkind.ErrUnavailable)
		})
	}
}

func TestMutatedBodyDoesNotBlacklistHeader(t *testing.T) {
	h := newHarness(t, 1)
	block, mutated := mineMutableBlock(h.chain, h.base)
	peer := h.fakePeers[0]
	peer.SetBodyReply(block, mutated)
	peer.SetTip(block)
	h.startObserver()
	h.waitUntil("the body is requested again", func() bool { return peer.CountRequests(block) >= 2 })
	require.False(t, h.holdsBody(block))

	peer.SetBodyReply(block, block.MsgBlock)
	h.waitForTip(block)
	h.requireView(block)
}

func TestHeavierBranchWithoutBodiesIsNotFollowed(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.waitForTip(h.base)
	peer, withheld := h.fakePeers[0], h.chain.MineEmptyBlocks(h.base, 100)
	blocks := withheld.ListBlocksAbove(h.base.Ref.Height)
	for _, block := range blocks {
		peer.SetBodyReply(block, nil)
	}
	peer.AnnounceHeaders(withheld, h.base.Ref.Height)
	h.waitUntil("a withheld body is requested", func() bool { return peer.CountRequests(blocks[0]) > 0 })
	h.advanceTip(h.minePaymentBlocks(h.base, 40))

	peer.SetTipSilently(withheld)
	for _, block := range blocks {
		peer.SetBodyReply(block, block.MsgBlock)
	}
	h.waitForTip(withheld)
}

func TestFutureTimestampRuleAppliesOnlyToPeers(t *testing.T) {
	h := newHarness(t, 1)
	present := h.chain.MineBlock(h.base)
	future := h.chain.MineCustomBlock(present, func(block *wire.MsgBlock) {
		block.Header.Timestamp = time.Now().Add(4 * time.Hour).Truncate(time.Second)
	})
	h.fakePeers[0].SetTip(future)
	h.startObserver()
	h.waitForTip(present)
	require.Nil(t, h.Headers().Get(future.Ref.Hash))

	require.NoError(t, h.AddCertifiedHeaders([]wire.BlockHeader{future.Header}))
	h.requireView(future)
	require.Equal(t, present.Ref.Hash, h.Tip().Load().Hash())
}

func TestInvalidHeaderFromPeerIsNotStored(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.waitForTip(h.base)
	invalid := h.chain.MineCustomBlock(h.base, func(block *wire.MsgBlock) { block.Header.Timestamp = time.Unix(1, 0) })
	h.fakePeers[0].AnnounceHeaders(invalid, h.base.Ref.Height)
	h.advanceTip(h.chain.MineBlock(h.base))
	require.Nil(t, h.Headers().Get(invalid.Ref.Hash))
	require.ErrorIs(t, h.AddCertifiedHeaders([]wire.BlockHeader{invalid.Header}), errkind.ErrInvalid)
}

func TestBroadcastKeepsWitnessAndReportsRejection(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.waitForTip(h.base)
	transaction := h.chain.NewPayment(h.base, bitcointest.NewOutput(1))
	transaction.TxIn[0].Witness = wire.TxWitness{{1, 2, 3}}
	require.NoError(t, h.BroadcastTransaction(transaction))
	expected := Rejection{
		Txid:   transaction.TxHash(),
		Peer:   h.nextConfig.Peers[0],
		Reason: "REJECT_NONSTANDARD: " + transaction.WitnessHash().String(),
	}
	require.Equal(t, expected, <-h.Rejections())
}

func TestBroadcastWithoutPeersIsUnavailable(t *testing.T) {
	h := newHarness(t, 0)
	h.startObserver()
	require.ErrorIs(t, h.BroadcastTransaction(wire.NewMsgTx(2)), errkind.ErrUnavailable)
}

func TestOpenRejectsInvalidConfig(t *testing.T) {
	_, err := Open(Config{Name: "validator(1)"})
	require.ErrorContains(t, err, `observer name "validator(1)"`)
	_, err = Open(Config{Name: "validator-1", Peers: []string{"127.0.0.1"}})
	require.ErrorContains(t, err, "missing port")
}

func TestRunRejectsGenesisPinWithWrongHeight(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.GenesisPin.Height++
	h.nextConfig.Directory = t.TempDir()
	observer, err := Open(h.nextConfig)
	require.NoError(t, err)
	require.ErrorContains(t, observer.Run(t.Context()), "contradicts its header")
	require.NoError(t, observer.Close())
}

func TestPeerChainsHaveOnlyValidBlocksAnnouncedSinceOpen(t *testing.T) {
	h := newHarness(t, 1)
	var isReachable atomic.Bool
	isReachable.Store(true)
	h.nextConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !isReachable.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	h.startObserver()
	h.waitForTip(h.base)
	require.True(t, h.GetStatus().PeerChains[0].IsComplete)
	peer, invalid := h.fakePeers[0], h.chain.MineCustomBlock(h.base, func(block *wire.MsgBlock) { block.Transactions[0].TxOut[0].Value++ })
	last := h.chain.MineEmptyBlocks(invalid, 100)
	peer.SetBodyReply(invalid, nil)
	peer.SetTip(last)
	h.waitUntil("the chain is announced", func() bool { return h.GetStatus().PeerChains[0].Tip.Height() == last.Ref.Height })
	peer.SetBodyReply(invalid, invalid.MsgBlock)
	h.failRequest(request{0, invalid.Ref.Hash})
	h.waitUntil("the invalid chain is excluded", func() bool { return h.GetStatus().PeerChains[0].Tip.Height() == h.base.Ref.Height })

	isReachable.Store(false)
	peer.CloseSockets()
	h.waitUntil("the peer is disconnected", func() bool { return !h.GetStatus().PeerChains[0].IsComplete })
	require.Equal(t, h.base.Ref.Hash, h.GetStatus().PeerChains[0].Tip.Hash())

	h.stopObserver()
	h.startObserver()
	require.Equal(t, last.Ref.Height, h.GetStatus().HeaderHeight)
	require.Equal(t, []PeerChain{{Tip: h.Headers().Genesis()}}, h.GetStatus().PeerChains)
}
