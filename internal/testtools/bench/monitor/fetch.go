package monitor

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// receiptJSON has the fields of a receipt that the record keeps. With go-ethereum's types, each level of
// nesting scans the JSON again, which doubles the time for which the validators must run after the load.
type receiptJSON struct {
	From            common.Address
	Status, GasUsed hexutil.Uint64
	Logs            []struct {
		Address common.Address
		Topics  []common.Hash
		Data    hexutil.Bytes
	}
}

func (r receiptJSON) convertTransaction(encoding []byte) record.Transaction {
	converted := record.Transaction{Encoding: encoding, Sender: r.From, Succeeded: uint64(r.Status) == types.ReceiptStatusSuccessful, GasUsed: uint64(r.GasUsed)}
	for _, log := range r.Logs {
		converted.Logs = append(converted.Logs, record.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
	}
	return converted
}

func fetchBlock(ctx context.Context, node *client.Client, height uint64) (*record.Block, error) {
	var body *struct{ Transactions types.Transactions }
	var receipts []receiptJSON
	if err := node.Client.Client().CallContext(ctx, &body, "eth_getBlockByNumber", hexutil.Uint64(height), true); err != nil || body == nil {
		return nil, cmp.Or(err, ethereum.NotFound)
	}
	receiptErr := node.Client.Client().CallContext(ctx, &receipts, "eth_getBlockReceipts", hexutil.Uint64(height))
	headers, headerErr := node.GetHeaders(ctx, height, 1)
	summaries, summaryErr := node.GetBlockSummaries(ctx, height, 1)
	if err := cmp.Or(receiptErr, headerErr, summaryErr); err != nil {
		return nil, err
	}
	if len(headers) != 1 || len(summaries) != 1 || len(receipts) != len(body.Transactions) {
		return nil, fmt.Errorf("got %d headers, %d summaries, and %d receipts for %d transactions", len(headers), len(summaries), len(receipts), len(body.Transactions))
	}
	summary := summaries[0]
	result := &record.Block{
		Header: headers[0], Hash: summary.Hash, TimestampMs: summary.TimestampMs, QueryCount: summary.QueryCount,
		Pin:          record.Pin{ExternalBlock: summary.Pin.ExternalBlock, Work: summary.Pin.Work.ToInt(), ReorgCount: summary.Pin.ReorgCount},
		Transactions: make([]record.Transaction, len(receipts)),
	}
	for index, transaction := range body.Transactions {
		encoding, err := transaction.MarshalBinary()
		if err != nil {
			return nil, err
		}
		result.Transactions[index] = receipts[index].convertTransaction(encoding)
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
