package lend

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
)

// positionEventNames lists the events that change a position. The first indexed argument of each is the account.
var positionEventNames = []string{
	contracts.DolmenLendBorrowedEventName, contracts.DolmenLendRepaidEventName, contracts.DolmenLendDepositSeizedEventName,
	contracts.DolmenLendDepositCreditedEventName, contracts.DolmenLendDepositReleasedEventName, contracts.DolmenLendDepositMigratedEventName,
	contracts.DolmenLendDepositImpairedEventName, contracts.DolmenLendDepositRestoredEventName,
	contracts.DolmenLendDepositEvictedEventName, contracts.DolmenLendDepositReinstatedEventName,
}

// PositionChange is the effect of one event on the position of Account.
type PositionChange struct {
	Account common.Address
	// Debt is the new debt after a loan, a repayment or a seizure. After any other event it is nil, and only a read shows the effect.
	Debt *big.Int
	// SeizedID is zero, or the deposit that has left the position.
	SeizedID [32]byte
}

// WaitForHeight returns the latest height of a node that has at least minHeight. Later reads prefer that node.
func (r *Reader) WaitForHeight(ctx context.Context, minHeight uint64) (uint64, error) {
	header, err := QueryAnyNode(ctx, r.node, func(ctx context.Context, node Node) (*types.Header, error) {
		return waitForHeight(ctx, node, minHeight)
	})
	if err != nil {
		return 0, err
	}
	return header.Number.Uint64(), nil
}

// VisitPositionChanges calls visit with the changes in the blocks first..last, in order. Interest has no event,
// and a deposit that a reorg or a theft removes has none until its position is rechecked.
func (r *Reader) VisitPositionChanges(ctx context.Context, first, last uint64, visit func(PositionChange)) error {
	return r.visitLogs(ctx, first, last, func(log *types.Log) {
		if len(log.Topics) < 2 {
			return
		}
		change := PositionChange{Account: common.BytesToAddress(log.Topics[1][:])}
		if seized, err := lendBinding.UnpackDepositSeizedEvent(log); err == nil {
			change.Debt, change.SeizedID = seized.Debt, seized.OutputId
		} else if repaid, err := lendBinding.UnpackRepaidEvent(log); err == nil {
			change.Debt = repaid.Debt
		} else if borrowed, err := lendBinding.UnpackBorrowedEvent(log); err == nil {
			change.Debt = borrowed.Debt
		}
		visit(change)
	}, positionEventNames...)
}
