package signer

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
)

// errDepositSpent means that a signature could not get the payment mined.
var errDepositSpent = errors.New("the deposit is already spent")

// checkDepositUnspent fails if each node that answers reports a theft or a reorg of the deposit of payment. The signer has no
// set of unspent outputs, so its scan shows neither. One honest node prevents a false refusal.
func (s *Service) checkDepositUnspent(ctx context.Context, payment lend.Payment) (refusal error) {
	for _, url := range s.listNodes() {
		var status lend.PayoutStatus
		if err := s.useNode(context.WithoutCancel(ctx), url, proofTimeout, func(ctx context.Context, node Node) error {
			view, err := lend.NewReader(node, s.Deployment).GetPayout(ctx, bitcoin.NewOutputID(payment.GetOutpoint()))
			status = lend.PayoutStatus(view.Status)
			return err
		}); err != nil {
			continue
		}
		// The scan judges a paid payout, because it sees a reorg of the payment before the pin does.
		if status <= lend.PayoutPaid {
			return nil
		}
		refusal = fmt.Errorf("payout %d: %w or orphaned: %s reports it as %s", payment.Index, errDepositSpent, url, status)
	}
	return refusal
}

// spendIndex is a chainreader.Scanner that records the input of each transaction with the form of a payment. The signer has
// no list of deposits, and the scanned blocks have no witnesses, so the index also has other people's transactions of that form.
type spendIndex struct {
	// Cursor equals that of the anchors, except while the index is rebuilt.
	Cursor           chainreader.Cursor
	HeightByOutpoint map[wire.OutPoint]bitcoin.Height
}

func (x *spendIndex) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	if x.HeightByOutpoint == nil {
		x.HeightByOutpoint = make(map[wire.OutPoint]bitcoin.Height)
	}
	for _, transaction := range block.MsgBlock().Transactions {
		if hasPaymentForm(transaction) {
			x.HeightByOutpoint[transaction.TxIn[0].PreviousOutPoint] = height
		}
	}
}

// hasPaymentForm reports whether transaction has one input, and the anchor of a payment after its other outputs.
func hasPaymentForm(transaction *wire.MsgTx) bool {
	if len(transaction.TxIn) != 1 || len(transaction.TxOut) < 2 {
		return false
	}
	anchor := transaction.TxOut[len(transaction.TxOut)-1]
	return anchor.Value <= lend.AnchorValue && txscript.IsPayToAnchorScript(anchor.PkScript)
}

func (x *spendIndex) DisconnectBlocks(forkHeight bitcoin.Height) {
	maps.DeleteFunc(x.HeightByOutpoint, func(_ wire.OutPoint, height bitcoin.Height) bool { return height > forkHeight })
}

// scannerGroup lets scanners at the same cursor share one download of each block.
type scannerGroup []chainreader.Scanner

func (g scannerGroup) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for _, scanner := range g {
		scanner.ConnectBlock(height, block)
	}
}

func (g scannerGroup) DisconnectBlocks(forkHeight bitcoin.Height) {
	for _, scanner := range g {
		scanner.DisconnectBlocks(forkHeight)
	}
}

func (s *state) isSpendIndexCurrent() bool {
	return *s.Spends.Cursor.Locator[0] == *s.Cursor.Locator[0]
}

// rebuildSpendIndex advances an index that lags behind the anchors. The timeout lets requests take the lock between two steps.
func (s *Service) rebuildSpendIndex(ctx context.Context) {
	if s.state.isSpendIndexCurrent() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	_, err := s.Chain.Scan(ctx, &s.state.Spends.Cursor, &s.state.Spends)
	s.Logger.Info("scanning earlier blocks for spent deposits", "external_height", s.state.Spends.Cursor.Height, "target_height", s.state.Cursor.Height, "error", err)
}
