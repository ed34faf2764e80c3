package observer

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
)

func TestFutureTimestampRuleUsesTheCorrectedTime(t *testing.T) {
	const skew = 3 * time.Hour
	for name, test := range map[string]struct {
		networkOffset *time.Duration
		peerOffsets   [2]time.Duration
		isAccepted    bool
	}{
		"validators are ahead":             {networkOffset: new(skew), isAccepted: true},
		"validators overrule the peers":    {networkOffset: new(time.Duration), peerOffsets: [2]time.Duration{skew, skew}},
		"no validators, all peers ahead":   {peerOffsets: [2]time.Duration{skew, skew}, isAccepted: true},
		"no validators, one peer is ahead": {peerOffsets: [2]time.Duration{skew, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			if test.networkOffset != nil {
				h.nextConfig.GetNetworkTime = func() (time.Time, bool) { return time.Now().Add(*test.networkOffset), true }
			}
			for index, peer := range h.fakePeers {
				peer.SetBehavior(peerstest.Behavior{ClockOffset: test.peerOffsets[index]})
			}
			h.startObserver()
			h.waitUntil("both peers are connected", func() bool { return h.GetStatus().PeerCount == 2 })
			parent := h.chain.MineBlock(h.base)
			current := h.chain.MineCustomBlock(parent, func(block *wire.MsgBlock) { block.Header.Timestamp = time.Now().Add(skew).Truncate(time.Second) })
			h.fakePeers[0].SetTip(current)
			h.waitUntil("the tip reaches the parent", func() bool { return h.Tip().Load().Height() >= parent.Ref.Height })
			require.Equal(t, test.isAccepted, h.Headers().Get(current.Ref.Hash) != nil)
		})
	}
}

func TestCorrectionEndsOnceThePeersClockIsRight(t *testing.T) {
	runOnLink(t, 1, 100_000_000, func(h *harness, _ *peerstest.Link) {
		h.fakePeers[0].SetBehavior(peerstest.Behavior{ClockOffset: 2 * time.Hour})
		h.startObserver()
		h.waitUntil("the peer's clock applies", func() bool { return h.GetStatus().ClockCorrection > time.Hour })
		h.fakePeers[0].SetBehavior(peerstest.Behavior{})
		time.Sleep(20 * time.Second)
		require.Zero(h.t, h.GetStatus().ClockCorrection)
	})
}
