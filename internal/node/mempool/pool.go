package mempool

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
	recoveries   *recoveryQueue
	// epochMutex keeps a change of channels from overlapping with their handlers.
	epochMutex sync.RWMutex
	channels   atomic.Pointer[map[p2p.ChannelID]*p2p.Channel]
}

// New returns an empty pool around the result of newMachine. It opens channels, so it must precede mesh.Run.
func New(config Config, mesh *p2p.Mesh, chain *execution.Chain, transactions *execution.TransactionCache, newMachine func(Config, Environment) *Machine) *Pool {
	pool := &Pool{tickRequests: make(chan struct{}, 1)}
	clientCores, peerCores := newCoreLimit(), newCoreLimit()
	pool.recoveries = &recoveryQueue{getTime: config.Now, countByTip: make(map[int64]int), decode: func(raw []byte) (decoded *execution.Transaction, err error) {
		clientCores.runCall(func() { decoded, err = transactions.Decode(raw) })
		return decoded, err
	}}
	received := &hintBatcher{decode: func(encodings [][]byte, hints []byte) (decoded []*execution.Transaction) {
		peerCores.runCall(func() { decoded = transactions.DecodeBatch(encodings, hints) })
		return decoded
	}}
	pool.Machine = newMachine(config, Environment{
		Chain:               chain,
		GetState:            func(height protocol.Height) (State, error) { return chain.GetState(height) },
		FindSpeculatedState: func(payloadHash common.Hash) (State, bool) { return chain.FindSpeculatedState(payloadHash) },
		DecodeSubmitted:     pool.recoveries.decodeSubmission,
		DecodeReceived:      received.decodeChunk,
		Send: func(id p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			(*pool.channels.Load())[id].Send(to, message)
		},
		Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		RequestTick: pool.requestTick,
	})
	pool.EnterEpoch(config.Network, config.Self, mesh)
	return pool
}

// SubmitForClient is SubmitTracked within the share that client has of sender recovery.
func (p *Pool) SubmitForClient(client Client, raw []byte) (*Submission, error) {
	return p.submitWithDecoder(raw, p.recoveries.bindClient(client))
}

// EnterEpoch is Machine.EnterEpoch for a running pool, which then ignores its previous mesh. It must precede mesh.Run.
func (p *Pool) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex, mesh *p2p.Mesh) {
	channels := make(map[p2p.ChannelID]*p2p.Channel)
	for _, id := range []p2p.ChannelID{p2p.ChannelTransactions, p2p.ChannelLateTransactions} {
		channels[id] = mesh.OpenChannel(p2p.ChannelConfig{
			ID: id, MaxMessageBytes: maxBatchMessageBytes, Bulk: true, IsOpenToFollowers: id == p2p.ChannelTransactions,
			Handle: func(from quorum.ValidatorIndex, message []byte) {
				if err := p.receiveOnChannels(&channels, from, message); errors.Is(err, errkind.ErrInvalid) {
					channels[id].ReportInvalid(from, err)
				} else if err != nil {
					p.config.Logger.Debug("refused a peer's transactions", "peer", from, "first_error", err)
				}
			},
		})
	}
	p.epochMutex.Lock()
	defer p.epochMutex.Unlock()
	p.channels.Store(&channels)
	p.Machine.EnterEpoch(network, self)
}

func (p *Pool) receiveOnChannels(channels *map[p2p.ChannelID]*p2p.Channel, from quorum.ValidatorIndex, message []byte) error {
	p.epochMutex.RLock()
	defer p.epochMutex.RUnlock()
	if p.channels.Load() != channels {
		return nil
	}
	return p.ReceiveMessage(from, message)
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
