package kvstore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// retentionStep is the least number of heights in one range deletion, because each slows reads until it is compacted.
const retentionStep = 256

// Retention bounds the keys | Prefix | height, 8 big-endian | of a database. It is not safe for concurrent use.
type Retention struct {
	Prefix byte
	// HeightCount is how many heights below the last one are kept at least. 0 keeps all.
	HeightCount uint64

	deletedBelow uint64
}

// DeleteExpired deletes the keys that are more than HeightCount below lastHeight. It does not sync.
func (r *Retention) DeleteExpired(writer pebble.Writer, lastHeight uint64) error {
	limit := lastHeight - min(lastHeight, r.HeightCount)
	if r.HeightCount == 0 || limit < r.deletedBelow+retentionStep {
		return nil
	}
	start, end := binary.BigEndian.AppendUint64([]byte{r.Prefix}, r.deletedBelow), binary.BigEndian.AppendUint64([]byte{r.Prefix}, limit)
	r.deletedBelow = limit
	return writer.DeleteRange(start, end, pebble.NoSync)
}
