package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/bench/record"
)

// loadObservations reads the entries that stay in memory.
func (c *checker) loadObservations(context.Context) error {
	var (
		networks   []*record.Network
		books      []*record.LoanBook
		reorgLists []*record.ReorgList
	)
	if err := record.Scan(c.paths,
		record.Collect(&networks), record.Collect(&books), record.Collect(&reorgLists), record.Collect(&c.faults),
		record.Collect(&c.replays), record.Collect(&c.statuses), record.Collect(&c.simulatorStatuses),
	); err != nil {
		return err
	}
	if len(networks) != 1 || len(books) != 1 || len(reorgLists) != 1 {
		return fmt.Errorf("the record has %d Network, %d LoanBook and %d ReorgList entries, expected one of each", len(networks), len(books), len(reorgLists))
	}
	c.network, c.book, c.reorgList = networks[0], books[0], reorgLists[0]
	c.statuses = slices.DeleteFunc(c.statuses, func(status *record.ValidatorStatus) bool {
		return c.isLying(status.Validator, interval{status.Time, status.Time})
	})
	c.simulatorStatuses = slices.DeleteFunc(c.simulatorStatuses, func(status *record.SimulatorStatus) bool { return len(status.Tips) == 0 })
	if !slices.ContainsFunc(c.statuses, (*record.ValidatorStatus).IsServing) || len(c.simulatorStatuses) == 0 {
		return errors.New("the record has no status of an honest, serving validator, or none of the simulator")
	}
	slices.SortStableFunc(c.statuses, func(a, b *record.ValidatorStatus) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(c.simulatorStatuses, func(a, b *record.SimulatorStatus) int { return cmp.Compare(a.Time, b.Time) })
	return nil
}

// loadBlocks sets blocks, and adds every queried key to filter.
func (c *checker) loadBlocks(ctx context.Context) error {
	for _, account := range c.book.Accounts {
		c.addKeys(account.Deposits, nil)
	}
	err := record.Scan(c.paths,
		record.Visit(func(block *record.Block) error { return cmp.Or(c.addBlock(block), ctx.Err()) }),
		record.Visit(func(read *record.Read) error {
			c.addKeys(read.Outpoints, read.Txids)
			return ctx.Err()
		}),
	)
	if err == nil && len(c.blocks) == 0 {
		return errors.New("the record has no Block entry")
	}
	return err
}

func (c *checker) addBlock(block *record.Block) error {
	height := uint64(len(c.blocks))
	if block.Header.Number.Uint64() != height {
		return fmt.Errorf("a Block entry has height %d, expected %d", block.Header.Number, height)
	}
	c.checkHeader(block)
	local := &localBlock{
		BlockMetrics: BlockMetrics{Height: height, QueryCount: block.QueryCount, GasUsed: block.Header.GasUsed},
		hash:         block.Hash, timestampMs: block.TimestampMs, reportedPin: block.Pin, fingerprints: make([]uint64, len(block.Transactions)),
	}
	for index, transaction := range block.Transactions {
		local.fingerprints[index] = c.computeFingerprint(transaction.Encoding, transaction.Sender, *block.GetReceipt(index))
		var err error
		if isSystemTransaction(index, transaction) {
			local.systemEvents, err = parseSystemEvents(transaction.Logs)
		} else {
			local.TransactionCount++
			err = c.addTransactionKeys(transaction)
		}
		if err != nil {
			return fmt.Errorf("block %d, transaction %d: %w", height, index, err)
		}
	}
	c.blocks = append(c.blocks, local)
	return nil
}

func (c *checker) addTransactionKeys(transaction record.Transaction) error {
	var signed types.Transaction
	if err := signed.UnmarshalBinary(transaction.Encoding); err != nil {
		return err
	}
	// checkContracts reports a function that the model does not implement.
	if call, _ := loanmodel.DecodeCall(c.book, &signed); call != nil {
		c.addKeys(call.Outpoints, call.Txids)
	}
	for _, credit := range c.listCredits(transaction.Logs) {
		c.filter.AddOutpoint(credit.Outpoint)
	}
	return nil
}

func (c *checker) addKeys(outpoints []pinapi.Outpoint, txids []common.Hash) {
	for _, outpoint := range outpoints {
		c.filter.AddOutpoint(outpoint)
	}
	for _, txid := range txids {
		c.filter.AddTxid(txid)
	}
}
