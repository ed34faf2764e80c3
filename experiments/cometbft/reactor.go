package cometbft

import (
	"context"
	"fmt"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"
)

// consensusReactor turns a failure to start the state machine into a failure of the engine.
type consensusReactor struct {
	*cmtconsensus.Reactor
	walPath  string
	fail     context.CancelCauseFunc
	startErr error
}

// SwitchToConsensus starts the state machine after block sync. It always replays the write-ahead log.
func (r *consensusReactor) SwitchToConsensus(synced state.State, _ bool) {
	r.startErr = catchPanic(func() error {
		if err := prepareWAL(r.walPath, synced.LastBlockHeight); err != nil {
			return fmt.Errorf("write-ahead log %s: %w", r.walPath, err)
		}
		r.Reactor.SwitchToConsensus(synced, false)
		return nil
	})
	if r.startErr != nil {
		r.fail(r.startErr)
	}
}

// Stop does nothing after a failed start, when Reactor.Stop would wait for ever.
func (r *consensusReactor) Stop() error {
	if r.startErr != nil {
		return nil
	}
	return r.Reactor.Stop()
}
