package statesync

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// FormerValidator is a key that has left the validator set.
type FormerValidator struct {
	IdentityKey hexutil.Bytes
	// LastHeight ends its last epoch. It is 0 if no block is expected from the key, because this node
	// refuses it, or because another key took over its address, as when a node replaces its own key.
	LastHeight protocol.Height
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
// none if its retention is unknown, or if this node is a follower, to which it cannot connect.
func (s *Syncer) estimateRetainedBlocks(offset int, reports gapReports) gaps.Range {
	pruneLimit, isKnown := s.findStatedPruneLimit(s.getFormerIndex(offset), reports)
	if !isKnown || s.config.Signer == nil {
		return gaps.Range{First: 1}
	}
	return gaps.Range{First: pruneLimit + 1, Last: s.config.FormerValidators[offset].LastHeight}
}
