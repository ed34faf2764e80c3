package quorum

// Subject is a value for which validators vote.
type Subject interface {
	comparable
	Statement() Statement
}

// Pool holds the tallies of recent subjects in bounded memory. A tally lives while it is among
// the latest votes of at least one validator, so no validator can evict another's votes.
//
// No signature is verified before f+1 validators have voted for its subject, and each validator has
// one vote for a subject. So a flood of votes costs no more pairings than honest traffic does.
// A Pool is not safe for concurrent use.
type Pool[S Subject] struct {
	aggregator        *Aggregator
	votesPerValidator int
	entries           map[S]*poolEntry
	// latestVotes lists each validator's subjects, oldest first.
	latestVotes [][]S
}

type poolEntry struct {
	hasVoted map[ValidatorIndex]bool
	// deferred holds the votes until the (f+1)-th creates tally.
	deferred       []deferredVote
	tally          *Tally
	referenceCount int
}

type deferredVote struct {
	signer    ValidatorIndex
	signature Signature
}

// NewPool returns a pool that keeps the latest votesPerValidator votes of each validator.
func NewPool[S Subject](set *Set, votesPerValidator int) *Pool[S] {
	return &Pool[S]{
		aggregator:        NewAggregator(set),
		votesPerValidator: votesPerValidator,
		entries:           make(map[S]*poolEntry),
		latestVotes:       make([][]S, set.Size()),
	}
}

// IsSuspect is Aggregator.IsSuspect.
func (p *Pool[S]) IsSuspect(signer ValidatorIndex) bool { return p.aggregator.IsSuspect(signer) }

// AddVote records the first vote of signer for subject, and reports whether it did. The transport
// must have authenticated signer.
func (p *Pool[S]) AddVote(subject S, signer ValidatorIndex, signature Signature) bool {
	if int(signer) >= len(p.latestVotes) {
		return false
	}
	entry := p.entries[subject]
	if entry == nil {
		entry = &poolEntry{hasVoted: make(map[ValidatorIndex]bool)}
		p.entries[subject] = entry
	}
	if entry.hasVoted[signer] {
		return false
	}
	entry.hasVoted[signer] = true
	entry.deferred = append(entry.deferred, deferredVote{signer, signature})
	if len(entry.hasVoted) == p.aggregator.set.WeakQuorum() {
		entry.tally = p.aggregator.NewTally(subject.Statement())
	}
	if entry.tally != nil {
		for _, vote := range entry.deferred {
			entry.tally.AddVote(vote.signer, vote.signature)
		}
		entry.deferred = nil
	}
	entry.referenceCount++
	p.latestVotes[signer] = append(p.latestVotes[signer], subject)
	if votes := p.latestVotes[signer]; len(votes) > p.votesPerValidator {
		p.releaseEntry(votes[0])
		p.latestVotes[signer] = votes[1:]
	}
	return true
}

func (p *Pool[S]) releaseEntry(subject S) {
	entry := p.entries[subject]
	entry.referenceCount--
	if entry.referenceCount == 0 {
		delete(p.entries, subject)
	}
}

// VoteCount returns the number of validators that sent a vote for subject, verified or not.
func (p *Pool[S]) VoteCount(subject S) int {
	if entry := p.entries[subject]; entry != nil {
		return len(entry.hasVoted)
	}
	return 0
}

// Certify returns a verified certificate for subject with at least threshold signers, if any.
func (p *Pool[S]) Certify(subject S, threshold int) (Certificate, bool) {
	if entry := p.entries[subject]; entry != nil && entry.tally != nil {
		return entry.tally.Certify(threshold)
	}
	return Certificate{}, false
}
