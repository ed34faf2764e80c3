package execution

import (
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// BlockSummary has the facts about an executed block by which pools admit transactions and witnesses judge a leader.
// It is the same on all validators, and defined under all metered rules.
type BlockSummary struct {
	Height protocol.Height
	// AcknowledgedHeight is Capacity.GetAcknowledgedHeight of the block.
	AcknowledgedHeight protocol.Height
	IsFull             bool
	// Duration is the time since the parent, limited to between one and two block intervals.
	Duration time.Duration
	// Entries has the paid entries in the order of execution. It is nil for a block that was read from disk.
	Entries []ExecutedEntry
}

// ExecutedEntry is a paid entry of a block.
type ExecutedEntry struct {
	protocol.Charge
	// Index is the position in the block's transactions, receipts and Works.
	Index  int
	Sender common.Address
	Nonce  uint64
	// Tip is what the entry paid for each gas above the base fee, in wei, limited to math.MaxInt64.
	Tip int64
}

// SummarizeBlock returns the summary of block, which belongs to the epoch of capacity.
func SummarizeBlock(capacity *protocol.Capacity, block *Block) *BlockSummary {
	usage, baseFee := block.GetUsage(), block.BaseFee()
	summary := &BlockSummary{
		Height: block.Height(), AcknowledgedHeight: capacity.GetAcknowledgedHeight(&block.Payload),
		IsFull: capacity.IsFull(usage), Duration: capacity.ComputeDuration(usage.ElapsedMilliseconds),
	}
	if len(block.Charges) == 0 {
		return summary
	}
	summary.Entries = make([]ExecutedEntry, len(block.Charges))
	transactions := block.Transactions()
	for position, charge := range block.Charges {
		index := len(transactions) - len(block.Charges) + position // A system transaction comes first.
		tip, _ := transactions[index].EffectiveGasTip(baseFee)     // The fee cap of an executed transaction covers the base fee.
		summary.Entries[position] = ExecutedEntry{Charge: charge, Index: index, Sender: block.Senders[index], Nonce: transactions[index].Nonce(), Tip: limitToInt64(tip)}
	}
	return summary
}

func limitToInt64(value *big.Int) int64 {
	if !value.IsInt64() {
		return math.MaxInt64
	}
	return value.Int64()
}
