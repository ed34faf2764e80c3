// Package collectors selects the few validators that aggregate each vote and relay each payload, so that
// neither needs a message between every pair. It groups validators by measured round trips, and takes
// collectors from every large group, so that a certificate arrives almost as soon as the votes would.
//
// Validators need not agree on the groups, and faulty ones can distort them. So a user of this
// package sends its vote to everyone if the certificate is late.
package collectors

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// collectorCount leaves about 1 of 6,500 rounds without an honest collector, if a third of the validators is faulty.
const collectorCount = 8

// Groups partitions the responsive validators by location.
type Groups [][]quorum.ValidatorIndex

// Topology is what one validator has measured of the network. It is immutable.
type Topology struct {
	Groups Groups
	// NearPeers have a short round trip to this validator. Unlike with Groups, no Byzantine peer can remove an honest one.
	NearPeers []quorum.ValidatorIndex
	// OuterPeers are much farther from this validator than its nearest quorum.
	OuterPeers []quorum.ValidatorIndex
	// QuorumRoundTrip is the time in which this validator can hear back from a quorum, or 0 if it is unknown.
	QuorumRoundTrip time.Duration
	// IsRemote is set if a quorum of validators would each finalize blocks much sooner as the leader.
	IsRemote bool
}

// NewTopology returns the topology of a validator that has measured nothing.
func NewTopology(validatorCount int) Topology {
	groups := make(Groups, validatorCount)
	for index := range groups {
		groups[index] = []quorum.ValidatorIndex{quorum.ValidatorIndex(index)}
	}
	return Topology{Groups: groups}
}

// ListCollectors returns the collectors of round, a view or a height. It samples each group in proportion
// to its size, so faulty validators gain nothing by splitting or merging groups. It uses rendezvous
// hashing, so validators that differ on one member of a group still share the other collectors.
func (t Topology) ListCollectors(round uint64) []quorum.ValidatorIndex {
	type candidate struct {
		member quorum.ValidatorIndex
		rank   uint64
	}
	compareRanks := func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) }
	var candidates []candidate
	for _, group := range t.Groups {
		ranked := make([]candidate, len(group))
		for index, member := range group {
			ranked[index] = candidate{member, rand.NewPCG(uint64(member), round).Uint64()}
		}
		slices.SortFunc(ranked, compareRanks)
		// The members are spaced evenly over 32 bits, from a random offset.
		offset := uint64(uint32(ranked[0].rank))
		for index, next := range ranked[:min(len(ranked), collectorCount)] {
			candidates = append(candidates, candidate{next.member, (uint64(index)<<32 + offset) / uint64(len(group))})
		}
	}
	slices.SortFunc(candidates, compareRanks)
	var collectors []quorum.ValidatorIndex
	for _, selected := range candidates[:min(len(candidates), collectorCount)] {
		collectors = append(collectors, selected.member)
	}
	return collectors
}

// SelectRelays returns up to relayCount peers of leader at random, unresponsive ones last. The first
// nearCount are NearPeers if possible, because a shard that passes through them makes no detour.
// With a nearCount of 0, all responsive peers are equally likely.
func (t Topology) SelectRelays(random *rand.Rand, validatorCount int, leader quorum.ValidatorIndex, nearCount, relayCount int) []quorum.ValidatorIndex {
	const unresponsive, far, near = 0, 1, 2
	classes := make([]int, validatorCount)
	for _, group := range t.Groups {
		for _, member := range group {
			classes[member] = far
		}
	}
	for _, peer := range t.NearPeers {
		if nearCount > 0 {
			classes[peer] = near
		}
	}
	var peers [near + 1][]quorum.ValidatorIndex
	for _, index := range random.Perm(validatorCount) {
		if peer := quorum.ValidatorIndex(index); peer != leader {
			peers[classes[peer]] = append(peers[classes[peer]], peer)
		}
	}
	nearCount = min(nearCount, len(peers[near]))
	relays := slices.Concat(peers[near][:nearCount], peers[far], peers[near][nearCount:], peers[unresponsive])
	return relays[:min(len(relays), relayCount)]
}
