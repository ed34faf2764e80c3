package liar

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const falseComplaintInterval = 400 * time.Millisecond

// installEquivocatingProposals sends each half of the peers the shards of a different valid payload.
func installEquivocatingProposals(l *liar, told *counter) {
	l.addProposalLie(told, func(header simplex.Header, first *protocol.SealedPayload) {
		second, peers := first.Payload, l.listPeers()
		second.Timestamp++
		for index, half := range [][]quorum.ValidatorIndex{peers[:len(peers)/2], peers[len(peers)/2:]} {
			signed, shards := l.dispersePayload(header, []*protocol.SealedPayload{first, second.Seal()}[index].Encoding, half)
			for _, peer := range half { // In a small network the shards of one half are too few.
				l.sendShard(peer, signed, getShard(shards, l.signer.Index()))
			}
		}
	})
}

// installBadShards commits to shards that are not one codeword, and corrupts those that it relays.
func installBadShards(l *liar, told *counter) {
	l.addProposalLie(told, func(header simplex.Header, payload *protocol.SealedPayload) {
		commitment, shards := l.codec.EncodePayload(payload.Encoding)
		var contents [][]byte
		for _, shard := range shards {
			contents = append(contents, shard.Data)
		}
		// Any subset without the last shard still decodes to the valid payload.
		contents[len(contents)-1][0]++
		commitment, shards = dispersal.CommitShards(commitment.PayloadBytes, contents)
		for _, peer := range l.listPeers() {
			l.sendShard(peer, l.signHeader(header, commitment), getShard(shards, peer))
		}
	})
	l.filterRelayedShards(func(message *simplex.ProposalShard, send func([]byte) bool) {
		message.Shard.Data[0]++
		send(simplex.EncodeMessage(message))
	})
}

// installWithheldShards relays no shard. Of its own payload it publishes one shard too few, and gives the one
// that is still missing only to a bare quorum, so the others must fetch a certified block.
func installWithheldShards(l *liar, told *counter) {
	l.addProposalLie(told, func(header simplex.Header, payload *protocol.SealedPayload) {
		set, peers := l.network.ValidatorSet, l.listPeers()
		signed, shards := l.dispersePayload(header, payload.Encoding, nil)
		publicCount := max(l.codec.DataShardCount()-1, 1)
		for index, peer := range peers {
			l.sendShard(peer, signed, shards[index%publicCount])
		}
		for _, peer := range peers[:set.Quorum()-1] { // A peer relays only its first shard.
			l.sendShard(peer, signed, shards[publicCount])
		}
	})
	l.filterRelayedShards(func(*simplex.ProposalShard, func([]byte) bool) {})
}

// installWithheldProposals votes, but never proposes.
func installWithheldProposals(l *liar, told *counter) {
	l.addProposalLie(told, func(simplex.Header, *protocol.SealedPayload) {})
}

// installWithheldPayloads sends every peer the header with the same shard, from which none can decode the payload.
func installWithheldPayloads(l *liar, told *counter) {
	l.addProposalLie(told, func(header simplex.Header, payload *protocol.SealedPayload) {
		signed, shards := l.dispersePayload(header, payload.Encoding, nil)
		for _, peer := range l.listPeers() {
			l.sendShard(peer, signed, getShard(shards, l.signer.Index()))
		}
	})
}

// installFalseComplaints complains about every other leader and its successor.
func installFalseComplaints(l *liar, told *counter) {
	l.services = append(l.services, func(ctx context.Context, parts node.Parts) error {
		for concurrency.Sleep(ctx, falseComplaintInterval) {
			if current := l.engine.GetLeadership(); current.Leader != l.signer.Index() {
				term, update := leadership.Term(current.Term), new(simplex.Update)
				update.DeliveredHeight, _ = parts.Application.LastDelivered()
				update.Votes = []*simplex.Vote{l.signBallot(simplex.NewComplainBallot(term + 1)), l.signBallot(simplex.NewComplainBallot(term + 2))}
				for _, peer := range l.listPeers() {
					told.countIfSent(l.sendUnfiltered(p2p.ChannelConsensusVote, peer, simplex.EncodeMessage(update)))
				}
			}
		}
		return ctx.Err()
	})
}

// installLateProposals delays each proposal by half of the timeout.
func installLateProposals(l *liar, told *counter) {
	l.addProposalLie(told, func(header simplex.Header, payload *protocol.SealedPayload) {
		delay := leadership.Settings{BlockInterval: l.config.GetBlockInterval(l.network)}.GetBaseTimeout() / 2
		time.AfterFunc(delay, func() { l.sendProposal(header, payload.Encoding) })
	})
}

// installEquivocatingVotes adds to each notarize vote one for another block, and votes both to
// finalize and to nullify the view.
func installEquivocatingVotes(l *liar, told *counter) {
	l.editUpdates(told, func(update *simplex.Update) bool {
		honestCount := len(update.Votes)
		for _, vote := range update.Votes[:honestCount] {
			if vote.Kind == simplex.Notarize {
				other, finalize := vote.Ballot, vote.Ballot
				other.Digest[0]++
				finalize.Kind = simplex.Finalize
				update.Votes = append(update.Votes, l.signBallot(other), l.signBallot(finalize), l.signBallot(simplex.NewNullifyBallot(vote.View, vote.View.Term()+1)))
			}
		}
		return len(update.Votes) > honestCount
	})
}

// installForgedVotes gives its votes signatures that do not verify, and moves the certificates that
// it forwards to a later view.
func installForgedVotes(l *liar, told *counter) {
	l.editUpdates(told, func(update *simplex.Update) bool {
		// A peer ignores the votes that follow a forged certificate, so the two alternate.
		if (update.DeliveredHeight+protocol.Height(l.signer.Index()))%2 == 0 && len(update.Certificates) > 0 {
			update.Certificates[0].View += simplex.GetFirstView(1)
			return true
		}
		for _, vote := range update.Votes {
			vote.Signature = l.forgeSignature()
		}
		return len(update.Votes) > 0
	})
}
