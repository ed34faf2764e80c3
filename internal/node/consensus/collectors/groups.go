// Package collectors selects the few validators that aggregate each vote, so that votes need not
// travel between all pairs. It groups validators by measured round trips, and takes collectors
// from every group, so that a certificate reaches each validator almost as soon as the votes would.
//
// Validators need not agree on the groups, and faulty ones can distort them. So a user of this
// package sends its vote to everyone if the certificate is late.
package collectors

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// collectorsPerGroup leaves a group without an honest collector in 1 of 27 rounds, if a third of it is faulty.
	collectorsPerGroup = 3
	// collectorCount is fixed, so that faulty validators who split or merge groups change neither the cost nor the redundancy.
	collectorCount = 12
)

// Groups partitions the responsive validators by location. It is immutable.
type Groups [][]quorum.ValidatorIndex

// NewSingletonGroups returns the groups of a validator that has measured nothing.
func NewSingletonGroups(validatorCount int) Groups {
	groups := make(Groups, validatorCount)
	for index := range groups {
		groups[index] = []quorum.ValidatorIndex{quorum.ValidatorIndex(index)}
	}
	return groups
}

// ListCollectors returns the collectors of round, a view or a height. It uses rendezvous hashing,
// so validators that differ on one member of a group still share its other collectors.
func (g Groups) ListCollectors(round uint64) []quorum.ValidatorIndex {
	type candidate struct {
		member quorum.ValidatorIndex
		rank   uint64
	}
	compareRanks := func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) }
	var preferred, others []candidate
	for _, group := range g {
		ranked := make([]candidate, len(group))
		for index, member := range group {
			ranked[index] = candidate{member, rand.NewPCG(uint64(member), round).Uint64()}
		}
		slices.SortFunc(ranked, compareRanks)
		preferredCount := min(len(ranked), collectorsPerGroup)
		preferred, others = append(preferred, ranked[:preferredCount]...), append(others, ranked[preferredCount:min(len(ranked), collectorCount)]...)
	}
	slices.SortFunc(preferred, compareRanks)
	slices.SortFunc(others, compareRanks)
	var collectors []quorum.ValidatorIndex
	for _, selected := range append(preferred, others...)[:min(len(preferred)+len(others), collectorCount)] {
		collectors = append(collectors, selected.member)
	}
	return collectors
}
