package chainreader_test

import (
	"flag"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const fastLinkBitsPerSecond = 1e9

var (
	headerCount         = flag.Int("link.headers", 40_000, "number of headers in TestSlowLinkTransfersEachHeaderOnce")
	headerBitsPerSecond = flag.Int("link.bits", 100_000, "bits per second in TestSlowLinkTransfersEachHeaderOnce")
)

// startOnLink returns a reader with one peer at tip for each of behaviors.
func startOnLink(t *testing.T, link *peerstest.Link, chain *bitcointest.Chain, tip *bitcointest.Block, behaviors ...peerstest.Behavior) (*chainreader.Reader, []*peerstest.Peer) {
	config := chainreader.Config{Params: chain.Params, Dial: link.Dial, Logger: slog.New(slog.DiscardHandler)}
	var started []*peerstest.Peer
	for _, behavior := range behaviors {
		peer := link.StartPeer(t, chain, tip)
		peer.SetBehavior(behavior)
		started, config.Peers = append(started, peer), append(config.Peers, peer.Address())
	}
	f, err := chainreader.Start(config)
	require.NoError(t, err)
	t.Cleanup(f.Stop)
	return f, started
}

func requireHeaders(t *testing.T, f *chainreader.Reader, expected *bitcointest.Block) {
	t.Helper()
	tip, err := f.WaitForHeaders(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.Ref.Hash, tip.Hash())
}

func TestSlowLinkTransfersEachHeaderOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, link, startTime := bitcointest.NewChain(10), peerstest.NewLink(*headerBitsPerSecond), time.Now()
		tip := chain.MineEmptyBlocks(chain.Genesis, *headerCount)
		f, _ := startOnLink(t, link, chain, tip, peerstest.Behavior{})
		requireHeaders(t, f, tip)
		sentCount := link.CountBytes() / (wire.MaxBlockHeaderPayload + 1)
		t.Logf("transferred %d headers in %s", sentCount, time.Since(startTime))
		require.Less(t, sentCount, *headerCount+wire.MaxBlockHeadersPerMsg)
	})
}

func TestScanOnASlowLinkRequestsEachBodyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLinkChecker(t)
		tip := c.tip
		for range 16 {
			tip = c.chain.MineCustomBlock(tip, func(block *wire.MsgBlock) { block.Transactions[0].AddTxOut(wire.NewTxOut(0, make([]byte, 500_000))) })
		}
		f, started := startOnLink(t, peerstest.NewLink(100_000), c.chain, tip, peerstest.Behavior{})
		requireHeaders(t, f, tip)
		c.requireScan(f, tip, 16, nil)
		require.Equal(t, 1, started[0].CountRequests(tip))
	})
}

func TestSyncingPeerSuppliesNoTip(t *testing.T) {
	for _, network := range []bitcoin.Network{bitcoin.Mainnet, bitcoin.Signet, bitcoin.Testnet4, bitcoin.Regtest} {
		synctest.Test(t, func(t *testing.T) {
			c := newLinkChecker(t)
			params, err := network.Params()
			require.NoError(t, err)
			tip := c.tip
			if network.IsPublic() {
				c.chain.Params, tip = params, c.chain.Genesis
			}
			f, _ := startOnLink(t, peerstest.NewLink(fastLinkBitsPerSecond), c.chain, tip, peerstest.Behavior{IsSyncing: true})
			_, err = f.WaitForHeaders(t.Context())
			require.ErrorIs(t, err, errkind.ErrUnavailable, network)
			_, err = f.Scan(t.Context(), new(chainreader.NewCursor(bitcoin.BlockRef{Hash: *params.GenesisHash})), c)
			require.ErrorIs(t, err, errkind.ErrUnavailable, network)
		})
	}
}

func TestPartlySyncedRegtestPeerSuppliesNoTip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const initialSyncFeeFilter = 9_170_997
		c := newLinkChecker(t)
		f, _ := startOnLink(t, peerstest.NewLink(fastLinkBitsPerSecond), c.chain, c.tip, peerstest.Behavior{FeeFilter: initialSyncFeeFilter})
		_, err := f.WaitForHeaders(t.Context())
		require.ErrorContains(t, err, "still syncing")

		f, _ = startOnLink(t, peerstest.NewLink(fastLinkBitsPerSecond), c.chain, c.tip, peerstest.Behavior{FeeFilter: 100_000})
		requireHeaders(t, f, c.tip)
	})
}

func TestOldBodyIsNotRequestedFromAPrunedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLinkChecker(t)
		tip := c.chain.MineEmptyBlocks(c.tip, 400)
		f, started := startOnLink(t, peerstest.NewLink(fastLinkBitsPerSecond), c.chain, tip, peerstest.Behavior{IsPruned: true})
		requireHeaders(t, f, tip)
		_, err := f.Scan(t.Context(), &c.cursor, c)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.ErrorContains(t, err, "is pruned")
		require.Zero(t, started[0].CountRequests(tip.Ancestor(6)))

		started[0].SetBehavior(peerstest.Behavior{})
		require.Eventually(t, func() bool {
			scanned, err := f.Scan(t.Context(), &c.cursor, c)
			return err == nil && scanned.Hash() == tip.Ref.Hash
		}, time.Minute, time.Second, "the scan continues once the peer is a full node")
	})
}

func TestScanStopsWhileThePeersHaveInvalidatedItsTip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLinkChecker(t)
		fork := c.tip
		invalidated, replacement := c.chain.MineEmptyBlocks(fork, 7), c.chain.MineEmptyBlocks(fork, 8)
		f, started := startOnLink(t, peerstest.NewLink(fastLinkBitsPerSecond), c.chain, invalidated, peerstest.Behavior{})
		requireHeaders(t, f, invalidated)
		c.requireScan(f, invalidated, 7, nil)

		started[0].SetTipSilently(fork)
		time.Sleep(10 * time.Second)
		requireHeaders(t, f, fork)
		tip, err := f.Scan(t.Context(), &c.cursor, c)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.Nil(t, tip)

		started[0].SetTip(replacement)
		time.Sleep(10 * time.Second)
		c.requireScan(f, replacement, 8, nil)
	})
}
