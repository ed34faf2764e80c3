package coldstore

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// minScrubCostBytes is the least that ScrubFiles charges for a record, because each read opens a file.
const minScrubCostBytes = 4096

// ScrubFiles reads every moved record once, and adds the unreadable ones to the Loss. It takes one token of limiter
// for each byte. If ctx ends, the next call continues with the same file, also after a restart.
func (s *Store) ScrubFiles(ctx context.Context, limiter *rate.Limiter) error {
	var scrubbedHeight protocol.Height
	if err := s.readMetadata(scrubbedHeightKey, &scrubbedHeight); err != nil {
		return err
	}
	for uint64(scrubbedHeight) < s.movedHeight.Load() {
		heights := getFileHeights(scrubbedHeight + 1)
		if err := s.scrubFile(ctx, heights, limiter); err != nil {
			return err
		}
		scrubbedHeight = heights.Last
		if err := s.config.Database.Set([]byte(scrubbedHeightKey), protocol.MustEncodeRLP(scrubbedHeight), pebble.NoSync); err != nil {
			return err
		}
	}
	return s.config.Database.Delete([]byte(scrubbedHeightKey), pebble.NoSync)
}

// scrubFile skips the records whose loss is known. It ends at the first new failure, for which recordLoss verifies the whole file.
func (s *Store) scrubFile(ctx context.Context, heights gaps.Range, limiter *rate.Limiter) error {
	for _, readable := range (gaps.Set{heights}).RemoveSet(s.listRecordedLoss(heights)) {
		for height := readable.First; height <= readable.Last; height++ {
			record, readErr := s.readRecord(height)
			for cost := max(len(record), minScrubCostBytes); cost > 0; cost -= limiter.Burst() {
				if err := limiter.WaitN(ctx, min(cost, limiter.Burst())); err != nil {
					return err
				}
			}
			if readErr == nil {
				continue
			}
			if err := s.recordLoss(gaps.Range{First: height, Last: height}); err != nil {
				return err
			}
			// The read also fails for a file whose records have not been moved yet.
			if len(s.listRecordedLoss(heights)) > 0 {
				s.config.Logger.Warn("found unreadable records in a cold file", "path", s.getPath(heights), "error", readErr)
			}
			return nil
		}
	}
	return nil
}
