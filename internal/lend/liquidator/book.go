package liquidator

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// readerCount is the number of concurrent reads.
	readerCount = 4
	// defaultSweepPageCount pages hold 1,024 positions.
	defaultSweepPageCount = 32
	// defaultEventTimeout is about the time in which a large book is read. Anyone can emit events faster than they are read.
	defaultEventTimeout = 15 * time.Second
)

type deposit struct {
	outputID [32]byte
	value    uint64
}

// loan is a position with a debt.
type loan struct {
	account common.Address
	debt    *big.Int
	// deposits holds the spendable ones, largest first.
	deposits   []deposit
	collateral uint64
	// debtRatio is the debt for each satoshi of collateral.
	debtRatio float64
}

func (l *loan) updateTotals() {
	l.collateral = 0
	for _, d := range l.deposits {
		l.collateral += d.value
	}
	debt, _ := l.debt.Float64()
	l.debtRatio = debt / float64(l.collateral)
}

// book is a copy of the contract's loans, which follows its events. A continuous sweep over all positions
// corrects what no event shows: interest, deposits that a reorg or a theft has removed, and logs that a node has omitted.
//
// It reads from one node at a time, and no reply can prolong that node's turn beyond a sweep of twice the book's length.
type book struct {
	verifiedReader *lend.Reader
	reader         *lend.Reader
	loanByAccount  map[common.Address]*loan
	// staleAccounts holds the accounts whose positions must be read again.
	staleAccounts map[common.Address]bool
	// evictionChecks has only accounts whose debt is uncovered.
	evictionChecks map[common.Address]evictionCheck
	// height is the last block whose events were applied. It is valid once isLoaded.
	height   uint64
	isLoaded bool
	// sweepIndex is the next position of the sweep, which reads sweepPageCount pages in each step.
	sweepIndex, sweepPageCount int
	// provenLength is a lower bound of the number of positions, from a verified receipt.
	provenLength int
	eventTimeout time.Duration
}

func newBook(c *lend.Client) *book {
	return &book{
		reader: c.Reader, verifiedReader: c.NewVerifiedReader(), sweepPageCount: defaultSweepPageCount, eventTimeout: defaultEventTimeout,
		loanByAccount: make(map[common.Address]*loan), staleAccounts: make(map[common.Address]bool), evictionChecks: make(map[common.Address]evictionCheck),
	}
}

// updateLoans brings b to the latest block, which is at least minHeight. It reads all positions at first, and if it cannot
// follow the events.
func (b *book) updateLoans(ctx context.Context, minHeight uint64) error {
	if err := b.followEvents(ctx, minHeight); err != nil {
		return err
	}
	if !b.isLoaded {
		for !b.isLoaded {
			var err error
			if b.isLoaded, err = b.advanceSweep(ctx); err != nil {
				return err
			}
		}
		// The pages are from different blocks. If these events are lost too, the pages serve until the next call.
		if err := b.followEvents(ctx, minHeight); err != nil {
			return err
		}
	}
	// The events can name any number of accounts. Those that are not read in time stay stale.
	readCtx, cancel := context.WithTimeout(ctx, b.eventTimeout)
	defer cancel()
	if err := b.readStaleAccounts(readCtx); err == nil || readCtx.Err() == nil {
		return err
	}
	b.reader.PreferNextNode()
	return ctx.Err()
}

// followEvents clears isLoaded if the node has pruned the events that b lacks, or if they take longer than eventTimeout.
func (b *book) followEvents(ctx context.Context, minHeight uint64) error {
	// b.height is not part of the minimum, because one node could have made it unreachable.
	height, err := b.reader.WaitForHeight(ctx, minHeight)
	if err != nil {
		return err
	}
	if b.isLoaded {
		eventCtx, cancel := context.WithTimeout(ctx, b.eventTimeout)
		defer cancel()
		err = b.reader.VisitPositionChanges(eventCtx, b.height+1, height, b.applyChange)
		if client.IsPruned(err) || (err != nil && eventCtx.Err() != nil) {
			b.isLoaded, b.sweepIndex = false, 0
			b.reader.PreferNextNode()
			return b.followEvents(ctx, minHeight)
		} else if err != nil {
			return err
		}
	}
	if b.isLoaded || b.sweepIndex == 0 {
		b.height = height
	}
	return nil
}

func (b *book) applyChange(change lend.PositionChange) {
	l := b.loanByAccount[change.Account]
	switch {
	case l == nil || change.Debt == nil:
		// An account without a loan gets one only by an event with a debt.
		if l != nil || change.Debt != nil {
			b.staleAccounts[change.Account] = true
		}
	case change.Debt.Sign() == 0:
		delete(b.loanByAccount, change.Account)
	default:
		l.debt, l.deposits = change.Debt, slices.DeleteFunc(l.deposits, func(d deposit) bool { return d.outputID == change.SeizedID })
		l.updateTotals()
	}
}

func (b *book) storePosition(position lend.Position) {
	delete(b.staleAccounts, position.Account)
	if position.Debt.Sign() == 0 {
		delete(b.loanByAccount, position.Account)
		return
	}
	l := &loan{account: position.Account, debt: position.Debt}
	for _, view := range position.Deposits {
		if view.Spendable {
			l.deposits = append(l.deposits, deposit{view.OutputId, view.Value})
		}
	}
	slices.SortStableFunc(l.deposits, func(a, b deposit) int { return cmp.Compare(b.value, a.value) })
	l.updateTotals()
	b.loanByAccount[position.Account] = l
}

func (b *book) readStaleAccounts(ctx context.Context) error {
	accounts := slices.Collect(maps.Keys(b.staleAccounts))
	positions := make([]*lend.Position, len(accounts))
	err := concurrency.RunParallel(ctx, len(accounts), readerCount, func(ctx context.Context, index int) error {
		view, err := b.reader.GetPosition(ctx, accounts[index])
		if err == nil {
			positions[index] = &lend.Position{Account: accounts[index], PositionView: view}
		}
		return err
	})
	for _, position := range positions {
		if position != nil {
			b.storePosition(*position)
		}
	}
	return err
}

// advanceSweep reads up to sweepPageCount further pages. After the last page of the book it returns true, and the sweep starts again.
func (b *book) advanceSweep(ctx context.Context) (hasEnded bool, _ error) {
	for range b.sweepPageCount / readerCount {
		var pages [readerCount][]lend.Position
		if err := concurrency.RunParallel(ctx, readerCount, readerCount, func(ctx context.Context, index int) (err error) {
			pages[index], err = b.reader.ListPositionPage(ctx, b.sweepIndex+index*lend.PositionPageLength)
			return err
		}); err != nil {
			return false, err
		}
		for _, page := range pages {
			for _, position := range page {
				b.storePosition(position)
			}
			if b.sweepIndex += len(page); len(page) < lend.PositionPageLength {
				b.sweepIndex = 0
				return true, nil
			}
		}
	}
	return b.endInventedSweep(ctx)
}

// endInventedSweep ends a sweep that has passed the end of the true book. It needs a transaction each time the length doubles.
func (b *book) endInventedSweep(ctx context.Context) (hasEnded bool, _ error) {
	if b.sweepIndex < 2*b.provenLength {
		return false, nil
	}
	exists, err := b.verifiedReader.HasPosition(ctx, b.sweepIndex-1)
	if exists {
		b.provenLength = b.sweepIndex
	} else if err == nil {
		b.sweepIndex = 0
	}
	return b.sweepIndex == 0, err
}
