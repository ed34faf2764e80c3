package monitor

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

func fetchBlock(ctx context.Context, node *client.Client, height uint64) (*record.Block, error) {
	block, err := node.BlockByNumber(ctx, new(big.Int).SetUint64(height))
	if err != nil {
		return nil, err
	}
	receipts, err := node.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(height)))
	if err != nil {
		return nil, err
	}
	summaries, err := node.GetBlockSummaries(ctx, height, 1)
	if err != nil {
		return nil, err
	}
	if len(summaries) != 1 || len(receipts) != len(block.Transactions()) {
		return nil, fmt.Errorf("got %d summaries, and %d receipts for %d transactions", len(summaries), len(receipts), len(block.Transactions()))
	}
	summary := summaries[0]
	result := &record.Block{
		Header: block.Header(), Hash: summary.Hash, TimestampMs: summary.TimestampMs, QueryCount: summary.QueryCount,
		Pin:          record.Pin{ExternalBlock: summary.Pin.ExternalBlock, Work: summary.Pin.Work.ToInt(), ReorgCount: summary.Pin.ReorgCount},
		Transactions: make([]record.Transaction, len(receipts)),
	}
	for index, transaction := range block.Transactions() {
		// The sender is cached from the block's JSON. The checker compares it with the client's.
		sender, err := node.TransactionSender(ctx, transaction, summary.Hash, uint(index))
		if err != nil {
			return nil, err
		}
		encoding, err := transaction.MarshalBinary()
		if err != nil {
			return nil, err
		}
		result.Transactions[index] = record.NewTransaction(encoding, sender, receipts[index])
	}
	return result, nil
}

func fetchReorgs(ctx context.Context, node *client.Client, lastHeight uint64) (*record.ReorgList, error) {
	height, err := node.BlockNumber(ctx)
	if err != nil {
		return nil, err
	}
	if height < lastHeight {
		return nil, fmt.Errorf("the latest height is %d, expected at least %d", height, lastHeight)
	}
	var reorgs []pinapi.Reorg
	for {
		page, err := node.GetReorgs(ctx, uint64(len(reorgs)), pinapi.MaxPageLength)
		if err != nil {
			return nil, err
		}
		if reorgs = append(reorgs, page...); len(page) < pinapi.MaxPageLength {
			return &record.ReorgList{Reorgs: slices.DeleteFunc(reorgs, func(reorg pinapi.Reorg) bool { return reorg.LocalHeight > lastHeight })}, nil
		}
	}
}
