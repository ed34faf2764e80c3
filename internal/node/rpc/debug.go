package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/rpc/tracer"
)

// debugAPI has the methods of the namespace "debug".
type debugAPI struct{ server *Server }

// TraceTransaction implements debug_traceTransaction.
func (api debugAPI) TraceTransaction(ctx context.Context, hash common.Hash, config *tracer.Config) (json.RawMessage, error) {
	return api.server.serveImmutable(ctx, func(ctx context.Context, chain snapshot) (any, error) {
		location, err := api.server.locateTransaction(chain, hash)
		if errors.Is(err, errNullResult) {
			return nil, newError(codeRefused, "transaction not found")
		} else if err != nil {
			return nil, err
		}
		header, headerErr := chain.executed.GetHeader(location.Height)
		payload, payloadErr := api.server.config.GetPayload(location.Height)
		if err := cmp.Or(headerErr, payloadErr); err != nil {
			return nil, err
		}
		position := &tracers.Context{BlockHash: header.Hash(), BlockNumber: header.Number, TxIndex: int(location.Index), TxHash: hash}
		trace, err := api.server.runTracer(declareLongWork(ctx), getOrZero(config), position, func(ctx context.Context, hooks *tracing.Hooks) error {
			return chain.executed.TraceTransaction(ctx, payload, location.Index, hooks)
		})
		return trace, chain.classifyMissingData(location.Height-1, err)
	})
}

// traceCallConfig is the options object of debug_traceCall.
type traceCallConfig struct {
	tracer.Config
	StateOverrides *stateOverrides `json:"stateOverrides"`
	// These are refused: if they were ignored, the trace would be that of another state.
	BlockOverrides   *json.RawMessage `json:"blockOverrides"`
	TransactionIndex *json.RawMessage `json:"txIndex"`
}

// TraceCall implements debug_traceCall.
func (api debugAPI) TraceCall(ctx context.Context, arguments callArguments, id *pinapi.BlockID, options *traceCallConfig) (json.RawMessage, error) {
	config := getOrZero(options)
	if config.BlockOverrides != nil || config.TransactionIndex != nil {
		return nil, newError(pinapi.CodeInvalidParams, "blockOverrides and txIndex are not supported")
	}
	traceCall := func(state *execution.State, ctx context.Context, call ethereum.CallMsg) (json.RawMessage, error) {
		return api.server.runTracer(ctx, config.Config, new(tracers.Context), func(ctx context.Context, hooks *tracing.Hooks) error {
			return state.TraceCall(ctx, call, hooks)
		})
	}
	return api.server.serveState(ctx, id, bindSimulation(api.server, arguments, config.StateOverrides, traceCall, func(trace json.RawMessage) any { return trace }))
}

// runTracer stops execute once the trace exceeds the limit of a result or the memory budget.
func (s *Server) runTracer(ctx context.Context, config tracer.Config, position *tracers.Context, execute func(context.Context, *tracing.Hooks) error) (json.RawMessage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reservationErr error
	recorder, err := tracer.New(config, position, execution.NewChainConfig(s.config.Network), func(byteCount int) error {
		if reservationErr = reserveResult(ctx, byteCount); reservationErr != nil {
			cancel()
		}
		return reservationErr
	})
	if err != nil {
		return nil, newError(pinapi.CodeInvalidParams, "%v", err)
	}
	if err := execute(ctx, recorder.GetHooks()); err != nil {
		return nil, cmp.Or(reservationErr, err)
	}
	return recorder.GetResult()
}
