package ordering

import (
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxClockSkewMilliseconds is how far a payload's timestamp may be ahead of a voter's clock.
const maxClockSkewMilliseconds = 5000

// CheckHeader checks every header field except the pin.
func CheckHeader(parent *protocol.SealedPayload, header protocol.PayloadHeader, now protocol.Timestamp) error {
	expected := parent.NewChild(header.Timestamp).PayloadHeader
	expected.Pin = header.Pin
	if header != expected {
		return errkind.Invalidf("payload header is %+v, expected %+v", header, expected)
	}
	if header.Timestamp <= parent.Timestamp {
		return errkind.Invalidf("timestamp %d does not exceed the parent's timestamp %d", header.Timestamp, parent.Timestamp)
	}
	// The minimum step is always acceptable, so a parent from the future cannot stop the chain.
	if header.Timestamp > max(parent.Timestamp+1, now+maxClockSkewMilliseconds) {
		return errkind.Unavailablef("timestamp %d is more than %d ms ahead of the local time %d", header.Timestamp, maxClockSkewMilliseconds, now)
	}
	return nil
}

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
