package mempool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// maxQueuedRecoveries is about 0.3 s of sender recovery on one core.
const maxQueuedRecoveries = 4096

var errRecoveryQueueFull = fmt.Errorf("%w: %d transactions wait for validation", ErrOverloaded, maxQueuedRecoveries)

// Pool runs a Machine on a node's mesh and chain.
type Pool struct {
	*Machine
	tickRequests chan struct{}
}

// New returns an empty pool. It opens channels, so it must precede mesh.Run.
func New(config Config, mesh *p2p.Mesh, chain *execution.Chain, transactions *execution.TransactionCache) *Pool {
	pool := &Pool{tickRequests: make(chan struct{}, 1)}
	channels := make(map[p2p.ChannelID]*p2p.Channel)
	pool.Machine = NewMachine(config, Environment{
		Chain:           chain,
		GetState:        func(height protocol.Height) (State, error) { return chain.GetState(height) },
		DecodeSubmitted: limitRecoveries(transactions.Decode),
		DecodeReceived:  limitRecoveries(transactions.Decode),
		Send:            func(id p2p.ChannelID, to quorum.ValidatorIndex, message []byte) { channels[id].Send(to, message) },
		RequestTick:     pool.requestTick,
	})
	for id, maxBytes := range map[p2p.ChannelID]int{p2p.ChannelTransactions: maxBatchMessageBytes, p2p.ChannelLateDigests: maxDigestMessageBytes} {
		channels[id] = mesh.OpenChannel(p2p.ChannelConfig{
			ID: id, MaxMessageBytes: maxBytes, Bulk: true, IsOpenToFollowers: id == p2p.ChannelTransactions,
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

// limitRecoveries runs decode on at most half of the cores. Callers are served in order of arrival, so
// peers take turns.
func limitRecoveries(decode func([]byte) (*execution.Transaction, error)) func([]byte) (*execution.Transaction, error) {
	queue, slots := semaphore.NewWeighted(maxQueuedRecoveries), make(chan struct{}, max(process.CountCores()/2, 1))
	return func(raw []byte) (*execution.Transaction, error) {
		if !queue.TryAcquire(1) {
			return nil, errRecoveryQueueFull
		}
		defer queue.Release(1)
		slots <- struct{}{}
		defer func() { <-slots }()
		return decode(raw)
	}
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
