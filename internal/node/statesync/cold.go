package statesync

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// coldRetryInterval is the pause after a failure of the cold directory.
const coldRetryInterval = time.Minute

// moveOldHistory moves payloads and receipts to the cold directory. While that fails they stay where they are.
func (s *Syncer) moveOldHistory(ctx context.Context) error {
	for interval := pollInterval; s.config.ColdDirectory != "" && concurrency.Sleep(ctx, interval); {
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
