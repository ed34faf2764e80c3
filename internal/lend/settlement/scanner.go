package settlement

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
)

// minedSpend is zero while its output is unspent.
type minedSpend struct {
	transaction *wire.MsgTx
	height      bitcoin.Height
}

// spendScanner collects the spends of the outputs in spends.
type spendScanner struct {
	chain  *chainreader.Reader
	cursor chainreader.Cursor
	spends map[wire.OutPoint]minedSpend
}

// scanSpends sets the spend of each of payouts that is spent at the pin. It continues the previous scan if that watched all of them.
func (c *Checker) scanSpends(ctx context.Context, payouts []*Payout) (err error) {
	s := &c.scanner
	if s.chain == nil {
		if s.chain, err = c.OpenChain(ctx); err != nil {
			return err
		}
	}
	snapshot := c.Reader.NewSnapshot()
	pin, err := snapshot.GetPin(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(payouts, s.isUnwatched) {
		if err := s.restartScan(ctx, snapshot, payouts); err != nil {
			return err
		}
	}
	tip, err := s.chain.Scan(ctx, &s.cursor, s)
	if err != nil {
		return err
	}
	if uint32(tip.Height()) < pin.Height || tip.Ancestor(bitcoin.Height(pin.Height)).Hash() != bitcoin.FromDisplayOrder(pin.BlockHash) {
		return fmt.Errorf("the external peers' chain up to block %s lacks the pin at height %d", tip.Ref(), pin.Height)
	}
	for _, payout := range payouts {
		if spend := s.spends[lend.GetOutpoint(payout.Deposit)]; spend.transaction != nil && uint32(spend.height) <= pin.Height {
			payout.setSpend(spend.transaction, c.MaxFee)
		} else if payout.GetStatus() == lend.PayoutSpent {
			err = fmt.Errorf("the scanned blocks have no spend of %s", lend.GetOutpoint(payout.Deposit))
		}
	}
	if err != nil {
		s.spends = nil // A reorg may have moved the spend below the start of the scan, so the next call restarts it.
	}
	return err
}

func (s *spendScanner) isUnwatched(payout *Payout) bool {
	_, isWatched := s.spends[lend.GetOutpoint(payout.Deposit)]
	return !isWatched
}

// restartScan sets the cursor below the lowest block that can spend one of payouts. That is the reported block of
// the spend, or else the output's block, or for an orphaned block the lowest fork point since the payout's creation.
func (s *spendScanner) restartScan(ctx context.Context, snapshot *lend.Reader, payouts []*Payout) error {
	start, err := s.chain.WaitForHeaders(ctx)
	if err != nil {
		return err
	}
	spends, outputBlocks := make(map[wire.OutPoint]minedSpend), make(map[chainhash.Hash]bool)
	maxStartHeight, firstLocalHeight := start.Height(), uint64(math.MaxUint64)
	for index, payout := range payouts {
		if index%lend.PayoutPageLength == lend.PayoutPageLength-1 {
			snapshot = snapshot.NewSnapshot()
		}
		spends[lend.GetOutpoint(payout.Deposit)] = minedSpend{}
		switch {
		case payout.spentHeight > 0:
			maxStartHeight = min(maxStartHeight, payout.spentHeight-1)
		case payout.GetStatus().HasOrphanedBlock():
			firstLocalHeight = min(firstLocalHeight, payout.LocalHeight)
		default:
			hash, err := snapshot.GetPayoutBlockHash(ctx, payout.Deposit.OutputId)
			if err != nil {
				return err
			}
			outputBlocks[bitcoin.FromDisplayOrder(hash)] = true
		}
	}
	forkHeight, err := snapshot.FindLowestFork(ctx, firstLocalHeight)
	if err != nil {
		return err
	}
	for start.Height() > 0 && (start.Height() > min(maxStartHeight, forkHeight) || len(outputBlocks) > 0) {
		delete(outputBlocks, start.Hash())
		start = start.Parent()
	}
	s.spends, s.cursor = spends, chainreader.NewCursor(start.Ref())
	return nil
}

// ConnectBlock implements chainreader.Scanner.
func (s *spendScanner) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for _, transaction := range block.MsgBlock().Transactions {
		for _, input := range transaction.TxIn {
			if _, isWatched := s.spends[input.PreviousOutPoint]; isWatched {
				s.spends[input.PreviousOutPoint] = minedSpend{transaction.Copy(), height}
			}
		}
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (s *spendScanner) DisconnectBlocks(forkHeight bitcoin.Height) {
	for outpoint, spend := range s.spends {
		if spend.height > forkHeight {
			s.spends[outpoint] = minedSpend{}
		}
	}
}
