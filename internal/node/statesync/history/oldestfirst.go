package history

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// This file fetches the payloads that execution waits for from the oldest on, because the peers prune in that order.
// Only a later block proves a payload, so the node first follows the headers down, which are small, and have the payloads' hashes.

// firstSpanBlocks is small, because each span is fetched from its end, and the peers may be about to prune its start.
const firstSpanBlocks = 16

// oldestFirstFetch is the state of one pass over the gaps.
type oldestFirstFetch struct {
	keeper *Keeper
	// spanBlocks doubles up to maxHistoryItems, at whose multiples the linker has the hashes.
	spanBlocks protocol.Height
	// retryTime follows a failure. Until then the caller fetches the newest payloads, which needs no header.
	retryTime time.Time
}

// fetchOldestPayloads makes one request for the lowest missing payloads above the executed height, and reports whether it has
// stored some. It leaves a single short gap to the caller. Its errors are local ones.
func (f *oldestFirstFetch) fetchOldestPayloads(ctx context.Context) (hasFetched bool, err error) {
	k := f.keeper
	missing := k.config.Payloads.ListGaps().RemoveRange(gaps.Range{First: 1, Last: k.getExecutedHeight()})
	if len(missing) == 0 || time.Now().Before(f.retryTime) {
		return false, nil
	}
	gap := missing[0]
	switch span := (gaps.Range{First: gap.First, Last: gaps.AlignRange(gap.First, f.spanBlocks).Last}); {
	case gap.Last > span.Last && gap.Last-gap.First >= firstSpanBlocks:
		if err = k.backfillSpanEnd(ctx, span, gap.Last+1); err == nil {
			f.spanBlocks = min(2*f.spanBlocks, maxHistoryItems)
		}
	case len(missing) > 1:
		err = k.backfillPayloads(ctx, gap)
	default:
		return false, nil
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		f.retryTime = time.Now().Add(pollInterval)
		return false, nil
	}
	return err == nil, err
}

// backfillSpanEnd stores the highest payloads of span, which a gap follows up to storedHeight.
func (k *Keeper) backfillSpanEnd(ctx context.Context, span gaps.Range, storedHeight protocol.Height) error {
	descendant, err := k.findDescendant(ctx, gaps.Range{First: span.Last, Last: storedHeight})
	if err != nil {
		return err
	}
	last, err := k.unexecutedLinker.linkAncestor(ctx, descendant, span.Last)
	if err != nil {
		return err
	}
	header, err := k.fetchHeader(ctx, last)
	if err != nil {
		return err
	}
	payloads, err := k.fetchPayloads(ctx, span, header.MixDigest)
	if err != nil {
		return err
	}
	return k.config.Payloads.BackfillPayloads(payloads)
}

// findDescendant returns a block from heights.First on: the last one of its epoch, or one of heights that the current validators certify.
func (k *Keeper) findDescendant(ctx context.Context, heights gaps.Range) (protocol.Checkpoint, error) {
	epochs := k.config.Network.Epochs
	if next, err := epochs.Get(epochs.GetByHeight(heights.First).Epoch() + 1); err == nil {
		return next.ParentCheckpoint.Checkpoint, nil
	}
	certified, err := k.config.Checkpoints.ObtainCertificate(ctx, heights)
	return certified.Checkpoint, err
}
