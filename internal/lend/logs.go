package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/external"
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

// ListCredits returns the account of every output that was credited up to the latest block.
func (r *Reader) ListCredits(ctx context.Context) (map[wire.OutPoint]common.Address, error) {
	latest, err := r.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	credits := make(map[wire.OutPoint]common.Address)
	return credits, r.visitLogs(ctx, 0, latest.Number.Uint64(), func(log *types.Log) {
		if event, err := lendBinding.UnpackDepositCreditedEvent(log); err == nil {
			credits[wire.OutPoint{Hash: external.FromDisplayOrder(event.Txid), Index: event.Vout}] = event.Account
		}
	}, contracts.DolmenLendDepositCreditedEventName)
}

// ListCreditedAccounts returns the account of each deposit that was credited, restored or
// reinstated in the blocks first..last.
func (r *Reader) ListCreditedAccounts(ctx context.Context, first, last uint64) (accounts []common.Address, err error) {
	err = r.visitLogs(ctx, first, last, func(log *types.Log) {
		if len(log.Topics) > 1 {
			accounts = append(accounts, common.BytesToAddress(log.Topics[1][:]))
		}
	}, contracts.DolmenLendDepositCreditedEventName, contracts.DolmenLendDepositRestoredEventName, contracts.DolmenLendDepositReinstatedEventName)
	return accounts, err
}

// PayoutOrder holds the terms of a payout that the events of its transaction state.
type PayoutOrder struct {
	OutputID                 external.OutputID
	Account                  common.Address
	PayeeScript              []byte
	PayeeValue, SurplusValue uint64
}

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
	// DepositReleased or DepositSeized directly precedes each PayoutCreated.
	var account common.Address
	for _, log := range receipt.Logs {
		if log.Address != r.Deployment.Lend {
			continue
		}
		if released, err := lendBinding.UnpackDepositReleasedEvent(log); err == nil {
			account = released.Account
		} else if seized, err := lendBinding.UnpackDepositSeizedEvent(log); err == nil {
			account = seized.Account
		} else if event := decodePayoutEvent(log, index); event != nil {
			return PayoutOrder{event.OutputId, account, event.PayeeScript, event.PayeeValue, event.SurplusValue}, receipt, nil
		}
	}
	return PayoutOrder{}, nil, fmt.Errorf("transaction %s did not create payout %d", transactionHash, index)
}

// decodePayoutEvent returns nil unless log is the PayoutCreated event of the payout at index.
func decodePayoutEvent(log *types.Log, index uint64) *contracts.DolmenLendPayoutCreated {
	if event, err := lendBinding.UnpackPayoutCreatedEvent(log); err == nil && event.Index != nil && event.Index.Uint64() == index {
		return event
	}
	return nil
}
