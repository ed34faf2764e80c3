package ordering

import (
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// checkLimits bounds the work that executing payload can cause.
func checkLimits(limits protocol.BlockLimits, payload *protocol.Payload) error {
	if claim := payload.AnchorClaim; claim != nil && len(claim.Script) > protocol.MaxAnchorScriptBytes {
		return errkind.Invalidf("anchor script has %d bytes, the limit is %d", len(claim.Script), protocol.MaxAnchorScriptBytes)
	}
	if count := uint64(len(payload.Transactions)); count > limits.TransactionCount {
		return errkind.Invalidf("payload has %d transactions, the limit is %d", count, limits.TransactionCount)
	}
	remainingBytes, remainingGas := limits.TransactionBytes, limits.Gas
	for index, transaction := range payload.Transactions {
		gas, err := execution.ReadGasLimit(transaction)
		if err != nil {
			return errkind.Invalidf("transaction %d has no gas limit: %w", index, err)
		}
		if uint64(len(transaction)) > remainingBytes || gas > remainingGas {
			return errkind.Invalidf("transaction %d exceeds the payload's limit of %d bytes or %d gas", index, limits.TransactionBytes, limits.Gas)
		}
		remainingBytes -= uint64(len(transaction))
		remainingGas -= gas
	}
	return nil
}
