package liar

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const maxRememberedProposals = 16

// addSimplexFilter passes each outgoing message on channel to filter as a decoded copy, which it may modify.
func (l *liar) addSimplexFilter(channel p2p.ChannelID, filter func(message simplex.Message, send func(encoding []byte) bool)) {
	l.addSendFilter(channel, func(send p2p.SendFunc, to quorum.ValidatorIndex, encoding []byte) bool {
		message, err := l.decoder.DecodeMessage(encoding)
		if err != nil {
			return send(to, encoding) // Another lie has corrupted it.
		}
		filter(message, func(encoding []byte) bool { return send(to, encoding) })
		return true
	})
}

// editUpdates counts each sent Update for which edit returns true.
func (l *liar) editUpdates(told *counter, edit func(*simplex.Update) bool) {
	l.addSimplexFilter(p2p.ChannelConsensusVote, func(message simplex.Message, send func([]byte) bool) {
		update, isUpdate := message.(*simplex.Update)
		isEdited := isUpdate && edit(update)
		told.countIfSent(send(simplex.EncodeMessage(message)) && isEdited)
	})
}

// addProposalLie adds an exclusive edit that drops the engine's messages for its proposal, and calls
// propose once in their place.
func (l *liar) addProposalLie(told *counter, propose func(simplex.Header, *protocol.SealedPayload)) {
	// Several proposals are in flight, and the engine resends them.
	selected := lru.NewCache[protocol.Height, *protocol.SealedPayload](maxRememberedProposals)
	replacedViews := lru.NewCache[simplex.View, struct{}](maxRememberedProposals)
	// The height of a header counts from the start of its epoch.
	l.proposer.addExclusiveEdit(func(p *proposal) { selected.Add(p.Height+1-l.network.GetFirstHeight(), p.Seal()) })
	l.addSimplexFilter(p2p.ChannelConsensusBlock, func(message simplex.Message, send func([]byte) bool) {
		if header := l.findOwnHeader(message); header != nil {
			if replacedViews.Contains(header.View) {
				return
			}
			if payload, found := selected.Get(header.Height()); found && l.codec.VerifyPayload(header.Payload, payload.Encoding) == nil {
				replacedViews.Add(header.View, struct{}{})
				propose(*header, payload)
				told.countLie()
				return
			}
		}
		send(simplex.EncodeMessage(message))
	})
	// The engine's vote for the dropped proposal would turn every such lie into an equivocation.
	l.editUpdates(told, func(update *simplex.Update) bool {
		update.Votes = slices.DeleteFunc(update.Votes, func(vote *simplex.Vote) bool {
			return vote.Kind == simplex.Notarize && replacedViews.Contains(vote.View)
		})
		return false
	})
}

// findOwnHeader returns nil unless message is part of this validator's proposal.
func (l *liar) findOwnHeader(message simplex.Message) (header *simplex.Header) {
	switch message := message.(type) {
	case *simplex.Proposal:
		header = &message.Header
	case *simplex.ProposalShard:
		header = &message.Header
	}
	if header == nil || header.Leader != l.signer.Index() {
		return nil
	}
	return header
}

// filterRelayedShards passes each shard that the engine relays for another leader to filter.
func (l *liar) filterRelayedShards(filter func(shard *simplex.ProposalShard, send func([]byte) bool)) {
	l.addSimplexFilter(p2p.ChannelConsensusBlock, func(message simplex.Message, send func([]byte) bool) {
		if shard, isShard := message.(*simplex.ProposalShard); isShard && l.findOwnHeader(message) == nil {
			filter(shard, send)
		} else {
			send(simplex.EncodeMessage(message))
		}
	})
}

// filterBlockReplies passes each encoded reply to a block or segment request to filter.
func (l *liar) filterBlockReplies(filter func(reply []byte, send func([]byte) bool)) {
	for _, channel := range []p2p.ChannelID{p2p.ChannelConsensusBlock, p2p.ChannelConsensusSync} {
		l.addSimplexFilter(channel, func(message simplex.Message, send func([]byte) bool) {
			switch message.(type) {
			case *simplex.Block, *simplex.Segment:
				filter(simplex.EncodeMessage(message), send)
			default:
				send(simplex.EncodeMessage(message))
			}
		})
	}
}

func (l *liar) signBallot(ballot simplex.Ballot) *simplex.Vote {
	return &simplex.Vote{Ballot: ballot, Signature: l.signStatement(ballot.Statement())}
}

func (l *liar) signHeader(header simplex.Header, payload dispersal.Commitment) simplex.SignedHeader {
	header.Payload = payload
	vote := l.signBallot(simplex.Ballot{Kind: simplex.Notarize, BlockRef: header.ComputeRef()})
	return simplex.SignedHeader{Header: header, Signature: vote.Signature}
}

func (l *liar) sendShard(to quorum.ValidatorIndex, header simplex.SignedHeader, shard dispersal.Shard) {
	l.sendUnfiltered(p2p.ChannelConsensusBlock, to, simplex.EncodeMessage(&simplex.ProposalShard{SignedHeader: header, Shard: shard}))
}

// sendProposal sends all peers the engine's own proposal, so that its next one extends it.
func (l *liar) sendProposal(header simplex.Header, payload []byte) {
	if header.Payload != dispersal.CommitDirect(payload) {
		l.dispersePayload(header, payload, l.listPeers())
		return
	}
	message := simplex.EncodeMessage(&simplex.Proposal{SignedHeader: l.signHeader(header, header.Payload), Payload: payload})
	for _, peer := range l.listPeers() {
		l.sendUnfiltered(p2p.ChannelConsensusBlock, peer, message)
	}
}

// getShard assigns the shards to the validators in turn.
func getShard(shards []dispersal.Shard, validator quorum.ValidatorIndex) dispersal.Shard {
	return shards[int(validator)%len(shards)]
}

// dispersePayload sends each of peers the shard that it should relay.
func (l *liar) dispersePayload(header simplex.Header, payload []byte, peers []quorum.ValidatorIndex) (simplex.SignedHeader, []dispersal.Shard) {
	commitment, shards := l.codec.EncodePayload(payload)
	signed := l.signHeader(header, commitment)
	for _, peer := range peers {
		l.sendShard(peer, signed, getShard(shards, peer))
	}
	return signed, shards
}
