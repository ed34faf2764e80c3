package execution

import (
	"crypto/sha256"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
)

// GetHint returns the verified sender hint, or nil. The caller must not modify it.
func (t *Transaction) GetHint() *senderhint.Hint { return t.hint }

// VerifyHints saves Decode the sender recovery of encodings, if hints has the right senderhint.Hint for each.
func (c *TransactionCache) VerifyHints(encodings [][]byte, hints []byte) {
	batch := make([]*payloadEntry, len(encodings))
	for index, raw := range encodings {
		batch[index] = &payloadEntry{raw: raw, hint: getHint(hints, index)}
	}
	(&entryDecoder{cache: c, threadCount: 1}).verifyHints(batch)
}

// FindDecoded returns the result of Decode if that needs no work, and otherwise nil.
func (c *TransactionCache) FindDecoded(raw []byte) *Transaction {
	transaction, _ := c.decoded.getValue(sha256.Sum256(raw))
	return transaction
}
