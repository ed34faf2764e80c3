package mempool

import (
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// An entry node forwards the sender hint of each transaction. The leader verifies those of many peers
// together, because the cost of a signature falls with the length of its batch.
const (
	// hintedChunkSize transactions with hints take about as long as chunkSize without.
	hintedChunkSize = 128
	maxHintDelay    = 20 * time.Millisecond
	// Below minBatchedRate transactions a second, a batch would save less time than it waits.
	minBatchedRate = 5000
	rateWindow     = 200 * time.Millisecond
)

var errWrongHint = errkind.Invalidf("a forwarded transaction has a wrong sender hint")

type hintBatch struct {
	encodings    [][]byte
	hints        []byte
	transactions []*execution.Transaction
	// isFull ends the delay, and isVerified the wait of the other callers.
	isFull, isVerified chan struct{}
}

// hintBatcher merges concurrent calls of decode. It is safe for concurrent use.
type hintBatcher struct {
	decode func(encodings [][]byte, hints []byte) []*execution.Transaction

	mutex sync.Mutex
	open  *hintBatch
	// count covers the time from windowStart on. isBatching results from the previous window.
	windowStart time.Time
	count       int
	isBatching  bool
}

// decodeChunk implements Environment.DecodeReceived. The caller that opens a batch decodes it.
func (b *hintBatcher) decodeChunk(encodings [][]byte, hints []byte) []*execution.Transaction {
	if len(hints) == 0 {
		return b.decode(encodings, nil)
	}
	batch, offset := b.joinBatch(encodings, hints)
	if offset == 0 {
		select {
		case <-batch.isFull:
		case <-time.After(maxHintDelay):
		}
		b.mutex.Lock()
		if b.open == batch {
			b.open = nil
		}
		b.mutex.Unlock()
		batch.transactions = b.decode(batch.encodings, batch.hints)
		close(batch.isVerified)
	}
	<-batch.isVerified
	return batch.transactions[offset:][:len(encodings)]
}

// joinBatch does not delay a full chunk, because its peer has more.
func (b *hintBatcher) joinBatch(encodings [][]byte, hints []byte) (batch *hintBatch, offset int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.count += len(encodings)
	if elapsed := time.Since(b.windowStart); elapsed >= rateWindow {
		b.isBatching, b.windowStart, b.count = float64(b.count) >= minBatchedRate*elapsed.Seconds(), time.Now(), 0
	}
	if b.open == nil {
		b.open = &hintBatch{isFull: make(chan struct{}), isVerified: make(chan struct{})}
	}
	batch, offset = b.open, len(b.open.encodings)
	batch.encodings, batch.hints = append(batch.encodings, encodings...), append(batch.hints, hints...)
	if !b.isBatching || len(encodings) == hintedChunkSize || len(batch.encodings) >= 4*hintedChunkSize {
		b.open = nil
		close(batch.isFull)
	}
	return batch, offset
}

// appendHints appends the hints of pooled items to message, unless one is unknown.
func (m *Machine) appendHints(message []byte, items [][]byte) []byte {
	hinted := message
	for _, raw := range items {
		e := m.table.findEncoding(raw)
		if e == nil || e.GetHint() == nil {
			return message
		}
		hinted = append(hinted, e.GetHint()[:]...)
	}
	return hinted
}

// hasWrongHint compares hints, which may be empty, with the verified ones of candidates.
func hasWrongHint(candidates []*entry, hints []byte) bool {
	for index, candidate := range candidates[:len(hints)/senderhint.Size] {
		if hint := candidate.GetHint(); hint != nil && *hint != senderhint.Hint(hints[index*senderhint.Size:]) {
			return true
		}
	}
	return false
}
