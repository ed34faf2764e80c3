package liar

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const maxCachedSignatures = 256

// validator is a node whose hooks pass every event through the active liar.
type validator struct {
	config       node.Config
	logger       *slog.Logger
	active       atomic.Pointer[liar]
	resignedTerm atomic.Uint64

	// Only the lies that are active at the start of the node can change these.
	hooks node.Hooks
	twin  *twin

	// These come from the node, and are constant once its services run.
	stopping   <-chan struct{}
	network    *protocol.Network
	signer     *quorum.Signer
	signatures *lru.Cache[string, quorum.Signature]
	observer   pin.Observer
	engine     consensus.Engine
	decoder    *simplex.Decoder
	codec      *dispersal.Codec
	// unfilteredSends bypasses the send filters, so that one lie cannot suppress the messages of another.
	unfilteredSends map[p2p.ChannelID]p2p.SendFunc
}

func newValidator(config node.Config, logger *slog.Logger, counters evidence) *validator {
	v := &validator{config: config, logger: logger, unfilteredSends: make(map[p2p.ChannelID]p2p.SendFunc)}
	v.hooks = node.Hooks{Mesh: p2p.Hooks{WrapChannel: v.wrapChannel, WrapService: v.wrapService}, NewEngine: v.newEngine, RunService: v.runServices}
	v.activateLies(counters)
	return v
}

// activateLies replaces the active liar. With empty counters the validator is honest.
func (v *validator) activateLies(counters evidence) {
	if previous := v.active.Swap(newLiar(v, counters)); previous != nil {
		close(previous.replaced)
	}
}

func (v *validator) runNode(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	v.stopping = ctx.Done()
	if v.twin != nil {
		if err := v.twin.startNode(ctx, group, v.config, v.logger.With("twin", 2)); err != nil {
			return err
		}
	}
	group.Go(func() error { return node.RunWithHooks(ctx, v.config, v.logger, v.hooks) })
	return group.Wait()
}

func (v *validator) newEngine(parts node.Parts) (_ consensus.Engine, err error) {
	v.network, v.signer, v.observer = parts.Network, parts.Signer, parts.Observer
	v.signatures = lru.NewCache[string, quorum.Signature](maxCachedSignatures)
	v.decoder, v.codec = simplex.NewDecoder(v.network), dispersal.NewCodec(v.network.ValidatorSet)
	honest := parts
	parts.IsUnfitToLead = func() bool {
		return v.engine.GetLeadership().Term == v.resignedTerm.Load() || !v.active.Load().ignoresDuties && honest.IsUnfitToLead()
	}
	parts.FindOldestDuty = func() consensus.Duty {
		if duty := honest.FindOldestDuty(); !v.active.Load().ignoresDuties {
			return duty
		}
		return consensus.Duty{}
	}
	v.engine, err = newEditingEngine(parts, func() *proposer { return &v.active.Load().proposer })
	return v.engine, err
}

// runServices runs the services of each liar while it is active.
func (v *validator) runServices(ctx context.Context, parts node.Parts) error {
	for ctx.Err() == nil {
		if err := v.active.Load().runUntilReplaced(ctx, parts); err != nil {
			return err
		}
	}
	return nil
}

func (v *validator) wrapChannel(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
	if v.twin != nil {
		send = v.twin.shareChannel(config, send)
	}
	v.unfilteredSends[config.ID] = send
	handle := config.Handle
	config.Handle = func(from quorum.ValidatorIndex, message []byte) {
		applyReceiveFilters(v.active.Load().receiveFilters[config.ID], handle, from, message)
	}
	return func(to quorum.ValidatorIndex, message []byte) bool {
		active := v.active.Load()
		if active.observeSend != nil {
			active.observeSend(config, message)
		}
		return v.applySendFilters(active.sendFilters[config.ID], send, to, message)
	}
}

// applyReceiveFilters starts with the last of filters.
func applyReceiveFilters(filters []receiveFilter, handle func(quorum.ValidatorIndex, []byte), from quorum.ValidatorIndex, message []byte) {
	if last := len(filters) - 1; last >= 0 {
		filters[last](from, message, func() { applyReceiveFilters(filters[:last], handle, from, message) })
	} else {
		handle(from, message)
	}
}

// applySendFilters starts with the last of filters.
func (v *validator) applySendFilters(filters []sendFilter, send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool {
	last := len(filters) - 1
	if last < 0 {
		return send(to, message)
	}
	return to != v.signer.Index() && filters[last](func(to quorum.ValidatorIndex, message []byte) bool {
		return v.applySendFilters(filters[:last], send, to, message)
	}, to, message)
}

func (v *validator) wrapService(config *p2p.ServiceConfig) {
	serve := config.Serve
	config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
		reply, err := serve(from, request)
		for _, filter := range v.active.Load().replyFilters {
			reply, err = filter(reply, config.MaxReplyBytes), nil // A refusal becomes an empty reply.
		}
		return reply, err
	}
}
