package protocol

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"
)

const (
	// MaxWindowEntries bounds Balance.Window.
	MaxWindowEntries = 32
	// skipAllowanceDivisor gives the share of one block interval's work that a block may spend on skipped entries.
	skipAllowanceDivisor = 4
	// countMarginDivisor gives the share of limits.transaction_count that a full block may leave unused.
	countMarginDivisor = 16
)

// List identifies one of the two lists of transactions in a payload.
type List uint8

const (
	// TipList is ordered by tip. Without Rules.HasWindow it is the only list.
	TipList List = iota
	// TurnList serves senders in turn.
	TurnList
)

// TransactionLists holds the entries of a payload, indexed by List. A leader puts all entries of a sender into one
// list, because their relative order depends on the work that execution measures.
type TransactionLists [2][][]byte

// WindowEntry is paid work that leaves the window when Height is acknowledged.
type WindowEntry struct {
	Height Height
	Paid   Work
}

// Balance is the accounting state that a block passes to its child. It is immutable.
type Balance struct {
	Height    Height
	Timestamp Timestamp
	// Remaining is the budget. A component is negative after an overdraft.
	Remaining Work
	// Window has the blocks with paid work above the acknowledged height, in ascending order.
	Window []WindowEntry
	// TipLead is the cost of the tip list's entries less that of the turn list's, since the last block that was neither full nor saturated.
	TipLead time.Duration
	// Surplus is the cost by which the recent blocks exceed sustainedLoadPercent of their durations. It is zero without Rules.TracksSurplus.
	Surplus time.Duration
}

// Entry describes a payload entry to a BlockMeter, by its measured or its estimated values.
type Entry struct {
	Work TransactionWork
	// RunsAhead means that the schedule starts the entry on a worker before its turn.
	RunsAhead         bool
	GasLimit, GasUsed uint64
	ByteCount         int
}

// Charge is what a BlockMeter has counted for a paid entry.
type Charge struct {
	// Cost is Capacity.ComputeCost of the work that the entry added to its block.
	Cost time.Duration
	List List
}

// BlockMeter does the accounting of one block: the budget, the window, the allowance for skipped entries, the order
// of the two lists and whether the block is full. It has no other input than its arguments, so execution, the
// simulator and a leader that sizes a payload all use it. The rules must be metered.
type BlockMeter struct {
	capacity *Capacity
	// initial is the balance before the first entry, apart from TipLead, which is current.
	initial    Balance
	windowRoom Work
	// elapsedMilliseconds is the time for which the budget has accrued.
	elapsedMilliseconds int64
	// charged uses the budget. With Rules.HasWindow it is paid, and otherwise it includes skipped entries.
	paid, charged                 *WorkTally
	skipAllowance                 Work
	gasUsed, byteCount, paidCount uint64
	// unacknowledgedCount includes this block.
	unacknowledgedCount Height
	isSaturated         bool
}

// BeginBlock returns the meter of the block at timestamp that follows parent and acknowledges acknowledgedHeight.
func (c *Capacity) BeginBlock(parent Balance, timestamp Timestamp, acknowledgedHeight Height) *BlockMeter {
	m := &BlockMeter{
		capacity: c, elapsedMilliseconds: timestamp.CountMillisecondsSince(parent.Timestamp), paid: c.Rules.NewWorkTally(),
		windowRoom: c.ComputeWork(c.Window), skipAllowance: c.ComputeWork(c.BlockInterval / skipAllowanceDivisor),
	}
	if c.Rules.HasWindow {
		m.charged, m.elapsedMilliseconds = m.paid, c.ComputeDuration(m.elapsedMilliseconds).Milliseconds()
	} else {
		m.charged = c.Rules.NewWorkTally()
	}
	m.initial = Balance{
		Height: parent.Height + 1, Timestamp: timestamp, TipLead: parent.TipLead, Surplus: parent.Surplus,
		Remaining: parent.Remaining.Add(c.WorkPerMillisecond.Scale(m.elapsedMilliseconds)).limitTo(c.MaxBudget),
	}
	m.unacknowledgedCount = m.initial.Height - min(acknowledgedHeight, parent.Height)
	for _, entry := range parent.Window {
		if entry.Height > acknowledgedHeight {
			m.initial.Window, m.windowRoom = append(m.initial.Window, entry), m.windowRoom.Subtract(entry.Paid)
		}
	}
	return m
}

// BeginPayload is BeginBlock for a complete payload.
func (c *Capacity) BeginPayload(parent Balance, payload *Payload) *BlockMeter {
	m := c.BeginBlock(parent, payload.Timestamp, payload.AcknowledgedHeight)
	m.isSaturated = payload.IsSaturated
	return m
}

func (m *BlockMeter) getBudget() Work { return m.initial.Remaining.Subtract(m.charged.Sum) }

// GetWindowRoom returns what is left of the window.
func (m *BlockMeter) GetWindowRoom() Work { return m.windowRoom.Subtract(m.paid.Sum) }

// GetRoom returns what is left of both the budget and the window. A leader adds entries only while it is positive,
// also without Rules.HasWindow.
func (m *BlockMeter) GetRoom() Work { return m.getBudget().limitTo(m.GetWindowRoom()) }

// HasRoom reports whether execution starts another entry, which may then overdraw.
func (m *BlockMeter) HasRoom() bool {
	if m.capacity.Rules.HasWindow {
		return m.GetRoom().IsPositive()
	}
	return m.getBudget().IsPositive()
}

// HasSkipAllowance reports whether skipped entries have left room to examine another entry.
func (m *BlockMeter) HasSkipAllowance() bool {
	return !m.capacity.Rules.HasWindow || m.skipAllowance.IsPositive()
}

// IsWithinLimits reports whether the limits on gas, bytes and count admit entry after the paid entries so far.
func (m *BlockMeter) IsWithinLimits(entry Entry) bool {
	limits := m.capacity.Limits
	return m.gasUsed+entry.GasLimit <= limits.Gas && m.byteCount+uint64(entry.ByteCount) <= limits.TransactionBytes && m.paidCount < limits.TransactionCount
}

// SelectList returns the list of the next entry, given which lists still have one.
func (m *BlockMeter) SelectList(hasTipEntry, hasTurnEntry bool) List {
	if !hasTipEntry || hasTurnEntry && m.initial.TipLead > 0 {
		return TurnList
	}
	return TipList
}

// AddPaid counts an executed transaction of list.
func (m *BlockMeter) AddPaid(list List, entry Entry) Charge {
	previous := m.paid.Sum
	m.paid.addEntry(entry)
	if m.charged != m.paid {
		m.charged.addEntry(entry)
	}
	m.gasUsed, m.byteCount, m.paidCount = m.gasUsed+entry.GasUsed, m.byteCount+uint64(entry.ByteCount), m.paidCount+1

	charge := Charge{Cost: m.capacity.ComputeCost(m.paid.Sum.Subtract(previous)), List: list}
	lead := m.initial.TipLead + charge.Cost
	if list == TurnList {
		lead = m.initial.TipLead - charge.Cost
	}
	maxLead := m.capacity.GetMaxTipLead()
	m.initial.TipLead = min(max(lead, -maxLead), maxLead)
	return charge
}

// AddSkipped counts an entry that execution has examined and rejected, and returns its work. It ignores entry.Work.
func (m *BlockMeter) AddSkipped(entry Entry) Work {
	rates := m.capacity.Rules.Rates
	entry.Work = TransactionWork{Work: rates.SkippedEntry.Add(rates.EntryByte.Scale(int64(entry.ByteCount)))}
	if m.capacity.Rules.HasWindow {
		m.skipAllowance = m.skipAllowance.Subtract(entry.Work.Work)
	} else {
		m.charged.addEntry(entry)
	}
	return entry.Work.Work
}

// IsFull reports whether the block is full if it ends here: it lacks room, or its leader claims to be saturated and the load confirms that.
func (m *BlockMeter) IsFull() bool { return m.lacksRoom() || m.isSaturated && m.confirmsSaturation() }

// lacksRoom reports whether less than half of Capacity.MaxBudget is left of the budget or of the window, or paid entries have
// reached the limit on gas, bytes or count.
func (m *BlockMeter) lacksRoom() bool {
	limits := m.capacity.Limits
	return m.capacity.isDepleted(m.GetRoom()) ||
		isLimitReached(m.gasUsed, limits.Gas, params.MaxTxGas) ||
		isLimitReached(m.byteCount, limits.TransactionBytes, maxTransactionBytes) ||
		isLimitReached(m.paidCount, limits.TransactionCount, 1+limits.TransactionCount/countMarginDivisor)
}

// BuildReport returns what the header records if the block ends here, apart from WorkReport.ParallelClasses.
func (m *BlockMeter) BuildReport() WorkReport {
	rules := m.capacity.Rules
	return WorkReport{
		Paid: m.paid.Sum, Remaining: m.getBudget(), ElapsedMilliseconds: m.elapsedMilliseconds,
		IsFull: rules.HasWindow && m.IsFull(), IsSaturated: rules.TracksSurplus && m.isSaturated && !m.lacksRoom(),
	}
}

// BuildBalance returns what the child starts from if the block ends here.
func (m *BlockMeter) BuildBalance() Balance {
	balance := m.initial
	balance.Remaining, balance.Surplus = m.getBudget(), m.computeSurplus()
	if report := m.BuildReport(); !report.IsFull && !report.IsSaturated {
		balance.TipLead = 0
	}
	if m.paidCount > 0 {
		balance.Window = append(slices.Clip(balance.Window), WindowEntry{balance.Height, m.paid.Sum})
	}
	if len(balance.Window) > MaxWindowEntries { // The work of the oldest entry leaves the window with the next one.
		balance.Window[1].Paid = balance.Window[1].Paid.Add(balance.Window[0].Paid)
		balance.Window = balance.Window[1:]
	}
	return balance
}

// EntryCursor yields the entries of a payload in the order of execution.
type EntryCursor struct {
	// next and end are indexes into Payload.Transactions, for each List.
	next, end [2]int
}

// NewEntryCursor returns a cursor before the first entry of p.
func (p *Payload) NewEntryCursor() *EntryCursor {
	tipCount := p.CountTipEntries()
	return &EntryCursor{next: [2]int{0, tipCount}, end: [2]int{tipCount, len(p.Transactions)}}
}

// TakeEntry returns the index in Payload.Transactions of the entry that follows those which meter has counted. It may be
// called once for each entry. meter may be nil for a payload without a turn list.
func (c *EntryCursor) TakeEntry(meter *BlockMeter) (index int, list List) {
	if c.next[TurnList] < c.end[TurnList] {
		list = meter.SelectList(c.next[TipList] < c.end[TipList], true)
	}
	c.next[list]++
	return c.next[list] - 1, list
}
