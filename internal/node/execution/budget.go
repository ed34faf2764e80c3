package execution

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrBudgetExhausted is the reason for skipping the entries that follow the end of a block's work budget.
var ErrBudgetExhausted = errors.New("the work budget of the block is exhausted")

// isDeferral reports whether the reason for a skip depends on where a leader ordered the transaction.
func isDeferral(reason error) bool {
	return errors.Is(reason, ErrBudgetExhausted) || errors.Is(reason, ErrSkipLimitReached) ||
		errors.Is(reason, core.ErrNonceTooHigh) || errors.Is(reason, core.ErrFeeCapTooLow) || errors.Is(reason, core.ErrGasLimitReached)
}

// ComputeNextBaseFee returns the base fee of a child of parent that has the given rules.
func ComputeNextBaseFee(rules *protocol.Rules, parent *Header) *big.Int {
	if !rules.IsMetered {
		return eip1559.CalcBaseFee(&params.ChainConfig{LondonBlock: new(big.Int)}, parent.Header)
	}
	return rules.ComputeNextBaseFee(parent.BaseFee, parent.GetUsage())
}

// blockBudget tracks the work of one block. Under rules that are not metered it counts nothing.
type blockBudget struct {
	rules               *protocol.Rules
	elapsedMilliseconds int64
	parallelClasses     uint32
	gains               classGains
	initial             protocol.Work
	// paid excludes skipped entries, so that a leader cannot raise the base fee with them.
	all, paid *protocol.WorkTally
}

func newBlockBudget(rules *protocol.Rules, parent *Block, timestamp protocol.Timestamp) *blockBudget {
	elapsed := timestamp.CountMillisecondsSince(parent.Payload.Timestamp)
	return &blockBudget{
		rules: rules, elapsedMilliseconds: elapsed, initial: rules.AccrueBudget(parent.GetWorkReport().Remaining, elapsed),
		parallelClasses: parent.GetWorkReport().ParallelClasses, all: rules.NewWorkTally(), paid: rules.NewWorkTally(),
	}
}

// addTransaction returns work after moving to Serial what the schedule does not do in parallel.
// isCodeless means that the transaction runs no code, in its turn or ahead of it.
func (b *blockBudget) addTransaction(included *task, work protocol.TransactionWork, isIndependent, isCodeless bool) protocol.TransactionWork {
	if !b.rules.IsMetered {
		return work
	}
	if included.message.GasLimit < b.rules.MinParallelGas {
		b.gains.addTransaction(b.rules, included.callClass, work.Parallel, isIndependent)
	}
	if included.optimistic == nil || !isIndependent {
		if work.Serial += work.Parallel; !isCodeless {
			work.Parallel = 0
		}
	}
	addToTally(b.all, included, work)
	addToTally(b.paid, included, work)
	return work
}

func (b *blockBudget) addSkippedEntry(skipped *task, byteCount int) {
	if rates := b.rules.Rates; b.rules.IsMetered {
		addToTally(b.all, skipped, protocol.TransactionWork{Work: rates.SkippedEntry.Add(rates.EntryByte.Scale(int64(byteCount)))})
	}
}

func addToTally(tally *protocol.WorkTally, added *task, work protocol.TransactionWork) {
	if added.optimistic != nil {
		tally.AddParallelEntry(added.message.GasLimit, work)
	} else {
		tally.AddEntry(0, work)
	}
}

func (b *blockBudget) getRemaining() protocol.Work { return b.initial.Subtract(b.all.Sum) }

func (b *blockBudget) buildReport() protocol.WorkReport {
	return protocol.WorkReport{
		Paid: b.paid.Sum, Remaining: b.getRemaining(), ElapsedMilliseconds: b.elapsedMilliseconds, ParallelClasses: b.gains.updateClasses(b.parallelClasses),
	}
}
