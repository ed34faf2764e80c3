package mempool

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Pool runs a Machine on a node's mesh and chain.
type Pool struct {
	*Machine
	tickRequests chan struct{}
}

// New returns an empty pool. It opens channels, so it must precede mesh.Run.
func New(config Config, mesh *p2p.Mesh, chain *execution.Chain, transactions *execution.TransactionCache) *Pool {
	pool := &Pool{tickRequests: make(chan struct{}, 1)}
	channels := make(map[p2p.ChannelID]*p2p.Channel)
	submitted := &recoveryQueue{decode: limitCores(transactions.Decode), getTime: config.Now, countByTip: make(map[int64]int)}
	pool.Machine = NewMachine(config, Environment{
		Chain:           chain,
		GetState:        func(height protocol.Height) (State, error) { return chain.GetState(height) },
		DecodeSubmitted: submitted.decodeSubmission,
		DecodeReceived:  limitCores(transactions.Decode),
		Send:            func(id p2p.ChannelID, to quorum.ValidatorIndex, message []byte) { channels[id].Send(to, message) },
		RequestTick:     pool.requestTick,
	})
	for id, maxBytes := range map[p2p.ChannelID]int{
		p2p.ChannelTransactions: maxBatchMessageBytes, p2p.ChannelLateTransactions: maxBatchMessageBytes, p2p.ChannelLateDigests: maxDigestMessageBytes,
	} {
		var maxDelay time.Duration
		if id == p2p.ChannelLateTransactions {
			maxDelay = config.BlockInterval // A batch shares the packet of the next shard.
		}
		channels[id] = mesh.OpenChannel(p2p.ChannelConfig{
			ID: id, MaxMessageBytes: maxBytes, Bulk: true, MaxDelay: maxDelay, IsOpenToFollowers: id == p2p.ChannelTransactions,
			Handle: func(from quorum.ValidatorIndex, message []byte) {
				if err := pool.ReceiveMessage(from, message); errors.Is(err, errkind.ErrInvalid) {
					channels[id].ReportInvalid(from, err)
				} else if err != nil {
					config.Logger.Debug("refused a peer's transactions", "peer", from, "first_error", err)
				}
			},
		})
	}
	return pool
}

func (p *Pool) requestTick() {
	select {
	case p.tickRequests <- struct{}{}:
	default:
	}
}

// Run calls Tick until ctx ends or reading the chain fails.
func (p *Pool) Run(ctx context.Context) error {
	for {
		_, headChanged := p.environment.Chain.Head().Watch()
		deadline, err := p.Tick()
		if err != nil {
			return err
		}
		select {
		case <-headChanged:
		case <-p.tickRequests:
		case <-time.After(deadline.Sub(p.config.Now())):
		case <-ctx.Done():
			return nil
		}
	}
}
