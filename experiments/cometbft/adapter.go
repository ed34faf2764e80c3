package cometbft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// adapter presents a consensus.Application to CometBFT, which calls it from one goroutine at a time.
//
// It neither panics nor returns an error, on which CometBFT would panic: block sync does not
// recover, and a replay of the write-ahead log leaves the log's goroutines running.
// It calls fail instead, which ends ctx, and from then on leaves the application alone. Blocks
// that CometBFT commits before it stops are delivered by the handshake of the next start.
type adapter struct {
	abci.BaseApplication
	// ctx replaces the context.TODO() that CometBFT passes.
	ctx         context.Context
	fail        context.CancelCauseFunc
	application consensus.Application
	logger      log.Logger

	schedule        *leaderSchedule
	pacer           pacer
	consensusConfig *cmtconfig.ConsensusConfig
	// initialStateHeight is the height of CometBFT's state before the handshake.
	initialStateHeight int64
}

// Info tells the handshake where to start replaying. CometBFT refuses an application that is ahead
// of it, so such an application reports CometBFT's height, and deliverPayload skips what it has.
func (a *adapter) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	deliveredHeight, _ := a.application.LastDelivered()
	return &abci.ResponseInfo{LastBlockHeight: min(int64(deliveredHeight), a.initialStateHeight)}, nil
}

// PrepareProposal proposes a block without a payload, which all reject, if none can be built.
func (a *adapter) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	response := &abci.ResponsePrepareProposal{}
	a.handleProposal("build", request.Height, func(parent []byte) error {
		payload, err := a.application.BuildPayload(a.ctx, parent)
		if err == nil {
			response.Txs = [][]byte{payload}
		}
		return err
	})
	return response, nil
}

func (a *adapter) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	response := &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}
	a.handleProposal("verify", request.Height, func(parent []byte) error {
		payload, err := extractPayload(request.Txs)
		if err != nil {
			return err
		}
		if err := a.application.VerifyPayload(a.ctx, parent, payload); err != nil {
			return err
		}
		response.Status = abci.ResponseProcessProposal_ACCEPT
		return nil
	})
	return response, nil
}

// handleProposal runs call with the parent of the proposal at height, and classifies its error.
func (a *adapter) handleProposal(action string, height int64, call func(parent []byte) error) {
	if a.ctx.Err() != nil {
		return
	}
	a.pacer.observeProposal(time.Now())
	a.schedule.proposedHeight.Store(height)
	parentHeight, parent := a.application.LastDelivered()
	if int64(parentHeight) != height-1 {
		return // The application is ahead, so this height is already decided.
	}
	switch err := catchPanic(func() error { return call(parent) }); {
	case errors.Is(err, errkind.ErrInvalid), errors.Is(err, errkind.ErrUnavailable):
		a.logger.Warn("cannot "+action+" a payload", "height", height, "error", err)
	case err != nil:
		a.fail(fmt.Errorf("%s payload %d: %w", action, height, err))
	}
}

func (a *adapter) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.schedule.proposedHeight.Store(request.Height)
	if err := catchPanic(func() error { return a.deliverPayload(request) }); err != nil {
		a.fail(fmt.Errorf("deliver payload %d: %w", request.Height, err))
	}
	response := &abci.ResponseFinalizeBlock{}
	for range request.Txs {
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{})
	}
	return response, nil
}

func (a *adapter) deliverPayload(request *abci.RequestFinalizeBlock) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	payload, err := extractPayload(request.Txs)
	if err != nil {
		return err
	}
	deliveredHeight, delivered := a.application.LastDelivered()
	if request.Height > int64(deliveredHeight) {
		return a.application.DeliverPayload(a.ctx, payload)
	}
	if request.Height == int64(deliveredHeight) && !bytes.Equal(payload, delivered) {
		return errkind.Corruptf("the application holds a payload that differs from the finalized one")
	}
	return nil
}

// Commit paces the next height. CometBFT waits CreateEmptyBlocksInterval for its empty mempool
// before it enters the propose step, so the wait neither blocks the state machine nor counts toward
// the propose timeout. The field is read only by the goroutine that calls Commit, or by one that it
// starts later.
func (a *adapter) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.consensusConfig.CreateEmptyBlocksInterval = a.pacer.scheduleNextHeight(time.Now())
	return &abci.ResponseCommit{}, nil
}

func extractPayload(transactions [][]byte) ([]byte, error) {
	if len(transactions) != 1 {
		return nil, errkind.Invalidf("block has %d payloads, expected 1", len(transactions))
	}
	return transactions[0], nil
}
