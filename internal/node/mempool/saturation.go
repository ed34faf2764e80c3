package mempool

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// claimMemoryMargins gives the time after the last claim at which the debt ends, in units of Capacity.GetLoadMargin. Witnesses
	// replace a leader that omits a transaction from so many blocks with room.
	claimMemoryMargins = 7
)

// SaturationMeter decides whether to believe the current leader's claims of saturation before the chain confirms them. The blocks of a
// saturated leader vary in size, and the first ones of a term are empty. Judged one by one, many would have room, which lifts the limits
// on forwarding and relaying and sends that leader even more to validate.
//
// So a claim counts at once, and starts a debt: the work by which the blocks fall short of protocol.MinLoadPercent. Above Capacity.GetLoadMargin,
// claims no longer count. That alone ends no term, because lying peers can saturate an honest leader with unpaid transactions.
//
// The zero value has no debt.
type SaturationMeter struct {
	// inheritedHeight is the highest height that an earlier leader may have proposed.
	inheritedHeight protocol.Height
	// The debt ends after remainingTime of blocks without a claim.
	debt, remainingTime time.Duration
}

// StartTerm cancels the debt, and ignores the blocks up to inheritedHeight.
func (m *SaturationMeter) StartTerm(inheritedHeight protocol.Height) {
	*m = SaturationMeter{inheritedHeight: inheritedHeight}
}

// AddBlock takes the executed blocks in order. It reports whether block is full, or counts as full by its leader's claim.
func (m *SaturationMeter) AddBlock(capacity *protocol.Capacity, block *execution.Block) (isFull bool) {
	usage, margin := block.GetUsage(), capacity.GetLoadMargin()
	isFull, duration := capacity.IsFull(usage), capacity.ComputeDuration(usage.ElapsedMilliseconds)
	if block.Height() <= m.inheritedHeight {
		return isFull || usage.IsSaturated
	}
	if m.remainingTime -= duration; usage.IsSaturated {
		m.remainingTime = claimMemoryMargins * margin
	}
	if m.remainingTime <= 0 {
		m.debt, m.remainingTime = 0, 0
		return isFull
	}
	cost := capacity.ComputeCost(usage.Paid)
	if len(block.Skipped) == 0 { // Nobody pays for the time that skipped entries take.
		cost = protocol.ComputeLocalCost(cost, block.ExecutionTime)
	}
	shortfall := duration*protocol.MinLoadPercent/100 - cost
	if isFull && !usage.IsSaturated { // The block had no room for more.
		shortfall = min(shortfall, 0)
	}
	m.debt = min(max(m.debt+shortfall, 0), 2*margin)
	return isFull || usage.IsSaturated && m.debt <= margin
}
