package chainreader_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
)

func (c *linkChecker) mineLargeBlocks(count, byteCount int) *bitcointest.Block {
	tip := c.tip
	for range count {
		tip = c.chain.MineCustomBlock(tip, func(block *wire.MsgBlock) { block.Transactions[0].AddTxOut(wire.NewTxOut(0, make([]byte, byteCount))) })
	}
	return tip
}

// startBesideSlowPeer returns a reader whose first peer has a link of bitsPerSecond, and whose second one has a fast link.
func startBesideSlowPeer(t *testing.T, chain *bitcointest.Chain, slowTip, fastTip *bitcointest.Block, bitsPerSecond int) *chainreader.Reader {
	slowLink, fastLink := peerstest.NewLink(bitsPerSecond), peerstest.NewLink(fastLinkBitsPerSecond)
	slowAddress, fastAddress := slowLink.StartPeer(t, chain, slowTip).Address(), fastLink.StartPeer(t, chain, fastTip).Address()
	const fastAlias = "fast.invalid:8333"
	reader, err := chainreader.Start(chainreader.Config{
		Params: chain.Params, Peers: []string{slowAddress, fastAlias}, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == fastAlias {
				return fastLink.Dial(ctx, network, fastAddress)
			}
			return slowLink.Dial(ctx, network, address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		reader.Stop()
		time.Sleep(time.Minute) // The slow link finishes its packet.
	})
	return reader
}

func TestSlowPeerDoesNotHoldUpAScan(t *testing.T) {
	for _, bitsPerSecond := range []int{4_000, 100_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			c := newLinkChecker(t)
			tip := c.mineLargeBlocks(64, 100_000)
			reader := startBesideSlowPeer(t, c.chain, tip, tip, bitsPerSecond)
			requireHeaders(t, reader, tip)
			startTime := time.Now()
			c.requireScan(reader, tip, 64, nil)
			require.Less(t, time.Since(startTime), 2*time.Second, "simulated time beside %d bit/s", bitsPerSecond)

			reader = startBesideSlowPeer(t, c.chain, tip, tip, bitsPerSecond)
			node, err := reader.WaitForHeaders(t.Context())
			require.NoError(t, err)
			startTime = time.Now()
			_, err = reader.FetchBlock(t.Context(), node)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 3*time.Second, "simulated time for one block beside %d bit/s", bitsPerSecond)
		})
	}
}

func TestSlowPeerHoldsUpTheHeadersOnlyIfItReportsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLinkChecker(t)
		tip := c.chain.MineEmptyBlocks(c.tip, 3*wire.MaxBlockHeadersPerMsg)
		reader := startBesideSlowPeer(t, c.chain, tip, tip, 20_000)
		startTime := time.Now()
		requireHeaders(t, reader, tip)
		require.Less(t, time.Since(startTime), 15*time.Second, "simulated time")
		requireHeaders(t, startBesideSlowPeer(t, c.chain, tip, c.tip, 20_000), tip)
	})
}

func TestPeersOnOneSlowLinkRepeatAtMostOneBodyEachInABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, blockCount, byteCount = 2, 32, 200_000
		c, link := newLinkChecker(t), peerstest.NewLink(100_000)
		tip := c.mineLargeBlocks(blockCount, byteCount)
		reader, started := startOnLink(t, link, c.chain, tip, make([]peerstest.Behavior, 3)...)
		requireHeaders(t, reader, tip)
		c.requireScan(reader, tip, blockCount, nil)
		require.LessOrEqual(t, link.CountBytes()/byteCount, blockCount+batchCount*len(started))
		reader.Stop()
		time.Sleep(time.Minute) // The link finishes its packets.
	})
}
