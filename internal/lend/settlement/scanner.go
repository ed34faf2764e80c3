package settlement

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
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
	// predecessors maps the output of a migration to its input, for the accounts of the watched payouts.
	predecessors map[wire.OutPoint]wire.OutPoint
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
		if spend := s.findSpend(lend.GetOutpoint(payout.Deposit)); spend.transaction != nil && uint32(spend.height) <= pin.Height {
			payout.setSpend(spend.transaction, c.MaxFee)
			payout.isSpendScanned = true
		} else if payout.GetStatus() == lend.PayoutSpent {
			err = fmt.Errorf("the scanned blocks have no spend of %s", lend.GetOutpoint(payout.Deposit))
		}
	}
	if err != nil {
		s.spends = nil // A reorg may have moved the spend below the start of the scan, so the next call restarts it.
	}
	return err
}

// findSpend returns the spend of outpoint, or else a theft of a predecessor, after which outpoint can never exist.
func (s *spendScanner) findSpend(outpoint wire.OutPoint) minedSpend {
	spend := s.spends[outpoint]
	for spend.transaction == nil {
		predecessor, isSuccessor := s.predecessors[outpoint]
		if spend = s.spends[predecessor]; !isSuccessor || (spend.transaction != nil && spend.transaction.TxHash() == outpoint.Hash) {
			return minedSpend{}
		}
		outpoint = predecessor
	}
	return spend
}

// readPredecessors sets predecessors. No view returns them, but the txid of a successor commits to its predecessor.
func (s *spendScanner) readPredecessors(ctx context.Context, reader *lend.Reader, payouts []*Payout) error {
	isNeeded := make(map[common.Address]bool)
	for _, payout := range payouts {
		if payout.hasFixedPayment() {
			isNeeded[payout.Deposit.Account] = true
		}
	}
	if s.predecessors = make(map[wire.OutPoint]wire.OutPoint); len(isNeeded) == 0 {
		return nil
	}
	var migrations []contracts.PayoutView
	if err := reader.VisitPayouts(ctx, 0, func(_ uint64, view contracts.PayoutView) {
		if isNeeded[view.Deposit.Account] && lend.DepositState(view.Deposit.State) == lend.DepositMigrated {
			migrations = append(migrations, view)
		}
	}); err != nil {
		return err
	}
	for _, migration := range migrations {
		successor, err := reader.GetSuccessor(ctx, migration)
		if err != nil {
			return err
		}
		s.predecessors[successor] = lend.GetOutpoint(migration.Deposit)
	}
	return nil
}

func (s *spendScanner) isUnwatched(payout *Payout) bool {
	_, isWatched := s.spends[lend.GetOutpoint(payout.Deposit)]
	return !isWatched
}

// restartScan sets the cursor below the lowest block that can spend one of payouts. That is the reported block of the spend,
// or else the block that the contract recorded, or if that is orphaned the lowest fork point since the payout's creation.
func (s *spendScanner) restartScan(ctx context.Context, snapshot *lend.Reader, payouts []*Payout) error {
	start, err := s.chain.WaitForHeaders(ctx)
	if err != nil {
		return err
	}
	if err := s.readPredecessors(ctx, snapshot, payouts); err != nil {
		return err
	}
	spends, outputBlocks := make(map[wire.OutPoint]minedSpend), make(map[chainhash.Hash]bool)
	maxStartHeight, firstLocalHeight := start.Height(), uint64(math.MaxUint64)
	for index, payout := range payouts {
		if index%lend.PayoutPageLength == lend.PayoutPageLength-1 {
			snapshot = snapshot.NewSnapshot()
		}
		for outpoint, exists := lend.GetOutpoint(payout.Deposit), true; exists; outpoint, exists = s.predecessors[outpoint] {
			spends[outpoint] = minedSpend{}
		}
		if payout.spentHeight > 0 {
			maxStartHeight = min(maxStartHeight, payout.spentHeight-1)
			continue
		}
		hash, hashErr := snapshot.GetPayoutBlockHash(ctx, payout.Deposit.OutputId)
		isPinned, pinErr := snapshot.IsPayoutBlockPinned(ctx, payout.Deposit.OutputId)
		if err := cmp.Or(hashErr, pinErr); err != nil {
			return err
		} else if isPinned {
			outputBlocks[bitcoin.FromDisplayOrder(hash)] = true
		} else {
			firstLocalHeight = min(firstLocalHeight, payout.LocalHeight)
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
