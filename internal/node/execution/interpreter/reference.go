package interpreter

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution/meter"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// TraceMessage is ApplyMessage on go-ethereum's interpreter, which calls hooks. Of the hooks on state changes, only OnLog is called.
// The end of ctx cancels in at the next opcode: a tracer can make one arbitrarily slow.
func (in *Interpreter) TraceMessage(ctx context.Context, message core.Message, remainingGas uint64, hooks *tracing.Hooks) (core.ExecutionResult, protocol.TransactionWork, error) {
	in.beginMessage(message.From, message.GasPrice)
	header := in.config.Header
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer,
		Transfer:    core.Transfer,
		GetHash:     in.getAncestorHash,
		Coinbase:    header.Coinbase,
		GasLimit:    header.GasLimit,
		BlockNumber: header.Number,
		Time:        header.Time,
		Difficulty:  header.Difficulty,
		BaseFee:     in.getBaseFee(),
		BlobBaseFee: big.NewInt(params.BlobTxMinBlobGasprice),
		Random:      &header.MixDigest,
	}, tracedStateDB{in.Meter, hooks}, in.config.ChainConfig, vm.Config{Tracer: in.addMeterHooks(ctx, hooks), EnablePreimageRecording: true})
	defer evm.Release()
	precompiles := in.Queries.AttachEVM(evm)
	for address, contract := range precompiles {
		precompiles[address] = meteredPrecompile{contract, address, in.Meter}
	}
	precompiles[system.Address] = meteredQueries{in.Queries, in.Meter}
	if in.config.IsSimulation {
		if message.SkipNonceCheck().SkipGasLimitCapCheck(); !in.isDelegated(message.From) {
			message.SkipEOACheck()
		}
	}
	return in.Meter.MeasureMessage(&message, &in.forkRules, header.Coinbase, &in.baseFee, func() (core.ExecutionResult, error) {
		result, rejection := core.ApplyMessage(evm, &message, core.NewGasPool(remainingGas))
		if rejection != nil {
			return core.ExecutionResult{}, rejection
		}
		return *result, nil
	})
}

// addMeterHooks returns hooks that also report the price of each opcode to the meter.
func (in *Interpreter) addMeterHooks(ctx context.Context, hooks *tracing.Hooks) *tracing.Hooks {
	type openFrame struct {
		initialGas tracing.Gas
		discount   uint64
	}
	var frames []openFrame
	extended := *hooks
	extended.OnEnterV2 = func(depth int, opcode byte, caller, callee common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		frames = append(frames[:depth], openFrame{initialGas: gas})
		hooks.EmitEnter(depth, opcode, caller, callee, input, gas, value)
	}
	extended.OnOpcodeV2 = func(programCounter uint64, opcode byte, gas, cost tracing.Gas, scope tracing.OpContext, returnData []byte, depth int, err error) {
		if ctx.Err() != nil {
			in.Meter.Cancel()
		}
		in.Meter.AbortIfCanceled()
		hooks.EmitOpcode(programCounter, opcode, gas, cost, scope, returnData, depth, err)
		if price := in.prices[opcode]; err == nil {
			if frames[depth-1].discount += uint64(price.Discount); price.Surcharge > 0 {
				in.Meter.AddSurcharge(price.Surcharge)
			}
		}
	}
	extended.OnExitV2 = func(depth int, output []byte, remainingGas tracing.Gas, err error, isReverted bool) {
		if err == nil || errors.Is(err, vm.ErrExecutionReverted) {
			in.Meter.AddDiscount(frames[depth].discount)
		}
		if depth == 0 {
			in.Meter.SetRemainingGas(remainingGas.Execution)
		}
		hooks.EmitExit(depth, output, frames[depth].initialGas, remainingGas, err, isReverted)
	}
	return &extended
}

type tracedStateDB struct {
	*meter.Meter
	hooks *tracing.Hooks
}

func (s tracedStateDB) AddLog(log *types.Log) {
	if s.Meter.AddLog(log); s.hooks.OnLog != nil {
		s.hooks.OnLog(log)
	}
}

// AddPreimage follows each KECCAK256.
func (s tracedStateDB) AddPreimage(_ common.Hash, preimage []byte) { s.AddHash(len(preimage)) }

type meteredPrecompile struct {
	vm.PrecompiledContract
	address common.Address
	meter   *meter.Meter
}

func (p meteredPrecompile) computePrice(input []byte) meter.PrecompilePrice {
	return p.meter.PricePrecompile(&p.address, p.PrecompiledContract.RequiredGas(input))
}

func (p meteredPrecompile) RequiredGas(input []byte) uint64 { return p.computePrice(input).Gas }

func (p meteredPrecompile) Run(input []byte) ([]byte, error) {
	p.meter.AddPrecompileCall(p.computePrice(input))
	return p.PrecompiledContract.Run(input)
}

type meteredQueries struct {
	*precompile.Contract
	meter *meter.Meter
}

func (q meteredQueries) Run(input []byte) ([]byte, error) {
	query := q.ParseQuery(input)
	q.meter.AddQuery(query.Gas, query.ItemCount, query.TxidCount, query.SearchWork)
	return q.Contract.Run(input)
}
