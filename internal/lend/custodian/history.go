package custodian

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

// The nodes list only unspent outputs, so a search misses a deposit that was stolen before the custodian knew its account.
// The history scan finds it. It reads the scanned blocks again from the genesis pin on, once for all new accounts.

// historyIdleFactor is the multiple of the time of one step for which the history scan then pauses.
const historyIdleFactor = 10

// historyScan is the stored progress of that scan.
type historyScan struct {
	// HasAllAccounts is false if an account was added after the last pass began, and in a state of release 0.2.0.
	HasAllAccounts bool
	// NextHeight is the next block of the current pass, or 0 between two passes.
	NextHeight bitcoin.Height
}

// historyStep is the result of the last step.
type historyStep struct {
	resumeTime time.Time
	err        error
}

// scheduleHistoryScan must follow each addition of a deposit address to the registry.
func (c *custodian) scheduleHistoryScan() {
	if c.state.Cursor.Height > c.Network.External.Pin().Height {
		c.state.History.HasAllAccounts = false
	}
}

// scanHistory runs one step, unless the scan pauses. It returns the failure of the last step.
func (c *custodian) scanHistory(ctx context.Context, s session) error {
	if startTime := time.Now(); !startTime.Before(c.lastHistoryStep.resumeTime) {
		err := c.advanceHistoryScan(ctx, s)
		c.lastHistoryStep = historyStep{time.Now().Add(c.historyIdleFactor * time.Since(startTime)), err}
	}
	return c.lastHistoryStep.err
}

// advanceHistoryScan reads blocks for searchTimePerRound. A pass ends only at the scanned tip, because the scan of a
// later block did not know the outputs that the pass finds.
func (c *custodian) advanceHistoryScan(ctx context.Context, s session) error {
	scan := &c.state.History
	if scan.NextHeight == 0 && !scan.HasAllAccounts {
		*scan = historyScan{HasAllAccounts: true, NextHeight: c.Network.External.Pin().Height + 1}
	}
	for startTime := time.Now(); scan.NextHeight != 0 && time.Since(startTime) < c.searchTime; {
		if c.skipPrunedBlocks(s); scan.NextHeight > s.tip.Height() {
			scan.NextHeight = 0
			break
		}
		_, blocks, err := c.Chain.FetchBatch(ctx, s.tip.Ancestor(scan.NextHeight-1), s.tip)
		for _, block := range blocks {
			c.recordMissedDeposits(scan.NextHeight, block)
			scan.NextHeight++
		}
		if err != nil {
			return fmt.Errorf("external block %d: %w", scan.NextHeight, err)
		}
	}
	return nil
}

// skipPrunedBlocks moves the pass to the first block that a peer serves. A peer that is not connected may serve any.
func (c *custodian) skipPrunedBlocks(s session) {
	scan := &c.state.History
	firstHeight, servedHeight := scan.NextHeight, s.tip.Height()+1
	for peer := range peers.ID(c.Chain.CountPeers()) {
		status := c.Chain.GetStatus(peer)
		prunedCount := sort.Search(int(servedHeight-firstHeight), func(offset int) bool { return status.ServesBlock(firstHeight+bitcoin.Height(offset), s.tip) })
		servedHeight = firstHeight + bitcoin.Height(prunedCount)
	}
	if scan.NextHeight = servedHeight; servedHeight > firstHeight {
		c.logWarning("pruned history", "every external peer is pruned, so an earlier theft from a new account is not reported", "first_scanned_height", servedHeight)
	}
}

func (c *custodian) recordMissedDeposits(height bitcoin.Height, block *btcutil.Block) {
	for _, transaction := range block.Transactions() {
		c.recordDeposits(height, transaction, func(outpoint wire.OutPoint, _ owner) bool { return !c.wasClaimQueued(outpoint) })
		c.recordDepositSpends(height, transaction.MsgTx())
	}
}
