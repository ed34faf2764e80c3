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

	"github.com/pinchain/pinchain/internal/quorum"
)

// collectorsPerGroup leaves a group without an honest collector in 1 of 27 rounds, if a third of it is faulty.
const collectorsPerGroup = 3

// Groups partitions the responsive validators by location. It is immutable.
type Groups [][]quorum.ValidatorIndex

// NewSingletonGroups returns the groups in which every validator collects every vote.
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
	computeRank := func(member quorum.ValidatorIndex) uint64 { return rand.NewPCG(uint64(member), round).Uint64() }
	var collectors []quorum.ValidatorIndex
	for _, group := range g {
		ranked := slices.SortedFunc(slices.Values(group), func(a, b quorum.ValidatorIndex) int {
			return cmp.Compare(computeRank(a), computeRank(b))
		})
		collectors = append(collectors, ranked[:min(len(ranked), collectorsPerGroup)]...)
	}
	return collectors
}
