package statesync

import (
	"context"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

// trackLostCertificates renews certificatePoll while this node lacks a certificate that the validators may be unable to sign again.
func (s *Syncer) trackLostCertificates(ctx context.Context) error {
	for interval := pollInterval; concurrency.Sleep(ctx, interval); {
		var poll gapPoll
		unprovable := s.config.Checkpoints.ListUnprovableBlocks().LimitHeights(s.getUnsignableHeight(s.getExecutedHeight()))
		if len(unprovable.RemoveSet(s.listUnreadableBlocks())) > 0 {
			reports := s.fetchGapReports(ctx)
			// A poll without a validator's report has no result, so a sole validator counts its own.
			if s.config.Signer != nil && s.countOtherValidators() == 0 {
				reports[s.config.Signer.Index()] = s.buildGapReport(0)
			}
			poll = s.combineGapReports(reports)
		}
		s.certificatePoll.Store(poll)
		if interval = pollInterval; poll.peerCount > 0 {
			interval = lossPollInterval
		}
	}
	return nil
}

// getUnsignableHeight returns the height up to which validators that have pruned up to pruneLimit cannot sign a block again.
// They sign a checkpoint only for a block of the current epoch that they hold, or whose hash is in their state.
func (s *Syncer) getUnsignableHeight(pruneLimit protocol.Height) protocol.Height {
	previousEpochEnd, executedHeight := s.config.Network.GetFirstHeight()-1, s.getExecutedHeight()
	if rules, err := protocol.GetRules(s.config.Network.GetRulesVersion()); err != nil || rules.ArchivesBlockHashes {
		return previousEpochEnd
	}
	return max(previousEpochEnd, min(pruneLimit, executedHeight-min(executedHeight, params.HistoryServeWindow)))
}

// listLostCertificates returns the heights whose certificates no node stores or can sign again. sourceCount is that of listUnfetchedBlocks.
func (s *Syncer) listLostCertificates(sourceCount int) gaps.Set {
	poll := s.certificatePoll.Load()
	return poll.excludeOfflineHistory(poll.Certificates, sourceCount).LimitHeights(s.getUnsignableHeight(poll.PruneLimit))
}

// excludeOfflineHistory removes the heights of lost that a validator without a report may retain, unless p had sourceCount validators.
func (p *gapPoll) excludeOfflineHistory(lost gaps.Set, sourceCount int) gaps.Set {
	if p.peerCount < sourceCount {
		return lost.IntersectSet(p.offlineGaps)
	}
	return lost
}
