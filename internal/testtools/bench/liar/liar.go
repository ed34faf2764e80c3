package liar

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const maxCachedSignatures = 256

// sendFilter handles an outgoing message. Only what it passes to send leaves the node.
type sendFilter func(send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool

// receiveFilter handles an incoming message. The node gets it only when handle is called.
type receiveFilter func(from quorum.ValidatorIndex, message []byte, handle func())

// liar turns the installed lies into node.Hooks. Its fields are constant once the node's services run.
type liar struct {
	config     node.Config
	logger     *slog.Logger
	signatures *lru.Cache[string, quorum.Signature]

	// The installers fill these.
	hooks          node.Hooks
	proposer       proposer
	sendFilters    map[p2p.ChannelID][]sendFilter
	receiveFilters map[p2p.ChannelID][]receiveFilter
	replyFilters   []func(reply []byte) []byte
	services       []func(context.Context, node.Parts) error
	twin           *twin
	// ignoresDuties makes the liar neither complain about a missed duty nor resign, so only honest validators can end a liar's term.
	ignoresDuties bool

	// These come from the node.
	stopping <-chan struct{}
	network  *protocol.Network
	signer   *quorum.Signer
	observer pin.Observer
	engine   consensus.Engine
	decoder  *simplex.Decoder
	codec    *dispersal.Codec
	// unfilteredSends bypasses sendFilters, so that one lie cannot suppress the messages of another.
	unfilteredSends map[p2p.ChannelID]p2p.SendFunc
}

func newLiar(config node.Config, logger *slog.Logger, counters evidence, startTime time.Time) *liar {
	l := &liar{
		config: config, logger: logger, signatures: lru.NewCache[string, quorum.Signature](maxCachedSignatures),
		sendFilters:    make(map[p2p.ChannelID][]sendFilter),
		receiveFilters: make(map[p2p.ChannelID][]receiveFilter), unfilteredSends: make(map[p2p.ChannelID]p2p.SendFunc),
	}
	l.proposer.startTime = startTime
	l.hooks = node.Hooks{Mesh: p2p.Hooks{WrapChannel: l.wrapChannel, WrapService: l.wrapService}, NewEngine: l.newEngine, RunService: l.runServices}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		installers[name](l, counters[name])
	}
	return l
}

func (l *liar) runNode(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	l.stopping = ctx.Done()
	if l.twin != nil {
		if err := l.twin.startNode(ctx, group, l.config, l.logger.With("twin", 2)); err != nil {
			return err
		}
	}
	group.Go(func() error { return node.RunWithHooks(ctx, l.config, l.logger, l.hooks) })
	return group.Wait()
}

func (l *liar) newEngine(parts node.Parts) (consensus.Engine, error) {
	l.network, l.signer, l.observer = parts.Network, parts.Signer, parts.Observer
	l.decoder, l.codec = simplex.NewDecoder(l.network), dispersal.NewCodec(l.network.ValidatorSet)
	if findOldestDuty := parts.FindOldestDuty; l.ignoresDuties || len(l.proposer.validEdits) > 0 {
		parts.IsUnfitToLead = func() bool { return false } // It must keep a term that it gets before it lies.
		parts.FindOldestDuty = func() consensus.Duty {
			if duty := findOldestDuty(); !l.proposer.isLying() {
				return duty
			}
			return consensus.Duty{}
		}
	}
	var err error
	l.engine, err = l.proposer.newEngine(parts)
	return l.engine, err
}

func (l *liar) isLeader(index quorum.ValidatorIndex) bool {
	return slices.Contains(l.engine.NextLeaders(1), index)
}

func (l *liar) runServices(ctx context.Context, parts node.Parts) error {
	if !concurrency.Sleep(ctx, time.Until(l.proposer.startTime)) {
		return ctx.Err()
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range l.services {
		group.Go(func() error { return run(ctx, parts) })
	}
	return group.Wait()
}

func (l *liar) addSendFilter(channel p2p.ChannelID, filter sendFilter) {
	l.sendFilters[channel] = append(l.sendFilters[channel], filter)
}

func (l *liar) withholdMessages(channel p2p.ChannelID, told *counter) {
	l.addSendFilter(channel, func(p2p.SendFunc, quorum.ValidatorIndex, []byte) bool {
		told.countLie()
		return true
	})
}

func (l *liar) addReceiveFilter(channel p2p.ChannelID, filter receiveFilter) {
	l.receiveFilters[channel] = append(l.receiveFilters[channel], filter)
}

func (l *liar) wrapChannel(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
	if l.twin != nil {
		send = l.twin.shareChannel(config, send)
	}
	l.unfilteredSends[config.ID] = send
	for _, filter := range l.receiveFilters[config.ID] {
		handle := config.Handle
		config.Handle = func(from quorum.ValidatorIndex, message []byte) {
			if l.proposer.isLying() {
				filter(from, message, func() { handle(from, message) })
			} else {
				handle(from, message)
			}
		}
	}
	for _, filter := range l.sendFilters[config.ID] {
		next := send
		send = func(to quorum.ValidatorIndex, message []byte) bool {
			if !l.proposer.isLying() {
				return next(to, message)
			}
			return to != l.signer.Index() && filter(next, to, message)
		}
	}
	return send
}

func (l *liar) wrapService(config *p2p.ServiceConfig) {
	for _, filter := range l.replyFilters {
		serve := config.Serve
		config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
			if !l.proposer.isLying() {
				return serve(from, request)
			}
			reply, _ := serve(from, request) // A refusal becomes an empty reply.
			return filter(reply), nil
		}
	}
}

// listPeers returns all other validators in ascending order.
func (l *liar) listPeers() (peers []quorum.ValidatorIndex) {
	for index := range quorum.ValidatorIndex(l.network.ValidatorSet.Size()) {
		if index != l.signer.Index() {
			peers = append(peers, index)
		}
	}
	return peers
}

// forgeCertificate returns this validator's signature of statement, with a bitmap of signerCount signers.
func (l *liar) forgeCertificate(statement quorum.Statement, signerCount int) quorum.Certificate {
	tally := quorum.NewAggregator(l.network.ValidatorSet).NewTally(statement)
	tally.AddVote(l.signer.Index(), l.signer.Sign(statement))
	certificate, _ := tally.Certify(1)
	for _, peer := range l.listPeers()[:signerCount-1] {
		certificate.Signers[peer/8] |= 1 << (peer % 8)
	}
	return certificate
}

// forgeSignature returns a valid curve point that signs no statement of the protocol, so that only
// a pairing check detects it.
func (l *liar) forgeSignature() quorum.Signature {
	return l.signStatement(quorum.Statement{Domain: "pinbench/forgery"})
}

// signStatement caches signatures, because a sendFilter runs once for each recipient.
func (l *liar) signStatement(statement quorum.Statement) quorum.Signature {
	key := statement.Domain + string(statement.Body)
	signature, found := l.signatures.Get(key)
	if !found {
		signature = l.signer.Sign(statement)
		l.signatures.Add(key, signature)
	}
	return signature
}

// followValue calls handle with value and after its changes, and returns the error of ctx.
func followValue[T any](ctx context.Context, value *watch.Value[T], handle func(T)) error {
	_, err := value.WaitUntil(ctx, func(current T) bool {
		handle(current)
		return false
	})
	return err
}

func drawHash() (hash [32]byte) {
	rand.Read(hash[:])
	return hash
}
