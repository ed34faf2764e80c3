package quorum

import (
	"maps"
	"slices"
)

const (
	// After its k-th bisection a validator needs probationVotes * 4^(k-1) valid votes in a row, with k up to maxOffenseCount.
	probationVotes  = 8
	maxOffenseCount = 10
)

// suspicion is an Aggregator's record of one validator.
type suspicion struct {
	offenseCount int
	// remainingVotes is how many more votes are verified on arrival.
	remainingVotes int
}

func (s *suspicion) restartProbation() {
	s.remainingVotes = probationVotes << (2 * (s.offenseCount - 1))
}

// Aggregator creates tallies that share a record of which validators have sent a bad signature.
//
// Votes are verified only in aggregate. A failed aggregate is bisected to find the bad signers,
// whose later votes are verified on arrival until a probation ends. So a repaired validator soon
// costs nothing, and the bisections that a liar causes grow with the logarithm of its votes.
// An Aggregator and its tallies are not safe for concurrent use.
type Aggregator struct {
	set        *Set
	suspicions []suspicion
}

// NewAggregator returns an aggregator that suspects no validator.
func NewAggregator(set *Set) *Aggregator {
	return &Aggregator{set: set, suspicions: make([]suspicion, set.Size())}
}

// IsSuspect reports whether the votes of signer are verified on arrival. Even its valid votes then cost a
// pairing check each, so a caller with many tallies ignores them until a certificate is late.
func (a *Aggregator) IsSuspect(signer ValidatorIndex) bool {
	return a.suspicions[signer].remainingVotes > 0
}

// Tally collects the votes for one statement.
type Tally struct {
	aggregator *Aggregator
	message    []byte
	votes      map[ValidatorIndex]*Signature
	// verifiedSigners lists those whose votes were verified on arrival.
	verifiedSigners []ValidatorIndex

	certificate    Certificate
	certifiedCount int
}

// NewTally returns an empty tally for statement.
func (a *Aggregator) NewTally(statement Statement) *Tally {
	return &Tally{aggregator: a, message: a.set.encodeMessage(statement), votes: make(map[ValidatorIndex]*Signature)}
}

// AddVote records the first vote of signer, and reports whether it did. The transport must have
// authenticated signer as the sender, or else a forged vote could displace the real one.
func (t *Tally) AddVote(signer ValidatorIndex, signature Signature) bool {
	set := t.aggregator.set
	if int(signer) >= set.Size() || t.votes[signer] != nil {
		return false
	}
	if !set.scheme.IsWellFormed(&signature) {
		return false
	}
	if s := &t.aggregator.suspicions[signer]; s.remainingVotes > 0 {
		if !set.verifySignature(t.message, signer, &signature) {
			s.restartProbation()
			return false
		}
		s.remainingVotes--
		t.verifiedSigners = append(t.verifiedSigners, signer)
	}
	t.votes[signer] = &signature
	return true
}

// discardSuspectVotes discards the votes that arrived before the current probation of their signers began.
func (t *Tally) discardSuspectVotes() {
	maps.DeleteFunc(t.votes, func(signer ValidatorIndex, _ *Signature) bool {
		return t.aggregator.IsSuspect(signer) && !slices.Contains(t.verifiedSigners, signer)
	})
}

// HasVote reports whether a vote of signer is recorded. It is false again once that vote has proved forged.
func (t *Tally) HasVote(signer ValidatorIndex) bool { return t.votes[signer] != nil }

// VoteCount returns the number of recorded votes, which may include unverified ones.
func (t *Tally) VoteCount() int { return len(t.votes) }

// ListSigners returns the senders of the recorded votes in ascending order.
func (t *Tally) ListSigners() []ValidatorIndex { return slices.Sorted(maps.Keys(t.votes)) }

// Certify returns a verified certificate with at least threshold signers, if the votes make one.
// It discards the unverified votes of suspects, so that one bisection serves all tallies.
func (t *Tally) Certify(threshold int) (Certificate, bool) {
	for t.certifiedCount < threshold {
		if len(t.votes) >= threshold {
			t.discardSuspectVotes()
		}
		if len(t.votes) < threshold {
			return Certificate{}, false
		}
		signers := t.ListSigners()
		aggregate := t.aggregateOrEvict(signers)
		if aggregate == nil {
			continue
		}
		bitmap := make([]byte, t.aggregator.set.BitmapBytes())
		for _, signer := range signers {
			bitmap[signer/8] |= 1 << (signer % 8)
		}
		t.certificate = Certificate{Signers: bitmap, Signature: *aggregate}
		t.certifiedCount = len(signers)
	}
	return t.certificate, true
}

// aggregateOrEvict returns the verified aggregate of the votes of signers. If the aggregate is
// invalid it evicts at least one bad vote and returns nil.
func (t *Tally) aggregateOrEvict(signers []ValidatorIndex) *CompressedSignature {
	signatures := make([]*Signature, len(signers))
	for position, signer := range signers {
		signatures[position] = t.votes[signer]
	}
	scheme := t.aggregator.set.scheme
	if aggregate := scheme.Aggregate(signatures); scheme.Verify(t.message, aggregate, signers) {
		return &aggregate
	}
	if len(signers) == 1 {
		delete(t.votes, signers[0])
		s := &t.aggregator.suspicions[signers[0]]
		s.offenseCount = min(s.offenseCount+1, maxOffenseCount)
		s.restartProbation()
		return nil
	}
	t.aggregateOrEvict(signers[:len(signers)/2])
	t.aggregateOrEvict(signers[len(signers)/2:])
	return nil
}
