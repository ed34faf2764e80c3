package mempool

import "github.com/pinchain/pinchain/internal/protocol"

// emptyHeightSet has the recent heights whose latest payload has no transactions, each at its height modulo the length.
type emptyHeightSet [256]protocol.Height

func (s *emptyHeightSet) getSlot(height protocol.Height) *protocol.Height {
	return &s[height%protocol.Height(len(s))]
}

func (s *emptyHeightSet) recordPayload(payload *protocol.SealedPayload) {
	if slot := s.getSlot(payload.Height); len(payload.Transactions) == 0 {
		*slot = payload.Height
	} else {
		*slot = 0
	}
}

// skipEmptyPayloads returns the height below the first payload above executedHeight that may have transactions.
// The empty payloads before it are latency, as of a slow disk, and no backlog: further empty ones would not reduce their number.
func (s *emptyHeightSet) skipEmptyPayloads(executedHeight protocol.Height) protocol.Height {
	for *s.getSlot(executedHeight + 1) == executedHeight+1 {
		executedHeight++
	}
	return executedHeight
}

// hasMoreNonEmptyPayloads reports whether over limit payloads above executedHeight, and up to lastHeight, may have transactions.
func (s *emptyHeightSet) hasMoreNonEmptyPayloads(executedHeight, lastHeight protocol.Height, limit int) bool {
	for range limit + 1 {
		executedHeight = s.skipEmptyPayloads(executedHeight) + 1
	}
	return executedHeight <= lastHeight
}
