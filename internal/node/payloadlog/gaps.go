package payloadlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ListGaps returns the heights below the last payload that the log lacks.
func (l *Log) ListGaps() gaps.Set { return l.gapTracker.Gaps().Load() }

// SkipTo durably makes a payload that the caller knows to be finalized the last one, and leaves a
// gap below it. It does nothing if the log has reached that height.
func (l *Log) SkipTo(payload *protocol.SealedPayload) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	lastHeight := l.last.Load().Height
	if payload.Height <= lastHeight {
		return nil
	}
	batch := l.db.NewBatch()
	defer batch.Close()
	if err := batch.Set(encodeKey(payload.Height), payload.Encoding, nil); err != nil {
		return err
	}
	if err := l.gapTracker.CommitGap(batch, gaps.Range{First: lastHeight + 1, Last: payload.Height - 1}, pebble.Sync); err != nil {
		return fmt.Errorf("write payload %d: %w", payload.Height, err)
	}
	l.skippedHeight = payload.Height
	l.last.Store(payload)
	return nil
}

// BackfillPayloads stores the nearest ancestors of a stored payload, in descending order. The
// caller has verified them.
func (l *Log) BackfillPayloads(payloads []*protocol.SealedPayload) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	for _, payload := range payloads {
		if err := batch.Set(encodeKey(payload.Height), payload.Encoding, nil); err != nil {
			return err
		}
	}
	heights := gaps.Range{First: payloads[len(payloads)-1].Height, Last: payloads[0].Height}
	if err := l.gapTracker.CommitBackfill(batch, heights); err != nil {
		return err
	}
	l.cold.RecordBackfill(heights)
	return nil
}

// PrunePayloads deletes the lowest consecutive payloads up to limit, which is below the last one.
func (l *Log) PrunePayloads(limit protocol.Height) error {
	pruned := l.ListGaps().FindLowestStored(limit)
	if pruned.IsEmpty() {
		return nil
	}
	batch := l.db.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange(encodeKey(pruned.First), encodeKey(pruned.Last+1), nil); err != nil {
		return err
	}
	if err := l.gapTracker.CommitGap(batch, pruned, pebble.NoSync); err != nil {
		return err
	}
	return classifyLogError(l.removeUnusedLinks(pruned.Last))
}
