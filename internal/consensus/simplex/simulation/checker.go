package simulation

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

type signerView struct {
	signer quorum.ValidatorIndex
	view   simplex.View
}

type finalizedPayload struct {
	*protocol.SealedPayload
	// deliveredAt is the time of the first delivery on any validator.
	deliveredAt time.Duration
}

// checker holds the global history against which each effect is checked.
type checker struct {
	quorumSize int
	// ballots and voteCounts cover every vote that was durable or sent.
	ballots    map[signerView][]simplex.Ballot
	voteCounts map[simplex.Ballot]int
	// certified holds the ballots with quorumSize votes.
	certified map[simplex.View][]simplex.Ballot
	headers   map[simplex.BlockRef]simplex.Header
	// chain holds the delivered payloads from height 1 on.
	chain []finalizedPayload
	// hasEvidence holds the validators against which evidence was reported.
	hasEvidence map[quorum.ValidatorIndex]bool
}

func newChecker(validatorCount int) *checker {
	c := &checker{
		ballots: make(map[signerView][]simplex.Ballot), voteCounts: make(map[simplex.Ballot]int),
		certified: make(map[simplex.View][]simplex.Ballot), headers: make(map[simplex.BlockRef]simplex.Header),
		hasEvidence: make(map[quorum.ValidatorIndex]bool),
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
	case simplex.Broadcast:
		if _, isRelayed := effect.Message.(*simplex.ProposalShard); !isRelayed {
			return c.checkMessage(h, effect.Message)
		}
	case simplex.Deliver:
		return c.checkCertificate(effect.Segment.Finalization)
	case simplex.ReportEvidence:
		return c.checkEvidence(effect.Evidence)
	}
	return nil
}

func (c *checker) checkMessage(h *host, message simplex.Message) error {
	certificates, ballots := listSignedContent(message)
	for _, ballot := range ballots {
		// An adopted vote was public before, and its block was on the lost disk.
		needsBlock := ballot.Kind != simplex.Nullify && !h.hasLostDisk && h.lie == NoLie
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
	return nil
}

func (c *checker) checkEvidence(evidence simplex.Evidence) error {
	signed := c.ballots[signerView{evidence.Signer, evidence.First.View}]
	if !slices.Contains(signed, evidence.First.Ballot) || !slices.Contains(signed, evidence.Second.Ballot) ||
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

func areConflicting(a, b simplex.Ballot) bool {
	return (a.Kind == b.Kind && a.Digest != b.Digest) ||
		(a.Kind == simplex.Nullify && b.Kind == simplex.Finalize) || (a.Kind == simplex.Finalize && b.Kind == simplex.Nullify)
}

func findConflict(earlier []simplex.Ballot, ballot simplex.Ballot) error {
	for _, other := range earlier {
		if areConflicting(other, ballot) {
			return fmt.Errorf("(%s) after (%s)", formatBallot(ballot), formatBallot(other))
		}
	}
	return nil
}

// checkVote records that h has signed ballot.
func (c *checker) checkVote(h *host, ballot simplex.Ballot) error {
	key := signerView{h.index, ballot.View}
	if slices.Contains(c.ballots[key], ballot) {
		return nil
	}
	if err := findConflict(c.ballots[key], ballot); err != nil && !h.mayEquivocate() {
		return fmt.Errorf("signed conflicting votes: %w", err)
	}
	c.ballots[key] = append(c.ballots[key], ballot)
	if c.voteCounts[ballot]++; c.voteCounts[ballot] == c.quorumSize {
		if err := findConflict(c.certified[ballot.View], ballot); err != nil {
			return fmt.Errorf("completed conflicting quorums: %w", err)
		}
		c.certified[ballot.View] = append(c.certified[ballot.View], ballot)
	}
	if h.lie != NoLie {
		return nil
	}
	return c.checkJustification(ballot)
}

func (c *checker) checkJustification(ballot simplex.Ballot) error {
	notarized := ballot.BlockRef
	switch ballot.Kind {
	case simplex.Nullify:
		return nil
	case simplex.Notarize:
		notarized = c.headers[ballot.BlockRef].Parent
	}
	if notarized.View > 0 && c.voteCounts[simplex.Ballot{Kind: simplex.Notarize, BlockRef: notarized}] < c.quorumSize {
		return fmt.Errorf("signed (%s) without a notarization of view %d", formatBallot(ballot), notarized.View)
	}
	for view := notarized.View + 1; view < ballot.View; view++ {
		if c.voteCounts[simplex.NewNullifyBallot(view)] < c.quorumSize {
			return fmt.Errorf("signed (%s) without a nullification of view %d", formatBallot(ballot), view)
		}
	}
	return nil
}

// checkDelivery checks that all validators deliver one chain, in which the pin never moves backward.
func (c *checker) checkDelivery(now time.Duration, parent, payload *protocol.SealedPayload) error {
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
	return nil
}
