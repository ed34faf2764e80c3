// Package executor feeds the finalized payloads to execution, and tells the observer which external blocks and views
// execution needs.
package executor

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// minLongReplay is a lag at which the transaction cache no longer holds what the mempool decoded.
const minLongReplay = 25 * time.Second

// Executor outlasts an epoch. Its exported methods run concurrently, each until its context ends.
type Executor struct {
	// Network is epoch 0.
	Network   *protocol.Network
	Payloads  *payloadlog.Log
	Chain     *execution.Chain
	Observer  observer.History
	Readiness *readiness.Monitor
	// CheckReadError returns the error of a read from Payloads, or a fatal one in its place.
	CheckReadError func(error) error
	// ObserveExecuted receives each executed block, and the capacity of its epoch.
	ObserveExecuted func(*protocol.Capacity, *execution.Block)
}

// ExecutePayloads feeds the finalized payloads to execution, in order.
func (e *Executor) ExecutePayloads(ctx context.Context) error {
	e.Chain.WaitForPreload() // Until then a block costs three times the CPU time, which delays the preload.
	isLongReplay := false
	defer process.SetGCRelaxed(false)
	for ctx.Err() == nil {
		payload, err := e.Payloads.WaitPayload(ctx, e.Chain.Head().Load().Height()+1)
		if err != nil {
			return e.CheckReadError(err)
		}
		if isLong := e.Payloads.Last().Load().Height >= payload.Height+e.Readiness.CountBlocks(minLongReplay); isLong != isLongReplay {
			isLongReplay = isLong
			process.SetGCRelaxed(isLong)
		}
		block, err := e.executePayload(ctx, payload)
		if err != nil {
			return err
		}
		e.ObserveExecuted(e.Network.Epochs.GetByHeight(block.Height()).GetCapacity(0), block)
		e.Observer.SetExecutedPin(e.Chain.DurablePin())
	}
	return nil
}

// executePayload pipelines a replay: the next block is decoded while this one runs, and runs while this
// one is stored. A payload that cannot be read is reported in its own turn.
func (e *Executor) executePayload(ctx context.Context, payload *protocol.SealedPayload) (*execution.Block, error) {
	if next, err := e.Payloads.GetPayload(payload.Height + 1); err == nil {
		e.Chain.Speculate(payload)
		e.Chain.Speculate(next)
	}
	return e.Chain.Execute(ctx, payload)
}
