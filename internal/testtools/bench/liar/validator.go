package liar

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const maxCachedSignatures = 256

// validator is a node whose hooks pass every event through the active liar.
type validator struct {
	config       node.Config
	logger       *slog.Logger
	stopping     <-chan struct{}
	resignedTerm watch.Value[termID]
	isRefusalDue atomic.Bool
	// hidesLag is control.HidesLagUntilLeading.
	hidesLag atomic.Bool
	// refusedRequesters is control.RefusedRequesters.
	refusedRequesters watch.Value[[]int]
	// unfilteredSends has the p2p.SendFunc of each p2p.ChannelID of the latest mesh.
	unfilteredSends sync.Map

	// mutex serializes the replacements of active.
	mutex  sync.Mutex
	active atomic.Pointer[liar]

	// Only the lies that are active at the start of the node can change these.
	hooks node.Hooks
	twin  *twin
}

// epochParts holds what the node builds for one epoch. It is empty until the first is wired.
type epochParts struct {
	network *protocol.Network
	// signer is nil on a follower.
	signer     *quorum.Signer
	signatures *lru.Cache[string, quorum.Signature]
	observer   pin.Observer
	engine     consensus.Engine
	decoder    *simplex.Decoder
	codec      *dispersal.Codec
}

func newValidator(config node.Config, logger *slog.Logger, counters evidence) *validator {
	v := &validator{config: config, logger: logger}
	v.hooks = node.Hooks{Mesh: p2p.Hooks{WrapChannel: v.wrapChannel, WrapService: v.wrapService}, NewEngine: v.newEngine, RunService: v.runServices}
	v.active.Store(newLiar(v, epochParts{}, counters))
	return v
}

// activateLies replaces the active liar. With empty counters the validator is honest.
func (v *validator) activateLies(counters evidence) {
	v.replaceLiar(func(previous *liar) *liar { return newLiar(v, previous.epochParts, counters) })
}

func (v *validator) replaceLiar(buildNext func(previous *liar) *liar) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	close(v.active.Swap(buildNext(v.active.Load())).replaced)
}

// sendUnfiltered bypasses the send filters, so that one lie cannot suppress the messages of another.
func (v *validator) sendUnfiltered(channel p2p.ChannelID, to quorum.ValidatorIndex, message []byte) bool {
	send, isOpen := v.unfilteredSends.Load(channel)
	return isOpen && send.(p2p.SendFunc)(to, message)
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
	e := epochParts{
		network: parts.Network, signer: parts.Signer, signatures: lru.NewCache[string, quorum.Signature](maxCachedSignatures),
		observer: parts.Observer, decoder: simplex.NewDecoder(parts.Network), codec: dispersal.NewCodec(parts.Network.ValidatorSet),
	}
	honest := parts
	parts.IsUnfitToLead = func() bool {
		leadership := e.engine.GetLeadership()
		if v.hidesLag.Load() && leadership.Leader != e.signer.Index() {
			return false
		}
		term := termID{uint32(e.network.Epoch()), leadership.Term}
		return term == v.resignedTerm.Load() || !v.active.Load().ignoresDuties && honest.IsUnfitToLead()
	}
	parts.FindOldestDuty = func() consensus.Duty {
		if duty := honest.FindOldestDuty(); !v.active.Load().ignoresDuties {
			return duty
		}
		return consensus.Duty{}
	}
	e.engine, err = newEditingEngine(parts, func() *proposer { return &v.active.Load().proposer })
	if err == nil {
		v.replaceLiar(func(previous *liar) *liar { return newLiar(v, e, previous.counters) })
	}
	return e.engine, err
}

// runServices runs the services of each liar of one epoch while it is active.
func (v *validator) runServices(ctx context.Context, parts node.Parts) error {
	for active := v.active.Load(); ctx.Err() == nil && active.network == parts.Network; active = v.active.Load() {
		if err := active.runUntilReplaced(ctx, parts); err != nil {
			return err
		}
	}
	return nil
}

func (v *validator) wrapChannel(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
	if v.twin != nil {
		send = v.twin.shareChannel(config, send)
	}
	v.unfilteredSends.Store(config.ID, send)
	handle := config.Handle
	config.Handle = func(from quorum.ValidatorIndex, message []byte) {
		applyReceiveFilters(v.active.Load().receiveFilters[config.ID], handle, from, message)
	}
	return func(to quorum.ValidatorIndex, message []byte) bool {
		active := v.active.Load()
		if active.observeSend != nil {
			active.observeSend(config, message)
		}
		return active.applySendFilters(active.sendFilters[config.ID], send, to, message)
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
func (l *liar) applySendFilters(filters []sendFilter, send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool {
	last := len(filters) - 1
	if last < 0 {
		return send(to, message)
	}
	return to != l.signer.Index() && filters[last](func(to quorum.ValidatorIndex, message []byte) bool {
		return l.applySendFilters(filters[:last], send, to, message)
	}, to, message)
}

func (v *validator) wrapService(config *p2p.ServiceConfig) {
	serve := config.Serve
	config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
		if config.ID == p2p.ChannelExternalBlock && (slices.Contains(v.refusedRequesters.Load(), int(from)) || v.isRefusalDue.Swap(false)) {
			return nil, errkind.Unavailablef("the control file requires a refusal")
		}
		reply, err := serve(from, request)
		for _, filter := range v.active.Load().replyFilters {
			reply, err = filter(reply, config.MaxReplyBytes), nil // A refusal becomes an empty reply.
		}
		return reply, err
	}
}
