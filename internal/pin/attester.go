package pin

import (
	"slices"
	"sort"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// maxAttestedHeaders bounds the successors that a validator attests at once, so that a long
	// stall clears in bounded steps.
	maxAttestedHeaders = 32
	// votesPerValidator holds an honest validator's attestations for both live slots, on several branches.
	votesPerValidator = 8 * maxAttestedHeaders
)

// Vote is a signed attestation. A message on p2p.ChannelPinAttestation is an RLP list of votes,
// and the link identifies the signer.
type Vote struct {
	Attestation protocol.PinAttestation
	Signature   quorum.Signature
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
}

// NewAttester returns an attester that holds no votes.
func NewAttester(network *protocol.Network, signer *quorum.Signer, tree *headertree.Tree) *Attester {
	votes := quorum.NewPool[protocol.PinAttestation](network.ValidatorSet, votesPerValidator)
	return &Attester{network: network, signer: signer, tree: tree, votes: votes}
}

// Attest signs the successors of the finalized pin on the chain of tip, and returns the votes
// that are new. Every body up to tip must be validated, indexed and durable.
func (a *Attester) Attest(finalized protocol.PayloadHeader, tip *headertree.Node) []Vote {
	var ownVotes, newVotes []Vote
	for _, successor := range a.listSuccessors(finalized.Pin, tip) {
		attestation := protocol.PinAttestation{
			HeaderHash: successor.Hash(), ReorgCount: finalized.Pin.ReorgCount, Slot: finalized.Timestamp.Slot(),
		}
		if index := slices.IndexFunc(a.ownVotes, func(vote Vote) bool { return vote.Attestation == attestation }); index >= 0 {
			ownVotes = append(ownVotes, a.ownVotes[index])
			continue
		}
		vote := Vote{Attestation: attestation, Signature: a.signer.Sign(attestation.Statement())}
		a.AddVote(a.signer.Index(), vote)
		ownVotes, newVotes = append(ownVotes, vote), append(newVotes, vote)
	}
	a.ownVotes = ownVotes
	return newVotes
}

// OwnVotes returns the votes to resend to a peer that reconnects.
func (a *Attester) OwnVotes() []Vote { return a.ownVotes }

// AddVote records a vote. It reports whether this vote is the header's (f+1)-th, which shows that
// an honest validator holds the branch and that it is worth fetching.
func (a *Attester) AddVote(signer quorum.ValidatorIndex, vote Vote) bool {
	return a.votes.AddVote(vote.Attestation, signer, vote.Signature) &&
		a.votes.VoteCount(vote.Attestation) == a.network.ValidatorSet.WeakQuorum()
}

// SelectPin returns the certified successor of the parent's pin with the most work on the chain of
// tip, with its proof. If there is none, it returns the parent's pin and no proof.
func (a *Attester) SelectPin(parent protocol.PayloadHeader, tip *headertree.Node) (protocol.Pin, *protocol.PinProof) {
	parentPin := a.tree.Get(parent.Pin.Hash)
	if parentPin == nil {
		return parent.Pin, nil
	}
	fork := headertree.FindFork(parentPin, tip)
	for _, successor := range slices.Backward(a.listSuccessors(parent.Pin, tip)) {
		lastHeight := successor.Height() + external.Height(a.network.External.PinLag)
		if lastHeight-fork.Height() > protocol.MaxProofHeaders {
			continue
		}
		if proof := a.certifySuccessor(parent, successor); proof != nil {
			for _, node := range headertree.ListPath(fork, tip.Ancestor(lastHeight)) {
				proof.AppendHeader(node.Header())
			}
			return MovePin(parent.Pin, fork, successor), proof
		}
	}
	return parent.Pin, nil
}

// certifySuccessor returns a proof without headers if q validators attested successor in a live slot.
func (a *Attester) certifySuccessor(parent protocol.PayloadHeader, successor *headertree.Node) *protocol.PinProof {
	parentSlot := parent.Timestamp.Slot()
	for _, slot := range []protocol.Slot{parentSlot, max(parentSlot, 1) - 1} {
		attestation := protocol.PinAttestation{HeaderHash: successor.Hash(), ReorgCount: parent.Pin.ReorgCount, Slot: slot}
		if certificate, isCertified := a.votes.Certify(attestation, a.network.ValidatorSet.Quorum()); isCertified {
			return &protocol.PinProof{Slot: slot, Certificate: certificate}
		}
	}
	return nil
}

// listSuccessors returns, in ascending order, the lowest successors of pin that are at least
// pin_lag below tip.
func (a *Attester) listSuccessors(pin protocol.Pin, tip *headertree.Node) []*headertree.Node {
	candidateCount := int(tip.Height()) - int(a.network.External.PinLag) - int(pin.Height)
	getCandidate := func(index int) *headertree.Node { return tip.Ancestor(pin.Height + 1 + external.Height(index)) }
	first := sort.Search(candidateCount, func(index int) bool { return getCandidate(index).Ref().IsSuccessorOf(pin.BlockRef) })
	var successors []*headertree.Node
	for index := first; index < min(candidateCount, first+maxAttestedHeaders); index++ {
		successors = append(successors, getCandidate(index))
	}
	return successors
}
