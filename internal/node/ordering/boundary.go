package ordering

import (
	"bytes"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// CheckChild is CheckHeader for any payload of the epoch of network, with or without a change.
func CheckChild(network *protocol.Network, parent, payload *protocol.SealedPayload) error {
	if payload.Change == nil {
		if err := CheckHeader(parent, payload.PayloadHeader); err != nil {
			return err
		}
		return checkWindowFields(parent, &payload.Payload)
	}
	if expected := parent.NewLastChild(max(payload.Timestamp, parent.Timestamp+1), payload.Change).Seal(); payload.Hash != expected.Hash {
		return errkind.Invalidf("payload %d has a change, expected no other content and the header %+v", payload.Height, expected.PayloadHeader)
	}
	if err := payload.Change.CheckExpiry(payload.Timestamp); err != nil {
		return err
	}
	return network.VerifyChange(payload.Change)
}

// checkRepetition checks a descendant of the epoch's last payload. It must repeat that payload, so it orders nothing.
func checkRepetition(last *protocol.SealedPayload, encoding []byte) error {
	if !bytes.Equal(last.Encoding, encoding) {
		return errkind.Invalidf("payload %d ends epoch %d, but its descendant does not repeat it", last.Height, last.Epoch)
	}
	return nil
}

// checkDeliveryAfterEnd is checkRepetition for a finalized payload. That may also be an ancestor of last, if a
// snapshot moved the log to last while the delivery was queued.
func checkDeliveryAfterEnd(network *protocol.Network, last *protocol.SealedPayload, encoding []byte) error {
	if payload, err := network.DecodePayload(encoding); err == nil && payload.Height < last.Height {
		return nil
	}
	return checkRepetition(last, encoding)
}
