package statesync

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxRetryInterval bounds the doubling pause after a request for history that no validator answered.
const maxRetryInterval = 5 * time.Minute

// lossPollInterval is the period at which a node that has given up blocks polls the validators during that pause.
const lossPollInterval = 5 * time.Second

// backoff schedules the retries of a fetch. Its zero value is due.
type backoff struct {
	interval  time.Duration
	retryTime time.Time
	peerCount int
}

// observePeers makes b due if mesh has more peers than at the last call, because the new one may hold the history.
func (b *backoff) observePeers(mesh *p2p.Mesh) {
	previousCount := b.peerCount
	if b.peerCount = len(mesh.ListConnectedPeers()) + len(p2p.Followers{Mesh: mesh}.ListConnectedPeers()); b.peerCount > previousCount {
		b.retryTime = time.Time{}
	}
}

func (b *backoff) resetInterval() { *b = backoff{peerCount: b.peerCount} }

func (b *backoff) isDue() bool { return !time.Now().Before(b.retryTime) }

func (b *backoff) recordFailure() {
	b.interval = min(max(2*b.interval, pollInterval), maxRetryInterval)
	b.retryTime = time.Now().Add(b.interval)
}

// maintainHistory prunes the payloads and blocks that are not retained, and backfills the others.
// It has one request open at a time, and so takes at most one core from execution.
func (s *Syncer) maintainHistory(ctx context.Context) error {
	if err := s.checkBlocksBelowGaps(); err != nil {
		return err
	}
	if err := s.backfillPreviousEpoch(ctx); err != nil {
		return err
	}
	var retry backoff
	lossPoll := rate.Sometimes{Interval: lossPollInterval}
	for concurrency.Sleep(ctx, pollInterval) {
		if s.config.Readiness.CheckCurrent() == nil {
			if err := s.pruneHistory(); err != nil {
				return err
			}
		}
		retry.observePeers(s.config.Mesh)
		if !retry.isDue() {
			lossPoll.Do(func() {
				if s.pollRestoredBlocks(ctx) {
					retry.retryTime = time.Time{}
				}
			})
		}
		// A new validator may wait for hours to be admitted, which must not lengthen its retry interval.
		// For a gap that blocks execution, the backoff applies only to the warning.
		if retry.peerCount == 0 || (!retry.isDue() && !s.needsSkippedPayload()) {
			continue
		}
		switch hasFetched, err := s.backfillGaps(ctx); {
		case err == nil || ctx.Err() != nil:
			retry.resetInterval()
		case !errors.Is(err, errkind.ErrUnavailable):
			return err
		case hasFetched:
			retry.resetInterval() // A peer has the history, and limits its rate.
		case retry.isDue():
			retry.recordFailure()
			s.config.Logger.Warn("no validator served the missing history", "pruned_by_all_up_to", s.pollPeerPruneLimit(ctx), "retry_in", retry.interval, "error", err)
			// Otherwise all nodes could forget at once that these blocks are not merely skipped.
			poll := s.lastPoll.Load()
			if err := s.config.Payloads.RaisePruneLimit(s.listLostBlocks(poll.gapReport).LimitHeights(poll.offlinePruneLimit).GetHighest().Last); err != nil {
				return err
			}
			if len(poll.offlineHolderKeys) > 0 {
				s.config.Logger.Warn("former validators may hold the missing history: start their nodes, or list the keys of destroyed ones in follower.refused_keys",
					"identity_keys", poll.offlineHolderKeys)
			}
		}
	}
	return ctx.Err()
}

// pollRestoredBlocks renews lastPoll if it has lost blocks, and reports whether a peer may hold one of them again.
func (s *Syncer) pollRestoredBlocks(ctx context.Context) bool {
	lost := s.listLostBlocks(s.lastPoll.Load().gapReport)
	if len(lost) == 0 {
		return false
	}
	s.pollPeerPruneLimit(ctx)
	return len(lost.RemoveSet(s.listLostBlocks(s.lastPoll.Load().gapReport))) > 0
}

// backfillPreviousEpoch does not wait for the first poll if this node entered the epoch without the last payloads of
// the previous one. It retries while the new mesh connects.
func (s *Syncer) backfillPreviousEpoch(ctx context.Context) error {
	const attemptCount = 50
	for range attemptCount {
		if !s.needsSkippedPayload() || s.getExecutedHeight()+1 >= s.config.Network.GetFirstHeight() || !concurrency.Sleep(ctx, pollInterval/attemptCount) {
			break
		}
		if _, err := s.backfillGaps(ctx); !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
	}
	return nil
}

// pruneHistory deletes a block before its payload, from which it finds the block's index entries.
func (s *Syncer) pruneHistory() error {
	limit := s.getPruneLimit()
	if err := s.config.Chain.PruneBlocks(limit); err != nil {
		return err
	}
	lowestNeeded := min(s.config.Chain.ListGaps().FindLowestStored(limit).First, max(s.config.Payloads.Last().Load().Height, 1))
	return s.config.Payloads.PrunePayloads(min(limit, lowestNeeded-1))
}

// getPruneLimit returns the highest height that is not retained, or 0.
func (s *Syncer) getPruneLimit() protocol.Height {
	executedHeight, retainedCount := s.getExecutedHeight(), protocol.Height(s.config.RetainedBlocks)
	if retainedCount == 0 {
		return 0
	}
	return executedHeight - min(executedHeight, retainedCount)
}

// getUnretainedHeight is getPruneLimit, or the highest missing height that every peer has pruned or lost.
func (s *Syncer) getUnretainedHeight() protocol.Height {
	return max(s.getPruneLimit(), s.listLostBlocks(s.lastPoll.Load().gapReport).GetHighest().Last)
}

// listUnfetchedBlocks returns the part of missing that this node retains and may yet obtain. A validator that is not
// connected may hold the last copy of each block that it retains, unless the last poll had sourceCount validators.
func (s *Syncer) listUnfetchedBlocks(missing gaps.Set, sourceCount int) gaps.Set {
	poll := s.lastPoll.Load()
	lost := poll.excludeOfflineHistory(s.listLostBlocks(poll.gapReport), sourceCount)
	uncertifiable := poll.excludeOfflineHistory(s.listCertificatesBelowLoss(poll, lost), sourceCount).
		AddSet(s.listLostCertificates(sourceCount).RemoveSet(s.listUnreadableBlocks()))
	return missing.RemoveSet(lost).RemoveSet(uncertifiable).RemoveRange(gaps.Range{First: 1, Last: s.getPruneLimit()})
}

// listCertificatesBelowLoss returns the readable blocks up to the highest of lost for which no node of poll has a certificate.
func (s *Syncer) listCertificatesBelowLoss(poll gapPoll, lost gaps.Set) gaps.Set {
	return poll.Certificates.LimitHeights(lost.GetHighest().Last).RemoveSet(s.listUnreadableBlocks())
}

// listOwnGaps omits the records of a cold directory that is not mounted, and of files that cannot be opened.
func (s *Syncer) listOwnGaps() (payloads, blocks gaps.Set) {
	return addDefiniteLoss(s.config.Payloads.ListGaps(), s.config.Payloads.GetColdLoss()), addDefiniteLoss(s.config.Chain.ListGaps(), s.config.Chain.GetColdLoss())
}

// listNeededGaps returns what to backfill. Until the node is current, that is only what execution needs.
func (s *Syncer) listNeededGaps() (payloads, blocks gaps.Set) {
	unneeded := gaps.Range{First: 1, Last: s.getPruneLimit()}
	if s.config.Readiness.CheckCurrent() != nil {
		unneeded.Last = s.getExecutedHeight()
	}
	payloads = addRestorableLoss(s.config.Payloads.ListGaps(), s.config.Payloads.GetColdLoss())
	blocks = addRestorableLoss(s.config.Chain.ListGaps(), s.config.Chain.GetColdLoss())
	return payloads.RemoveRange(unneeded), blocks.RemoveRange(unneeded)
}

// backfillGaps fills the needed gaps from the highest height, each payload before its block. After a height that no
// peer serves, it continues with the next lower one that some peer may hold, and returns the first such failure.
func (s *Syncer) backfillGaps(ctx context.Context) (hasFetched bool, failure error) {
	var (
		heights                  progress
		meter                    rateMeter
		payloadLimit, blockLimit protocol.Height = math.MaxUint64, math.MaxUint64
	)
	getGapReports := sync.OnceValue(func() gapReports { return s.fetchGapReports(ctx) })
	for {
		payloads, blocks := s.listNeededGaps()
		remaining := max(payloads.CountHeights(), blocks.CountHeights())
		heights.total = max(heights.total, remaining)
		heights.done = heights.total - remaining
		s.reporter.reportStatus(heights.buildStatus(pinapi.StageBackfilling), meter.estimateDuration(time.Now(), heights), heights.done > 0)

		gap, kind, limit, backfillRange := payloads.LimitHeights(payloadLimit).GetHighest(), kindPayload, &payloadLimit, s.backfillPayloads
		if blockGap := blocks.RemoveSet(payloads).LimitHeights(blockLimit).GetHighest(); blockGap.Last > gap.Last {
			gap, kind, limit, backfillRange = blockGap, kindBlock, &blockLimit, s.backfillBlocks
		}
		if gap.IsEmpty() {
			return hasFetched, failure
		}
		err := backfillRange(ctx, gap)
		if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable {
			err = s.restorePayloads(ctx, unreadable.Heights)
		}
		switch {
		case err == nil:
			hasFetched = true
			s.deletePeerLosses(gap)
			s.lastPoll.Store(gapPoll{})
		case !errors.Is(err, errkind.ErrUnavailable) || ctx.Err() != nil || gap.Last > s.getExecutedHeight():
			return hasFetched, err
		default:
			failure, *limit = cmp.Or(failure, err), s.findNextSourceHeight(kind, gap, getGapReports())
		}
	}
}

func (s *Syncer) backfillPayloads(ctx context.Context, heights gaps.Range) (err error) {
	var lastHash common.Hash
	if heights.Last, lastHash, err = s.findVerifiablePayload(ctx, heights); err != nil {
		return err
	}
	payloads, err := s.fetchPayloads(ctx, heights, lastHash)
	if err != nil {
		return err
	}
	return s.config.Payloads.BackfillPayloads(payloads)
}

func (s *Syncer) backfillBlocks(ctx context.Context, heights gaps.Range) error {
	last, err := s.findVerifiableBlock(ctx, heights)
	if err != nil {
		return err
	}
	blocks, err := s.fetchBlocks(ctx, gaps.Range{First: heights.First, Last: last.Height}, last.BlockHash, s.config.Payloads.GetPayload)
	if err != nil {
		return err
	}
	return s.config.Chain.BackfillBlocks(blocks)
}

// findVerifiablePayload is findVerifiableBlock for a payload.
func (s *Syncer) findVerifiablePayload(ctx context.Context, heights gaps.Range) (protocol.Height, common.Hash, error) {
	if child, err := s.config.Payloads.GetPayload(heights.Last + 1); err == nil {
		return heights.Last, child.ParentHash, nil
	} else if !errors.Is(err, errkind.ErrUnavailable) || heights.Last >= s.getExecutedHeight() {
		return 0, common.Hash{}, err
	}
	if child, err := s.config.Chain.GetHeader(heights.Last + 1); err == nil {
		return heights.Last, child.Payload.ParentHash, nil
	}
	block, err := s.findVerifiableBlock(ctx, heights)
	if err != nil {
		return 0, common.Hash{}, err
	}
	header, err := s.fetchHeader(ctx, block)
	if err != nil {
		return 0, common.Hash{}, err
	}
	return block.Height, header.MixDigest, nil
}

// findVerifiableBlock returns the highest block of heights whose hash is in the state, in a certificate of the current epoch, or in
// a chain of headers from a stored block. A certificate of an earlier epoch proves nothing, because retired keys may sign anything.
func (s *Syncer) findVerifiableBlock(ctx context.Context, heights gaps.Range) (protocol.Checkpoint, error) {
	if child, err := s.config.Chain.GetHeader(heights.Last + 1); err == nil {
		return protocol.Checkpoint{Height: heights.Last, BlockHash: child.ParentHash}, nil
	} else if !errors.Is(err, gaps.ErrMissing) {
		return protocol.Checkpoint{}, err
	}
	block, err := s.config.Chain.FindRecordedBlock(heights.Last)
	if err != nil {
		return block, err
	}
	if unrecorded := (gaps.Range{First: max(heights.First, block.Height+1, s.config.Network.GetFirstHeight()), Last: heights.Last}); !unrecorded.IsEmpty() {
		if certified, err := s.config.Checkpoints.FetchHighestCertificate(ctx, unrecorded); err == nil {
			block = certified.Checkpoint
		}
	}
	if block.Height < heights.Last {
		if linked, err := s.fetchAncestorHash(ctx, heights.Last); !errors.Is(err, errkind.ErrUnavailable) {
			return linked, err
		}
	}
	if block.Height < heights.First {
		return block, errkind.Unavailablef("neither the state nor a certificate of this epoch has the hash of a block from %d to %d", heights.First, heights.Last)
	}
	return block, nil
}

// fetchAncestorHash follows the headers from the next stored block down to height, whose child is in a gap.
// A peer that has lost cold records still has their headers.
func (s *Syncer) fetchAncestorHash(ctx context.Context, height protocol.Height) (protocol.Checkpoint, error) {
	missing, isMissing := errors.AsType[*gaps.MissingError](s.config.Chain.ListGaps().CheckStored(height+1, height+1))
	if !isMissing {
		return protocol.Checkpoint{}, errkind.Unavailablef("block %d is in no gap", height+1)
	}
	cursor := &s.headerCursor
	if cursor.Height < height || cursor.Height > missing.Gap.Last {
		child, err := s.config.Chain.GetHeader(missing.Gap.Last + 1)
		if err != nil {
			return protocol.Checkpoint{}, err
		}
		*cursor = protocol.Checkpoint{Height: missing.Gap.Last, BlockHash: child.ParentHash}
	}
	for cursor.Height > height {
		headers, err := s.fetchHeaders(ctx, gaps.Range{First: height + 1, Last: cursor.Height}, cursor.BlockHash)
		if err != nil {
			return protocol.Checkpoint{}, err
		}
		*cursor = protocol.Checkpoint{Height: cursor.Height - protocol.Height(len(headers)), BlockHash: headers[len(headers)-1].ParentHash}
	}
	return *cursor, nil
}
