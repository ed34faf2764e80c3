package inclusion

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// fullBlockDivisor gives the part of its duration that a full block takes from the idle counter. To omit a transaction, a leader
	// must then fill four blocks in five, which raises the base fee. With a divisor of 2 it could keep the base fee constant.
	fullBlockDivisor = 4
	// excusePercent weights the work that pays at least the tip, so that 40% of it excuses a leader. An honest one gives it 50%.
	// Without that margin the order counter of a sender just below the tip list would be a random walk.
	excusePercent = 150
	// maxOverdraft bounds what one transaction adds to the order counter. An honest leader's turn list may start one of any cost, so that
	// must not reach the deadline.
	maxOverdraft = leadership.InclusionDeadline - relayLeadTime - tickInterval
)

// counters measure how long a leader has omitted one transaction. Neither falls below zero.
type counters struct {
	// idle grows in blocks that had room, and order in full blocks with too much work that paid a lower tip.
	idle, order time.Duration
	// unexcusedLead is the part of blockFacts.tipLead that lower tips have built up during the wait. Execution owes the turn list the
	// rest whatever the leader proposes, so that work does not count.
	unexcusedLead time.Duration
}

func (c *counters) getWait() time.Duration { return c.idle + c.order }

// addBlock counts a block that lacks transaction. tip is the lowest effective tip of it and its predecessors.
func (c *counters) addBlock(block *blockFacts, transaction *execution.Transaction, tip int64) {
	if !block.isFull && transaction.Gas() <= block.gasRoom && len(transaction.Raw) <= block.byteRoom {
		c.idle += block.duration
		return
	}
	c.idle = max(c.idle-block.duration/fullBlockDivisor, 0)
	lowerWork, otherWork := block.splitWork(tip)
	excusedLead := max(block.parentTipLead-c.unexcusedLead, 0)
	repaidWork := min(excusedLead, max(block.parentTipLead-block.tipLead, 0))
	order := c.order + time.Duration(float64(lowerWork-repaidWork-otherWork*excusePercent/100)/block.orderDivisor)
	spareWork := time.Duration(float64(max(-order, 0)) * block.orderDivisor)
	c.order, c.unexcusedLead = max(order, 0), max(block.tipLead-(excusedLead-repaidWork)-spareWork, 0)
}

// tipLevel is the work of a block's transactions with at most tip, as the chain time in which that work accrues.
type tipLevel struct {
	tip            int64
	cumulativeWork time.Duration
	// boundedWork counts no transaction above maxOverdraft, or above the lead that execution makes up for.
	boundedWork time.Duration
}

// blockFacts is what the duty rule reads from an executed block.
type blockFacts struct {
	// isFull is the result of mempool.SaturationMeter.AddBlock. isSaturated means that the block is full only by its leader's claim.
	isFull, isSaturated bool
	// orderDivisor is the result of windowLoad.computeOrderDivisor.
	orderDivisor        float64
	duration            time.Duration
	acknowledgedHeight  protocol.Height
	observedAt          time.Time
	cost, executionTime time.Duration
	// tipLead is protocol.Balance.TipLead if that is positive, and parentTipLead is that of the parent.
	tipLead, parentTipLead time.Duration
	// gasRoom and byteRoom are what the block left of the limits. Under low limits, a block that is not full can lack room for a large transaction.
	gasRoom  uint64
	byteRoom int
	// levels ascend in tip. They are empty if the block has room for any transaction.
	levels []tipLevel
}

func newBlockFacts(parent, block *execution.Block, capacity *protocol.Capacity, isFull bool, now time.Time) *blockFacts {
	usage := block.GetUsage()
	facts := &blockFacts{
		isFull: isFull, isSaturated: isFull && usage.IsSaturated, duration: capacity.ComputeDuration(usage.ElapsedMilliseconds),
		acknowledgedHeight: capacity.GetAcknowledgedHeight(&block.Payload), observedAt: now,
		cost: capacity.ComputeCost(usage.Paid), executionTime: block.ExecutionTime,
		tipLead: max(block.GetBalance().TipLead, 0), parentTipLead: max(parent.GetBalance().TipLead, 0),
	}
	facts.gasRoom, facts.byteRoom = usage.GasLimit-usage.GasUsed, int(capacity.Limits.TransactionBytes)
	for _, transaction := range block.Transactions() {
		facts.byteRoom -= int(transaction.Size())
	}
	if !facts.isFull && facts.gasRoom >= params.MaxTxGas && facts.byteRoom >= mempool.MaxMessageBytes {
		return facts
	}
	for _, entry := range execution.SummarizeBlock(capacity, block).Entries {
		facts.levels = append(facts.levels, tipLevel{entry.Tip, entry.Cost, min(entry.Cost, maxOverdraft, capacity.GetMaxTipLead())})
	}
	slices.SortFunc(facts.levels, func(a, b tipLevel) int { return cmp.Compare(a.tip, b.tip) })
	for index := 1; index < len(facts.levels); index++ {
		facts.levels[index].cumulativeWork += facts.levels[index-1].cumulativeWork
		facts.levels[index].boundedWork += facts.levels[index-1].boundedWork
	}
	return facts
}

// splitWork returns the bounded work that paid less than tip, and all work that paid at least tip.
func (b *blockFacts) splitWork(tip int64) (lowerWork, otherWork time.Duration) {
	lowerCount, _ := slices.BinarySearchFunc(b.levels, tip, func(level tipLevel, tip int64) int { return cmp.Compare(level.tip, tip) })
	if len(b.levels) > 0 {
		otherWork = b.levels[len(b.levels)-1].cumulativeWork
	}
	if lowerCount > 0 {
		lowerWork, otherWork = b.levels[lowerCount-1].boundedWork, otherWork-b.levels[lowerCount-1].cumulativeWork
	}
	return lowerWork, otherWork
}
