package lend

import (
	"cmp"
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

// LedgerState is the part of the contract's state that the ledger must match. The nodes may drop a state before a large loan book
// is read, so each part has its own height.
type LedgerState struct {
	// segments is ascending by height. writtenOffDebt belongs to the first, and the last has the end of the list of positions.
	segments       []stateSegment
	writtenOffDebt *big.Int
}

// stateSegment holds the positions that were read at height.
type stateSegment struct {
	height    uint64
	positions []positionTotals
}

type positionTotals struct {
	account      common.Address
	debt         *big.Int
	depositValue uint64
}

// ReadLedgerState needs r to be a snapshot, which may advance.
func (r *Reader) ReadLedgerState(ctx context.Context) (*LedgerState, error) {
	writtenOffDebt, height, err := readAtOneHeight(ctx, r, func(r *Reader) (*big.Int, error) {
		vault, err := r.GetVault(ctx)
		return cmp.Or(vault.WrittenOffDebt, common.Big0), err
	})
	if err != nil {
		return nil, err
	}
	state, book := &LedgerState{[]stateSegment{{height: height}}, writtenOffDebt}, NewBook(nil)
	listPage := func(startIndex int) ([]Position, error) {
		positions, height, err := readAtOneHeight(ctx, r, func(r *Reader) ([]Position, error) { return book.ListPositions(ctx, r, startIndex) })
		if height > state.getLastSegment().height {
			state.segments = append(state.segments, stateSegment{height: height})
		}
		return positions, err
	}
	return state, visitPositionPages(listPage, func(position Position) {
		totals := positionTotals{account: position.Account, debt: position.Debt}
		for _, deposit := range position.Deposits {
			totals.depositValue += deposit.Value
		}
		segment := state.getLastSegment()
		segment.positions = append(segment.positions, totals)
	})
}

func (s *LedgerState) getLastSegment() *stateSegment { return &s.segments[len(s.segments)-1] }
