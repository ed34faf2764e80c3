package quorum

// Subject is a value for which validators vote.
type Subject interface {
	comparable
	Statement() Statement
}

// Pool holds the tallies of recent subjects in bounded memory. A tally lives while it is among
// the latest votes of at least one validator, so no validator can evict another's votes.
// A Pool is not safe for concurrent use.
type Pool[S Subject] struct {
	aggregator        *Aggregator
	votesPerValidator int
	entries           map[S]*poolEntry
	// latestVotes lists each validator's subjects, oldest first.
	latestVotes [][]S
}

type poolEntry struct {
	tally          *Tally
	referenceCount int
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

// AddVote records a vote as Tally.AddVote does, and reports whether it is new.
func (p *Pool[S]) AddVote(subject S, signer ValidatorIndex, signature Signature) bool {
	entry := p.entries[subject]
	if entry == nil {
		entry = &poolEntry{tally: p.aggregator.NewTally(subject.Statement())}
	}
	if !entry.tally.AddVote(signer, signature) {
		return false
	}
	p.entries[subject] = entry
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
		return entry.tally.VoteCount()
	}
	return 0
}

// Certify returns a verified certificate for subject with at least threshold signers, if any.
func (p *Pool[S]) Certify(subject S, threshold int) (Certificate, bool) {
	if entry := p.entries[subject]; entry != nil {
		return entry.tally.Certify(threshold)
	}
	return Certificate{}, false
}
