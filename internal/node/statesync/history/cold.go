package history

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// coldRetryInterval is the pause after a failure of the cold directory or a pass of scrubColdFiles, and the period of the search for missing files.
	coldRetryInterval = time.Minute
	// scrubBytesPerSecond is 675 GiB a day, about four times the growth of the history at the mission load.
	scrubBytesPerSecond = 8 << 20
)

// scrubColdFiles finds damaged records that no client reads, while a peer may still have a copy.
func (k *Keeper) scrubColdFiles(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, targetReplyBytes)
	for pause := pollInterval; k.config.ColdDirectory != "" && concurrency.Sleep(ctx, pause); pause = coldRetryInterval {
		if err := errors.Join(k.config.Payloads.ScrubColdFiles(ctx, limiter), k.config.Chain.ScrubColdFiles(ctx, limiter)); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// moveOldHistory moves payloads and receipts to the cold directory. While that fails they stay where they are.
func (k *Keeper) moveOldHistory(ctx context.Context) error {
	if err := k.CheckColdFiles(); err != nil {
		return err
	}
	checkTime := time.Now()
	for interval := pollInterval; k.config.ColdDirectory != "" && concurrency.Sleep(ctx, interval); {
		if time.Since(checkTime) >= coldRetryInterval {
			if err := k.CheckColdFiles(); err != nil {
				return err
			}
			checkTime = time.Now()
		}
		heights, hotCount := k.config.Readiness.GetHeights(), max(k.config.Readiness.CountBlocks(k.config.ColdAfter), MinRetainedBlocks)
		limit := max(min(heights.Executed, heights.Finalized), hotCount) - hotCount
		switch err := errors.Join(k.config.Payloads.MovePayloads(ctx, limit), k.config.Chain.MoveReceipts(ctx, limit)); {
		case errors.Is(err, errkind.ErrCorrupt):
			return err
		case err != nil && ctx.Err() == nil:
			interval = coldRetryInterval
			k.config.Logger.Error("cannot move old history to sync.cold_directory", "retry_in", interval, "error", err)
		default:
			interval = pollInterval
		}
	}
	return nil
}

// CheckColdFiles updates the records that are known to be lost.
func (k *Keeper) CheckColdFiles() error {
	return errors.Join(k.config.Payloads.CheckColdFiles(), k.config.Chain.CheckColdFiles())
}

// addRestorableLoss returns missing with the heights of loss that backfill may fetch.
func addRestorableLoss(missing gaps.Set, loss coldstore.Loss) gaps.Set {
	if loss.IsRestorable {
		return missing.AddSet(loss.Heights)
	}
	return missing
}

// addDefiniteLoss is addRestorableLoss without the records that may be intact.
func addDefiniteLoss(missing gaps.Set, loss coldstore.Loss) gaps.Set {
	loss.Heights = loss.Heights.RemoveSet(loss.Inaccessible)
	return addRestorableLoss(missing, loss)
}

// RestorePayloads fetches the unreadable payloads of a cold file into the log, from where
// moveOldHistory writes the file again. The hash chain starts at the next readable payload.
func (k *Keeper) RestorePayloads(ctx context.Context, heights gaps.Range) error {
	for !heights.IsEmpty() {
		child, err := k.config.Payloads.GetPayload(heights.Last + 1)
		if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable {
			heights.Last = unreadable.Heights.Last
			continue
		}
		if err != nil {
			return err
		}
		payloads, err := k.fetchPayloads(ctx, heights, child.ParentHash)
		if err != nil {
			return err
		}
		if err := k.config.Payloads.BackfillPayloads(payloads); err != nil {
			return err
		}
		heights.Last = payloads[len(payloads)-1].Height - 1
	}
	return nil
}

// readColdItems answers request from the files that an earlier database has left in the cold directory. They have
// no headers, so blocks need a peer that has kept those. The caller verifies the items.
func (k *Keeper) readColdItems(ctx context.Context, request historyRequest, lastHash common.Hash) [][]byte {
	heights := request.Heights
	if request.Kind == kindHeader || k.findColdHeight(request.Kind, gaps.Range{First: heights.Last, Last: heights.Last}) == 0 {
		return nil
	}
	readItem := func(height protocol.Height) ([]byte, error) {
		if _, encoding := k.config.Payloads.FindColdPayload(gaps.Range{First: height, Last: height}); encoding != nil {
			return encoding, nil
		}
		return nil, errkind.ErrUnavailable
	}
	if request.Kind == kindBlock {
		headers, err := k.fetchHeaders(ctx, heights, lastHash)
		if err != nil {
			return nil
		}
		heights.First = heights.Last + 1 - protocol.Height(len(headers))
		readItem = func(height protocol.Height) ([]byte, error) {
			if _, transactions, receipts := k.config.Chain.FindColdContent(gaps.Range{First: height, Last: height}); receipts != nil {
				return execution.EncodeBlockParts(headers[heights.Last-height], transactions, receipts), nil
			}
			return nil, errkind.ErrUnavailable
		}
	}
	items, _ := collectHistoryItems(heights, readItem)
	return items
}

// findColdHeight returns the highest of heights for which a cold file has the payload or the receipts, or 0.
func (k *Keeper) findColdHeight(kind itemKind, heights gaps.Range) (height protocol.Height) {
	if kind == kindPayload {
		height, _ = k.config.Payloads.FindColdPayload(heights)
	} else {
		height, _, _ = k.config.Chain.FindColdContent(heights)
	}
	return height
}

// findNextSourceHeight is findResumeHeight with the cold files as a further source. If they have
// failed.Last, a header is missing, and only reports show where one exists again.
func (k *Keeper) findNextSourceHeight(kind itemKind, failed gaps.Range, reports []gapReport) protocol.Height {
	peerHeight := findResumeHeight(failed, reports)
	if coldHeight := k.findColdHeight(kind, gaps.Range{First: peerHeight + 1, Last: failed.Last}); coldHeight < failed.Last {
		return max(peerHeight, coldHeight)
	}
	return peerHeight
}

// checkBlocksBelowGaps compares the block below each gap with its hash in the state, because no hash chain links it to the head.
func (k *Keeper) checkBlocksBelowGaps() error {
	for _, gap := range k.config.Chain.ListGaps() {
		height := gap.First - 1
		recorded, err := k.config.Chain.FindRecordedBlock(height)
		if err != nil || height == 0 || recorded.Height != height {
			continue
		}
		if header, err := k.config.Chain.GetHeader(height); err == nil && header.Hash() != recorded.BlockHash {
			return errkind.MarkIrreplaceable(errkind.Corruptf("block %d has hash %s, expected %s: it is of a discarded history, so also empty any sync.cold_directory",
				height, header.Hash(), recorded.BlockHash))
		}
	}
	return nil
}
