package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/contracts"
)

// PositionPageLength is the most positions that one ListPositions call returns.
const PositionPageLength = 32

// maxEventAccounts bounds the memory that a node can consume with the unverified events of version 1.
const maxEventAccounts = 1 << 21

// Position is the position of one account.
type Position struct {
	Account common.Address
	contracts.PositionView
}

// Book enumerates the positions of a deployment. Version 1 of the contract does not list its
// accounts, so for it Book collects them from the events that the node retains.
type Book struct {
	// accounts is append-only, and isKnown holds its elements. Only version 1 uses them.
	accounts []common.Address
	isKnown  map[common.Address]bool
	// nextHeight is the first block whose events have not been read.
	nextHeight       uint64
	hasSkippedEvents bool
	// creditByAccount, if set, receives the hash of a transaction that credited each account of an event.
	creditByAccount map[common.Address]common.Hash
}

// NewBook returns a Book that lists knownAccounts even if the events of their credits are pruned.
func NewBook(knownAccounts []common.Address) *Book {
	b := &Book{isKnown: make(map[common.Address]bool)}
	b.AddAccounts(knownAccounts...)
	return b
}

// AddAccounts extends the known accounts.
func (b *Book) AddAccounts(accounts ...common.Address) {
	for _, account := range accounts {
		if !b.isKnown[account] {
			b.isKnown[account], b.accounts = true, append(b.accounts, account)
		}
	}
}

// IsComplete reports whether the last listing cannot have missed an account. See ErrAccountsPruned.
func (b *Book) IsComplete() bool { return !b.hasSkippedEvents }

// ListPositions returns the positions from startIndex on. The last page is shorter than PositionPageLength.
func (b *Book) ListPositions(ctx context.Context, r *Reader, startIndex int) (positions []Position, _ error) {
	if err := r.CheckCurrentVersion(ctx); errors.Is(err, ErrUpgradeRequired) {
		return b.listKnownPositions(ctx, r, startIndex)
	} else if err != nil {
		return nil, err
	}
	b.hasSkippedEvents = false
	return r.ListPositionPage(ctx, startIndex)
}

// ListPositionPage is Book.ListPositions for version 2 and later.
func (r *Reader) ListPositionPage(ctx context.Context, startIndex int) ([]Position, error) {
	return r.listPositions(ctx, startIndex, PositionPageLength)
}

// HasPosition reports whether the list of positions has one at index.
func (r *Reader) HasPosition(ctx context.Context, index int) (bool, error) {
	positions, err := r.listPositions(ctx, index, 1)
	return len(positions) > 0, err
}

// listPositions splits a range that exceeds the gas limit of a call, as one with many migrations can.
func (r *Reader) listPositions(ctx context.Context, startIndex, count int) (positions []Position, _ error) {
	input := lendBinding.PackListPositions(big.NewInt(int64(startIndex)), big.NewInt(int64(count)))
	page, err := readContract(ctx, r.node, r.Deployment.Lend, input, func(output []byte) (contracts.ListPositionsOutput, error) {
		page, err := lendBinding.UnpackListPositions(output)
		if len(page.Positions) > count {
			return contracts.ListPositionsOutput{}, errOversizedPage
		}
		return page, err
	})
	if firstCount := count / 2; firstCount > 0 && isOutOfGas(err) {
		if positions, err = r.listPositions(ctx, startIndex, firstCount); err != nil || len(positions) < firstCount {
			return positions, err
		}
		rest, err := r.listPositions(ctx, startIndex+firstCount, count-firstCount)
		return append(positions, rest...), err
	}
	for index := range min(len(page.Accounts), len(page.Positions)) {
		positions = append(positions, Position{page.Accounts[index], page.Positions[index]})
	}
	return positions, err
}

// VisitPositions calls visit with each position. Unless r is a snapshot, each page is read at the block that is then the latest.
func (b *Book) VisitPositions(ctx context.Context, r *Reader, visit func(Position)) error {
	return visitPositionPages(func(index int) ([]Position, error) { return b.ListPositions(ctx, r, index) }, visit)
}

// VisitListedPositions is Book.VisitPositions for version 2 and later. It never relies on events, so for a
// verified reader no node can omit a position.
func (r *Reader) VisitListedPositions(ctx context.Context, visit func(Position)) error {
	return visitPositionPages(func(index int) ([]Position, error) { return r.ListPositionPage(ctx, index) }, visit)
}

func visitPositionPages(listPage func(startIndex int) ([]Position, error), visit func(Position)) error {
	for index := 0; ; index += PositionPageLength {
		positions, err := listPage(index)
		for _, position := range positions {
			visit(position)
		}
		if err != nil || len(positions) < PositionPageLength {
			return err
		}
	}
}

func (b *Book) listKnownPositions(ctx context.Context, r *Reader, startIndex int) (positions []Position, _ error) {
	if startIndex == 0 {
		if err := b.scanEvents(ctx, r); err != nil {
			return nil, err
		}
	}
	for index := startIndex; index < min(startIndex+PositionPageLength, len(b.accounts)); index++ {
		view, err := r.GetPosition(ctx, b.accounts[index])
		if err != nil {
			return nil, err
		}
		positions = append(positions, Position{b.accounts[index], view})
	}
	return positions, nil
}

// scanEvents adds the accounts that were credited up to the latest block. It keeps its progress on failure.
func (b *Book) scanEvents(ctx context.Context, r *Reader) error {
	latest, err := r.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	for b.nextHeight <= latest.Number.Uint64() {
		if len(b.accounts) > maxEventAccounts {
			return fmt.Errorf("the node reports credits of more than %d accounts", maxEventAccounts)
		}
		lastHeight := min(latest.Number.Uint64(), b.nextHeight+logPageBlocks-1)
		err := r.visitLogs(ctx, b.nextHeight, lastHeight, func(log *types.Log) {
			if event, err := lendBinding.UnpackDepositCreditedEvent(log); err == nil {
				if b.AddAccounts(event.Account); b.creditByAccount != nil {
					b.creditByAccount[event.Account] = log.TxHash
				}
			}
		}, contracts.DolmenLendDepositCreditedEventName)
		if firstHeight := client.GetFirstRetainedHeight(err); firstHeight > b.nextHeight {
			b.nextHeight, b.hasSkippedEvents = firstHeight, true
			continue
		} else if err != nil {
			return err
		}
		b.nextHeight = lastHeight + 1
	}
	return nil
}

// Totals sums positions. The zero value is empty.
type Totals struct {
	// BorrowerCount counts the positions with a debt.
	BorrowerCount, LiquidatableCount int
	Collateral                       uint64
	Debt, BadDebt                    big.Int
}

// AddPosition adds position to t.
func (t *Totals) AddPosition(position Position) {
	t.BorrowerCount += position.Debt.Sign()
	if position.Liquidatable {
		t.LiquidatableCount++
	}
	t.Collateral += position.Collateral
	t.Debt.Add(&t.Debt, position.Debt)
	t.BadDebt.Add(&t.BadDebt, position.BadDebt)
}
