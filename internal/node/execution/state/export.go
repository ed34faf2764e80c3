package state

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Export reads the records of one state. They depend only on the content of the state, so all nodes
// export the same bytes. It stays valid until Close, however far the head advances, at the cost of
// the disk space of the words that change meanwhile. It is safe for concurrent use.
type Export struct {
	database *Database
	version  *diskVersion
}

// OpenExport returns an export of the finalized state at height, once that has been persisted. Its
// errors are those of GetSnapshot. A state below the one at which the database was opened is ErrPruned.
func (d *Database) OpenExport(ctx context.Context, height protocol.Height) (*Export, error) {
	snapshot, err := d.GetSnapshot(height)
	if err != nil {
		return nil, err
	}
	progress, err := d.progress.WaitUntil(ctx, func(progress writerProgress) bool { return progress.height >= height || progress.err != nil })
	if err := cmp.Or(err, progress.err); err != nil {
		return nil, err
	}
	version := snapshot.source.Load().version
	if !d.acquireVersion(version) {
		return nil, newPrunedError(height)
	}
	return &Export{database: d, version: version}, nil
}

// ReadRecords returns the records with keys in [start, end) in ascending order. An empty bound is no
// limit. It stops after the record with which the keys and values reach maxBytes. nextKey is the
// start of the remainder, or nil if the range is complete.
func (e *Export) ReadRecords(start, end []byte, maxBytes int) (records []Record, nextKey []byte, err error) {
	err = e.version.useSnapshot(func(source pebble.Reader) error {
		return scanWords(source, start, end, func(record Record, _ *decodedRecord) bool {
			if maxBytes <= 0 && len(records) > 0 {
				nextKey = bytes.Clone(record.Key)
				return false
			}
			records = append(records, Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
			maxBytes -= len(record.Key) + len(record.Value)
			return true
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return records, nextKey, nil
}

// Close releases the state. Call it exactly once.
func (e *Export) Close() error { return e.database.releaseVersion(e.version) }
