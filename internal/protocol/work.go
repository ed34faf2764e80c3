package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// Work is a deterministic estimate of what execution costs a validator. Total and Serial are CPU time,
// counted in gas of the slowest plain opcode. As a budget, a component is negative after an overdraft.
type Work struct {
	// Total is the time of all cores.
	Total int64
	// Serial is the time of the goroutine that applies transactions in order, including its waits for workers.
	Serial int64
	// Bytes is the size of the stored transactions, logs and state changes.
	Bytes int64
}

// Add returns the sum of w and other.
func (w Work) Add(other Work) Work {
	return Work{w.Total + other.Total, w.Serial + other.Serial, w.Bytes + other.Bytes}
}

// Subtract returns the difference of w and other.
func (w Work) Subtract(other Work) Work { return w.Add(other.Scale(-1)) }

// Scale returns the product of w and factor.
func (w Work) Scale(factor int64) Work {
	return Work{w.Total * factor, w.Serial * factor, w.Bytes * factor}
}

func (w Work) divide(divisor int64) Work {
	return Work{w.Total / divisor, w.Serial / divisor, w.Bytes / divisor}
}

// limitTo returns the lower value of each component.
func (w Work) limitTo(limit Work) Work {
	return Work{min(w.Total, limit.Total), min(w.Serial, limit.Serial), min(w.Bytes, limit.Bytes)}
}

// IsPositive reports whether every component is. A transaction starts only on a positive budget.
func (w Work) IsPositive() bool { return min(w.Total, w.Serial, w.Bytes) > 0 }

// maxElapsedMilliseconds keeps products with an elapsed time from overflowing.
const maxElapsedMilliseconds = 1<<31 - 1

// CountMillisecondsSince returns the chain time from earlier to t, limited to the range from 0 to 24 days.
func (t Timestamp) CountMillisecondsSince(earlier Timestamp) int64 {
	return int64(min(t-min(t, earlier), maxElapsedMilliseconds))
}

// TransactionWork is the work of one payload entry.
type TransactionWork struct {
	// Work.Serial excludes Parallel.
	Work
	// Parallel is the part of Total that a worker does ahead of the transaction's turn. It is zero if the
	// schedule does not run the transaction ahead, or if it depends on an earlier one of its block. A dependent
	// transaction that runs no code has that part in both fields, because its discarded run takes as long.
	Parallel int64
}

// WorkTally sums the work of a block's entries. Its Serial is the duration of a fixed schedule, in which
// the first free worker runs a transaction ahead, on the state before the block.
type WorkTally struct {
	// Sum is the work so far.
	Sum   Work
	rules *Rules
	// busyUntil has the value of Sum.Serial at which each worker is free.
	busyUntil []int64
}

// NewWorkTally returns the tally of an empty block.
func (r *Rules) NewWorkTally() *WorkTally {
	return &WorkTally{rules: r, busyUntil: make([]int64, r.ParallelWorkerCount)}
}

// AddEntry adds the next entry of the payload, which declares gasLimit.
func (t *WorkTally) AddEntry(gasLimit uint64, work TransactionWork) {
	if gasLimit >= t.rules.MinParallelGas || work.Parallel > 0 {
		t.AddParallelEntry(gasLimit, work)
	} else {
		t.Sum = t.Sum.Add(work.Work)
	}
}

func (t *WorkTally) addEntry(entry Entry) {
	if entry.RunsAhead {
		t.AddParallelEntry(entry.GasLimit, entry.Work)
	} else {
		t.AddEntry(0, entry.Work)
	}
}

// AddParallelEntry is AddEntry for an entry that the schedule runs ahead, whatever its gas limit and dependencies.
func (t *WorkTally) AddParallelEntry(gasLimit uint64, work TransactionWork) {
	worker := &t.busyUntil[slices.Index(t.busyUntil, slices.Min(t.busyUntil))]
	switch {
	case *worker > t.Sum.Serial: // No worker is free before the entry's turn.
		t.Sum.Serial += work.Parallel
	case work.Parallel == 0: // The worker's run is discarded. On stale state, it may use its whole gas limit.
		if *worker += int64(min(gasLimit, params.MaxTxGas)); t.rules.BoundsDiscardedRuns {
			*worker = min(*worker, t.Sum.Serial) // It is canceled at the entry's turn.
		}
	default:
		*worker += work.Parallel
		t.Sum.Serial = max(t.Sum.Serial, *worker)
	}
	t.Sum = t.Sum.Add(work.Work)
}

// WorkReport is what a block's header records about work. It determines the child's budget and base fee.
type WorkReport struct {
	// Paid is the work of the block's transactions, without that of skipped entries.
	Paid Work
	// Remaining is the budget after the block.
	Remaining Work
	// ElapsedMilliseconds is the chain time since the parent. With Rules.HasWindow it is the block's duration.
	ElapsedMilliseconds int64
	// IsFull is false without Rules.HasWindow. Capacity.IsFull covers all versions.
	IsFull bool
	// IsSaturated means that the block has room, and that its payload has Payload.IsSaturated. It is false without Rules.TracksSurplus.
	IsSaturated bool
	// ParallelClasses has a bit for each call class whose short transactions run ahead in the child.
	ParallelClasses uint32
}

// A flag of a WorkReport is the highest bit of a field that is never negative.
const flagMask = 0x80

type reportFlag struct {
	offset int
	isSet  *bool
}

func (r *WorkReport) listFlags() [2]reportFlag {
	return [2]reportFlag{{offset: 8, isSet: &r.IsSaturated}, {offset: 24, isSet: &r.IsFull}}
}

func (r *WorkReport) listFields() []*int64 {
	return []*int64{&r.Paid.Total, &r.Paid.Serial, &r.Paid.Bytes, &r.Remaining.Total, &r.Remaining.Serial, &r.Remaining.Bytes, &r.ElapsedMilliseconds}
}

// Encode returns the header's requestsHash. Each field has 4 bytes, big-endian. IsSaturated is the highest bit of the paid bytes,
// and IsFull that of the elapsed time:
//
//	| paid total, serial, bytes | remaining total, serial, bytes | elapsed milliseconds | parallel classes |
func (r WorkReport) Encode() (word common.Hash) {
	for index, field := range r.listFields() {
		binary.BigEndian.PutUint32(word[4*index:], uint32(*field))
	}
	binary.BigEndian.PutUint32(word[len(word)-4:], r.ParallelClasses)
	for _, flag := range r.listFlags() {
		if *flag.isSet {
			word[flag.offset] |= flagMask
		}
	}
	return word
}

// DecodeWorkReport is the inverse of WorkReport.Encode.
func DecodeWorkReport(word common.Hash) (report WorkReport) {
	for _, flag := range report.listFlags() {
		*flag.isSet = word[flag.offset]&flagMask != 0
		word[flag.offset] &^= flagMask
	}
	for index, field := range report.listFields() {
		*field = int64(int32(binary.BigEndian.Uint32(word[4*index:])))
	}
	report.ParallelClasses = binary.BigEndian.Uint32(word[len(word)-4:])
	return report
}
