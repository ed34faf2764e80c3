package payloadlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// pruneLimitKey holds the RLP of the limit of the last PrunePayloads that deleted a payload, or of RaisePruneLimit.
const pruneLimitKey = "P"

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
	if err := errors.Join(
		batch.DeleteRange(encodeKey(pruned.First), encodeKey(pruned.Last+1), nil),
		batch.Set([]byte(pruneLimitKey), protocol.MustEncodeRLP(limit), nil),
	); err != nil {
		return err
	}
	return l.gapTracker.CommitGap(batch, pruned, pebble.NoSync)
}

// RaisePruneLimit durably records that the missing payloads up to limit are pruned or lost on every validator.
func (l *Log) RaisePruneLimit(limit protocol.Height) error {
	if stored, err := l.ReadPruneLimit(); err != nil || limit <= stored {
		return err
	}
	return l.db.Set([]byte(pruneLimitKey), protocol.MustEncodeRLP(limit), pebble.Sync)
}

// ReadPruneLimit returns the height up to which payloads were last pruned, also in an earlier run, or 0.
func (l *Log) ReadPruneLimit() (limit protocol.Height, err error) {
	encoding, found, err := kvstore.Get(l.db, []byte(pruneLimitKey))
	if found {
		err = rlp.DecodeBytes(encoding, &limit)
	}
	return limit, classifyLogError(err)
}
