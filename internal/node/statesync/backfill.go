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

// maxHistoryRetryInterval limits the doubling pause after a failure. It is short, because one attempt asks at most 8 peers.
const maxHistoryRetryInterval = 20 * time.Second

// backoff schedules the retries of a fetch. Its zero value is due.
type backoff struct {
	interval  time.Duration
	retryTime time.Time
	peerCount int
}

// observePeers makes b due if mesh has more peers than at the last call, because the new one may hold the history.
func (b *backoff) observePeers(mesh *p2p.Mesh) {
	peerCount := len(mesh.ListConnectedPeers()) + len(p2p.Followers{Mesh: mesh}.ListConnectedPeers())
	if peerCount > b.peerCount {
		b.retryTime = time.Time{}
	}
	b.peerCount = peerCount
}

func (b *backoff) resetInterval() { *b = backoff{peerCount: b.peerCount} }

func (b *backoff) isDue() bool { return !time.Now().Before(b.retryTime) }

func (b *backoff) recordFailure(maxInterval time.Duration) {
	b.interval = min(max(2*b.interval, pollInterval), maxInterval)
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
	retry := &s.historyRetry
	warning := rate.Sometimes{Interval: historyWarnInterval}
	for concurrency.Sleep(ctx, pollInterval) {
		if s.config.Readiness.CheckCurrent() == nil {
			if err := s.pruneHistory(); err != nil {
				return err
			}
		}
		retry.observePeers(s.config.Mesh)
		// A new validator may wait for hours to be admitted, which must not lengthen its retry interval.
		// The backoff does not apply to a gap that blocks execution.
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
			retry.recordFailure(maxHistoryRetryInterval)
			s.pollGapReports(ctx)
			if missing := s.ReportHistory().Missing; len(missing.ListBlocks()) > 0 {
				warning.Do(func() {
					s.config.Logger.Warn("no validator served the missing history: "+giveUpHint, "missing", missing.String(), "error", err)
				})
			}
		}
	}
	return ctx.Err()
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
	getGapReports := sync.OnceValue(func() []gapReport { return s.pollGapReports(ctx) })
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
			s.unservedHeight.Store(0)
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
		if linked, err := s.linkAcrossGap(ctx, heights.Last); !errors.Is(err, errkind.ErrUnavailable) {
			return linked, err
		}
	}
	if block.Height < heights.First {
		return block, errkind.Unavailablef("neither the state nor a certificate of this epoch has the hash of a block from %d to %d", heights.First, heights.Last)
	}
	return block, nil
}
