package execution

import (
	"bytes"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/protocol"
)

// hintCacheBytes holds the hints of 2.8 million transactions, for a node that votes while it replays. Execute removes
// those of its payload and of all earlier proposals.
const hintCacheBytes = 256 << 20

func getHint(hints []byte, entryIndex int) *senderhint.Hint {
	return (*senderhint.Hint)(hints[entryIndex*senderhint.Size:])
}

// BuildHints returns the argument of AddHints on other nodes: a senderhint.Hint for each entry of the encoded payload, which
// is zero unless TransactionCache.Decode has recently accepted the entry. It returns nil for a payload too short to gain from hints.
func (c *Chain) BuildHints(payload []byte) []byte {
	entries, err := protocol.SplitTransactions(payload)
	if err != nil || len(entries) < minHintBatchLength {
		return nil
	}
	hints := make([]byte, len(entries)*senderhint.Size)
	for index, raw := range entries {
		if transaction, isCached := c.processor.transactions.decoded.getValue(sha256.Sum256(raw)); isCached && transaction.hint != nil {
			*getHint(hints, index) = *transaction.hint
		}
	}
	return hints
}

// AddHints lets a later execution of the payload verify its signatures in batches. Wrong hints cost only time.
func (c *Chain) AddHints(payloadHash common.Hash, hints []byte) {
	if len(hints) >= minHintBatchLength*senderhint.Size {
		c.processor.transactions.hintsByPayload.addValue(payloadHash, bytes.Clone(hints))
	}
}
