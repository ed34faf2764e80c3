package pin

import (
	"slices"
	"sort"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxAttestedHeaders bounds the consecutive successors that a validator attests at once, and the votes of one message.
	maxAttestedHeaders = 32
	// maxAttestedSpan is the number of lowest successors of which a validator attests every maxAttestedHeaders-th, so that
	// a long stall clears in few moves. A smaller spent window lowers it, so that every anchor can still be claimed at one of those pins.
	maxAttestedSpan = 31 * maxAttestedHeaders
	// votesPerValidator holds an honest validator's attestations for both live slots, on several branches.
	votesPerValidator = 16 * maxAttestedHeaders
)

// Vote is a signed attestation. A message on p2p.ChannelPinAttestation is an RLP list of votes,
// and the link identifies the signer.
type Vote struct {
	Attestation protocol.PinAttestation
	Signature   quorum.Signature
	// Headers is set in the last vote of a batch, and is not signed. It runs from the lowest header that the signer attests
	// to the pin_lag-th descendant of the last consecutive one, so that a validator on another branch can build the proof.
	Headers []protocol.RawHeader `rlp:"optional"`
}

// Attester is the deterministic state machine that signs and counts attestations and selects a
// leader's pin. It is not safe for concurrent use.
type Attester struct {
	network *protocol.Network
	signer  *quorum.Signer
	tree    *headertree.Tree
	votes   *quorum.Pool[protocol.PinAttestation]
	// ownVotes covers the successors that the last call of Attest found.
	ownVotes []Vote
	// candidates holds those that have not expired, in order of arrival.
	candidates []*Candidate
	// branches is indexed by validator.
	branches []branch
}

// NewAttester returns an attester that holds no votes.
func NewAttester(network *protocol.Network, signer *quorum.Signer, tree *headertree.Tree) *Attester {
	votes := quorum.NewPool[protocol.PinAttestation](network.ValidatorSet, votesPerValidator)
	return &Attester{network: network, signer: signer, tree: tree, votes: votes, branches: make([]branch, network.ValidatorSet.Size())}
}

// Attest signs the successors of the finalized pin on the chain of tip, and returns the votes
// that are new. Every body up to tip must be validated, indexed and durable.
func (a *Attester) Attest(finalized protocol.PayloadHeader, tip *headertree.Node) []Vote {
	var ownVotes, newVotes []Vote
	a.candidates = slices.DeleteFunc(a.candidates, func(c *Candidate) bool { return isExpired(c.attestation, finalized) })
	successors := a.listSuccessors(finalized.Pin, tip)
	for _, successor := range successors {
		attestation := protocol.PinAttestation{
			HeaderHash: successor.Hash(), ReorgCount: finalized.Pin.ReorgCount, Slot: finalized.Timestamp.Slot(),
		}
		if index := slices.IndexFunc(a.ownVotes, func(vote Vote) bool { return vote.Attestation == attestation }); index >= 0 {
			ownVotes = append(ownVotes, Vote{Attestation: attestation, Signature: a.ownVotes[index].Signature})
			continue
		}
		vote := Vote{Attestation: attestation, Signature: a.signer.Sign(attestation.Statement())}
		a.AddVote(a.signer.Index(), vote)
		ownVotes, newVotes = append(ownVotes, vote), append(newVotes, vote)
	}
	if count := len(successors); count > 0 {
		last := tip.Ancestor(successors[min(count, maxAttestedHeaders)-1].Height() + bitcoin.Height(a.network.External.PinLag))
		ownVotes[count-1].Headers = encodePath(successors[0].Parent(), last)
		if len(newVotes) > 0 {
			newVotes[len(newVotes)-1].Headers = ownVotes[count-1].Headers
		}
	}
	a.ownVotes = ownVotes
	return newVotes
}

// OwnVotes returns the votes to resend to a peer that reconnects.
func (a *Attester) OwnVotes() []Vote { return a.ownVotes }

// AddVote records a vote. It reports whether this vote is the header's (f+1)-th, which shows that
// an honest validator holds the branch and that it is worth fetching.
func (a *Attester) AddVote(signer quorum.ValidatorIndex, vote Vote) bool {
	if !a.votes.AddVote(vote.Attestation, signer, vote.Signature) {
		return false
	}
	if len(vote.Headers) > 0 {
		a.branches[signer] = branch{headers: vote.Headers}
	}
	voteCount := a.votes.VoteCount(vote.Attestation)
	if voteCount == a.network.ValidatorSet.Quorum() && a.findCandidate(vote.Attestation) == nil {
		a.candidates = append(a.candidates, &Candidate{attestation: vote.Attestation})
	}
	return voteCount == a.network.ValidatorSet.WeakQuorum()
}

// listSuccessors returns, in ascending order, the successors of pin to attest. They are at least
// pin_lag below tip, and validators with different tips on one chain select the same ones.
func (a *Attester) listSuccessors(pin protocol.Pin, tip *headertree.Node) []*headertree.Node {
	candidateCount := int(tip.Height()) - int(a.network.External.PinLag) - int(pin.Height)
	getCandidate := func(index int) *headertree.Node { return tip.Ancestor(pin.Height + 1 + bitcoin.Height(index)) }
	first := sort.Search(candidateCount, func(index int) bool { return getCandidate(index).Ref().IsSuccessorOf(pin.BlockRef) })
	span := max(maxAttestedHeaders, min(maxAttestedSpan, int(a.network.External.SpentWindow-a.network.External.ConfirmationDepth)))
	var successors []*headertree.Node
	for index := first; index < min(candidateCount, first+span); index++ {
		if distance := index - first + 1; distance <= maxAttestedHeaders || distance%maxAttestedHeaders == 0 {
			successors = append(successors, getCandidate(index))
		}
	}
	return successors
}
