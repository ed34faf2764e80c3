package simulation

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ballotSet finds the conflicts among the ballots of one signer, or among the certified ones.
type ballotSet struct {
	byView map[simplex.View][]simplex.Ballot
	byKind map[simplex.VoteKind][]simplex.Ballot
}

func newBallotSet() *ballotSet {
	return &ballotSet{make(map[simplex.View][]simplex.Ballot), make(map[simplex.VoteKind][]simplex.Ballot)}
}

func (s *ballotSet) containsBallot(ballot simplex.Ballot) bool {
	return slices.Contains(s.byView[ballot.View], ballot)
}

// addBallot returns the earlier ballots that conflict with ballot.
func (s *ballotSet) addBallot(ballot simplex.Ballot) (conflicting []simplex.Ballot) {
	groups := [][]simplex.Ballot{s.byView[ballot.View]}
	switch ballot.Kind {
	case simplex.Nullify:
		groups = append(groups, s.byKind[simplex.Finalize])
	case simplex.Finalize:
		groups = append(groups, s.byKind[simplex.Nullify])
	}
	for _, group := range groups {
		for _, other := range group {
			if areConflicting(other, ballot) {
				conflicting = append(conflicting, other)
			}
		}
	}
	s.byView[ballot.View], s.byKind[ballot.Kind] = append(s.byView[ballot.View], ballot), append(s.byKind[ballot.Kind], ballot)
	return conflicting
}

type finalizedPayload struct {
	*protocol.SealedPayload
	// deliveredAt is the time of the first delivery on any validator.
	deliveredAt time.Duration
}

// history is what the checkers of all epochs share.
type history struct {
	// chain holds the delivered payloads from height 1 on.
	chain []finalizedPayload
}

// checker holds the global record of one epoch, against which each effect is checked.
type checker struct {
	*history
	set        *quorum.Set
	quorumSize int
	// ballots and voteCounts cover every vote that was durable or sent.
	ballots    []*ballotSet
	voteCounts map[simplex.Ballot]int
	// certified holds the ballots with quorumSize votes.
	certified       *ballotSet
	headers         map[simplex.BlockRef]simplex.Header
	lastCertificate *simplex.Certificate
	attesters       map[protocol.PinAttestation]map[quorum.ValidatorIndex]bool
	// isApproved is keyed by the hashes of the changes that a quorum of operators signed.
	isApproved map[common.Hash]bool
	// hasEvidence holds the validators against which evidence was reported.
	hasEvidence map[quorum.ValidatorIndex]bool
}

func newChecker(set *quorum.Set, shared *history) *checker {
	validatorCount := set.Size()
	c := &checker{
		history: shared, attesters: make(map[protocol.PinAttestation]map[quorum.ValidatorIndex]bool), isApproved: make(map[common.Hash]bool),
		set: set, voteCounts: make(map[simplex.Ballot]int),
		certified: newBallotSet(), headers: make(map[simplex.BlockRef]simplex.Header),
		hasEvidence: make(map[quorum.ValidatorIndex]bool),
	}
	for range validatorCount {
		c.ballots = append(c.ballots, newBallotSet())
	}
	// The least size at which two groups overlap in at least a third of the validators.
	for 3*(2*c.quorumSize-validatorCount) < validatorCount {
		c.quorumSize++
	}
	return c
}

// listSignedContent returns the certificates in message, and the ballots that its sender signed.
// A shard counts only on its first hop, which the caller tells by the effect.
func listSignedContent(message simplex.Message) (certificates []*simplex.Certificate, ballots []simplex.Ballot) {
	switch message := message.(type) {
	case *simplex.Update:
		for _, vote := range message.Votes {
			ballots = append(ballots, vote.Ballot)
		}
		return message.Certificates, ballots
	case *simplex.RecoveryReply:
		return message.Certificates, nil
	case *simplex.Proposal:
		return nil, []simplex.Ballot{{Kind: simplex.Notarize, BlockRef: message.Header.ComputeRef()}}
	case *simplex.ProposalShard:
		return nil, []simplex.Ballot{{Kind: simplex.Notarize, BlockRef: message.Header.ComputeRef()}}
	}
	return nil, nil
}

// checkEffect sees the output of every machine, before a liar falsifies it.
func (c *checker) checkEffect(h *host, effect simplex.Effect) error {
	switch effect := effect.(type) {
	case simplex.Send:
		return c.checkMessage(h, effect.Message)
	case simplex.Multicast:
		return c.checkUnlessRelayed(h, effect.Message)
	case simplex.Broadcast:
		return c.checkUnlessRelayed(h, effect.Message)
	case simplex.Deliver:
		return c.checkCertificate(effect.Segment.Finalization)
	case simplex.ReportEvidence:
		return c.checkEvidence(effect.Evidence)
	}
	return nil
}

// checkUnlessRelayed takes a message to several peers. A leader sends each of its own shards to one.
func (c *checker) checkUnlessRelayed(h *host, message simplex.Message) error {
	if _, isRelayed := message.(*simplex.ProposalShard); isRelayed {
		return nil
	}
	return c.checkMessage(h, message)
}

func (c *checker) checkMessage(h *host, message simplex.Message) error {
	certificates, ballots := listSignedContent(message)
	for _, ballot := range ballots {
		// An adopted vote was public before, and its block was on the lost disk.
		needsBlock := isForBlock(ballot) && !h.hasLostDisk && h.lie == NoLie
		isDurable := h.disk.hasVote(ballot) && (!needsBlock || h.disk.hasBlock(ballot.BlockRef))
		if !isDurable && !h.disk.hasFinalizationAbove(ballot.View) {
			return fmt.Errorf("sent vote (%s) before the fsync of the vote and its block", formatBallot(ballot))
		}
	}
	for _, certificate := range certificates {
		if err := c.checkCertificate(certificate); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkCertificate(certificate *simplex.Certificate) error {
	signerCount := 0
	for _, bitmapByte := range certificate.Votes.Signers {
		signerCount += bits.OnesCount8(bitmapByte)
	}
	if count := min(signerCount, c.voteCounts[certificate.Ballot]); count < c.quorumSize {
		return fmt.Errorf("accepted certificate (%s) with %d votes, expected at least %d", formatBallot(certificate.Ballot), count, c.quorumSize)
	}
	c.lastCertificate = certificate
	return nil
}

func (c *checker) checkEvidence(evidence simplex.Evidence) error {
	signed := c.ballots[evidence.Signer]
	if !signed.containsBallot(evidence.First.Ballot) || !signed.containsBallot(evidence.Second.Ballot) ||
		!areConflicting(evidence.First.Ballot, evidence.Second.Ballot) {
		return fmt.Errorf("reported false evidence against validator %d", evidence.Signer)
	}
	c.hasEvidence[evidence.Signer] = true
	return nil
}

func (c *checker) checkDurableRecords(h *host, records []simplex.Record) (err error) {
	for _, record := range records {
		if record.Block != nil {
			c.headers[record.Block.Header.ComputeRef()] = record.Block.Header
		}
	}
	for _, record := range records {
		if record.Vote != nil {
			err = errors.Join(err, c.checkVote(h, record.Vote.Ballot))
		}
	}
	return err
}

func isForBlock(ballot simplex.Ballot) bool {
	return ballot.Kind == simplex.Notarize || ballot.Kind == simplex.Finalize
}

func nullifiesView(ballot simplex.Ballot, view simplex.View) bool {
	return ballot.Kind == simplex.Nullify && ballot.FirstNullifiedView() <= view && view < ballot.View
}

func areConflicting(a, b simplex.Ballot) bool {
	return (a.Kind == b.Kind && a.View == b.View && a.Digest != b.Digest) ||
		(a.Kind == simplex.Finalize && nullifiesView(b, a.View)) || (b.Kind == simplex.Finalize && nullifiesView(a, b.View))
}

// isVoid reports whether ballot nullifies a finalized view, so that it can never be certified.
func (c *checker) isVoid(ballot simplex.Ballot) bool {
	return slices.ContainsFunc(c.certified.byKind[simplex.Finalize], func(finalized simplex.Ballot) bool { return nullifiesView(ballot, finalized.View) })
}

// checkVote records that h has signed ballot.
func (c *checker) checkVote(h *host, ballot simplex.Ballot) error {
	if c.ballots[h.index].containsBallot(ballot) {
		return nil
	}
	if conflicting := slices.DeleteFunc(c.ballots[h.index].addBallot(ballot), func(earlier simplex.Ballot) bool {
		return h.mayEquivocate() || (h.hasLostDisk && c.isVoid(earlier))
	}); len(conflicting) > 0 {
		return fmt.Errorf("signed conflicting votes: (%s) after (%s)", formatBallot(ballot), formatBallot(conflicting[0]))
	}
	if c.voteCounts[ballot]++; c.voteCounts[ballot] == c.quorumSize {
		if conflicting := c.certified.addBallot(ballot); len(conflicting) > 0 {
			return fmt.Errorf("completed conflicting quorums: (%s) after (%s)", formatBallot(ballot), formatBallot(conflicting[0]))
		}
	}
	if h.lie != NoLie {
		return nil
	}
	if missing := c.findMissingJustification(h, ballot); missing != "" {
		return fmt.Errorf("signed (%s) without %s", formatBallot(ballot), missing)
	}
	return nil
}

func (c *checker) isNotarized(ref simplex.BlockRef) bool {
	return ref.View == 0 || c.certified.containsBallot(simplex.Ballot{Kind: simplex.Notarize, BlockRef: ref})
}

func (c *checker) findMissingJustification(h *host, ballot simplex.Ballot) string {
	switch term := ballot.View.Term(); {
	case ballot.Kind == simplex.Notarize:
		return c.findMissingAncestry(h, c.headers[ballot.BlockRef])
	case ballot.Kind == simplex.Finalize && !c.isNotarized(ballot.BlockRef):
		return "a notarization"
	case ballot.Kind == simplex.Nullify && term > 1 && !c.certified.containsBallot(simplex.NewComplainBallot(term)):
		return "a complaint certificate"
	}
	return ""
}

func (c *checker) findMissingAncestry(h *host, header simplex.Header) string {
	const pipelineDepth = 5
	parent, firstView := header.Parent, simplex.GetFirstView(header.View.Term())
	coversSkippedViews := func(ballot simplex.Ballot) bool {
		return nullifiesView(ballot, parent.View+1) && ballot.View >= header.View
	}
	isWithinDepth := header.View < firstView+pipelineDepth
	for view := header.View - pipelineDepth; view <= header.View; view++ {
		isWithinDepth = isWithinDepth || slices.ContainsFunc(c.certified.byView[view], isForBlock)
	}
	switch {
	case header.View > parent.View+1 && !slices.ContainsFunc(c.certified.byKind[simplex.Nullify], coversSkippedViews):
		return "a nullification of the skipped views"
	case !c.isNotarized(parent) && (header.View == firstView || !c.ballots[h.index].containsBallot(simplex.Ballot{Kind: simplex.Notarize, BlockRef: parent})):
		return "a notarization of the parent or a vote for it"
	case !isWithinDepth:
		return "a notarization within the pipeline depth"
	case header.Seed != c.headers[parent].Seed && !header.Seed.Verify(c.set):
		return "a valid seed"
	}
	return ""
}

// checkDelivery checks that all validators deliver one chain, in which the pin never moves backward.
func (c *checker) checkDelivery(now time.Duration, parent, payload *protocol.SealedPayload) error {
	if c.isLastPayload(parent) {
		return checkDescendant(parent, payload)
	}
	if payload == nil || payload.ParentHash != parent.Hash {
		return fmt.Errorf("delivered a payload that is not a child of payload %d", parent.Height)
	}
	if !payload.Pin.Equal(parent.Pin) && (payload.Pin.Height <= parent.Pin.Height || payload.Pin.Work.Cmp(parent.Pin.Work) <= 0) {
		return fmt.Errorf("delivered pin %s after pin %s", payload.Pin, parent.Pin)
	}
	if int(payload.Height) > len(c.chain) {
		c.chain = append(c.chain, finalizedPayload{payload, now})
	}
	if expected := c.chain[payload.Height-1].Hash; payload.Hash != expected {
		return fmt.Errorf("delivered payload %s at height %d, expected %s", payload.Hash, payload.Height, expected)
	}
	return c.checkAuthorization(parent, payload)
}
