package collectors

import (
	"math/rand/v2"
	"slices"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// At least minSenderCount collectors send a certificate to a validator, and at least minOtherSenderCount of them are outside its group.
const minSenderCount, minOtherSenderCount = 4, 2

// SelectsRecipients reports whether a network is large enough for ListCertificateRecipients and ListShardRecipients to gain
// more than they cost beside faults. In a smaller one, collectors and relays broadcast.
func SelectsRecipients(validatorCount int) bool { return validatorCount > 48 }

// ListCertificateRecipients returns the peers to which self sends a certificate of round, the near ones first. It returns
// none unless self is a collector. Each collector has other recipients, so it also sends a certificate that it has received.
//
// A validator gets the certificate from the collectors of its own group, because it arrives first from those. They may all be
// faulty, so some of the other collectors send it too. A group without a collector gets it from all.
func (t Topology) ListCertificateRecipients(round uint64, self quorum.ValidatorIndex, validatorCount int) []quorum.ValidatorIndex {
	collectors := t.ListCollectors(round)
	if !slices.Contains(collectors, self) {
		return nil
	}
	isOmitted := make([]bool, validatorCount)
	for _, group := range t.Groups {
		others := slices.DeleteFunc(slices.Clone(collectors), func(collector quorum.ValidatorIndex) bool { return slices.Contains(group, collector) })
		rank, localCount := slices.Index(others, self), len(collectors)-len(others)
		if rank < 0 || localCount == 0 {
			continue
		}
		for _, member := range group {
			isOmitted[member] = (rank+int(member))%len(others) >= max(minSenderCount-localCount, minOtherSenderCount)
		}
	}
	near, quorumPeers, outer := t.splitPeers(round, self, validatorCount)
	return slices.Concat(near, slices.DeleteFunc(slices.Concat(quorumPeers, outer), func(peer quorum.ValidatorIndex) bool { return isOmitted[peer] }))
}

// ListShardRecipients returns all peers of self in the order in which it relays a shard of round. The upload takes tens of
// milliseconds, so it starts with the peers whose votes a quorum needs and that have the longest delay.
func (t Topology) ListShardRecipients(round uint64, self quorum.ValidatorIndex, validatorCount int) []quorum.ValidatorIndex {
	near, quorumPeers, outer := t.splitPeers(round, self, validatorCount)
	return slices.Concat(quorumPeers, near, outer)
}

// splitPeers returns NearPeers, the other peers that are not OuterPeers, and OuterPeers, each in an order that changes with round.
func (t Topology) splitPeers(round uint64, self quorum.ValidatorIndex, validatorCount int) (near, quorumPeers, outer []quorum.ValidatorIndex) {
	lists := slices.Repeat([]*[]quorum.ValidatorIndex{&quorumPeers}, validatorCount)
	for _, peer := range t.OuterPeers {
		lists[peer] = &outer
	}
	for _, peer := range t.NearPeers {
		lists[peer] = &near
	}
	for _, index := range rand.New(rand.NewPCG(round, uint64(self))).Perm(validatorCount) {
		if peer := quorum.ValidatorIndex(index); peer != self {
			*lists[peer] = append(*lists[peer], peer)
		}
	}
	return near, quorumPeers, outer
}
