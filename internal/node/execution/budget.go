package execution

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

var (
	// ErrBudgetExhausted is the reason for skipping the entries that follow the end of a block's work budget or window.
	ErrBudgetExhausted = errors.New("the work budget of the block is exhausted")
	// ErrSkipLimitReached is the reason for skipping an entry that follows too many skipped ones.
	ErrSkipLimitReached = errors.New("too many earlier transactions of the payload were skipped")
)

// isDeferral reports whether the reason for a skip depends on where a leader ordered the transaction.
func isDeferral(reason error) bool {
	return errors.Is(reason, ErrBudgetExhausted) || errors.Is(reason, ErrSkipLimitReached) ||
		errors.Is(reason, core.ErrNonceTooHigh) || errors.Is(reason, core.ErrFeeCapTooLow) || errors.Is(reason, core.ErrGasLimitReached)
}

// CheckRoom returns the reason to skip all further entries of the block of meter without examining them, or nil.
func CheckRoom(meter *protocol.BlockMeter) error {
	switch {
	case !meter.HasRoom():
		return ErrBudgetExhausted
	case !meter.HasSkipAllowance():
		return ErrSkipLimitReached
	}
	return nil
}

// ComputeNextBaseFee returns the base fee of a child of parent that has the given capacity.
func ComputeNextBaseFee(capacity *protocol.Capacity, parent *Header) *big.Int {
	if !capacity.Rules.IsMetered {
		return eip1559.CalcBaseFee(&params.ChainConfig{LondonBlock: new(big.Int)}, parent.Header)
	}
	return capacity.ComputeNextBaseFee(parent.BaseFee, parent.GetUsage())
}

// blockBudget connects one block to its meter.
type blockBudget struct {
	rules *protocol.Rules
	// meter is nil under rules that are not metered.
	meter           *protocol.BlockMeter
	parentBalance   protocol.Balance
	parallelClasses uint32
	gains           classGains
}

// newBlockBudget reads the window from transition, in which no transaction has run.
func newBlockBudget(capacity *protocol.Capacity, parent *Block, transition *state.Transition, payload *protocol.SealedPayload) (*blockBudget, error) {
	budget := &blockBudget{rules: capacity.Rules, parentBalance: parent.GetBalance(), parallelClasses: parent.GetWorkReport().ParallelClasses}
	if capacity.Rules.HasWindow {
		overlay := transition.NewOverlay()
		system.NewRecords(overlay).LoadWindow(&budget.parentBalance)
		if err := overlay.CheckReads(); err != nil {
			return nil, err
		}
	}
	if capacity.Rules.IsMetered {
		budget.meter = capacity.BeginPayload(budget.parentBalance, &payload.Payload)
	}
	return budget, nil
}

// addTransaction returns the work of result after the discount for hints, and after moving to Serial what the schedule does not do in parallel.
// isCodeless means that the transaction runs no code, in its turn or ahead of it.
func (b *blockBudget) addTransaction(list protocol.List, included *task, result *outcome, isIndependent, isCodeless bool) (protocol.TransactionWork, protocol.Charge) {
	work := result.work
	if b.meter == nil {
		return work, protocol.Charge{}
	}
	if included.hasCorrectHints {
		work.Total -= b.rules.Rates.HintDiscount
	}
	if included.message.GasLimit < b.rules.MinParallelGas {
		b.gains.addTransaction(b.rules, included.callClass, work.Parallel, isIndependent)
	}
	if included.optimistic == nil || !isIndependent {
		if work.Serial += work.Parallel; !isCodeless {
			work.Parallel = 0
		}
	}
	entry := describeEntry(included, len(included.transaction.Raw))
	entry.Work, entry.GasUsed = work, result.gasUsed
	return work, b.meter.AddPaid(list, entry)
}

func (b *blockBudget) addSkippedEntry(skipped *task, byteCount int) {
	if b.meter != nil {
		b.meter.AddSkipped(describeEntry(skipped, byteCount))
	}
}

func describeEntry(described *task, byteCount int) protocol.Entry {
	entry := protocol.Entry{RunsAhead: described.optimistic != nil, ByteCount: byteCount}
	if entry.RunsAhead {
		entry.GasLimit = described.message.GasLimit
	}
	return entry
}

// closeBlock sets the accounting fields of block, and writes the window to transition. It follows the last transaction.
func (b *blockBudget) closeBlock(block *Block, transition *state.Transition) error {
	if b.meter == nil {
		return nil
	}
	balance := b.meter.BuildBalance()
	block.Window, block.TipLead, block.Surplus = balance.Window, balance.TipLead, balance.Surplus
	if !b.rules.HasWindow {
		return nil
	}
	overlay := transition.NewOverlay()
	system.NewRecords(overlay).StoreWindow(b.parentBalance, balance)
	var effects state.Effects
	overlay.ExtractEffects(&effects)
	if err := overlay.CheckReads(); err != nil {
		return err
	}
	transition.ApplyEffects(&effects)
	return nil
}

func (b *blockBudget) buildReport() protocol.WorkReport {
	report := b.meter.BuildReport()
	report.ParallelClasses = b.gains.updateClasses(b.parallelClasses)
	return report
}
