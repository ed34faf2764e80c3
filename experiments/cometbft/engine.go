// Package cometbft implements consensus.Engine with an embedded CometBFT.
//
// Each CometBFT block holds one transaction, the payload of the same height. Only the consensus
// and block sync reactors run: there is no mempool, indexer, peer exchange or RPC server.
// journal/decisions/consensus-engine.md gives the measurements and the reason for each departure from
// CometBFT's own node.
//
// Invariants:
//   - The application receives each height once and in order, whether it starts behind or ahead of
//     CometBFT's stores.
//   - No application call is in flight after Run returns.
//   - The identity key is never written to disk.
package cometbft

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Config describes one validator's engine.
type Config struct {
	Network *protocol.Network
	Self    quorum.ValidatorIndex
	// Identity signs consensus votes and authenticates CometBFT's connections.
	Identity ed25519.PrivateKey
	// Directory holds the block store, the write-ahead log and the last signed vote.
	Directory string
	// ListenAddress and PeerAddresses (by validator index) are for CometBFT's own transport.
	ListenAddress string
	PeerAddresses []string
	// BlockInterval is the target time from one height's proposal to the next.
	BlockInterval time.Duration
	Application   consensus.Application
	Logger        *slog.Logger
}

// Engine orders the payloads of one application. Run may be called once.
type Engine struct {
	config   Config
	genesis  *types.GenesisDoc
	schedule *leaderSchedule
}

var _ consensus.Engine = (*Engine)(nil)

// New returns an engine that uses no file, socket or application method until Run.
func New(config Config) (*Engine, error) {
	endpoint := p2p.Config{
		Network: config.Network, Self: config.Self, Identity: config.Identity,
		ListenAddress: config.ListenAddress, PeerAddresses: config.PeerAddresses,
	}
	if err := endpoint.Validate(); err != nil {
		return nil, fmt.Errorf("consensus: %w", err)
	}
	genesis, err := newGenesisDoc(config.Network)
	if err != nil {
		return nil, fmt.Errorf("consensus genesis: %w", err)
	}
	return &Engine{config: config, genesis: genesis, schedule: newLeaderSchedule(config.Network)}, nil
}

// NextLeaders implements consensus.Engine.
func (e *Engine) NextLeaders(count int) []quorum.ValidatorIndex {
	return e.schedule.listNextLeaders(count)
}

// GetLeadership implements consensus.Engine. CometBFT has no terms.
func (*Engine) GetLeadership() consensus.Leadership { return consensus.Leadership{} }

// GetVotingState implements consensus.Engine, and reports none.
func (*Engine) GetVotingState() pinapi.VotingState { return "" }

// ListActivity implements consensus.Engine, and reports none.
func (e *Engine) ListActivity() []consensus.Activity {
	return make([]consensus.Activity, e.config.Network.ValidatorSet.Size())
}

// WatchVotedHeight implements consensus.Engine. CometBFT precommits only the child of the last delivered payload.
func (e *Engine) WatchVotedHeight() (consensus.VotedHeight, <-chan struct{}) {
	height, _ := e.config.Application.LastDelivered()
	return consensus.VotedHeight{Height: height + 1, IsKnown: true}, nil
}

// ListEvidence implements consensus.Engine, and always fails.
func (e *Engine) ListEvidence() ([]consensus.Evidence, error) {
	return nil, errkind.Unavailablef("the CometBFT engine records no evidence")
}

// Close implements consensus.Engine. Run has closed the stores.
func (e *Engine) Close() error { return nil }

// Run implements consensus.Engine.
func (e *Engine) Run(ctx context.Context) error {
	runCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n := &node{Engine: e, logger: newLogBridge(runCtx, e.config.Logger, fail), fail: fail}
	if err := catchPanic(func() error { return n.start(runCtx) }); err != nil {
		fail(err)
	} else {
		newPeerManager(e.config, n.peerSwitch).maintainPeers(runCtx)
	}
	var failure error
	if cause := context.Cause(runCtx); !errors.Is(cause, context.Cause(ctx)) {
		failure = fmt.Errorf("consensus: %w", cause)
	}
	return errors.Join(failure, n.stop())
}

// catchPanic runs call, and returns a panic as an error: CometBFT reports I/O failures that way.
func catchPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return call()
}
