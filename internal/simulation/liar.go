package simulation

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Lie is the way in which a validator deviates. A liar runs a real machine and falsifies its effects.
type Lie int

const (
	// NoLie is an honest validator.
	NoLie Lie = iota
	// ProposeTwice sends two proposals to different peers.
	ProposeTwice
	// Equivocate proposes two chains, casts every kind of vote in each view and signs false checkpoints.
	Equivocate
	// RunTwin runs a second host with the same key.
	RunTwin
	// SkipParent proposes on the grandparent, although the parent's view has no nullification.
	SkipParent
	// ProposeInvalidPayload proposes bytes that the application rejects.
	ProposeInvalidPayload
	// ProposeBadShards commits to shards that are not one codeword.
	ProposeBadShards
	// NeverPropose only votes.
	NeverPropose
	// ProposeLate proposes lateProposalDelay after its turn.
	ProposeLate
	// Withhold sends nothing to a third of the peers.
	Withhold
	// ForgeSignatures corrupts the signatures of its votes, or those of its certificates.
	ForgeSignatures
	// MisleadFetches claims the highest view and height, and answers fetches with false data.
	MisleadFetches
	// WithholdPayload sends only the header of its proposal, lateHeaderDelay after its turn.
	WithholdPayload
	// SilentCollector sends no certificate, and displaces honest collectors by naming different groups.
	SilentCollector
	// SelectiveCollector sends each certificate to one random peer.
	SelectiveCollector
	// ComplainFalsely complains about every leader, votes to nullify its term, and casts no other vote.
	ComplainFalsely
	// HideBlock sends its proposals to a bare quorum without its successors, and serves no block.
	HideBlock
	// SkipView leaves out a view of its term, and proposes on the parent of the block in that view.
	SkipView
	// ChooseSeed proposes with a seed that is not its signature.
	ChooseSeed
	// ProposeFrozenPin is FreezePin.
	ProposeFrozenPin
	lieCount
)

const (
	// lateProposalDelay makes a view last almost the initial timeout.
	lateProposalDelay = 330 * time.Millisecond
	// lateHeaderDelay makes a header arrive in most regions just before the initial timeout for it.
	lateHeaderDelay = 200 * time.Millisecond
)

// SetLie makes a validator lie from now on.
func (s *Simulation) SetLie(index quorum.ValidatorIndex, lie Lie) {
	s.writeTrace("validator %d gets lie %d", index, lie)
	s.hosts[index].lie = lie
	if lie == ProposeFrozenPin {
		s.SetPinLie(index, FreezePin)
	}
	if lie == RunTwin {
		s.addHost(index).lie = lie
	}
}

func (h *host) isWithholdingFrom(target *host) bool { return h.lie == Withhold && target.index%3 == 0 }

func (p *process) proposePayload(request simplex.BuildPayload) {
	built := simplex.PayloadBuilt{View: request.View, Parent: request.Parent, Payload: p.buildPayload(request.ParentPayload)}
	delay := p.config.PayloadTime + p.job.elapsed
	if p.host.payloadLies&FastBlocks != 0 {
		p.machineClockLead += p.config.BlockInterval / 2
	}
	if p.host.lie == ProposeLate {
		delay += lateProposalDelay
	}
	if p.sendFalseProposal(request, built.Payload) {
		built = simplex.PayloadBuilt{} // The machine drops the payload of another view.
	}
	p.stepAfter(delay, built)
}

// sendFalseProposal reports whether the lie replaces the machine's proposal.
func (p *process) sendFalseProposal(request simplex.BuildPayload, payload []byte) bool {
	header := simplex.Header{View: request.View, Parent: request.Parent, Leader: p.self, Seed: p.checker.headers[request.Parent].Seed}
	renewsSeed := request.View == simplex.GetFirstView(request.View.Term())+simplex.SeedRenewalPosition
	if renewsSeed {
		header.Seed = leadership.SignSeed(p.signers[p.self], request.View.Term())
	}
	header.History = p.machine.DeriveHistory(header, false)
	switch p.host.lie {
	case ProposeTwice:
		p.sendProposals(header, payload, p.buildPayload(request.ParentPayload))
	case Equivocate:
		p.sendCompetingChain(header, request.ParentPayload)
		return false
	case SkipView:
		header.View++
		p.sendProposals(header, payload)
		return false
	case ChooseSeed:
		if !renewsSeed {
			return false
		}
		header.Seed.Signature[0]++
		p.sendProposals(header, payload)
	case SkipParent:
		if request.Parent.Height == 0 {
			return false
		}
		header.Parent = p.checker.headers[request.Parent].Parent
		grandparent := p.payloads.byHash[p.payloads.findPayload(request.ParentPayload).ParentHash]
		p.sendProposals(header, p.buildPayload(grandparent.Encoding))
	case ProposeInvalidPayload:
		p.sendProposals(header, payload[1:])
	case ProposeBadShards:
		p.sendBadShards(header, payload)
	case WithholdPayload:
		p.sendLateHeader(header, payload)
	case NeverPropose:
	default:
		return false
	}
	return true
}

// sendCompetingChain sends a block to random peers before the machine's own proposal, and its child to all.
func (p *process) sendCompetingChain(header simplex.Header, parentPayload []byte) {
	payload := p.buildPayload(parentPayload)
	header.Payload = dispersal.CommitDirect(payload)
	proposal := &simplex.Proposal{SignedHeader: p.signHeader(header), Payload: payload}
	for peer := range quorum.ValidatorIndex(len(p.signers)) {
		p.runAfter(drawElement(p.random, 0, p.config.BlockInterval), func(p *process) { p.sendMessage(p.host, proposal, peer) })
	}
	header.Parent = header.ComputeRef()
	header.View++
	p.sendProposals(header, p.buildPayload(payload))
}

// selectRecipients returns the recipients of a message that the machine addresses to intended.
func (p *process) selectRecipients(message simplex.Message, intended ...quorum.ValidatorIndex) []quorum.ValidatorIndex {
	switch message := message.(type) {
	case *simplex.Update:
		if p.host.lie == SelectiveCollector && len(message.Certificates) > 0 {
			return []quorum.ValidatorIndex{drawElement(p.random, p.hosts...).index}
		}
	case *simplex.Proposal:
		if p.host.lie == HideBlock {
			return p.leaders.Leaders[len(p.signers)-p.network.ValidatorSet.Quorum()+1:]
		}
	}
	return intended
}

func (p *process) sendFalseComplaints() {
	if p.host.lie == ComplainFalsely {
		term := p.leaders.Term
		p.sendMessage(p.host, &simplex.Update{Votes: []*simplex.Vote{
			p.signBallot(simplex.NewComplainBallot(term + 1)), p.signBallot(simplex.NewComplainBallot(term + 2)),
			p.signBallot(simplex.NewNullifyBallot(simplex.GetFirstView(term), term+1)),
		}}, allPeers)
	}
}

// sendProposals sends each peer one of payloads, at random.
func (p *process) sendProposals(header simplex.Header, payloads ...[]byte) {
	var proposals []simplex.Message
	for _, payload := range payloads {
		header.Payload = dispersal.CommitDirect(payload)
		proposals = append(proposals, &simplex.Proposal{SignedHeader: p.signHeader(header), Payload: payload})
	}
	for peer := range quorum.ValidatorIndex(len(p.signers)) {
		p.sendMessage(p.host, drawElement(p.random, proposals...), peer)
	}
}

func (p *process) sendBadShards(header simplex.Header, payload []byte) {
	_, shards := p.codec.EncodePayload(payload)
	var contents [][]byte
	for _, shard := range shards {
		contents = append(contents, shard.Data)
	}
	drawElement(p.random, contents...)[0]++
	header.Payload, shards = dispersal.CommitShards(uint32(len(payload)), contents)
	signed := p.signHeader(header)
	for peer := range quorum.ValidatorIndex(len(p.signers)) {
		p.sendMessage(p.host, &simplex.ProposalShard{SignedHeader: signed, Shard: shards[int(peer)%len(shards)]}, peer)
	}
}

// sendLateHeader sends every peer the same shard, from which none can decode payload.
func (p *process) sendLateHeader(header simplex.Header, payload []byte) {
	var shards []dispersal.Shard
	header.Payload, shards = p.codec.EncodePayload(payload)
	message := &simplex.ProposalShard{SignedHeader: p.signHeader(header), Shard: shards[0]}
	p.runAfter(lateHeaderDelay, func(p *process) { p.sendMessage(p.host, message, allPeers) })
}

func (p *process) signHeader(header simplex.Header) simplex.SignedHeader {
	p.checker.headers[header.ComputeRef()] = header
	vote := p.signBallot(simplex.Ballot{Kind: simplex.Notarize, BlockRef: header.ComputeRef()})
	return simplex.SignedHeader{Header: header, Signature: vote.Signature}
}

func (p *process) signBallot(ballot simplex.Ballot) *simplex.Vote {
	p.recordViolation(p.host, p.checker.checkVote(p.host, ballot))
	return &simplex.Vote{Ballot: ballot, Signature: p.signers[p.self].Sign(ballot.Statement())}
}

// falsifyMessage returns message, or a modified copy.
func (p *process) falsifyMessage(message simplex.Message) simplex.Message {
	lie := p.host.lie
	switch message := message.(type) {
	case *simplex.Update:
		if lie == SilentCollector {
			return &simplex.Update{Votes: message.Votes}
		}
		if lie == ComplainFalsely {
			return &simplex.Update{}
		}
	case *simplex.Block:
		if lie == HideBlock {
			return &simplex.Update{}
		}
	}
	if lie != Equivocate && lie != ForgeSignatures && lie != MisleadFetches {
		return message
	}
	falsified, err := p.decoder.DecodeMessage(simplex.EncodeMessage(message))
	p.recordViolation(p.host, err)
	if lie == MisleadFetches {
		falsifyFetchData(falsified)
	} else if update, isUpdate := falsified.(*simplex.Update); isUpdate {
		p.falsifyUpdate(update)
	}
	return falsified
}

func (p *process) falsifyUpdate(update *simplex.Update) {
	switch {
	case p.host.lie == Equivocate:
		for _, vote := range slices.Clone(update.Votes) {
			if vote.Kind == simplex.Notarize {
				update.Votes = append(update.Votes,
					p.signBallot(simplex.NewNullifyBallot(vote.View, vote.View.Term()+1)), p.signBallot(simplex.Ballot{Kind: simplex.Finalize, BlockRef: vote.BlockRef}))
			}
		}
	case p.self%2 == 0:
		for _, vote := range update.Votes {
			binary.BigEndian.PutUint64(vote.Signature[:], p.random.Uint64())
		}
	default:
		for _, certificate := range update.Certificates {
			certificate.View += simplex.GetFirstView(1)
		}
	}
}

func falsifyFetchData(message simplex.Message) {
	replaceBlock := func(header *simplex.Header, payload []byte) {
		payload[0]++
		header.Payload = dispersal.CommitDirect(payload)
	}
	switch message := message.(type) {
	case *simplex.Update:
		message.DeliveredHeight, message.Certificates = math.MaxUint64, nil
	case *simplex.RecoveryReply:
		message.Certificates, message.Votes = nil, nil
	case *simplex.Block:
		replaceBlock(&message.Header, message.Payload)
	case *simplex.Segment:
		message.Headers, message.Payloads = message.Headers[:1], message.Payloads[:1]
		replaceBlock(&message.Headers[0], message.Payloads[0])
		message.Finalization.BlockRef = message.Headers[0].ComputeRef()
	}
}
