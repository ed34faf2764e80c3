package liar

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// exclusivePeriod is the number of proposals for each exclusive edit of a liar that also has valid
// edits. The valid edits come first, because an engine may skip a leader whose proposal has failed.
const exclusivePeriod = 4

// proposal is a payload that the honest application built.
type proposal struct {
	protocol.Payload
	parent *protocol.SealedPayload
	// encoding, if set, is proposed in place of the encoding of Payload.
	encoding []byte
}

// proposer is a consensus.Application that edits its own proposals.
type proposer struct {
	consensus.Application
	network *protocol.Network
	// startTime is Config.StartTime.
	startTime time.Time
	// validEdits keep a payload valid, and apply together.
	validEdits []func(*proposal)
	// exclusiveEdits take turns, because each would mask any other edit of the same proposal.
	exclusiveEdits []func(*proposal)
	// deliveryObservers receive each finalized payload.
	deliveryObservers []func(*protocol.SealedPayload)

	// lastHonest replaces lastEdited as a parent on which the application cannot build.
	lastHonest, lastEdited            []byte
	proposalCount, nextExclusiveIndex int
}

func (p *proposer) isLying() bool { return time.Now().After(p.startTime) }

func (p *proposer) addValidEdit(edit func(*proposal)) {
	p.validEdits = append(p.validEdits, func(edited *proposal) {
		edit(edited)
		edited.truncateTransactions(p.network.Limits)
	})
}

func (p *proposer) addExclusiveEdit(edit func(*proposal)) {
	p.exclusiveEdits = append(p.exclusiveEdits, edit)
}

func (p *proposer) addDeliveryObserver(observe func(*protocol.SealedPayload)) {
	p.deliveryObservers = append(p.deliveryObservers, observe)
}

func (p *proposer) newEngine(parts node.Parts) (consensus.Engine, error) {
	// The members of a group start with different lies.
	p.Application, p.network, p.nextExclusiveIndex = parts.Application, parts.Network, int(parts.Signer.Index())
	parts.Application = p
	return node.NewEngine(parts)
}

func (p *proposer) BuildPayload(ctx context.Context, parentEncoding []byte) ([]byte, error) {
	encoding, err := p.Application.BuildPayload(ctx, parentEncoding)
	if errors.Is(err, errkind.ErrInvalid) && bytes.Equal(parentEncoding, p.lastEdited) {
		parentEncoding = p.lastHonest
		encoding, err = p.Application.BuildPayload(ctx, parentEncoding)
	}
	if err != nil {
		return nil, err
	}
	honest, err := protocol.DecodePayload(encoding)
	if err != nil {
		return nil, err
	}
	edited := &proposal{Payload: honest.Payload, parent: p.network.GenesisPayload()}
	if len(parentEncoding) > 0 {
		if edited.parent, err = protocol.DecodePayload(parentEncoding); err != nil {
			return nil, err
		}
	}
	for _, edit := range p.selectEdits() {
		edit(edited)
	}
	if edited.encoding == nil {
		edited.encoding = edited.Seal().Encoding
	}
	p.lastHonest, p.lastEdited = encoding, edited.encoding
	return edited.encoding, nil
}

func (p *proposer) selectEdits() []func(*proposal) {
	if !p.isLying() {
		return nil
	}
	p.proposalCount++
	if len(p.exclusiveEdits) == 0 || (len(p.validEdits) > 0 && p.proposalCount%exclusivePeriod != 0) {
		return p.validEdits
	}
	index := p.nextExclusiveIndex % len(p.exclusiveEdits)
	p.nextExclusiveIndex++
	return p.exclusiveEdits[index : index+1]
}

// VerifyPayload lets a liar with an exclusive edit vote for the invalid payloads of other liars.
func (p *proposer) VerifyPayload(ctx context.Context, parent, payload []byte) error {
	err := p.Application.VerifyPayload(ctx, parent, payload)
	if len(p.exclusiveEdits) > 0 && errors.Is(err, errkind.ErrInvalid) {
		return nil
	}
	return err
}

func (p *proposer) DeliverPayload(ctx context.Context, encoding []byte) error {
	for _, observe := range p.deliveryObservers {
		payload, err := protocol.DecodePayload(encoding)
		if err != nil {
			return err
		}
		observe(payload)
	}
	return p.Application.DeliverPayload(ctx, encoding)
}
