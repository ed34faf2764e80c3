package liar

import (
	"bytes"
	"context"
	"errors"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// exclusivePeriod is the number of proposals for each exclusive edit of a liar that also has valid
// edits. The valid edits come first, because an engine may skip a leader whose proposal has failed.
const exclusivePeriod = 4

// proposal is a payload that the honest application built.
type proposal struct {
	protocol.Payload
	parent *protocol.SealedPayload
	limits protocol.BlockLimits
	// encoding, if set, is proposed in place of the encoding of Payload.
	encoding []byte
}

// proposer holds the edits that a liar makes to its own proposals.
type proposer struct {
	// validEdits keep a payload valid, and apply together.
	validEdits []func(*proposal)
	// exclusiveEdits take turns, because each would mask any other edit of the same proposal.
	exclusiveEdits []func(*proposal)
	// deliveryObservers receive each finalized payload.
	deliveryObservers []func(*protocol.SealedPayload)

	proposalCount, exclusiveCount int
}

// editingApplication is a consensus.Application that applies the edits of the current proposer.
type editingApplication struct {
	consensus.Application
	network     *protocol.Network
	index       quorum.ValidatorIndex
	getProposer func() *proposer
	// lastHonest replaces lastEdited as a parent on which the application cannot build.
	lastHonest, lastEdited []byte
}

func (p *proposer) addValidEdit(edit func(*proposal)) {
	p.validEdits = append(p.validEdits, edit, (*proposal).truncateTransactions)
}

func (p *proposer) addExclusiveEdit(edit func(*proposal)) {
	p.exclusiveEdits = append(p.exclusiveEdits, edit)
}

func (p *proposer) addDeliveryObserver(observe func(*protocol.SealedPayload)) {
	p.deliveryObservers = append(p.deliveryObservers, observe)
}

func newEditingEngine(parts node.Parts, getProposer func() *proposer) (consensus.Engine, error) {
	if parts.Signer != nil {
		parts.Application = &editingApplication{Application: parts.Application, network: parts.Network, index: parts.Signer.Index(), getProposer: getProposer}
	}
	return node.NewEngine(parts)
}

func (a *editingApplication) BuildPayload(ctx context.Context, parentEncoding []byte) ([]byte, error) {
	encoding, err := a.Application.BuildPayload(ctx, parentEncoding)
	if errors.Is(err, errkind.ErrInvalid) && bytes.Equal(parentEncoding, a.lastEdited) {
		parentEncoding = a.lastHonest
		encoding, err = a.Application.BuildPayload(ctx, parentEncoding)
	}
	if err != nil {
		return nil, err
	}
	edits := a.getProposer().selectEdits(a.index)
	if len(edits) == 0 {
		return encoding, nil
	}
	honest, err := protocol.DecodePayload(encoding)
	if err != nil {
		return nil, err
	}
	edited := &proposal{Payload: honest.Payload, parent: a.network.GenesisPayload(), limits: a.network.Limits}
	if len(parentEncoding) > 0 {
		if edited.parent, err = protocol.DecodePayload(parentEncoding); err != nil {
			return nil, err
		}
	}
	edited.SenderHints = nil // They would not match the edited transactions.
	edited.TurnCount = 0     // In one list, the liar decides the order of execution.
	for _, edit := range edits {
		edit(edited)
	}
	if edited.encoding == nil {
		edited.encoding = edited.Seal().Encoding
	}
	a.lastHonest, a.lastEdited = encoding, edited.encoding
	return edited.encoding, nil
}

// selectEdits starts the exclusive edits at index, so that the members of a group start with different lies.
func (p *proposer) selectEdits(index quorum.ValidatorIndex) []func(*proposal) {
	p.proposalCount++
	if len(p.exclusiveEdits) == 0 || (len(p.validEdits) > 0 && p.proposalCount%exclusivePeriod != 0) {
		return p.validEdits
	}
	selected := (int(index) + p.exclusiveCount) % len(p.exclusiveEdits)
	p.exclusiveCount++
	return p.exclusiveEdits[selected : selected+1]
}

// VerifyPayload lets a liar with an exclusive edit vote for the invalid payloads of other liars.
func (a *editingApplication) VerifyPayload(ctx context.Context, parent, payload []byte) error {
	err := a.Application.VerifyPayload(ctx, parent, payload)
	if len(a.getProposer().exclusiveEdits) > 0 && errors.Is(err, errkind.ErrInvalid) {
		return nil
	}
	return err
}

func (a *editingApplication) DeliverPayload(ctx context.Context, encodings ...[]byte) error {
	for _, encoding := range encodings {
		for _, observe := range a.getProposer().deliveryObservers {
			payload, err := protocol.DecodePayload(encoding)
			if err != nil {
				return err
			}
			observe(payload)
		}
	}
	return a.Application.DeliverPayload(ctx, encodings...)
}
