package lend

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
)

// logPageBlocks is the longest block range of one eth_getLogs request.
const logPageBlocks = 2048

// HasTooManyLogs takes the error of a well-formed eth_getLogs, and reports whether its matches exceed the limit of one reply.
func HasTooManyLogs(err error) bool {
	nodeError, isNodeError := errors.AsType[rpc.Error](err)
	return isNodeError && nodeError.ErrorCode() == pinapi.CodeInvalidParams
}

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
		if HasTooManyLogs(err) && blockCount > 1 {
			blockCount /= 2
			continue
		} else if err != nil {
			return err
		}
		for index := range logs {
			visit(&logs[index])
		}
		// One crowded block must not slow down the rest of the range.
		first, blockCount = first+blockCount, min(2*blockCount, logPageBlocks)
	}
	return nil
}
