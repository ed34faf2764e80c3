package custodian

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// maxRetainedSpendBytes is above the size of every payment. It bounds the state, because one transaction can spend thousands of watched outputs.
const maxRetainedSpendBytes = 512

// spend is a transaction of the scanned chain that spends a deposit.
type spend struct {
	Outpoint wire.OutPoint
	Height   bitcoin.Height
	// Transaction is nil if it exceeds maxRetainedSpendBytes. Its check then reads it from its block.
	Transaction *wire.MsgTx
	// Theft is empty until the spend is checked. A payment then leaves the state, and a theft stays until a reorg removes it.
	Theft string
}

// recordSpend queues the check of transaction, which spends outpoint.
func (s *state) recordSpend(outpoint wire.OutPoint, height bitcoin.Height, transaction *wire.MsgTx) {
	id := bitcoin.NewOutputID(outpoint)
	if s.Spends[id] != nil {
		return
	}
	s.Spends[id] = &spend{Outpoint: outpoint, Height: height}
	if transaction.SerializeSizeStripped() <= maxRetainedSpendBytes {
		s.Spends[id].Transaction = transaction.Copy()
	}
}

// fetchSpend returns the transaction of the scanned block at height that spends outpoint, or nil.
func (c *custodian) fetchSpend(ctx context.Context, s session, outpoint wire.OutPoint, height bitcoin.Height) (*wire.MsgTx, error) {
	block, err := c.Chain.FetchBlock(ctx, s.tip.Ancestor(height))
	if err != nil {
		return nil, err
	}
	for _, transaction := range block.MsgBlock().Transactions {
		if slices.ContainsFunc(transaction.TxIn, func(input *wire.TxIn) bool { return input.PreviousOutPoint == outpoint }) {
			return transaction, nil
		}
	}
	return nil, nil
}

// recordDepositSpends queues each spend of an output that the scan saw pay a known account.
func (c *custodian) recordDepositSpends(height bitcoin.Height, transaction *wire.MsgTx) {
	for _, input := range transaction.TxIn {
		if output, isDeposit := c.state.DepositOutputs[input.PreviousOutPoint]; isDeposit && output.SpentHeight == 0 {
			output.SpentHeight = height
			c.state.DepositOutputs[input.PreviousOutPoint] = output
			c.state.recordSpend(input.PreviousOutPoint, height, transaction)
		}
		// Only a custodian key spends a deposit, and only after its claim, so a reorg of the spend needs no new one.
		delete(c.depositByOutpoint, input.PreviousOutPoint)
	}
}

// findReportedSpend queues the spend of a deposit that is not spendable. The scans may not have reached it, or may not
// know the deposit. The node only names the block, so it cannot invent a spend.
func (c *custodian) findReportedSpend(ctx context.Context, s session, deposit contracts.DepositView) error {
	outpoint := lend.GetOutpoint(deposit)
	if deposit.Spendable || s.tip == nil || c.state.Spends[bitcoin.NewOutputID(outpoint)] != nil {
		return nil
	}
	output, err := s.lend.GetOutput(ctx, outpoint)
	if err != nil || bitcoin.Status(output.Status) != bitcoin.StatusRecentlySpent || output.SpentHeight > uint32(s.tip.Height()) {
		return err
	}
	height := bitcoin.Height(output.SpentHeight)
	transaction, err := c.fetchSpend(ctx, s, outpoint, height)
	if transaction != nil {
		c.state.recordSpend(outpoint, height, transaction)
		c.recordPayments(height, btcutil.NewTx(transaction))
	}
	return err
}

// checkSpends decides for each queued spend whether it is a payment or a theft, and returns the last failure.
func (c *custodian) checkSpends(ctx context.Context, s session) (lastErr error) {
	orders, isUnannounced := make(map[bitcoin.OutputID]*lend.PayoutOrder), make(map[bitcoin.OutputID]bool)
	for _, p := range c.state.Payouts {
		if c.state.Spends[p.OutputID] != nil && p.hasTxid() {
			orders[p.OutputID] = &p.PayoutOrder
		}
	}
	if _, isFailing := c.status.failures[announcementTask]; !isFailing {
		for _, view := range s.newPayouts[min(len(s.newPayouts), max(0, len(c.state.Payouts)-s.firstNewIndex)):] {
			isUnannounced[view.Deposit.OutputId] = true
		}
	}
	startTime := time.Now()
	for id, queued := range c.state.Spends {
		if ctx.Err() != nil || time.Since(startTime) > claimTimePerRound {
			break
		}
		// The announcement of a listed payout will supply its order without a transaction for each spend.
		if queued.Theft != "" || (orders[id] == nil && isUnannounced[id]) {
			continue
		}
		if err := c.checkSpend(ctx, s, *queued, orders[id]); err != nil {
			lastErr = fmt.Errorf("spend of %s: %w", queued.Outpoint, err)
		}
	}
	return lastErr
}

// checkSpend takes a nil order if the spent output has no announced payment.
func (c *custodian) checkSpend(ctx context.Context, s session, queued spend, order *lend.PayoutOrder) (err error) {
	if queued.Transaction == nil {
		if queued.Transaction, err = c.fetchSpend(ctx, s, queued.Outpoint, queued.Height); queued.Transaction == nil {
			return err
		}
	}
	id := bitcoin.NewOutputID(queued.Outpoint)
	if order == nil {
		order, err = c.readVerifiedOrder(ctx, s, queued.Outpoint)
		if lend.IsVerifiedRevert(err, "UnknownDeposit") {
			delete(c.state.Spends, id) // A node can report any output as a deposit or a payout.
			return nil
		} else if err != nil {
			return err
		}
	}
	attributes := []any{"output", queued.Outpoint, "txid", queued.Transaction.TxHash().String(), "external_height", queued.Height}
	if theft := lend.CheckSpend(queued.Transaction, order, uint64(max(c.Fees.MaxFee, lend.DefaultMaxFee))); theft != nil {
		c.state.Spends[id].Theft = theft.Error()
		c.Logger.Error("a deposit is stolen", append(attributes, "error", theft)...)
		return nil
	}
	delete(c.state.Spends, id)
	c.recordSurplus(queued.Height, queued.Transaction, order.Account)
	c.Logger.Info("payment is mined", attributes...)
	return nil
}

// readVerifiedOrder returns nil if outpoint is a deposit without a payout. A payment follows the superfinality of its
// payout, so a receipt from after the spend has that payout.
func (c *custodian) readVerifiedOrder(ctx context.Context, s session, outpoint wire.OutPoint) (*lend.PayoutOrder, error) {
	reader := s.lend.NewVerifiedReader()
	view, err := reader.GetPayout(ctx, bitcoin.NewOutputID(outpoint))
	if err == nil {
		return reader.GetPayoutOrder(ctx, view)
	} else if !lend.IsVerifiedRevert(err, "UnknownPayout") {
		return nil, err
	}
	if _, isScanned := c.state.DepositOutputs[outpoint]; isScanned {
		return nil, nil
	}
	_, err = reader.GetDeposit(ctx, outpoint)
	return nil, err
}

// listThefts returns a sorted description of each theft that the operator has not acknowledged.
func (c *custodian) listThefts() (descriptions []string) {
	for _, checked := range c.state.Spends {
		if checked.Theft != "" && !slices.Contains(c.AcknowledgedThefts, checked.Outpoint) {
			descriptions = append(descriptions, fmt.Sprintf("%s: %s", checked.Outpoint, checked.Theft))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}
