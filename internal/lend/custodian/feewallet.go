package custodian

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
)

// walletSearch finds the coins that the fee wallet got before the scan knew its key. It runs after each start. A node only
// names the first block: the custodian reads all blocks from there on, so it sees whether a coin is spent.
type walletSearch struct {
	search
	// rescanned is nil, or the wallet of the blocks from the first named one up to the one before nextHeight.
	rescanned  *wallet.Wallet
	nextHeight bitcoin.Height
}

// searchFeeWallet reads blocks for searchTimePerRound. It asks the nodes only between two rescans.
func (c *custodian) searchFeeWallet(ctx context.Context, s session) error {
	w := &c.walletSearch
	if w.rescanned == nil && w.isDue(s) {
		heights, err := s.listUnknownHeights(ctx, c.getWalletScript(), func(outpoint wire.OutPoint) bool { return c.state.FeeWallet.Coins[outpoint] != nil })
		if err != nil {
			return err
		}
		if w.recordAttempt(s); s.isBlockPinned(ctx, w.Height) {
			w.CompletedURLs = append(w.CompletedURLs, s.url)
		}
		if len(heights) > 0 {
			w.rescanned, w.nextHeight = wallet.New(c.Network.ExternalParams, c.getWalletScript()), max(slices.Min(heights), 1)
		}
	}
	for startTime := time.Now(); w.rescanned != nil && time.Since(startTime) < c.searchTime; {
		if w.nextHeight > s.tip.Height() {
			maps.Copy(c.state.FeeWallet.Coins, w.rescanned.Coins)
			w.rescanned = nil
			break
		}
		_, blocks, err := c.Chain.FetchBatch(ctx, s.tip.Ancestor(w.nextHeight-1), s.tip)
		for _, block := range blocks {
			w.rescanned.ConnectBlock(w.nextHeight, block)
			w.nextHeight++
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *walletSearch) disconnectBlocks(forkHeight bitcoin.Height) {
	if w.rescanned != nil {
		w.rescanned.DisconnectBlocks(forkHeight)
		w.nextHeight = min(w.nextHeight, forkHeight+1)
	}
}
