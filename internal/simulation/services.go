package simulation

import (
	"encoding/binary"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// services implements the dependencies of ordering.Application for one process.
type services struct {
	*process
	*mempool.Machine
}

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

// SelectClaim returns nil, because the external chain has no anchors.
func (services) SelectClaim(*protocol.SealedPayload, bitcoin.BlockRef) *protocol.AnchorClaim {
	return nil
}

// SelectTransactions appends an entry for Config.TransactionBytesPerSecond, which also makes each payload unique.
func (s services) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp) [][]byte {
	byteCount := min(uint64(timestamp-parent.Timestamp)*uint64(s.config.TransactionBytesPerSecond)/1000, s.network.Limits.TransactionBytes)
	filler := encodeJunk(binary.BigEndian.AppendUint64(make([]byte, int(byteCount)/s.config.PayloadScale), s.random.Uint64()))
	if s.host.poolLiar != nil {
		return append(s.selectFalseTransactions(), filler)
	}
	return append(s.pool.SelectTransactions(parent, timestamp), filler)
}

// Speculate registers a payload that this process has built.
func (s services) Speculate(payload *protocol.SealedPayload) {
	s.payloads.addPayload(payload)
	s.startExecution(s.payloads.byHash[payload.Hash])
}
