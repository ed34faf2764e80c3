package simulation

import (
	"encoding/binary"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/checkpoint"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/ordering"
	"github.com/pinchain/pinchain/internal/pin"
	"github.com/pinchain/pinchain/internal/protocol"
)

// payloadRegistry decodes each payload once for all validators.
type payloadRegistry struct {
	byEncoding map[string]*protocol.SealedPayload
	byHash     map[common.Hash]*protocol.SealedPayload
}

func newPayloadRegistry(network *protocol.Network) payloadRegistry {
	genesis := network.GenesisPayload()
	return payloadRegistry{
		byEncoding: map[string]*protocol.SealedPayload{"": genesis},
		byHash:     map[common.Hash]*protocol.SealedPayload{genesis.Hash: genesis},
	}
}

// findPayload returns nil for an encoding that buildPayload did not produce.
func (r payloadRegistry) findPayload(encoding []byte) *protocol.SealedPayload {
	return r.byEncoding[string(encoding)]
}

// application holds the pin and checkpoint machines of a process. Execution only takes time: the
// hash of a block is that of its payload.
type application struct {
	attester  *pin.Attester
	certifier *checkpoint.Certifier
	// executedAt holds the time at which the execution of each started payload ends.
	executedAt map[common.Hash]time.Duration
	// receiptHeight is the certified height up to which receipts are issued.
	receiptHeight protocol.Height
}

func (p *process) startApplication() {
	getBlockHash := func(height protocol.Height) (common.Hash, error) { return p.host.disk.payloads[height-1].Hash, nil }
	p.application = application{
		attester:   pin.NewAttester(p.network, p.signers[p.host.index], p.external.tree),
		certifier:  p.newCertifier(getBlockHash),
		executedAt: make(map[common.Hash]time.Duration),
	}
}

func (p *process) getTimestamp() protocol.Timestamp {
	return protocol.Timestamp(genesisTimestamp + (p.now + p.host.clockOffset).Milliseconds())
}

func (p *process) buildPayload(parentEncoding []byte) []byte {
	parent := p.payloads.findPayload(parentEncoding)
	payload := parent.NewChild(max(p.getTimestamp(), parent.Timestamp+1))
	payload.Pin, payload.PinProof = p.attester.SelectPin(parent.PayloadHeader, p.external.getTip(p.host.branch))
	byteCount := min(uint64(payload.Timestamp-parent.Timestamp)*uint64(p.config.TransactionBytesPerSecond)/1000, p.network.Limits.TransactionBytes)
	payload.Transactions = [][]byte{binary.BigEndian.AppendUint64(make([]byte, byteCount/payloadScale), p.random.Uint64())}
	sealed := payload.Seal()
	p.payloads.byEncoding[string(sealed.Encoding)], p.payloads.byHash[sealed.Hash] = sealed, sealed
	p.includeTransactions(sealed)
	p.startExecution(sealed)
	return sealed.Encoding
}

func (p *process) verifyPayload(parentEncoding, encoding []byte) error {
	parent, payload := p.payloads.findPayload(parentEncoding), p.payloads.findPayload(encoding)
	if payload == nil {
		return errkind.ErrInvalid
	}
	if err := ordering.CheckHeader(parent, payload.PayloadHeader); err != nil {
		return err
	}
	if err := ordering.CheckClock(parent.Timestamp, &payload.Payload, p.getTimestamp()); err != nil {
		return err
	}
	if !p.host.isHealed && p.random.IntN(100) < p.links.lossPercent {
		return errkind.ErrUnavailable
	}
	if err := pin.Verify(p.network, p.external.tree, parent.PayloadHeader, &payload.Payload); err != nil {
		return err
	}
	p.startExecution(payload)
	return nil
}

func (p *process) deliverPayload(encoding []byte) error {
	payload := p.payloads.findPayload(encoding)
	if err := p.checker.checkDelivery(p.now, p.getLastDelivered(), payload); err != nil {
		return err
	}
	p.host.disk.payloads = append(p.host.disk.payloads, payload)
	p.attestPins()
	p.startExecution(payload)
	p.runAfter(max(p.executedAt[payload.Hash]-p.now, 0), func(p *process) { p.voteForCheckpoint(payload) })
	return nil
}

func (p *process) getLastDelivered() *protocol.SealedPayload {
	if payloads := p.host.disk.payloads; len(payloads) > 0 {
		return payloads[len(payloads)-1]
	}
	return p.payloads.findPayload(nil)
}

func (p *process) startExecution(payload *protocol.SealedPayload) {
	if _, isStarted := p.executedAt[payload.Hash]; !isStarted {
		p.executedAt[payload.Hash] = max(p.now, p.executedAt[payload.ParentHash]) + p.getExecutionTime(payload)
	}
}

func (p *process) getExecutionTime(payload *protocol.SealedPayload) time.Duration {
	return time.Duration(len(payload.Transactions[0])*payloadScale) * p.config.ExecutionTimePerByte
}

func (p *process) attestPins() {
	votes := p.attester.Attest(p.getLastDelivered().PayloadHeader, p.external.getTip(p.host.branch))
	if len(votes) == 0 {
		return
	}
	p.transmit(p.host, allPeers, 0, func(peer *process) {
		for _, vote := range votes {
			peer.attester.AddVote(p.host.index, vote)
		}
	})
}

func (p *process) voteForCheckpoint(executed *protocol.SealedPayload) {
	p.recordViolation(p.host, p.certifier.SetExecutedHeight(executed.Height))
	vote := checkpoint.Vote{Checkpoint: protocol.Checkpoint{Height: executed.Height, BlockHash: executed.Hash}}
	if p.host.lie == Equivocate {
		vote.Checkpoint.BlockHash[0]++
	}
	vote.Signature = p.signers[p.host.index].Sign(vote.Checkpoint.Statement())
	p.recordViolation(p.host, p.certifier.CastVote(p.now, vote))
	p.issueReceipts()
}
