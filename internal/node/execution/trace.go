package execution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

var errSystemTransaction = errors.New("the system transaction runs no code, and has no trace")

// TraceCall is Call under hooks. A revert or an exception is part of the trace, not an error. Of the hooks on
// state changes, only OnLog is called.
func (s *State) TraceCall(ctx context.Context, call ethereum.CallMsg, hooks *tracing.Hooks) error {
	simulation, err := s.newSimulation(ctx, call)
	if err != nil {
		return err
	}
	defer simulation.view.Release()
	simulation.message.GasLimit = limitCallGas(call.Gas)
	_, err = simulation.traceMessage(ctx, s.newOverlay(), simulation.message, hooks, 0)
	return err
}

// TraceTransaction executes the block of payload again up to the transaction at index, which runs as in
// TraceCall. Its errors are those of GetState for the parent block, and of TraceCall.
func (c *Chain) TraceTransaction(ctx context.Context, payload *protocol.SealedPayload, index uint, hooks *tracing.Hooks) error {
	parent, err := c.GetState(payload.Height - 1)
	if err != nil {
		return err
	}
	block, blockErr := c.GetBlock(payload.Height)
	rules, rulesErr := protocol.GetRules(payload.RulesVersion)
	if err := cmp.Or(blockErr, rulesErr); err != nil {
		return err
	}
	if block.Senders[index] == system.Sender {
		return &CallError{errSystemTransaction}
	}
	view, err := c.processor.views.GetHistoricalView(ctx, payload.Pin.Hash)
	if err != nil {
		return fmt.Errorf("view at the pin of block %d: %w", payload.Height, err)
	}
	defer view.Release()
	replay := blockReplay{c.processor.newQueryEnvironment(rules, block.Header(), view), c.processor, block, parent.snapshot.BeginQueryTransition()}
	if err := replay.repeatSystemStep(ctx, parent.header.Payload.Pin, payload); err != nil {
		return err
	}
	return replay.repeatTransactions(ctx, int(index), hooks)
}

// blockReplay repeats the included transactions of a stored block. Skipped entries had no effect.
type blockReplay struct {
	environment
	processor  *processor
	block      *Block
	transition *state.Transition
}

func (r *blockReplay) applyOverlay(overlay *state.Overlay) {
	var effects state.Effects
	overlay.ExtractEffects(&effects)
	r.transition.ApplyEffects(&effects)
}

func (r *blockReplay) repeatSystemStep(ctx context.Context, parentPin protocol.Pin, payload *protocol.SealedPayload) error {
	machine := r.newMachine(ctx, r.transition.NewOverlay())
	defer machine.releaseResources()
	_, err := r.runSystemStep(machine, r.processor.network, parentPin, payload)
	r.applyOverlay(machine.overlay)
	return err
}

func (r *blockReplay) repeatTransactions(ctx context.Context, tracedIndex int, hooks *tracing.Hooks) error {
	overlay, logCount := r.transition.NewOverlay(), 0
	for index, transaction := range r.block.Transactions()[:tracedIndex+1] {
		receipt, firstLogIndex := r.block.Receipts[index], uint(logCount)
		if logCount += len(receipt.Logs); r.block.Senders[index] == system.Sender {
			continue
		}
		message, err := core.TransactionToMessage(transaction, r.processor.transactions.signer, r.header.BaseFee)
		if err != nil {
			return err
		}
		var result *core.ExecutionResult
		if index == tracedIndex {
			result, err = r.traceMessage(ctx, overlay, message, hooks, firstLogIndex)
		} else {
			result, err = r.simulateMessage(ctx, overlay, message, nil)
		}
		if err != nil {
			return err
		}
		if result.UsedGas != receipt.GasUsed || result.Failed() != (receipt.Status == types.ReceiptStatusFailed) {
			return fmt.Errorf("replayed transaction %s used %d gas, and does not match its receipt with %d", transaction.Hash(), result.UsedGas, receipt.GasUsed)
		}
		overlay.Finalise(r.chainConfig.Rules(r.header.Number, true, r.header.Time))
		r.applyOverlay(overlay)
	}
	return nil
}

func (e environment) traceMessage(ctx context.Context, overlay *state.Overlay, message *core.Message, hooks *tracing.Hooks, logIndex uint) (*core.ExecutionResult, error) {
	// The tracer reads the overlay itself, because the meter would count its reads as work.
	hooks.OnTxStart(&tracing.VMContext{
		Coinbase: e.header.Coinbase, BlockNumber: e.header.Number, Time: e.header.Time, Random: &e.header.MixDigest, BaseFee: e.header.BaseFee, StateDB: overlay,
	}, describeMessage(message), message.From)
	// The exit of the outermost frame is reported last, because the meter can fail a message after it.
	inner, topFrameGas := *hooks, uint64(0)
	// entryLogIndexes has logIndex at the entry of each open frame. A revert discards the later logs.
	var entryLogIndexes []uint
	inner.OnEnter = func(depth int, opcode byte, caller, callee common.Address, input []byte, gas uint64, value *big.Int) {
		entryLogIndexes = append(entryLogIndexes[:depth], logIndex)
		if hooks.OnEnter != nil {
			hooks.OnEnter(depth, opcode, caller, callee, input, gas, value)
		}
	}
	inner.OnExit = func(depth int, output []byte, gasUsed uint64, err error, isReverted bool) {
		if isReverted {
			logIndex = entryLogIndexes[depth]
		}
		if topFrameGas = gasUsed; depth > 0 {
			hooks.OnExit(depth, output, gasUsed, err, isReverted)
		}
	}
	inner.OnLog = func(log *types.Log) {
		log.Index, logIndex = logIndex, logIndex+1
		hooks.OnLog(log)
	}
	result, err := e.simulateMessage(ctx, overlay, message, &inner)
	if err != nil {
		return nil, err
	}
	hooks.OnExit(0, result.ReturnData, topFrameGas, vm.VMErrorFromErr(result.Err), result.Failed())
	hooks.OnTxEnd(&types.Receipt{GasUsed: result.UsedGas}, nil)
	return result, nil
}

// describeMessage returns an unsigned transaction with the fields of message that tracers read.
func describeMessage(message *core.Message) *types.Transaction {
	if message.To == nil {
		return types.NewTx(&types.LegacyTx{Gas: message.GasLimit})
	}
	return types.NewTx(&types.SetCodeTx{Gas: message.GasLimit, To: *message.To, AuthList: message.SetCodeAuthorizations})
}
