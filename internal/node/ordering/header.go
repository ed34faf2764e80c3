package ordering

import (
	"fmt"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// CheckHeader checks every header field of a payload without a change, except the pin and the acknowledged height.
// It reads no clock; CheckClock does.
func CheckHeader(parent *protocol.SealedPayload, header protocol.PayloadHeader) error {
	expected := parent.NewChild(header.Timestamp).PayloadHeader
	expected.Pin, expected.AcknowledgedHeight = header.Pin, header.AcknowledgedHeight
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

// checkWindowFields checks the fields of protocol.Rules.HasWindow in a payload without a change, apart from the signature.
func checkWindowFields(parent *protocol.SealedPayload, payload *protocol.Payload) error {
	if payload.RulesVersion < protocol.MinWindowRulesVersion {
		if payload.AcknowledgedHeight != 0 || payload.Acknowledgement != nil || payload.TurnCount != 0 || payload.IsSaturated {
			return errkind.Invalidf("payload %d has an acknowledgement, a turn list or a claim of saturation, which rules version %d lacks", payload.Height, payload.RulesVersion)
		}
		return nil
	}
	inheritedHeight, proof := parent.NewChild(payload.Timestamp).AcknowledgedHeight, payload.Acknowledgement
	if proof == nil {
		if payload.AcknowledgedHeight != inheritedHeight {
			return errkind.Invalidf("payload %d acknowledges height %d without a certificate, expected %d", payload.Height, payload.AcknowledgedHeight, inheritedHeight)
		}
		return nil
	}
	if proof.Height != payload.AcknowledgedHeight || proof.Height <= inheritedHeight || proof.Height > parent.Height {
		return errkind.Invalidf("payload %d acknowledges height %d with a certificate for height %d, expected equal heights in %d..%d",
			payload.Height, payload.AcknowledgedHeight, proof.Height, inheritedHeight+1, parent.Height)
	}
	return nil
}

// verifyAcknowledgement costs one pairing check if payload raises the acknowledged height.
func verifyAcknowledgement(network *protocol.Network, payload *protocol.Payload) error {
	proof := payload.Acknowledgement
	if proof == nil {
		return nil
	}
	if err := network.ValidatorSet.VerifyCertificate(proof.Statement(), proof.Certificate, network.ValidatorSet.WeakQuorum()); err != nil {
		return fmt.Errorf("the acknowledgement in payload %d: %w", payload.Height, err)
	}
	return nil
}
