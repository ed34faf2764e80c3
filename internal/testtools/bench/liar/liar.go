package liar

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// sendFilter handles an outgoing message. Only what it passes to send leaves the node.
type sendFilter func(send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool

// receiveFilter handles an incoming message. The node gets it only when handle is called.
type receiveFilter func(from quorum.ValidatorIndex, message []byte, handle func())

// liar is a set of installed lies in one epoch. Its fields are constant once it is active.
type liar struct {
	*validator
	epochParts
	counters evidence
	// replaced is closed when another liar becomes the active one.
	replaced chan struct{}

	// The installers fill these.
	proposer       proposer
	sendFilters    map[p2p.ChannelID][]sendFilter
	receiveFilters map[p2p.ChannelID][]receiveFilter
	observeSend    func(config *p2p.ChannelConfig, message []byte)
	replyFilters   []func(reply []byte, maxBytes int) []byte
	services       []func(context.Context, node.Parts) error
	// ignoresDuties makes the liar neither complain about a missed duty nor resign, so only honest validators can end a liar's term.
	ignoresDuties bool
}

func newLiar(v *validator, parts epochParts, counters evidence) *liar {
	l := &liar{
		validator: v, epochParts: parts, counters: counters, replaced: make(chan struct{}),
		sendFilters: make(map[p2p.ChannelID][]sendFilter), receiveFilters: make(map[p2p.ChannelID][]receiveFilter),
	}
	if parts.network != nil && parts.signer == nil {
		return l // A follower has no key to lie with.
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		installers[name](l, counters[name])
	}
	l.ignoresDuties = l.ignoresDuties || len(l.proposer.validEdits) > 0
	return l
}

func (l *liar) isLeader(index quorum.ValidatorIndex) bool {
	return slices.Contains(l.engine.NextLeaders(1), index)
}

// runUntilReplaced runs the services of l until one fails, ctx ends or l is replaced.
func (l *liar) runUntilReplaced(ctx context.Context, parts node.Parts) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range l.services {
		group.Go(func() error { return run(ctx, parts) })
	}
	group.Go(func() error {
		select {
		case <-l.replaced:
		case <-ctx.Done():
		}
		return context.Canceled
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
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
