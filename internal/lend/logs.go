package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// logPageBlocks is the longest block range of one eth_getLogs request.
const logPageBlocks = 2048

// visitLogs calls visit with the contract's events of eventNames in the blocks first..last.
func (r *Reader) visitLogs(ctx context.Context, first, last uint64, visit func(*types.Log), eventNames ...string) error {
	var eventIDs []common.Hash
	for _, name := range eventNames {
		eventIDs = append(eventIDs, lendBinding.GetABI().Events[name].ID)
	}
	for blockCount := uint64(logPageBlocks); first <= last; {
		logs, err := r.node.FilterLogs(ctx, ethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(first), ToBlock: new(big.Int).SetUint64(min(last, first+blockCount-1)),
			Addresses: []common.Address{r.Deployment.Lend}, Topics: [][]common.Hash{eventIDs},
		})
		if nodeError, ok := errors.AsType[rpc.Error](err); ok && nodeError.ErrorCode() == pinapi.CodeInvalidParams && blockCount > 1 {
			blockCount /= 2 // The range has more logs than one reply may hold.
			continue
		} else if err != nil {
			return err
		}
		for index := range logs {
			visit(&logs[index])
		}
		first += blockCount
	}
	return nil
}

// PayoutOrder holds the terms of a payout that the events of its transaction state.
type PayoutOrder struct {
	OutputID                 bitcoin.OutputID
	Account                  common.Address
	PayeeScript              []byte
	PayeeValue, SurplusValue uint64
	// MigrationFee is the exact fee of a migration, and 0 for any other payout.
	MigrationFee uint64
	// LocalHeight is the block that created the payout.
	LocalHeight uint64
}

// GetDepositValue returns the value of the output that o spends.
func (o PayoutOrder) GetDepositValue() uint64 { return o.PayeeValue + o.SurplusValue + o.MigrationFee }

// GetVerifiedPayout returns the payout at index, read from the verified receipt that created it,
// and that receipt. localHeight only tells the node in which block to search.
func (r *Reader) GetVerifiedPayout(ctx context.Context, index, localHeight uint64) (PayoutOrder, *types.Receipt, error) {
	var transactionHash common.Hash
	err := r.visitLogs(ctx, localHeight, localHeight, func(log *types.Log) {
		if decodePayoutEvent(log, index) != nil {
			transactionHash = log.TxHash
		}
	}, contracts.DolmenLendPayoutCreatedEventName)
	if err != nil {
		return PayoutOrder{}, nil, err
	}
	receipt, err := r.node.GetVerifiedReceipt(ctx, transactionHash)
	if err != nil {
		return PayoutOrder{}, nil, fmt.Errorf("get the receipt in block %d: %w", localHeight, err)
	}
	// DepositReleased, DepositSeized or DepositMigrated directly precedes each PayoutCreated.
	var order PayoutOrder
	for _, log := range receipt.Logs {
		if log.Address != r.Deployment.Lend {
			continue
		}
		if released, err := lendBinding.UnpackDepositReleasedEvent(log); err == nil {
			order = PayoutOrder{Account: released.Account}
		} else if seized, err := lendBinding.UnpackDepositSeizedEvent(log); err == nil {
			order = PayoutOrder{Account: seized.Account}
		} else if migrated, err := lendBinding.UnpackDepositMigratedEvent(log); err == nil {
			order = PayoutOrder{Account: migrated.Account, MigrationFee: migrated.FeeValue}
		} else if event := decodePayoutEvent(log, index); event != nil {
			order.OutputID, order.LocalHeight = event.OutputId, receipt.BlockNumber.Uint64()
			order.PayeeScript, order.PayeeValue, order.SurplusValue = event.PayeeScript, event.PayeeValue, event.SurplusValue
			return order, receipt, nil
		}
	}
	return PayoutOrder{}, nil, fmt.Errorf("transaction %s did not create payout %d", transactionHash, index)
}

// RecordPayoutViews returns one page of payouts from startIndex on, read from the verified receipt of a
// new transaction that records the contract's list, and that receipt. It needs no old block.
func (c *Client) RecordPayoutViews(ctx context.Context, startIndex uint64) ([]contracts.PayoutView, *types.Receipt, error) {
	output, receipt, err := c.sender.recordCall(ctx, c.Deployment.Lend, packListPayouts(startIndex))
	if err != nil {
		return nil, nil, err
	}
	views, err := unpackListPayouts(output)
	return views, receipt, err
}

// RecordPayouts is RecordPayoutViews with the result as orders.
func (c *Client) RecordPayouts(ctx context.Context, startIndex uint64) (orders []PayoutOrder, _ *types.Receipt, _ error) {
	views, receipt, err := c.RecordPayoutViews(ctx, startIndex)
	for _, view := range views {
		orders = append(orders, NewPayoutOrder(view))
	}
	return orders, receipt, err
}

// NewPayoutOrder returns the order that view describes.
func NewPayoutOrder(view contracts.PayoutView) PayoutOrder {
	return PayoutOrder{
		OutputID: view.Deposit.OutputId, Account: view.Deposit.Account, LocalHeight: view.LocalHeight,
		PayeeScript: view.PayeeScript, PayeeValue: view.PayeeValue, SurplusValue: view.SurplusValue,
		MigrationFee: view.Deposit.Value - view.PayeeValue - view.SurplusValue,
	}
}

// decodePayoutEvent returns nil unless log is the PayoutCreated event of the payout at index.
func decodePayoutEvent(log *types.Log, index uint64) *contracts.DolmenLendPayoutCreated {
	if event, err := lendBinding.UnpackPayoutCreatedEvent(log); err == nil && event.Index != nil && event.Index.Uint64() == index {
		return event
	}
	return nil
}
