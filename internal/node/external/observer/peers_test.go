package observer

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const fastLinkBitsPerSecond = 1e9

// requireState checks the tip and the kinds of the peers' problems, after several header polls.
func (h *harness) requireState(expectedTip *bitcointest.Block, expectedKinds ...pinapi.PeerProblemKind) {
	h.t.Helper()
	time.Sleep(20 * time.Second)
	require.Equal(h.t, expectedTip.Ref.String(), h.Tip().Load().Ref().String())
	var kinds []pinapi.PeerProblemKind
	for _, problem := range h.GetStatus().PeerProblems {
		kinds = append(kinds, problem.Kind)
	}
	require.Equal(h.t, expectedKinds, kinds)
}

func TestSlowLinkTransfersFewBodiesTwice(t *testing.T) {
	const blockCount, blockBytes = 60, 500_000
	for _, test := range []struct{ peerCount, bitsPerSecond int }{{1, 500_000}, {3, 4_000_000}, {3, 250_000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnLink(t, test.peerCount, test.bitsPerSecond, func(h *harness, link *peerstest.Link) {
				h.startObserver()
				h.requireState(h.base)
				tip, script := h.base, append([]byte{txscript.OP_RETURN}, make([]byte, blockBytes)...)
				for range blockCount {
					tip = h.chain.MineCustomBlock(tip, func(block *wire.MsgBlock) { block.Transactions[0].AddTxOut(wire.NewTxOut(0, script)) })
				}
				for _, peer := range h.fakePeers {
					peer.SetTip(tip)
				}
				const maxBytes = blockCount * blockBytes * 5 / 4
				time.Sleep(time.Duration(8*maxBytes/test.bitsPerSecond) * time.Second)
				h.t.Logf("transferred %d bodies for %d blocks", link.CountBytes()/blockBytes, h.Tip().Load().Height()-h.base.Ref.Height)
				h.requireState(tip)
				require.Less(h.t, link.CountBytes(), maxBytes)
				require.Equal(h.t, 1, h.fakePeers[0].CountConnections())
			})
		})
	}
}

func TestPrunedPeerIsNamedAndAskedOnlyForRecentBodies(t *testing.T) {
	runOnLink(t, 2, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
		pruned, full := h.fakePeers[0], h.fakePeers[1]
		tip := h.chain.MineEmptyBlocks(h.base, wire.NodeNetworkLimitedBlockThreshold)
		pruned.SetTip(tip)
		pruned.SetBehavior(peerstest.Behavior{IsPruned: true})
		full.SetBehavior(peerstest.Behavior{IsSyncing: true})
		h.startObserver()
		h.requireState(h.chain.Genesis, pinapi.PeerPruned, pinapi.PeerSyncing)

		full.SetBehavior(peerstest.Behavior{})
		h.requireState(tip)
		require.Equal(h.t, 1, pruned.CountConnections())
	})
}

func TestTipLeavesBranchThatAllPeersHaveInvalidated(t *testing.T) {
	for _, depth := range []int{1, 5, 70} {
		t.Run(fmt.Sprintf("depth=%d", depth), func(t *testing.T) {
			runOnLink(t, 2, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
				h.startObserver()
				invalidated := h.chain.MineEmptyBlocks(h.base, depth)
				h.requireState(h.base)
				h.advanceTip(invalidated)
				h.requireState(invalidated)
				h.fakePeers[0].SetTipSilently(h.base)
				h.requireState(invalidated, pinapi.PeerRolledBack)
				h.fakePeers[1].SetTipSilently(h.base)
				h.fakePeers[1].CloseSockets()
				h.requireState(h.base, pinapi.PeerRolledBack, pinapi.PeerRolledBack)

				h.fakePeers[1].SetTipSilently(invalidated) // reconsiderblock
				h.requireState(invalidated, pinapi.PeerRolledBack)

				replacement := h.chain.MineEmptyBlocks(h.base, depth+1)
				h.advanceTip(replacement.Parent)
				h.advanceTip(replacement)
				h.requireState(replacement)
			})
		})
	}
}

func TestTipLeavesInvalidatedBranchWhenItsLastPeerDisconnects(t *testing.T) {
	runOnLink(t, 2, fastLinkBitsPerSecond, func(h *harness, link *peerstest.Link) {
		var offlineAddresses sync.Map
		h.nextConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if _, isOffline := offlineAddresses.Load(address); isOffline {
				return nil, errkind.ErrUnavailable
			}
			return link.Dial(ctx, network, address)
		}
		disconnectPeer := func(peer *peerstest.Peer) {
			offlineAddresses.Store(peer.Address(), true)
			peer.CloseSockets()
		}
		first, second, invalidated := h.fakePeers[0], h.fakePeers[1], h.chain.MineEmptyBlocks(h.base, 5)
		first.SetTip(invalidated.Parent)
		second.SetTip(invalidated)
		h.startObserver()
		h.requireState(invalidated)
		disconnectPeer(second)
		h.requireState(invalidated, pinapi.PeerUnreachable)

		offlineAddresses.Clear()
		h.requireState(invalidated)
		first.SetTipSilently(h.base)
		h.requireState(invalidated, pinapi.PeerRolledBack)
		disconnectPeer(second)
		h.requireState(h.base, pinapi.PeerRolledBack, pinapi.PeerUnreachable)

		offlineAddresses.Clear()
		h.requireState(invalidated, pinapi.PeerRolledBack)
		disconnectPeer(first)
		h.requireState(invalidated, pinapi.PeerUnreachable)
		disconnectPeer(second)
		offlineAddresses.Delete(first.Address())
		h.requireState(h.base, pinapi.PeerRolledBack, pinapi.PeerUnreachable)
	})
}

func TestLaggingPeerAndOrdinaryReorgAreNoRollback(t *testing.T) {
	runOnLink(t, 2, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
		h.startObserver()
		first, second := h.chain.MineEmptyBlocks(h.base, 5), h.chain.MineEmptyBlocks(h.base, 6)
		h.fakePeers[0].SetTip(first)
		h.requireState(first)
		h.fakePeers[0].SetBodyReply(second, nil)
		h.fakePeers[0].SetTip(second)
		h.requireState(first, pinapi.PeerMissingBlock)
	})
}

func TestBlocksOnlyPeerGetsNoTransaction(t *testing.T) {
	runOnLink(t, 1, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
		h.fakePeers[0].SetBehavior(peerstest.Behavior{IsBlocksOnly: true})
		h.startObserver()
		h.waitForTip(h.base)
		require.ErrorIs(h.t, h.BroadcastTransaction(h.chain.NewPayment(h.base, bitcointest.NewOutput(1))), errkind.ErrUnavailable)
		h.requireState(h.base, pinapi.PeerNoRelay)
		require.Equal(h.t, 1, h.fakePeers[0].CountConnections())
	})
}
