package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/params"
)

const (
	// DefaultBlockInterval applies to an epoch without limits.block_interval_ms.
	DefaultBlockInterval = 100 * time.Millisecond
	// The default window is defaultWindowIntervals block intervals, and at least minDefaultWindow.
	defaultWindowIntervals = 6
	minDefaultWindow       = 600 * time.Millisecond
	// defaultTransactionBytes lets a relay send its shard of a payload to 150 validators in about 90 ms at 1 Gbit/s.
	defaultTransactionBytes = 1536 << 10
	// maxDefaultTransactionBytes bounds the default at longer block intervals.
	maxDefaultTransactionBytes = 4 << 20
	// maxDurationIntervals bounds the duration of a block, and the budget, in block intervals.
	maxDurationIntervals = 2
	// maxBudgetComponent keeps the fields of a WorkReport within 32 bits.
	maxBudgetComponent = 1 << 30
	// maxTransactionBytes is the size of the largest transaction that a pool accepts.
	maxTransactionBytes = 128 << 10
)

// BlockLimits is the capacity that a genesis or a change chooses for an epoch.
type BlockLimits struct {
	// Gas is the block gas limit.
	Gas uint64 `json:"gas"`
	// TransactionCount and TransactionBytes bound the entries of one payload.
	TransactionCount uint64 `json:"transaction_count"`
	TransactionBytes uint64 `json:"transaction_bytes"`

	// The remaining fields need Rules.HasWindow. Zero selects the default, and hashes omit trailing zeros.

	BlockIntervalMilliseconds uint64 `json:"block_interval_ms,omitempty" rlp:"optional"`
	WindowMilliseconds        uint64 `json:"window_ms,omitempty" rlp:"optional"`
	// TotalWorkRate, SerialWorkRate and ByteRate are the components of the Work that accrues in one millisecond.
	TotalWorkRate  uint64 `json:"total_work_per_ms,omitempty" rlp:"optional"`
	SerialWorkRate uint64 `json:"serial_work_per_ms,omitempty" rlp:"optional"`
	ByteRate       uint64 `json:"stored_bytes_per_ms,omitempty" rlp:"optional"`
}

// validate checks the limits of an epoch with rulesVersion, which this binary may lack.
func (l BlockLimits) validate(rulesVersion uint32) error {
	err := cmp.Or(
		checkRange("limits.gas", l.Gas, 1<<24, 1<<40),
		checkRange("limits.transaction_count", l.TransactionCount, 1, maxTransactionCount),
		checkRange("limits.transaction_bytes", l.TransactionBytes, maxTransactionBytes, 64<<20),
	)
	if err != nil || l == (BlockLimits{Gas: l.Gas, TransactionCount: l.TransactionCount, TransactionBytes: l.TransactionBytes}) {
		return err
	}
	if rulesVersion < MinWindowRulesVersion {
		return fmt.Errorf("the block interval, the window and the work rates are limits from rules version %d on, but rules_version is %d", MinWindowRulesVersion, rulesVersion)
	}
	interval := cmp.Or(l.BlockIntervalMilliseconds, uint64(DefaultBlockInterval.Milliseconds()))
	if err := checkRange("limits.block_interval_ms", interval, 1, 10_000); err != nil {
		return err
	}
	var errs []error
	checkOptional := func(name string, value, low, high uint64) {
		if value != 0 {
			errs = append(errs, checkRange(name, value, low, high))
		}
	}
	checkOptional("limits.window_ms", l.WindowMilliseconds, (maxDurationIntervals+1)*interval, 600_000)
	maxRate := maxBudgetComponent / (maxDurationIntervals * interval)
	checkOptional("limits.total_work_per_ms", l.TotalWorkRate, 1000, maxRate)
	checkOptional("limits.serial_work_per_ms", l.SerialWorkRate, 1000, maxRate)
	checkOptional("limits.stored_bytes_per_ms", l.ByteRate, 100, maxRate)
	return errors.Join(errs...)
}

// ApplyEdits returns l with each field that edits sets.
func (l BlockLimits) ApplyEdits(edits BlockLimits) BlockLimits {
	return BlockLimits{
		cmp.Or(edits.Gas, l.Gas), cmp.Or(edits.TransactionCount, l.TransactionCount), cmp.Or(edits.TransactionBytes, l.TransactionBytes),
		cmp.Or(edits.BlockIntervalMilliseconds, l.BlockIntervalMilliseconds), cmp.Or(edits.WindowMilliseconds, l.WindowMilliseconds),
		cmp.Or(edits.TotalWorkRate, l.TotalWorkRate), cmp.Or(edits.SerialWorkRate, l.SerialWorkRate), cmp.Or(edits.ByteRate, l.ByteRate),
	}
}

// FillDefaults returns l with the values that apply under rulesVersion in place of its zero fields.
func (l BlockLimits) FillDefaults(rulesVersion uint32) BlockLimits {
	if rulesVersion < MinWindowRulesVersion {
		return l
	}
	c := NewCapacity(getNearestRules(rulesVersion), l, 0)
	l.BlockIntervalMilliseconds, l.WindowMilliseconds = uint64(c.BlockInterval.Milliseconds()), uint64(c.Window.Milliseconds())
	l.TotalWorkRate, l.SerialWorkRate, l.ByteRate = uint64(c.WorkPerMillisecond.Total), uint64(c.WorkPerMillisecond.Serial), uint64(c.WorkPerMillisecond.Bytes)
	return l
}

// getNearestRules returns the latest rules for a version that this binary lacks, and so never executes.
func getNearestRules(version uint32) *Rules {
	return rulesByVersion[min(version, GetMaxRulesVersion())]
}

// Capacity combines the rules and the limits of an epoch. It is immutable.
type Capacity struct {
	Rules  *Rules
	Limits BlockLimits
	// BlockInterval and Window are consensus parameters only with Rules.HasWindow.
	BlockInterval, Window time.Duration
	// WorkPerMillisecond accrues to the budget, up to MaxBudget. Both are zero under rules that are not metered.
	WorkPerMillisecond, MaxBudget Work
}

// NewCapacity returns the capacity of an epoch with rules and limits. Without Rules.HasWindow the block interval is
// configuredInterval, a setting of the node on which no block depends. Zero selects DefaultBlockInterval.
func NewCapacity(rules *Rules, limits BlockLimits, configuredInterval time.Duration) *Capacity {
	c := &Capacity{
		Rules: rules, Limits: limits, BlockInterval: cmp.Or(configuredInterval, DefaultBlockInterval),
		WorkPerMillisecond: rules.WorkPerMillisecond, MaxBudget: rules.MaxBudget,
	}
	if rules.HasWindow {
		c.BlockInterval = cmp.Or(convertMilliseconds(limits.BlockIntervalMilliseconds), DefaultBlockInterval)
		c.WorkPerMillisecond = Work{
			Total:  cmp.Or(int64(limits.TotalWorkRate), rules.WorkPerMillisecond.Total),
			Serial: cmp.Or(int64(limits.SerialWorkRate), rules.WorkPerMillisecond.Serial),
			Bytes:  cmp.Or(int64(limits.ByteRate), rules.WorkPerMillisecond.Bytes),
		}
		c.MaxBudget = c.ComputeWork(maxDurationIntervals * c.BlockInterval).limitTo(Work{maxBudgetComponent, maxBudgetComponent, maxBudgetComponent})
	}
	c.Window = cmp.Or(convertMilliseconds(limits.WindowMilliseconds), computeDefaultWindow(c.BlockInterval))
	return c
}

func computeDefaultWindow(blockInterval time.Duration) time.Duration {
	return max(defaultWindowIntervals*blockInterval, minDefaultWindow)
}

// GetCapacity is NewCapacity for the payloads that are proposed in the epoch of n.
func (n *Network) GetCapacity(configuredInterval time.Duration) *Capacity {
	return NewCapacity(getNearestRules(n.GetRulesVersion()), n.Limits, configuredInterval)
}

func convertMilliseconds[T int64 | uint64](count T) time.Duration {
	return time.Duration(count) * time.Millisecond
}

// ComputeWork returns the work that accrues in duration.
func (c *Capacity) ComputeWork(duration time.Duration) Work {
	return c.WorkPerMillisecond.Scale(duration.Microseconds()).divide(1000)
}

// ComputeCost returns the time in which every component of work accrues.
func (c *Capacity) ComputeCost(work Work) time.Duration {
	if !c.Rules.IsMetered {
		return 0
	}
	scaled, rate := work.Scale(int64(time.Millisecond)), c.WorkPerMillisecond
	return time.Duration(max(scaled.Total/rate.Total, scaled.Serial/rate.Serial, scaled.Bytes/rate.Bytes))
}

// ComputeDuration returns the duration of a block whose timestamp is elapsedMilliseconds after its parent's.
func (c *Capacity) ComputeDuration(elapsedMilliseconds int64) time.Duration {
	return min(max(convertMilliseconds(elapsedMilliseconds), c.BlockInterval), maxDurationIntervals*c.BlockInterval)
}

// CountWindowBlocks returns the number of block intervals in the window, rounded up.
func (c *Capacity) CountWindowBlocks() Height {
	return Height((c.Window + c.BlockInterval - 1) / c.BlockInterval)
}

// GetMaxTipLead bounds Balance.TipLead in both directions, so a list that was empty for a long time does not take whole blocks when it returns.
func (c *Capacity) GetMaxTipLead() time.Duration { return c.Window / 2 }

// GetAcknowledgedHeight returns a height that the proposer of header is taken to know the result of. Without
// Rules.HasWindow payloads have no such field, and the result is one window below header.
func (c *Capacity) GetAcknowledgedHeight(header *PayloadHeader) Height {
	if c.Rules.HasWindow {
		return header.AcknowledgedHeight
	}
	return header.Height - min(header.Height, c.CountWindowBlocks())
}

// IsFull reports whether the block with usage is full. Without Rules.HasWindow its header has no flag, so the
// remaining budget and gas decide.
func (c *Capacity) IsFull(usage BlockUsage) bool {
	if c.Rules.HasWindow || usage.ElapsedMilliseconds == 0 {
		return usage.IsFull
	}
	return c.isDepleted(usage.Remaining) || isLimitReached(usage.GasUsed, usage.GasLimit, params.MaxTxGas)
}

// LacksWork reports whether the budget or the window of balance leaves so little room that its block is full.
func (c *Capacity) LacksWork(balance Balance) bool {
	room := c.ComputeWork(c.Window)
	for _, entry := range balance.Window {
		room = room.Subtract(entry.Paid)
	}
	return c.Rules.HasWindow && c.isDepleted(room.limitTo(balance.Remaining))
}

// isDepleted reports whether a component of room is below half of MaxBudget.
func (c *Capacity) isDepleted(room Work) bool {
	threshold := c.MaxBudget.divide(2)
	return room.limitTo(threshold) != threshold
}

// isLimitReached reports whether used exceeds half of limit, and leaves less than margin of it.
func isLimitReached(used, limit, margin uint64) bool {
	return used+min(margin, (limit+1)/2) > limit
}
