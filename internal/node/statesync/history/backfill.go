package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxHistoryRetryInterval limits the doubling pause after a failure. It is short, because one attempt asks at most 8 peers.
const maxHistoryRetryInterval = 20 * time.Second

// MaintainHistory prunes the payloads and blocks that are not retained, and backfills the others.
// It has one request open at a time, and so takes at most one core from execution.
func (k *Keeper) MaintainHistory(ctx context.Context) error {
	if err := k.checkBlocksBelowGaps(); err != nil {
		return err
	}
	if err := k.backfillPreviousEpoch(ctx); err != nil {
		return err
	}
	retry := &k.historyRetry
	warning := rate.Sometimes{Interval: historyWarnInterval}
	for concurrency.Sleep(ctx, pollInterval) {
		if k.config.Readiness.CheckCurrent() == nil {
			if err := k.pruneHistory(); err != nil {
				return err
			}
		}
		peerCount := retry.ObservePeers(k.config.Mesh)
		// A new validator may wait for hours to be admitted, which must not lengthen its retry interval.
		// The backoff does not apply to a gap that blocks execution.
		if peerCount == 0 || (!retry.IsDue() && !k.NeedsSkippedPayload()) {
			continue
		}
		switch hasFetched, err := k.backfillGaps(ctx); {
		case err == nil || ctx.Err() != nil:
			retry.ResetInterval()
		case !errors.Is(err, errkind.ErrUnavailable):
			return err
		case hasFetched:
			retry.ResetInterval() // A peer has the history, and limits its rate.
		case retry.IsDue():
			retry.RecordFailure(pollInterval, maxHistoryRetryInterval)
			k.pollGapReports(ctx)
			if missing := k.ReportHistory().Missing; len(missing.ListBlocks()) > 0 {
				warning.Do(func() {
					k.config.Logger.Warn("no validator served the missing history: "+giveUpHint, "missing", missing.String(), "error", err)
				})
			}
		}
	}
	return ctx.Err()
}

// backfillPreviousEpoch does not wait for the first poll if this node entered the epoch without the last payloads of
// the previous one. It retries while the new mesh connects.
func (k *Keeper) backfillPreviousEpoch(ctx context.Context) error {
	const attemptCount = 50
	for range attemptCount {
		if !k.NeedsSkippedPayload() || k.getExecutedHeight()+1 >= k.config.Network.GetFirstHeight() || !concurrency.Sleep(ctx, pollInterval/attemptCount) {
			break
		}
		if _, err := k.backfillGaps(ctx); !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
	}
	return nil
}

// pruneHistory deletes a block before its payload, from which it finds the block's index entries.
func (k *Keeper) pruneHistory() error {
	limit := k.getPruneLimit()
	if err := k.config.Chain.PruneBlocks(limit); err != nil {
		return err
	}
	lowestNeeded := min(k.config.Chain.ListGaps().FindLowestStored(limit).First, max(k.config.Payloads.Last().Load().Height, 1))
	return k.config.Payloads.PrunePayloads(min(limit, lowestNeeded-1))
}

// getPruneLimit returns the highest height that is not retained, or 0.
func (k *Keeper) getPruneLimit() protocol.Height {
	return k.config.Retention.FindPruneLimit(k.getExecutedHeight())
}

// listNeededGaps returns what to backfill. Until the node is current, that is only what execution needs.
func (k *Keeper) listNeededGaps() (payloads, blocks gaps.Set) {
	unneeded := gaps.Range{First: 1, Last: k.getPruneLimit()}
	if k.config.Readiness.CheckCurrent() != nil {
		unneeded.Last = k.getExecutedHeight()
	}
	payloads = addRestorableLoss(k.config.Payloads.ListGaps(), k.config.Payloads.GetColdLoss())
	blocks = addRestorableLoss(k.config.Chain.ListGaps(), k.config.Chain.GetColdLoss())
	return payloads.RemoveRange(unneeded), blocks.RemoveRange(unneeded)
}

// backfillGaps fills the gaps above the executed height from the lowest height if it can, and the others from the highest, each payload
// before its block. After a height that no peer serves, it continues with the next lower one that some peer may hold, and returns the first such failure.
func (k *Keeper) backfillGaps(ctx context.Context) (hasFetched bool, failure error) {
	var (
		totalCount               uint64
		payloadLimit, blockLimit protocol.Height = math.MaxUint64, math.MaxUint64
	)
	getGapReports := sync.OnceValue(func() []gapReport { return k.pollGapReports(ctx) })
	oldestFirst := oldestFirstFetch{keeper: k, spanBlocks: firstSpanBlocks}
	for {
		payloads, blocks := k.listNeededGaps()
		remaining := max(payloads.CountHeights(), blocks.CountHeights())
		totalCount = max(totalCount, remaining)
		k.reportProgress(totalCount-remaining, totalCount)
		if hasFetchedOldest, err := oldestFirst.fetchOldestPayloads(ctx); err != nil {
			return hasFetched, err
		} else if hasFetchedOldest {
			hasFetched = true
			k.unservedHeight.Store(0)
			continue
		}

		gap, kind, limit, backfillRange := payloads.LimitHeights(payloadLimit).GetHighest(), kindPayload, &payloadLimit, k.backfillPayloads
		if blockGap := blocks.RemoveSet(payloads).LimitHeights(blockLimit).GetHighest(); blockGap.Last > gap.Last {
			gap, kind, limit, backfillRange = blockGap, kindBlock, &blockLimit, k.backfillBlocks
		}
		if gap.IsEmpty() {
			return hasFetched, failure
		}
		err := backfillRange(ctx, gap)
		if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable {
			err = k.RestorePayloads(ctx, unreadable.Heights)
		}
		switch {
		case err == nil:
			hasFetched = true
			k.unservedHeight.Store(0)
		case !errors.Is(err, errkind.ErrUnavailable) || ctx.Err() != nil || gap.Last > k.getExecutedHeight():
			return hasFetched, err
		default:
			failure, *limit = cmp.Or(failure, err), k.findNextSourceHeight(kind, gap, getGapReports())
		}
	}
}

func (k *Keeper) backfillPayloads(ctx context.Context, heights gaps.Range) (err error) {
	var lastHash common.Hash
	if heights.Last, lastHash, err = k.findVerifiablePayload(ctx, heights); err != nil {
		return err
	}
	payloads, err := k.fetchPayloads(ctx, heights, lastHash)
	if err != nil {
		return err
	}
	return k.config.Payloads.BackfillPayloads(payloads)
}

func (k *Keeper) backfillBlocks(ctx context.Context, heights gaps.Range) error {
	last, err := k.findVerifiableBlock(ctx, heights)
	if err != nil {
		return err
	}
	blocks, err := k.fetchBlocks(ctx, gaps.Range{First: heights.First, Last: last.Height}, last.BlockHash, k.config.Payloads.GetPayload)
	if err != nil {
		return err
	}
	return k.config.Chain.BackfillBlocks(blocks)
}

// findVerifiablePayload is findVerifiableBlock for a payload.
func (k *Keeper) findVerifiablePayload(ctx context.Context, heights gaps.Range) (protocol.Height, common.Hash, error) {
	if child, err := k.config.Payloads.GetPayload(heights.Last + 1); err == nil {
		return heights.Last, child.ParentHash, nil
	} else if !errors.Is(err, errkind.ErrUnavailable) || heights.Last >= k.getExecutedHeight() {
		return 0, common.Hash{}, err
	}
	if child, err := k.config.Chain.GetHeader(heights.Last + 1); err == nil {
		return heights.Last, child.Payload.ParentHash, nil
	}
	block, err := k.findVerifiableBlock(ctx, heights)
	if err != nil {
		return 0, common.Hash{}, err
	}
	header, err := k.fetchHeader(ctx, block)
	if err != nil {
		return 0, common.Hash{}, err
	}
	return block.Height, header.MixDigest, nil
}

// findVerifiableBlock returns the highest block of heights whose hash is in the state, in a certificate of the current epoch, or in
// a chain of headers from a stored block. A certificate of an earlier epoch proves nothing, because retired keys may sign anything.
func (k *Keeper) findVerifiableBlock(ctx context.Context, heights gaps.Range) (protocol.Checkpoint, error) {
	if child, err := k.config.Chain.GetHeader(heights.Last + 1); err == nil {
		return protocol.Checkpoint{Height: heights.Last, BlockHash: child.ParentHash}, nil
	} else if !errors.Is(err, gaps.ErrMissing) {
		return protocol.Checkpoint{}, err
	}
	block, err := k.config.Chain.FindRecordedBlock(heights.Last)
	if err != nil {
		return block, err
	}
	if unrecorded := (gaps.Range{First: max(heights.First, block.Height+1, k.config.Network.GetFirstHeight()), Last: heights.Last}); !unrecorded.IsEmpty() {
		if certified, err := k.config.Checkpoints.FetchHighestCertificate(ctx, unrecorded); err == nil {
			block = certified.Checkpoint
		}
	}
	if block.Height < heights.Last {
		if linked, err := k.linkAcrossGap(ctx, heights.Last); !errors.Is(err, errkind.ErrUnavailable) {
			return linked, err
		}
	}
	if block.Height < heights.First {
		return block, errkind.Unavailablef("neither the state nor a certificate of this epoch has the hash of a block from %d to %d", heights.First, heights.Last)
	}
	return block, nil
}
