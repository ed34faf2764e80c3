package observer

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
)

func TestPeerThatWithholdsAnAnnouncedBodyIsNamedUntilItDelivers(t *testing.T) {
	for _, sendsNotFound := range []bool{false, true} {
		t.Run(fmt.Sprintf("sendsNotFound=%t", sendsNotFound), func(t *testing.T) {
			runOnLink(t, 1, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
				peer, withheld := h.fakePeers[0], h.base.Ancestor(1)
				var reply wire.Message
				if sendsNotFound {
					reply = &wire.MsgNotFound{InvList: []*wire.InvVect{{Type: wire.InvTypeBlock, Hash: withheld.Ref.Hash}}}
				}
				peer.SetBodyReply(withheld, reply)
				h.startObserver()
				h.requireState(h.chain.Genesis, pinapi.PeerMissingBlock)
				require.Contains(h.t, h.GetStatus().PeerProblems[0].Detail, withheld.Ref.String())

				peer.SetBodyReply(withheld, withheld.MsgBlock)
				h.requireState(h.base)
			})
		})
	}
}

// A peer states its services only in the handshake.
func TestPrunedPeerThatBecomesAFullNodeIsUsed(t *testing.T) {
	runOnLink(t, 1, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
		peer, tip := h.fakePeers[0], h.chain.MineEmptyBlocks(h.base, wire.NodeNetworkLimitedBlockThreshold)
		peer.SetTip(tip)
		peer.SetBehavior(peerstest.Behavior{IsPruned: true})
		h.startObserver()
		time.Sleep(time.Minute)
		h.requireState(h.chain.Genesis, pinapi.PeerPruned)

		peer.SetBehavior(peerstest.Behavior{})
		time.Sleep(time.Minute)
		h.requireState(tip)
	})
}

func TestPrunedPeerThatServesEveryNeededBodyKeepsOneConnection(t *testing.T) {
	runOnLink(t, 1, fastLinkBitsPerSecond, func(h *harness, _ *peerstest.Link) {
		h.fakePeers[0].SetBehavior(peerstest.Behavior{IsPruned: true})
		h.startObserver()
		time.Sleep(2 * time.Minute)
		h.requireState(h.base)
		require.Equal(h.t, 1, h.fakePeers[0].CountConnections())
	})
}
