package execution

import (
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/protocol"
)

func getHint(hints []byte, entryIndex int) *senderhint.Hint {
	return (*senderhint.Hint)((*[protocol.SenderHintBytes]byte)(hints[entryIndex*protocol.SenderHintBytes:]))
}

// BuildHints returns protocol.Payload.SenderHints for entries. A hint is zero unless the TransactionCache has its entry.
func (c *Chain) BuildHints(entries [][]byte) []byte {
	hints := make([]byte, len(entries)*protocol.SenderHintBytes)
	for index, raw := range entries {
		if transaction := c.processor.transactions.findTransaction(raw); transaction != nil && transaction.hint != nil {
			*getHint(hints, index) = *transaction.hint
		}
	}
	return hints
}
