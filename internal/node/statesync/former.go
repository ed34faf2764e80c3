package statesync

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// FormerValidator is a key that has left the validator set.
type FormerValidator struct {
	IdentityKey hexutil.Bytes
	// LastHeight ends its last epoch. It is 0 if this node refuses the key.
	LastHeight protocol.Height
	// IsOwn is set if this node has the private key, as after it has replaced that key.
	IsOwn bool
}

// getFormerIndex returns the index in gapReport.Retentions of the entry of Config.FormerValidators at offset.
func (s *Syncer) getFormerIndex(offset int) quorum.ValidatorIndex {
	return quorum.ValidatorIndex(s.config.Network.ValidatorSet.Size() + offset)
}

// fetchFormerReports returns the reports of the former validators that reply.
func (s *Syncer) fetchFormerReports(ctx context.Context) gapReports {
	var (
		requests sync.WaitGroup
		mutex    sync.Mutex
		reports  = make(gapReports)
	)
	for offset, former := range s.config.FormerValidators {
		if peer, isAdmitted := s.config.Mesh.FindPeer(former.IdentityKey); isAdmitted {
			requests.Go(func() {
				if report, err := requestReply[gapReport](ctx, s.pruneLimitService, peer, pruneLimitRequest{IsForGaps: true}); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					reports[s.getFormerIndex(offset)] = report
				}
			})
		}
	}
	requests.Wait()
	return reports
}

// estimateRetainedBlocks returns the blocks that the offline entry of Config.FormerValidators at offset may supply. That is
// none if its node reports under another key, or if this node is a follower, to which it cannot connect. An unknown retention counts as full.
func (s *Syncer) estimateRetainedBlocks(offset int, reports, allReports gapReports) gaps.Range {
	index := s.getFormerIndex(offset)
	if s.config.Signer == nil || s.isReportedByAnotherKey(index, allReports) {
		return gaps.Range{First: 1}
	}
	return gaps.Range{First: s.findStatedPruneLimit(index, reports) + 1, Last: s.config.FormerValidators[offset].LastHeight}
}

// isReportedByAnotherKey reports whether the former key at index belongs to this node or to a sender of reports.
func (s *Syncer) isReportedByAnotherKey(index quorum.ValidatorIndex, reports gapReports) bool {
	for sender, report := range reports {
		if report.getRetention(index) == ownKeyRetention && slices.Contains(s.listKeysOfNode(sender, report), index) {
			return true
		}
	}
	return s.retentions.known.Load()[index] == ownKeyRetention
}

// listKeysOfNode returns sender and the indexes of the former keys that its report claims. A claim is accepted only if
// sender or another accepted key has had the last address of that key, so no other operator can hide a holder.
func (s *Syncer) listKeysOfNode(sender quorum.ValidatorIndex, report gapReport) []quorum.ValidatorIndex {
	accepted := []quorum.ValidatorIndex{sender}
	for position := 0; position < len(accepted); position++ {
		nodeAddresses := s.config.AddressesByKey[string(s.getIdentityKey(accepted[position]))]
		for offset, former := range s.config.FormerValidators {
			index, addresses := s.getFormerIndex(offset), s.config.AddressesByKey[string(former.IdentityKey)]
			isNewClaim := report.getRetention(index) == ownKeyRetention && !slices.Contains(accepted, index)
			if isNewClaim && len(addresses) > 0 && slices.Contains(nodeAddresses, addresses[len(addresses)-1]) {
				accepted = append(accepted, index)
			}
		}
	}
	return accepted
}

// getIdentityKey returns the key at an index of gapReport.Retentions.
func (s *Syncer) getIdentityKey(index quorum.ValidatorIndex) hexutil.Bytes {
	if index < s.getFormerIndex(0) {
		return s.config.Network.Validators[index].IdentityKey
	}
	return s.config.FormerValidators[index-s.getFormerIndex(0)].IdentityKey
}
