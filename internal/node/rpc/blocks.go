package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
)

// serveBlock replies with the result of format for a block, or with null if it is unknown.
func (s *Server) serveBlock(ctx context.Context, id pinapi.BlockID, format func(context.Context, *execution.Block) (any, error)) (json.RawMessage, error) {
	return s.serveAtBlock(ctx, id, func(ctx context.Context, chain snapshot) (any, error) {
		block, err := chain.getBlock(id)
		if err != nil {
			return nil, err
		}
		return format(ctx, block)
	})
}

// BlockNumber implements eth_blockNumber.
func (api ethAPI) BlockNumber(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveFetched(ctx, true, func(_ context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		return hexutil.Uint64(chain.latest) + hexutil.Uint64(len(fetched)), nil
	})
}

// GetBlockByNumber implements eth_getBlockByNumber.
func (api ethAPI) GetBlockByNumber(ctx context.Context, id pinapi.BlockID, hasFullTransactions bool) (json.RawMessage, error) {
	format := func(ctx context.Context, block *execution.Block) (any, error) {
		if hasFullTransactions {
			if err := reserveResult(ctx, 2*int(block.Size())+transactionJSONBytes*len(block.Receipts)); err != nil {
				return nil, err
			}
		}
		return newBlockJSON(block, hasFullTransactions)
	}
	if id.IsSuperfinal() {
		return api.server.serveBlock(ctx, id, format)
	}
	return api.server.serveFetched(ctx, isBlockTag(id), func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (_ any, err error) {
		var block *execution.Block
		switch found := findFetchedBlock(fetched, id); {
		case found == nil:
			block, err = chain.getBlock(id)
		case hasFullTransactions:
			block, err = found.RecoverSenders()
		default:
			block = found.Block
		}
		if err != nil {
			return nil, err
		}
		return format(ctx, block)
	})
}

// GetBlockByHash implements eth_getBlockByHash.
func (api ethAPI) GetBlockByHash(ctx context.Context, hash common.Hash, hasFullTransactions bool) (json.RawMessage, error) {
	return api.GetBlockByNumber(ctx, pinapi.AtHash(hash), hasFullTransactions)
}

// GetBlockTransactionCountByNumber implements eth_getBlockTransactionCountByNumber.
func (api ethAPI) GetBlockTransactionCountByNumber(ctx context.Context, id pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveAtBlock(ctx, id, func(_ context.Context, chain snapshot) (any, error) {
		header, err := chain.getHeader(id)
		if err != nil {
			return nil, err
		}
		return hexutil.Uint(header.TransactionCount), nil
	})
}

// GetBlockTransactionCountByHash implements eth_getBlockTransactionCountByHash.
func (api ethAPI) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return api.GetBlockTransactionCountByNumber(ctx, pinapi.AtHash(hash))
}

// GetBlockReceipts implements eth_getBlockReceipts.
func (api ethAPI) GetBlockReceipts(ctx context.Context, id pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveBlock(ctx, id, func(_ context.Context, block *execution.Block) (any, error) {
		receipts := make([]*receiptJSON, len(block.Receipts))
		for index := range receipts {
			receipts[index] = newReceiptJSON(block.ExtractTransaction(uint(index)))
		}
		return receipts, nil
	})
}

// GetTransactionByBlockNumberAndIndex implements eth_getTransactionByBlockNumberAndIndex.
func (api ethAPI) GetTransactionByBlockNumberAndIndex(ctx context.Context, id pinapi.BlockID, index hexutil.Uint) (json.RawMessage, error) {
	return api.server.serveAtBlock(ctx, id, func(_ context.Context, chain snapshot) (any, error) {
		header, err := chain.getHeader(id)
		if err != nil || uint64(index) >= header.TransactionCount {
			return nil, cmp.Or(err, errNullResult)
		}
		included, err := chain.executed.GetTransaction(execution.TransactionLocation{Height: header.Payload.Height, Index: uint(index)})
		if err != nil {
			return nil, err
		}
		return newTransactionJSON(included)
	})
}

// GetTransactionByBlockHashAndIndex implements eth_getTransactionByBlockHashAndIndex.
func (api ethAPI) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint) (json.RawMessage, error) {
	return api.GetTransactionByBlockNumberAndIndex(ctx, pinapi.AtHash(hash), index)
}

// GetTransactionByHash implements eth_getTransactionByHash. A transaction is pending from its
// submission to this node until its block is certified.
func (api ethAPI) GetTransactionByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return api.server.serveFetched(ctx, false, func(_ context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		if location, isFetched := fetched.FindTransaction(hash); isFetched {
			included, err := fetched.FindBlock(location.Height).GetTransaction(location.Index)
			if err != nil {
				return nil, err
			}
			return newTransactionJSON(included)
		}
		lookup, err := api.server.lookUpTransaction(chain, hash)
		switch {
		case err != nil:
			return nil, chain.checkVisible(0, false, err)
		case errors.Is(chain.checkVisible(lookup.location.Height, lookup.isExecuted, nil), errUnconfirmed):
			return nil, errUnconfirmed
		case !lookup.isExecuted && lookup.pooled == nil:
			return nil, errNullResult
		case !lookup.isExecuted:
			return newPendingTransactionJSON(lookup.pooled.Transaction, lookup.pooled.Sender)
		}
		included, err := chain.executed.GetTransaction(lookup.location)
		if err != nil {
			return nil, err
		}
		if lookup.location.Height > chain.latest {
			return newPendingTransactionJSON(included.Transaction, included.Sender)
		}
		return newTransactionJSON(included)
	})
}
