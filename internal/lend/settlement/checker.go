// Package settlement tells a paid payout from a stolen one where the contract cannot: for a payout from before contract
// version 4, and for one whose outcome the pin no longer shows. It finds the spend, and passes it to lend.CheckSpend.
package settlement

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
)

// Payout is a payout whose Status a Checker corrects.
type Payout struct {
	contracts.PayoutView
	// Theft wraps lend.ErrStolen if Status is lend.PayoutStolen.
	Theft error

	// order is nil while the output is unspent.
	order *lend.PayoutOrder
	// spend is nil until the spending transaction is found.
	spend *wire.MsgTx
	// isSpendScanned means that spend is from the external peers, and not from a node.
	isSpendScanned bool
	// spentHeight is 0 unless the pin's spent window has the spend.
	spentHeight bitcoin.Height
}

// GetStatus returns Status as its enum.
func (p *Payout) GetStatus() lend.PayoutStatus { return lend.PayoutStatus(p.Status) }

func (p *Payout) setSpend(spend *wire.MsgTx, maxFee uint64) {
	p.spend, p.Status = spend, uint8(lend.PayoutPaid)
	p.Theft = lend.CheckSpend(spend, p.order, maxFee)
	if p.Theft != nil {
		p.Status = uint8(lend.PayoutStolen)
	}
}

func (p *Payout) hasFixedPayment() bool { return p.order != nil && p.order.Txid != chainhash.Hash{} }

// readOrder sets order, unless the output is unspent, and explains a theft that the contract reports.
func (p *Payout) readOrder(ctx context.Context, reader *lend.Reader) (err error) {
	if p.GetStatus() <= lend.PayoutPayable {
		return nil
	}
	if p.order, err = reader.GetPayoutOrder(ctx, p.PayoutView); p.GetStatus() == lend.PayoutStolen {
		p.Theft = fmt.Errorf("%w: a transaction other than payment %s spends it", lend.ErrStolen, p.order.Txid)
	}
	return err
}

// ErrScanFailed means that the external peers did not deliver the blocks that may have a spend.
var ErrScanFailed = errors.New("cannot search the external chain for the spend of a payout")

// Checker finds the spends of payouts.
type Checker struct {
	Reader *lend.Reader
	// MaxFee is that of lend.CheckSpend.
	MaxFee uint64
	// OpenChain is called once a payout needs external blocks. It is nil if there is no external peer.
	OpenChain func(context.Context) (*chainreader.Reader, error)

	scanner spendScanner
}

// Close stops the reader that OpenChain returned.
func (c *Checker) Close() {
	if c.scanner.chain != nil {
		c.scanner.chain.Stop()
	}
}

// CorrectStatuses sets the status of each payout that is spent at the pin to lend.PayoutPaid or lend.PayoutStolen, or to
// lend.PayoutSpent if it does not find the transaction. The statuses are also valid with an error that wraps ErrScanFailed.
func (c *Checker) CorrectStatuses(ctx context.Context, payouts ...*Payout) error {
	var unresolved []*Payout
	for page := range slices.Chunk(payouts, lend.PayoutPageLength) {
		snapshot := c.Reader.NewSnapshot() // One snapshot for all pages could outlast the nodes' state history.
		for _, payout := range page {
			if err := payout.readOrder(ctx, snapshot); err != nil {
				return err
			}
			if payout.GetStatus() == lend.PayoutPaid && !payout.hasFixedPayment() {
				if err := c.findPinnedPayment(ctx, snapshot, payout); err != nil {
					return err
				}
			}
			if status := payout.GetStatus(); status == lend.PayoutSpent || status.HasOrphanedBlock() {
				unresolved = append(unresolved, payout)
			}
		}
	}
	if len(unresolved) == 0 || c.OpenChain == nil {
		return nil
	}
	if err := c.scanSpends(ctx, unresolved); err != nil {
		return errors.Join(ErrScanFailed, err)
	}
	return nil
}

// findPinnedPayment needs no external peer: while the spend is in the spent window, the pin has the outputs of its transaction.
func (c *Checker) findPinnedPayment(ctx context.Context, snapshot *lend.Reader, payout *Payout) error {
	payout.Status = uint8(lend.PayoutSpent)
	output, err := snapshot.GetOutput(ctx, lend.GetOutpoint(payout.Deposit))
	if err != nil || bitcoin.Status(output.Status) != bitcoin.StatusRecentlySpent {
		return err
	}
	payout.spentHeight = bitcoin.Height(output.SpentHeight)
	payment, err := snapshot.FindPinnedPayment(ctx, payout.PayoutView, c.MaxFee)
	if payment != nil {
		payout.setSpend(payment, c.MaxFee)
	}
	return err
}
