package statesync

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxReportedGaps bounds each set of a gapReport. The omitted heights count as stored.
	maxReportedGaps = 64
	// maxGapReportBytes fits four such sets, whose ranges take at most 19 bytes each, and the retentions.
	maxGapReportBytes = 4*20*maxReportedGaps + 9*(quorum.MaxValidators+p2p.MaxGuests)
)

// gapReport is the reply to a pruneLimitRequest with IsForGaps, in RLP.
type gapReport struct {
	// PruneLimit is the reply without IsForGaps. The sender may hold lower blocks.
	PruneLimit protocol.Height
	// The heights for which the sender lacks, or does not retain, each kind of data.
	Payloads, Blocks, Headers, Certificates gaps.Set
	// Retentions is indexed by validator. Those of Config.FormerValidators follow.
	Retentions []retention
}

// gapReports has the indexes of gapReport.Retentions.
type gapReports map[quorum.ValidatorIndex]gapReport

func (r *gapReport) getRetention(validator quorum.ValidatorIndex) retention {
	if int(validator) >= len(r.Retentions) {
		return 0
	}
	return r.Retentions[validator]
}

// DecodeRLP also accepts the prune limit alone, with which earlier releases reply.
func (r *gapReport) DecodeRLP(stream *rlp.Stream) error {
	if kind, _, _ := stream.Kind(); kind != rlp.List {
		err := stream.Decode(&r.PruneLimit)
		pruned := gaps.Set(nil).AddRange(gaps.Range{First: 1, Last: min(r.PruneLimit, math.MaxInt64)})
		r.Payloads, r.Blocks, r.Headers, r.Certificates = pruned, pruned, pruned, pruned
		return err
	}
	type fields gapReport
	if err := stream.Decode((*fields)(r)); err != nil {
		return err
	}
	return errors.Join(checkReportedGaps(r.Payloads), checkReportedGaps(r.Blocks), checkReportedGaps(r.Headers), checkReportedGaps(r.Certificates))
}

func checkReportedGaps(set gaps.Set) error {
	minHeight := protocol.Height(1)
	for index, gap := range set {
		if index == maxReportedGaps || gap.First < minHeight || gap.IsEmpty() || gap.Last > math.MaxInt64 {
			return errkind.Invalidf("gap %d is %d..%d, expected at most %d ascending and separate ranges", index, gap.First, gap.Last, maxReportedGaps)
		}
		minHeight = gap.Last + 2
	}
	return nil
}

func (s *Syncer) buildGapReport(pruneLimit protocol.Height) gapReport {
	unretained := gaps.Set(nil).AddRange(gaps.Range{First: 1, Last: s.getPruneLimit()})
	if s.config.Signer == nil {
		// The node of a replaced key receives no further blocks.
		unretained = unretained.AddRange(gaps.Range{First: s.getExecutedHeight() + 1, Last: math.MaxInt64})
	}
	buildSet := func(missing gaps.Set) gaps.Set {
		missing = missing.AddSet(unretained)
		return missing[:min(len(missing), maxReportedGaps)]
	}
	payloads, blocks := s.listOwnGaps()
	return gapReport{
		pruneLimit, buildSet(payloads), buildSet(blocks), buildSet(s.config.Chain.ListGaps()), buildSet(s.config.Checkpoints.ListUnprovableBlocks()), s.listRetentions(),
	}
}

// fetchGapReports returns a report for each connected validator, which is empty for one that fails, and for
// each former validator that replies.
func (s *Syncer) fetchGapReports(ctx context.Context) gapReports {
	reports := maps.Collect(pollPeers[gapReport](ctx, s, s.pruneLimitService, func(quorum.ValidatorIndex) any { return pruneLimitRequest{IsForGaps: true} }))
	maps.Copy(reports, s.fetchFormerReports(ctx))
	return reports
}

// findResumeHeight returns the highest height below failed.Last that precedes failed or a gap of one of reports.
// Every report counts, so a false one cannot hide the blocks of another validator.
func findResumeHeight(failed gaps.Range, reports gapReports) protocol.Height {
	for _, report := range reports {
		for _, set := range []gaps.Set{report.Payloads, report.Blocks, report.Headers} {
			failed.First = max(failed.First, set.LimitHeights(failed.Last).GetHighest().First)
		}
	}
	return failed.First - 1
}

// gapPoll combines the reports of the connected validators.
type gapPoll struct {
	// gapReport has the lowest prune limit, and the heights that none of them, and no former validator, can supply or expects to obtain.
	gapReport
	peerCount int
	// offlinePruneLimit is the result of findOfflinePruneLimit.
	offlinePruneLimit protocol.Height
	// offlineGaps is the result of listOfflineGaps.
	offlineGaps gaps.Set
	// confirmedPruneLimit is the highest height that f+1 prune limits reach.
	confirmedPruneLimit protocol.Height
	// offlineHolderKeys has the former validators without a report that may hold blocks which this node lacks.
	offlineHolderKeys []hexutil.Bytes
}

// intersectGaps keeps the heights that other lacks too.
func (r *gapReport) intersectGaps(other gapReport) {
	r.Payloads, r.Blocks = r.Payloads.IntersectSet(other.Payloads), r.Blocks.IntersectSet(other.Blocks)
	r.Headers, r.Certificates = r.Headers.IntersectSet(other.Headers), r.Certificates.IntersectSet(other.Certificates)
}

func (s *Syncer) combineGapReports(allReports gapReports) gapPoll {
	reports := maps.Clone(allReports)
	maps.DeleteFunc(reports, func(index quorum.ValidatorIndex, _ gapReport) bool { return index >= s.getFormerIndex(0) })
	if len(reports) == 0 {
		return gapPoll{}
	}
	all := gaps.Set{{First: 1, Last: math.MaxInt64}}
	poll := gapPoll{gapReport: gapReport{Payloads: all, Blocks: all, Headers: all, Certificates: all}, peerCount: len(reports), offlinePruneLimit: s.findOfflinePruneLimit(reports)}
	poll.offlineGaps = s.listOfflineGaps(reports)
	var limits []protocol.Height
	for _, report := range reports {
		limits = append(limits, report.PruneLimit)
		poll.intersectGaps(report)
	}
	for offset, former := range s.config.FormerValidators {
		if report, hasReport := allReports[s.getFormerIndex(offset)]; hasReport {
			poll.intersectGaps(report)
		} else if retained := s.estimateRetainedBlocks(offset, reports, allReports); !retained.IsEmpty() {
			missing := all.RemoveRange(retained).AddSet(s.getPeerLoss(s.getFormerIndex(offset)))
			poll.intersectGaps(gapReport{Payloads: missing, Blocks: missing, Headers: missing, Certificates: missing})
			if len(s.listIncompleteBlocks().RemoveSet(missing)) > 0 {
				poll.offlineHolderKeys = append(poll.offlineHolderKeys, former.IdentityKey)
			}
		}
	}
	slices.Sort(limits)
	if index := len(limits) - s.config.Network.ValidatorSet.WeakQuorum(); index >= 0 {
		poll.confirmedPruneLimit = limits[index]
	}
	poll.PruneLimit = min(limits[0], s.config.Readiness.GetHeights().Network)
	// Blocks that the peers have only skipped may be on a node outside this poll.
	if s.config.HasFormerValidators || len(reports) < s.countOtherValidators() {
		poll.Payloads, poll.Blocks = poll.Payloads.LimitHeights(poll.PruneLimit), poll.Blocks.LimitHeights(poll.PruneLimit)
	}
	unverifiable := s.listUnverifiableBlocks(poll.gapReport)
	poll.Payloads, poll.Blocks = poll.Payloads.AddSet(unverifiable), poll.Blocks.AddSet(unverifiable)
	return poll
}

// listUnverifiableBlocks returns the blocks just below the lost ones for which findVerifiableBlock has no hash.
func (s *Syncer) listUnverifiableBlocks(shared gapReport) (unverifiable gaps.Set) {
	uncertified := shared.Certificates.AddRange(gaps.Range{First: 1, Last: s.config.Network.GetFirstHeight() - 1})
	// A block whose child has a stored header is verifiable.
	for _, headerless := range s.config.Chain.ListGaps() {
		for _, lost := range s.listLostBlocks(shared).IntersectSet(gaps.Set{headerless}) {
			if shared.Headers.CheckStored(lost.First, headerless.Last) == nil {
				continue // fetchAncestorHash passes lost.
			}
			// After a failed read the blocks stay needed, so the backfill repeats the read and returns its error.
			if recorded, err := s.config.Chain.FindRecordedBlock(lost.First - 1); err == nil {
				unrecorded := uncertified.LimitHeights(lost.First - 1).RemoveRange(gaps.Range{First: 1, Last: max(recorded.Height, headerless.First-1)})
				if tail := unrecorded.GetHighest(); tail.Last == lost.First-1 {
					unverifiable = unverifiable.AddRange(tail)
				}
			}
		}
	}
	return unverifiable
}

// listLostBlocks returns the executed heights whose payload or block this node lacks, and that are also in shared.
func (s *Syncer) listLostBlocks(shared gapReport) gaps.Set {
	payloads, blocks := s.listOwnGaps()
	return payloads.IntersectSet(shared.Payloads).AddSet(blocks.IntersectSet(shared.Blocks)).LimitHeights(s.getExecutedHeight())
}

func (s *Syncer) countOtherValidators() int {
	if s.config.Signer == nil {
		return s.config.Network.ValidatorSet.Size()
	}
	return s.config.Network.ValidatorSet.Size() - 1
}
