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
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// loadObservations reads the entries that stay in memory.
func (c *checker) loadObservations(context.Context) error {
	var (
		networks   []*record.Network
		books      []*record.LoanBook
		epochs     []*record.Epoch
		reorgLists []*record.ReorgList
	)
	if err := record.Scan(c.paths,
		record.Collect(&networks), record.Collect(&books), record.Collect(&reorgLists), record.Collect(&c.faults),
		record.Collect(&c.replays), record.Collect(&c.statuses), record.Collect(&c.simulatorStatuses), record.Collect(&epochs),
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
	return c.loadEpochs(epochs)
}

// loadBlocks sets blocks, and adds every queried key to filter.
func (c *checker) loadBlocks(ctx context.Context) error {
	for _, account := range c.book.Accounts {
		c.addKeys(account.Deposits, nil)
		c.addKeys(account.WatchedOutputs, nil)
	}
	err := record.Scan(c.paths,
		record.VisitConverted(c.decodeBlock, func(block decodedBlock) error { return cmp.Or(c.addBlock(block), ctx.Err()) }),
		record.Visit(func(read *record.Read) error {
			c.addKeys(read.Outpoints, read.Txids)
			return ctx.Err()
		}),
		record.Visit(func(read *record.ScriptRead) error {
			c.filter.AddOutpoint(read.Outpoint)
			c.filter.AddScript(read.ScriptHash)
			return ctx.Err()
		}),
	)
	if err == nil && len(c.blocks) == 0 {
		return errors.New("the record has no Block entry")
	}
	return err
}

func (c *checker) addBlock(block decodedBlock) error {
	height := uint64(len(c.blocks))
	if block.Header.Number.Uint64() != height {
		return fmt.Errorf("a Block entry has height %d, expected %d", block.Header.Number, height)
	}
	c.checkHeader(block.Block)
	local := &localBlock{
		BlockMetrics: BlockMetrics{Height: height, QueryCount: block.QueryCount, GasUsed: block.Header.GasUsed},
		hash:         block.Hash, timestampMs: block.TimestampMs, reportedPin: block.Pin, fingerprints: make([]uint64, len(block.Transactions)),
	}
	for index, transaction := range block.Transactions {
		local.lastReceipt = block.GetReceipt(index)
		local.fingerprints[index] = c.computeFingerprint(transaction.Encoding, transaction.Sender, *local.lastReceipt)
		if isSystemTransaction(index, transaction) {
			events, err := parseSystemEvents(transaction.Logs)
			if err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			local.systemEvents = events
		}
	}
	for _, transaction := range block.userTransactions {
		if call := transaction.call; call != nil {
			c.addKeys(call.Outpoints, call.Txids)
		}
		for _, credit := range c.listCredits(transaction.Logs) {
			c.filter.AddOutpoint(credit.Outpoint)
		}
		c.addKeys(nil, loanmodel.ListAnnouncedTxids(transaction.Logs))
	}
	c.blocks = append(c.blocks, local)
	return nil
}

// userTransaction is a decoded transaction of a block.
type userTransaction struct {
	record.Transaction
	height uint64
	index  int
	signed types.Transaction
	// call and callError are the results of loanmodel.DecodeCall.
	call      *loanmodel.Call
	callError error
}

func (t *userTransaction) String() string {
	return fmt.Sprintf("block %d, transaction %d", t.height, t.index)
}

// decodedBlock is a block with its transactions other than the system transaction.
type decodedBlock struct {
	*record.Block
	userTransactions []*userTransaction
}

// decodeBlock is safe for concurrent use.
func (c *checker) decodeBlock(block *record.Block) (decodedBlock, error) {
	var transactions []*userTransaction
	for index, transaction := range block.Transactions {
		if isSystemTransaction(index, transaction) {
			continue
		}
		decoded := &userTransaction{Transaction: transaction, height: block.Header.Number.Uint64(), index: index}
		if err := decoded.signed.UnmarshalBinary(transaction.Encoding); err != nil {
			return decodedBlock{}, fmt.Errorf("%s: %w", decoded, err)
		}
		decoded.call, decoded.callError = loanmodel.DecodeCall(c.book, &decoded.signed)
		transactions = append(transactions, decoded)
	}
	return decodedBlock{block, transactions}, nil
}

func (c *checker) addKeys(outpoints []pinapi.Outpoint, txids []common.Hash) {
	for _, outpoint := range outpoints {
		c.filter.AddOutpoint(outpoint)
	}
	for _, txid := range txids {
		c.filter.AddTxid(txid)
	}
}
