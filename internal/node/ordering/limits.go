package ordering

import (
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// checkLimits bounds the size of payload. Execution bounds its work, so declared gas has no limit here.
func checkLimits(limits protocol.BlockLimits, payload *protocol.Payload) error {
	if claim := payload.AnchorClaim; claim != nil && len(claim.Script) > protocol.MaxAnchorScriptBytes {
		return errkind.Invalidf("anchor script has %d bytes, the limit is %d", len(claim.Script), protocol.MaxAnchorScriptBytes)
	}
	if count := uint64(len(payload.Transactions)); count > limits.TransactionCount {
		return errkind.Invalidf("payload has %d transactions, the limit is %d", count, limits.TransactionCount)
	}
	remainingBytes := limits.TransactionBytes
	for index, transaction := range payload.Transactions {
		if _, err := execution.ReadGasLimit(transaction); err != nil {
			return errkind.Invalidf("transaction %d has no gas limit: %w", index, err)
		}
		if uint64(len(transaction)) > remainingBytes {
			return errkind.Invalidf("transaction %d exceeds the payload's limit of %d bytes", index, limits.TransactionBytes)
		}
		remainingBytes -= uint64(len(transaction))
	}
	return nil
}
