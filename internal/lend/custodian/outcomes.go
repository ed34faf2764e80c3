package custodian

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// recordOutcomes records in the contract that a spent payout is PAID or STOLEN, and again after a reorg has moved the spend.
// Without that, the payout reads UNPROVEN once the pin has forgotten the spend. It returns the last failure.
func (c *custodian) recordOutcomes(ctx context.Context, s session) (lastErr error) {
	if s.isPinOnAnotherBranch() {
		return nil
	}
	c.closeStolenSuccessors()
	var due []*payout
	for _, p := range c.state.Payouts {
		height, isSpent := c.state.PaymentHeights[p.OutputID]
		if isSpent && p.hasTxid() && uint32(height) <= s.pin.Height && !c.state.RecordedOutcomes[p.OutputID] && s.unrecordedPayouts[p.OutputID] != s.pin.BlockHash {
			due = append(due, p)
		}
	}
	startTime := time.Now()
	for page := range slices.Chunk(due, lend.PayoutPageLength) {
		var ids []bitcoin.OutputID
		for _, p := range page {
			ids = append(ids, p.OutputID)
		}
		outcomes, err := s.lend.RecordOutcomes(ctx, ids...)
		if err != nil {
			return err
		}
		for _, p := range page {
			if outcome, isShown := outcomes[p.OutputID]; !isShown && time.Since(startTime) > roundTimeSlice {
				continue
			} else if err := c.completeOutcome(ctx, s, p, outcome); err != nil {
				lastErr = fmt.Errorf("payout of output ID %x: %w", p.OutputID, err)
			}
		}
		if time.Since(startTime) > roundTimeSlice {
			break
		}
	}
	return lastErr
}

// closeStolenSuccessors treats a theft as the spend of each payout that descends from the stolen deposit by migrations.
// Their outputs can never exist, so the scan sees no spend of them.
func (c *custodian) closeStolenSuccessors() {
	theftHeights := make(map[bitcoin.OutputID]bitcoin.Height)
	for _, p := range c.state.Payouts {
		height, isStolen := theftHeights[p.OutputID]
		if isStolen {
			c.state.PaymentHeights[p.OutputID] = height
		} else if checked := c.state.Spends[p.OutputID]; checked != nil && checked.Theft != "" {
			height, isStolen = checked.Height, true
		}
		if isStolen && p.hasTxid() {
			theftHeights[bitcoin.NewOutputID(wire.OutPoint{Hash: p.Txid})] = height
		}
	}
}

// completeOutcome takes what the contract has just recorded for p, which is zero if the pin shows no outcome.
// It then proves the payment with its Merkle branch.
func (c *custodian) completeOutcome(ctx context.Context, s session, p *payout, outcome lend.Outcome) error {
	height := c.state.PaymentHeights[p.OutputID]
	spendBlock := s.tip.Ancestor(height)
	s.unrecordedPayouts[p.OutputID] = s.pin.BlockHash
	switch bitcoin.FromDisplayOrder(outcome.BlockHash) {
	case spendBlock.Hash():
		c.Logger.Info("recorded the outcome of a payout", "output_id", common.Hash(p.OutputID), "status", outcome.Status)
	case chainhash.Hash{}:
		block, err := c.Chain.FetchBlock(ctx, spendBlock)
		if err != nil {
			return err
		}
		// No proof shows a theft, so its payout stays UNPROVEN.
		if index := slices.IndexFunc(block.Transactions(), func(transaction *btcutil.Tx) bool { return *transaction.Hash() == p.Txid }); index >= 0 {
			receipt, err := s.lend.ProvePayout(ctx, p.OutputID, height, block, uint32(index))
			if err != nil {
				return err
			}
			c.Logger.Info("proved a payment that has left the spent window", "output_id", common.Hash(p.OutputID), "transaction", receipt.TxHash)
		} else if height+bitcoin.Height(c.Network.External.SpentWindow) > c.state.Cursor.Height {
			return nil // The node has overstated the pin.
		}
	default:
		return nil // The pin has moved to another branch.
	}
	c.state.RecordedOutcomes[p.OutputID] = true
	delete(s.unrecordedPayouts, p.OutputID)
	return nil
}
