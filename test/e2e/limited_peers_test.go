package e2e

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
)

func TestGenesisDownloadsEachHeaderOnceOverASlowLink(t *testing.T) {
	// The download takes 13 s, in which the peer is polled twice.
	const headerCount, bitsPerSecond = 20_000, 1_000_000
	t.Parallel()
	chain, link := bitcointest.NewChain(0), peerstest.NewLink(bitsPerSecond)
	peer := link.StartLoopbackPeer(t, chain, chain.MineEmptyBlocks(chain.Genesis, headerCount))
	runProgram(t, "pinchain", initializeOperator(t, "alice", peer.Address()).listGenesisArguments("--external-peer", peer.Address())...)
	require.InDelta(t, headerCount, link.CountBytes()/(wire.MaxBlockHeaderPayload+1), wire.MaxBlockHeadersPerMsg-1)
}

func TestFirstSyncNamesAPrunedPeerAndStaysConnected(t *testing.T) {
	runInParallel(t)
	chain := bitcointest.NewChain(0)
	peer := peerstest.StartPeer(t, chain, chain.MineEmptyBlocks(chain.Genesis, 2*wire.NodeNetworkLimitedBlockThreshold))
	peer.SetBehavior(peerstest.Behavior{IsPruned: true})
	o := initializeOperator(t, "alice", peer.Address())
	runProgram(t, "pinchain", o.listGenesisArguments("--external-peer", peer.Address())...)
	o.startNode()
	waitForText(t, string(pinapi.PeerPruned)+": ", func() string {
		output, _ := newCommand("pinchain", "status", "--config", o.configPath).Output() // It fails while the node is not ready.
		return string(output)
	})
	require.Equal(t, 2, peer.CountConnections(), "those of the genesis command and of the node")
}

func TestFirstAnchorPassesTheFeeFilterOfThePeer(t *testing.T) {
	// The peer's minimum may be up to a tenth above the fee filter that it sends.
	const feeFilter, highestMinimum = 24_999, 27_500
	runInParallel(t)
	chain := startRegtestChain(t)
	chain.peer.SetBehavior(peerstest.Behavior{FeeFilter: feeFilter})
	devnet := startDevnet(t, t.TempDir(), "--external-peer", chain.peer.Address(), "--validators", "1")
	chain.validators = []*client.Client{devnet.dialValidator(0)}
	chain.fundAddresses(100_000, externalAddressPattern.FindString(devnet.startOutput))
	require.Equal(t, []int64{highestMinimum * anchorVirtualBytes / 1000}, chain.mineAnchors())
}
