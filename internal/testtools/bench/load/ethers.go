package load

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// ethersBatchDelay is the default batchStallTime, which precedes every request.
	ethersBatchDelay = 10 * time.Millisecond
	ethersFeePercent = 200
)

// ethersLibrary is the walletLibrary of Wallet.sendTransaction and TransactionResponse.wait, on a JsonRpcProvider.
type ethersLibrary struct{ node *rpc.Client }

// newCall discards the result if result is nil.
func newCall(result any, method string, arguments ...any) rpc.BatchElem {
	if result == nil {
		result = new(json.RawMessage)
	}
	return rpc.BatchElem{Method: method, Args: arguments, Result: result}
}

func newChainIDCall() rpc.BatchElem { return newCall(nil, "eth_chainId") }

// sendBatch returns the first error of calls. A single call is not sent as an array.
func (e ethersLibrary) sendBatch(ctx context.Context, calls ...rpc.BatchElem) error {
	concurrency.Sleep(ctx, ethersBatchDelay)
	if len(calls) == 1 {
		return e.node.CallContext(ctx, calls[0].Result, calls[0].Method, calls[0].Args...)
	}
	err := e.node.BatchCallContext(ctx, calls)
	for _, call := range calls {
		err = cmp.Or(err, call.Error)
	}
	return err
}

// sendBatches stops at the first error. A call may have a pointer to the result of an earlier batch as an argument.
func (e ethersLibrary) sendBatches(ctx context.Context, batches [][]rpc.BatchElem) error {
	for _, calls := range batches {
		if err := e.sendBatch(ctx, calls...); err != nil {
			return err
		}
	}
	return nil
}

func (e ethersLibrary) fillTransaction(ctx context.Context, draft *walletDraft) error {
	var block latestBlock
	var tip hexutil.Big
	err := e.sendBatches(ctx, [][]rpc.BatchElem{
		{newChainIDCall(), newCall(&draft.Nonce, "eth_getTransactionCount", draft.From, "pending")},
		{newCall(&draft.Gas, "eth_estimateGas", draft)},
		{newChainIDCall()},
		{newChainIDCall()},
		{newCall(&block, "eth_getBlockByNumber", "latest", false), newCall(nil, "eth_gasPrice"), newCall(&tip, "eth_maxPriorityFeePerGas")},
	})
	draft.Tip = &tip
	draft.setFeeCap(block, ethersFeePercent)
	return err
}

func (e ethersLibrary) sendTransaction(ctx context.Context, raw hexutil.Bytes) error {
	return e.sendBatch(ctx, newCall(nil, "eth_blockNumber"), newCall(nil, "eth_sendRawTransaction", raw), newChainIDCall())
}

func (e ethersLibrary) getReceipt(ctx context.Context, hash common.Hash) (receipt *types.Receipt, err error) {
	err = e.sendBatch(ctx, newChainIDCall(), newCall(&receipt, "eth_getTransactionReceipt", hash))
	return receipt, err
}

func (e ethersLibrary) checkReplacement(ctx context.Context, sender common.Address, hash common.Hash) error {
	return e.sendBatches(ctx, [][]rpc.BatchElem{
		{newCall(nil, "eth_blockNumber"), newCall(nil, "eth_getTransactionCount", sender, "latest"), newChainIDCall()},
		{newChainIDCall(), newCall(nil, "eth_getTransactionByHash", hash)},
	})
}
