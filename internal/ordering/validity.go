package ordering

import (
	"github.com/pinchain/pinchain/internal/errkind"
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
