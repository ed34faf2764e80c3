package custodian

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// refreshChecksPerRound and searchBlocksPerRound bound the time by which refreshes delay the next payments.
	refreshChecksPerRound = 1024
	searchBlocksPerRound  = 64
)

// refreshPayouts records in the contract the block to which a reorg has moved the output of a
// payout. Without that, a paid payout reads UNPROVEN once its spend has left the spent window. It
// returns the last failure.
func (c *custodian) refreshPayouts(ctx context.Context, s session) (lastErr error) {
	if err := c.readReorgs(ctx, s); err != nil {
		return err
	}
	checkCount, startTime := 0, time.Now()
	for id, checkedPin := range s.affectedPayouts {
		if checkedPin == s.pin.BlockHash {
			continue
		}
		if checkCount++; checkCount > refreshChecksPerRound || ctx.Err() != nil || time.Since(startTime) > taskTimeout {
			break
		}
		if err := c.refreshPayout(ctx, s, id); err != nil {
			lastErr = fmt.Errorf("payout of output ID %x: %w", id, err)
		}
	}
	return lastErr
}

// readReorgs marks each payout that is open, or was paid above the fork point of a new reorg. It
// starts at the first reorg, so it misses none that happened while the custodian was down.
func (c *custodian) readReorgs(ctx context.Context, s session) error {
	// Only payouts that the node has invented exceed this count. Reading the reorgs again restores the others.
	if len(s.affectedPayouts) > len(c.state.Payouts)+len(c.state.PaymentHeights)+2*maxListedPayouts {
		s.reorgCount = 0
		clear(s.affectedPayouts)
	}
	if s.reorgCount >= s.pin.ReorgCount {
		return nil
	}
	// A later reorg than the pin's can affect a payout that this round has not listed.
	reorgs, err := s.node.GetReorgs(ctx, s.reorgCount, min(s.pin.ReorgCount-s.reorgCount, pinapi.MaxPageLength))
	forkHeight := bitcoin.Height(math.MaxInt32)
	for _, reorg := range reorgs {
		forkHeight = min(forkHeight, bitcoin.Height(reorg.ForkPoint.Height))
		s.reorgCount++
	}
	for id := range c.watchedOutputs {
		if _, isPaid := c.state.PaymentHeights[id]; !isPaid {
			s.affectedPayouts[id] = common.Hash{}
		}
	}
	for id, height := range c.state.PaymentHeights {
		if height > forkHeight {
			s.affectedPayouts[id] = common.Hash{}
		}
	}
	return err
}

func (c *custodian) refreshPayout(ctx context.Context, s session, id bitcoin.OutputID) error {
	if err := c.rescanReturnedPayment(ctx, s, id); err != nil {
		return err
	}
	isPinned, err := s.lend.IsPayoutBlockPinned(ctx, id)
	if err != nil {
		return err
	}
	if isPinned {
		delete(s.affectedPayouts, id)
		return nil
	}
	receipt, err := s.lend.RefreshPayout(ctx, id)
	if lend.IsRevert(err, "OutputNotObservable") {
		if height, isPaid := c.state.PaymentHeights[id]; !isPaid || uint32(height) > s.pin.Height {
			s.affectedPayouts[id] = s.pin.BlockHash
			return nil
		}
		receipt, err = c.provePayout(ctx, s, id)
	}
	if receipt != nil {
		c.Logger.Info("refreshed a payout whose output a reorg moved", "output_id", common.Hash(id), "transaction", receipt.TxHash)
	}
	return err
}

// provePayout searches down from the payment for the block that created the output, and proves it
// to the contract. It returns no receipt and no error if the search continues in the next round.
func (c *custodian) provePayout(ctx context.Context, s session, id bitcoin.OutputID) (*types.Receipt, error) {
	if err := s.lend.CheckCurrentVersion(ctx); err != nil {
		return nil, err
	}
	createsOutput := func(transaction *btcutil.Tx) bool {
		txid := bitcoin.ToDisplayOrder(*transaction.Hash())
		return [28]byte(txid[:]) == [28]byte(id[:])
	}
	paymentHeight := c.state.PaymentHeights[id]
	for range min(searchBlocksPerRound, paymentHeight-c.searchedBlockCounts[id]) {
		height := paymentHeight - c.searchedBlockCounts[id]
		block, err := c.Chain.FetchBlock(ctx, s.tip.Ancestor(height))
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(block.Transactions(), createsOutput); index >= 0 {
			return s.lend.ProvePayout(ctx, id, height, block, uint32(index))
		}
		c.searchedBlockCounts[id]++
	}
	return nil, nil
}
