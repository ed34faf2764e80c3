package mempool

import (
	"cmp"
	"slices"
	"sync"
	"time"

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
	encodings [][]byte
	hints     []byte
	// isFull ends the delay, and isVerified the wait of the other callers.
	isFull, isVerified chan struct{}
}

// hintBatcher merges concurrent calls of verify. It is safe for concurrent use.
type hintBatcher struct {
	verify func(encodings [][]byte, hints []byte)

	mutex sync.Mutex
	open  *hintBatch
	// count covers the time from windowStart on. isBatching results from the previous window.
	windowStart time.Time
	count       int
	isBatching  bool
}

// verifyHints implements Environment.VerifyHints. The caller that opens a batch verifies it.
func (b *hintBatcher) verifyHints(encodings [][]byte, hints []byte) {
	batch, isFirst := b.joinBatch(encodings, hints)
	if !isFirst {
		<-batch.isVerified
		return
	}
	select {
	case <-batch.isFull:
	case <-time.After(maxHintDelay):
	}
	b.mutex.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mutex.Unlock()
	b.verify(batch.encodings, batch.hints)
	close(batch.isVerified)
}

// joinBatch does not delay a full chunk, because its peer has more.
func (b *hintBatcher) joinBatch(encodings [][]byte, hints []byte) (batch *hintBatch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.count += len(encodings)
	if elapsed := time.Since(b.windowStart); elapsed >= rateWindow {
		b.isBatching, b.windowStart, b.count = float64(b.count) >= minBatchedRate*elapsed.Seconds(), time.Now(), 0
	}
	if isFirst = b.open == nil; isFirst {
		b.open = &hintBatch{isFull: make(chan struct{}), isVerified: make(chan struct{})}
	}
	batch = b.open
	batch.encodings, batch.hints = append(batch.encodings, encodings...), append(batch.hints, hints...)
	if !b.isBatching || len(encodings) == hintedChunkSize || len(batch.encodings) >= 4*hintedChunkSize {
		b.open = nil
		close(batch.isFull)
	}
	return batch, isFirst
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

// admitHintedBatch ignores a peer's hints after a wrong one, which has made the verification of other peers' hints fail.
func (m *Machine) admitHintedBatch(items [][]byte, hints []byte, peer *peerQuotas) (firstErr error) {
	for chunk := range slices.Chunk(items, hintedChunkSize) {
		m.environment.VerifyHints(chunk, hints[:len(chunk)*senderhint.Size])
		for _, raw := range chunk {
			transaction, err := m.environment.DecodeReceived(raw)
			if err != nil || (transaction.GetHint() != nil && *transaction.GetHint() != senderhint.Hint(hints)) {
				peer.hasSentWrongHint = true
				return cmp.Or(err, errWrongHint)
			}
			hints = hints[senderhint.Size:]
		}
		firstErr = cmp.Or(firstErr, m.admitBatch(chunk, &peer.forwarded, nil))
	}
	return firstErr
}
