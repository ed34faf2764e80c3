package simulation

import (
	"fmt"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func (c *checker) recordAttestation(signer quorum.ValidatorIndex, attestation protocol.PinAttestation) {
	if c.attesters[attestation] == nil {
		c.attesters[attestation] = make(map[quorum.ValidatorIndex]bool)
	}
	c.attesters[attestation][signer] = true
}

// isLastPayload reports whether payload starts the epoch after that of c.
func (c *checker) isLastPayload(payload *protocol.SealedPayload) bool {
	return payload.Change != nil && payload.Change.Epoch > c.set.Epoch()
}

// checkDescendant checks a delivery that follows the epoch's last payload.
func checkDescendant(last, payload *protocol.SealedPayload) error {
	switch {
	case payload == last:
		return nil
	case payload != nil && payload.Change != nil:
		return fmt.Errorf("delivered a second change for epoch %d", last.Change.Epoch)
	default:
		return fmt.Errorf("delivered a payload after payload %d, which ends the epoch", last.Height)
	}
}

// checkAuthorization checks that the validators and operators of this epoch have signed the pin and the change in payload.
func (c *checker) checkAuthorization(parent, payload *protocol.SealedPayload) error {
	if payload.Epoch != c.set.Epoch() {
		return fmt.Errorf("delivered a payload of epoch %d", payload.Epoch)
	}
	if change := payload.Change; change != nil && !c.isApproved[change.Hash()] {
		if change.Epoch <= c.set.Epoch() {
			return fmt.Errorf("delivered a replayed change for epoch %d", change.Epoch)
		}
		return fmt.Errorf("delivered a change for epoch %d that no quorum of operators signed", change.Epoch)
	}
	if proof := payload.PinProof; proof != nil {
		attestation := protocol.PinAttestation{HeaderHash: payload.Pin.Hash, ReorgCount: parent.Pin.ReorgCount, Slot: proof.Slot}
		if count := len(c.attesters[attestation]); count < c.quorumSize {
			return fmt.Errorf("delivered pin %s with %d attestations of this epoch, expected at least %d", payload.Pin, count, c.quorumSize)
		}
	}
	return nil
}
