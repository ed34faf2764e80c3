package locate

import (
	"context"
	"math"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
)

// SpendScanner finds the payments that the contract cannot see: those of an output that a reorg moved
// to another block, and whose spend has left the spent window.
type SpendScanner struct {
	Reader *lend.Reader
	Chain  *chainreader.Reader

	cursor chainreader.Cursor
	// spentHeights holds each watched output, with 0 while it is unspent.
	spentHeights map[wire.OutPoint]bitcoin.Height
}

// CorrectStatuses sets each of unpayable to PAID if its output is spent at the pin. Every call needs the same
// payouts, and continues the scan of the previous one.
func (s *SpendScanner) CorrectStatuses(ctx context.Context, unpayable ...*contracts.PayoutView) error {
	pin, err := s.Reader.GetPin(ctx)
	if err == nil && s.spentHeights == nil {
		err = s.startScan(ctx, pin, unpayable)
	}
	if err != nil {
		return err
	}
	tip, err := s.Chain.Scan(ctx, &s.cursor, s)
	if err != nil || uint32(tip.Height()) < pin.Height || tip.Ancestor(bitcoin.Height(pin.Height)).Hash() != bitcoin.FromDisplayOrder(pin.BlockHash) {
		return err
	}
	for _, payout := range unpayable {
		if height := s.spentHeights[lend.GetOutpoint(payout.Deposit)]; height > 0 && uint32(height) <= pin.Height {
			payout.Status = uint8(lend.PayoutPaid)
		}
	}
	return nil
}

// startScan sets the cursor to the lowest fork point of the reorgs that followed the creation of a payout.
func (s *SpendScanner) startScan(ctx context.Context, pin contracts.IExternalChainPin, payouts []*contracts.PayoutView) error {
	spentHeights, firstLocalHeight, forkHeight := make(map[wire.OutPoint]bitcoin.Height), uint64(math.MaxUint64), pin.Height
	for _, payout := range payouts {
		spentHeights[lend.GetOutpoint(payout.Deposit)], firstLocalHeight = 0, min(firstLocalHeight, payout.LocalHeight)
	}
	for count := pin.ReorgCount; count > 0; count-- {
		reorg, err := s.Reader.GetReorg(ctx, count-1)
		if err != nil {
			return err
		} else if reorg.LocalHeight < firstLocalHeight {
			break
		}
		forkHeight = min(forkHeight, reorg.ForkHeight)
	}
	tip, err := s.Chain.WaitForHeaders(ctx)
	if err == nil {
		s.spentHeights, s.cursor = spentHeights, chainreader.NewCursor(tip.Ancestor(bitcoin.Height(min(forkHeight, uint32(tip.Height())))).Ref())
	}
	return err
}

// ConnectBlock implements chainreader.Scanner.
func (s *SpendScanner) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for _, transaction := range block.MsgBlock().Transactions {
		for _, input := range transaction.TxIn {
			if _, isWatched := s.spentHeights[input.PreviousOutPoint]; isWatched {
				s.spentHeights[input.PreviousOutPoint] = height
			}
		}
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (s *SpendScanner) DisconnectBlocks(forkHeight bitcoin.Height) {
	for outpoint, height := range s.spentHeights {
		if height > forkHeight {
			s.spentHeights[outpoint] = 0
		}
	}
}
