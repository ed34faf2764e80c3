package statesync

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
func (s *Syncer) scrubColdFiles(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, targetChunkBytes)
	for pause := pollInterval; s.config.ColdDirectory != "" && concurrency.Sleep(ctx, pause); pause = coldRetryInterval {
		if err := errors.Join(s.config.Payloads.ScrubColdFiles(ctx, limiter), s.config.Chain.ScrubColdFiles(ctx, limiter)); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// moveOldHistory moves payloads and receipts to the cold directory. While that fails they stay where they are.
func (s *Syncer) moveOldHistory(ctx context.Context) error {
	if err := s.checkColdFiles(); err != nil {
		return err
	}
	checkTime := time.Now()
	for interval := pollInterval; s.config.ColdDirectory != "" && concurrency.Sleep(ctx, interval); {
		if time.Since(checkTime) >= coldRetryInterval {
			if err := s.checkColdFiles(); err != nil {
				return err
			}
			checkTime = time.Now()
		}
		heights, hotCount := s.config.Readiness.GetHeights(), max(s.config.Readiness.CountBlocks(s.config.ColdAfter.Duration), minRetainedBlocks)
		limit := max(min(heights.Executed, heights.Finalized), hotCount) - hotCount
		switch err := errors.Join(s.config.Payloads.MovePayloads(ctx, limit), s.config.Chain.MoveReceipts(ctx, limit)); {
		case errors.Is(err, errkind.ErrCorrupt):
			return err
		case err != nil && ctx.Err() == nil:
			interval = coldRetryInterval
			s.config.Logger.Error("cannot move old history to sync.cold_directory", "retry_in", interval, "error", err)
		default:
			interval = pollInterval
		}
	}
	return nil
}

func (s *Syncer) checkColdFiles() error {
	return errors.Join(s.config.Payloads.CheckColdFiles(), s.config.Chain.CheckColdFiles())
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

// restorePayloads fetches the unreadable payloads of a cold file into the log, from where
// moveOldHistory writes the file again. The hash chain starts at the next readable payload.
func (s *Syncer) restorePayloads(ctx context.Context, heights gaps.Range) error {
	for !heights.IsEmpty() {
		child, err := s.config.Payloads.GetPayload(heights.Last + 1)
		if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable {
			heights.Last = unreadable.Heights.Last
			continue
		}
		if err != nil {
			return err
		}
		payloads, err := s.fetchPayloads(ctx, heights, child.ParentHash)
		if err != nil {
			return err
		}
		if err := s.config.Payloads.BackfillPayloads(payloads); err != nil {
			return err
		}
		heights.Last = payloads[len(payloads)-1].Height - 1
	}
	return nil
}

// readColdItems answers request from the files that an earlier database has left in the cold directory. They have
// no headers, so blocks need a peer that has kept those. The caller verifies the items.
func (s *Syncer) readColdItems(ctx context.Context, request historyRequest, lastHash common.Hash) [][]byte {
	heights := request.Heights
	if request.Kind == kindHeader || s.findColdHeight(request.Kind, gaps.Range{First: heights.Last, Last: heights.Last}) == 0 {
		return nil
	}
	readItem := func(height protocol.Height) ([]byte, error) {
		if _, encoding := s.config.Payloads.FindColdPayload(gaps.Range{First: height, Last: height}); encoding != nil {
			return encoding, nil
		}
		return nil, errkind.ErrUnavailable
	}
	if request.Kind == kindBlock {
		headers, err := s.fetchHeaders(ctx, heights, lastHash)
		if err != nil {
			return nil
		}
		heights.First = heights.Last + 1 - protocol.Height(len(headers))
		readItem = func(height protocol.Height) ([]byte, error) {
			if _, transactions, receipts := s.config.Chain.FindColdContent(gaps.Range{First: height, Last: height}); receipts != nil {
				return execution.EncodeBlockParts(headers[heights.Last-height], transactions, receipts), nil
			}
			return nil, errkind.ErrUnavailable
		}
	}
	items, _ := collectHistoryItems(heights, readItem)
	return items
}

// findColdHeight returns the highest of heights for which a cold file has the payload or the receipts, or 0.
func (s *Syncer) findColdHeight(kind itemKind, heights gaps.Range) (height protocol.Height) {
	if kind == kindPayload {
		height, _ = s.config.Payloads.FindColdPayload(heights)
	} else {
		height, _, _ = s.config.Chain.FindColdContent(heights)
	}
	return height
}

// findNextSourceHeight is findResumeHeight with the cold files as a further source. If they have
// failed.Last, a header is missing, and only reports show where one exists again.
func (s *Syncer) findNextSourceHeight(kind itemKind, failed gaps.Range, reports []gapReport) protocol.Height {
	peerHeight := findResumeHeight(failed, reports)
	if coldHeight := s.findColdHeight(kind, gaps.Range{First: peerHeight + 1, Last: failed.Last}); coldHeight < failed.Last {
		return max(peerHeight, coldHeight)
	}
	return peerHeight
}

// adoptColdPayloads extends the log over the cold files that continue it, and reports whether replay can expect the next payload.
// It is only for payloads that no peer serves, because the files may be of a history that a restore of all validators has discarded.
func (s *Syncer) adoptColdPayloads() bool {
	head, isWaitingForPin := s.config.Chain.Head().Load(), false
	heights, parentHash := gaps.Range{First: head.Height() + 1, Last: s.getFinalHeight()}, head.MixDigest()
	if head.Height() == 0 {
		parentHash = s.config.Network.Epochs.List()[0].GenesisPayload().Hash
	}
	if s.isPayloadStored(heights.First) {
		return true
	}
	for distance := protocol.Height(1); ; distance *= 2 {
		payload := s.config.Payloads.FindColdContinuation(parentHash, heights)
		if payload == nil {
			return isWaitingForPin
		}
		// Consensus needs the header of the last pin, which may be orphaned and forgotten by all peers.
		if isWaitingForPin = s.checkPinHeader(payload.Pin) != nil; isWaitingForPin || payload.Epoch > s.config.Network.Epoch() {
			heights.Last = payload.Height - min(payload.Height, distance)
			continue
		}
		s.config.Logger.Info("no validator serves the next payload; replaying those in sync.cold_directory", "last_height", payload.Height)
		if err := s.config.Payloads.AdoptColdPayloads(heights.First, payload); err != nil {
			s.config.Logger.Error("cannot use the payloads in sync.cold_directory", "error", err)
		}
		return true
	}
}

// checkBlocksBelowGaps compares the block below each gap with its hash in the state, because no hash chain links it to the head.
func (s *Syncer) checkBlocksBelowGaps() error {
	for _, gap := range s.config.Chain.ListGaps() {
		height := gap.First - 1
		recorded, err := s.config.Chain.FindRecordedBlock(height)
		if err != nil || height == 0 || recorded.Height != height {
			continue
		}
		if header, err := s.config.Chain.GetHeader(height); err == nil && header.Hash() != recorded.BlockHash {
			return errkind.MarkIrreplaceable(errkind.Corruptf("block %d has hash %s, expected %s: it is of a discarded history, so also empty any sync.cold_directory",
				height, header.Hash(), recorded.BlockHash))
		}
	}
	return nil
}
