package comparison

import (
	"testing"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// measureBlocks executes each element of blocks as a payload with an honest leader's hints, and an empty cache of transactions.
func measureBlocks(b *testing.B, h *executiontest.Harness, blocks [][][]byte) {
	leaderCache, payloads := execution.NewTransactionCache(h.Network), []*protocol.SealedPayload{h.GetHeadPayload()}
	for index, entries := range blocks {
		payload := h.NewPayload(payloads[index], nil, entries...)
		var hints []byte
		for _, transaction := range leaderCache.DecodeBatch(entries, nil) {
			hints = append(hints, transaction.GetHint()[:]...)
		}
		payload.SenderHints = hints
		payloads = append(payloads, payload.Seal())
	}
	executiontest.MeasureExecution(b, h.Chain, payloads[1:])
	reportRate(b, len(blocks)*len(blocks[0]))
}

func reportRate(b *testing.B, transactionCount int) {
	b.ReportMetric(float64(transactionCount)/b.Elapsed().Seconds(), "tx/s")
}
