package simulation

import (
	"encoding/binary"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// services implements the dependencies of transactionpath.Epoch for one process.
type services struct{ *process }

func (s services) Last() *watch.Value[*protocol.SealedPayload] {
	var last watch.Value[*protocol.SealedPayload]
	last.Store(s.getLastDelivered())
	return &last
}

func (s services) Append(payloads ...*protocol.SealedPayload) error {
	for _, payload := range payloads {
		s.host.disk.payloads = append(s.host.disk.payloads, s.payloads.byHash[payload.Hash])
	}
	return nil
}

func (s services) GetPayload(height protocol.Height) (*protocol.SealedPayload, error) {
	if height > s.host.disk.getHeight() {
		return nil, errkind.ErrUnavailable
	}
	return s.host.disk.payloads[height-1], nil
}

func (s services) SelectPin(parent protocol.PayloadHeader) (protocol.Pin, *protocol.PinProof) {
	return s.selectPin(parent)
}

func (s services) VerifyPin(parent protocol.PayloadHeader, payload *protocol.Payload) error {
	return pin.Verify(s.network, s.external.tree, parent, payload)
}

// AddPinHeaders has nothing to do, as StorePin.
func (services) AddPinHeaders(*protocol.Payload) error { return nil }

// StorePin has nothing to do, because every validator knows every header.
func (services) StorePin(*protocol.Payload) error { return nil }

// emptyAnchors implements transactionpath.Anchors for an external chain without anchors.
type emptyAnchors struct{ duty.Source }

func (emptyAnchors) GetBacklog() duty.Backlog { return duty.Backlog{} }

func (emptyAnchors) SelectClaim(*protocol.SealedPayload, bitcoin.BlockRef) *protocol.AnchorClaim {
	return nil
}

// buildFiller returns the entry that stands for Config.TransactionBytesPerSecond during elapsed. It also makes each payload unique.
func (p *process) buildFiller(elapsed protocol.Timestamp) []byte {
	byteCount := min(uint64(elapsed)*uint64(p.config.TransactionBytesPerSecond)/1000, p.network.Limits.TransactionBytes)
	return encodeJunk(binary.BigEndian.AppendUint64(make([]byte, int(byteCount)/p.config.PayloadScale), p.random.Uint64()))
}

// BuildHints returns none, because simulated work does not depend on them.
func (services) BuildHints([][]byte) []byte { return nil }

// Speculate registers a payload that this process has built.
func (s services) Speculate(payload *protocol.SealedPayload) {
	s.payloads.addPayload(payload)
	s.speculate(s.payloads.byHash[payload.Hash])
}
