package ordering

import (
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// CheckHeader checks every header field of a payload without a change, except the pin. It reads no clock; CheckClock does.
func CheckHeader(parent *protocol.SealedPayload, header protocol.PayloadHeader) error {
	expected := parent.NewChild(header.Timestamp).PayloadHeader
	expected.Pin = header.Pin
	if header.RulesVersion == parent.RulesVersion && parent.Change == nil { // Stored history has earlier versions.
		expected.RulesVersion = header.RulesVersion
	}
	if header != expected {
		return errkind.Invalidf("payload header is %+v, expected %+v", header, expected)
	}
	if header.Timestamp <= parent.Timestamp {
		return errkind.Invalidf("timestamp %d does not exceed the parent's timestamp %d", header.Timestamp, parent.Timestamp)
	}
	return nil
}
