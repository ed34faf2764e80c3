package node

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// minLongReplay is a lag at which the transaction cache no longer holds what the mempool decoded.
const minLongReplay = 25 * time.Second

// executePayloads feeds the finalized payloads to execution, in order.
func (v *validator) executePayloads(ctx context.Context) error {
	v.chain.WaitForPreload() // Until then a block costs three times the CPU time, which delays the preload.
	isLongReplay := false
	defer process.SetGCRelaxed(false)
	for ctx.Err() == nil {
		payload, err := v.payloads.WaitPayload(ctx, v.chain.Head().Load().Height()+1)
		if err != nil {
			return v.checkSoleColdRead(err)
		}
		if isLong := v.payloads.Last().Load().Height >= payload.Height+v.readiness.CountBlocks(minLongReplay); isLong != isLongReplay {
			isLongReplay = isLong
			process.SetGCRelaxed(isLong)
		}
		block, err := v.executePayload(ctx, payload)
		if err != nil {
			return err
		}
		v.metrics.ObserveExecuted(v.network.Epochs.GetByHeight(block.Height()).GetCapacity(0), block)
		v.observer.SetExecutedPin(v.chain.DurablePin())
	}
	return nil
}

// executePayload pipelines a replay: the next block is decoded while this one runs, and runs while this
// one is stored. A payload that cannot be read is reported in its own turn.
func (v *validator) executePayload(ctx context.Context, payload *protocol.SealedPayload) (*execution.Block, error) {
	if next, err := v.payloads.GetPayload(payload.Height + 1); err == nil {
		v.chain.Speculate(payload)
		v.chain.Speculate(next)
	}
	return v.chain.Execute(ctx, payload)
}
