package transactionpath

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// coreLimit runs calls on at most half of the cores, in order of arrival.
type coreLimit chan struct{}

func newCoreLimit() coreLimit { return make(coreLimit, max(process.CountCores()/2, 1)) }

func (l coreLimit) runCall(call func()) {
	l <- struct{}{}
	defer func() { <-l }()
	call()
}

// Service runs a LeaderPool on a node's mesh and chain.
type Service struct {
	*LeaderPool
	tickRequests chan struct{}
	// peerCores bounds the validation of other validators' transactions.
	peerCores coreLimit
	// epochMutex keeps a change of channels from overlapping with their handlers and with validations.
	epochMutex sync.RWMutex
	channels   atomic.Pointer[map[p2p.ChannelID]*p2p.Channel]
	// isStopped keeps validations from reading the chain after Run has returned. epochMutex guards it.
	isStopped bool
}

// NewService returns a path with an empty pool. It opens channels, so it must precede mesh.Run.
func NewService(config mempool.Config, mesh *p2p.Mesh, chain *execution.Chain, transactions *execution.TransactionCache) *Service {
	s := &Service{tickRequests: make(chan struct{}, 1), peerCores: newCoreLimit()}
	recoveries := mempool.NewRecoveryQueue(mempool.NewRecoverySettings(process.CountCores()), s)
	s.LeaderPool = New(config, mempool.Environment{
		Chain:               chain,
		GetState:            func(height protocol.Height) (mempool.State, error) { return chain.GetState(height) },
		FindSpeculatedState: func(payloadHash common.Hash) (mempool.State, bool) { return chain.FindSpeculatedState(payloadHash) },
		DecodeSubmitted:     recoveries.WrapDecoder(transactions.Decode),
		DecodeReceived:      transactions.DecodeBatch,
		StartValidation:     func(job func()) { go s.peerCores.runCall(func() { s.runValidation(job) }) },
		Send: func(id p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			(*s.channels.Load())[id].Send(to, message)
		},
		ReportInvalid: func(id p2p.ChannelID, from quorum.ValidatorIndex, err error) {
			(*s.channels.Load())[id].ReportInvalid(from, err)
		},
		Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		RequestTick: s.requestTick,
	})
	s.EnterEpoch(config.Network, config.Self, mesh)
	return s
}

func (s *Service) runValidation(job func()) {
	s.epochMutex.RLock()
	defer s.epochMutex.RUnlock()
	if !s.isStopped {
		job()
	}
}

// EnterEpoch is LeaderPool.EnterEpoch for a running service, which then ignores its previous mesh. It must precede mesh.Run.
func (s *Service) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex, mesh *p2p.Mesh) {
	channels := make(map[p2p.ChannelID]*p2p.Channel)
	for _, id := range []p2p.ChannelID{p2p.ChannelTransactions, p2p.ChannelLateTransactions} {
		channels[id] = mesh.OpenChannel(p2p.ChannelConfig{
			ID: id, MaxMessageBytes: mempool.MaxMessageBytes, Bulk: true, IsOpenToFollowers: id == p2p.ChannelTransactions,
			Handle: func(from quorum.ValidatorIndex, message []byte) {
				if err := s.receiveOnChannels(&channels, from, message); errors.Is(err, errkind.ErrInvalid) {
					channels[id].ReportInvalid(from, err)
				} else if err != nil {
					s.config.Logger.Debug("refused a peer's transactions", "peer", from, "first_error", err)
				}
			},
		})
	}
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	s.channels.Store(&channels)
	s.LeaderPool.EnterEpoch(network, self)
}

func (s *Service) receiveOnChannels(channels *map[p2p.ChannelID]*p2p.Channel, from quorum.ValidatorIndex, message []byte) (err error) {
	receive := func() {
		s.epochMutex.RLock()
		defer s.epochMutex.RUnlock()
		if s.channels.Load() == channels {
			err = s.ReceiveMessage(from, message)
		}
	}
	// A witness recovers the senders of a late batch within ReceiveMessage.
	if len(message) > 0 && mempool.MessageKind(message[0]) == mempool.KindLate {
		s.peerCores.runCall(receive)
	} else {
		receive()
	}
	return err
}

func (s *Service) requestTick() {
	select {
	case s.tickRequests <- struct{}{}:
	default:
	}
}

// Run calls Tick until ctx ends or reading the chain fails.
func (s *Service) Run(ctx context.Context) error {
	defer func() {
		s.epochMutex.Lock()
		defer s.epochMutex.Unlock()
		s.isStopped = true
	}()
	for {
		_, headChanged := s.environment.Chain.Head().Watch()
		deadline, err := s.Tick()
		if err != nil {
			return err
		}
		select {
		case <-headChanged:
		case <-s.tickRequests:
		case <-time.After(deadline.Sub(s.config.Now())):
		case <-ctx.Done():
			return nil
		}
	}
}
