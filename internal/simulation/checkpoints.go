package simulation

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func (p *process) newCertifier(getBlockHash func(protocol.Height) (common.Hash, error)) *checkpoint.Certifier {
	return checkpoint.NewCertifier(checkpoint.CertifierConfig{
		Set: p.network.ValidatorSet, Self: p.self, GetBlockHash: getBlockHash, GetTopology: p.getTopology, Send: p.sendCheckpointMessage,
		Broadcast: func(message checkpoint.Message) { p.sendCheckpointMessage(message, allPeers) },
	})
}

func (p *process) sendCheckpointMessage(message checkpoint.Message, recipients ...quorum.ValidatorIndex) {
	if message.Certificate != nil && (p.host.lie == SilentCollector || p.host.lie == SelectiveCollector) {
		return
	}
	for _, to := range recipients {
		p.transmit(p.host, to, 0, func(peer *process) {
			peer.runOnWorker(checkpointWorker, func() {
				p.chargeCPU(receiveTime)
				p.recordViolation(peer.host, peer.certifier.AddMessage(peer.now, p.self, message))
				peer.publishCertificates()
				peer.assembleEnd()
			})
		})
	}
}

func (p *process) reportAcknowledgement(leader quorum.ValidatorIndex, encoding []byte) {
	var message checkpoint.Message
	p.recordViolation(p.host, rlp.DecodeBytes(encoding, &message))
	p.sendCheckpointMessage(message, leader)
}

// publishCertificates follows every change of the certifier.
func (p *process) publishCertificates() {
	if height := p.certifier.GetNetworkHeight(); height > p.networkHeight {
		p.networkHeight = height
		p.observeExecutedHeight(height)
	}
	if height := p.certifier.Certified().Height; height > p.receiptHeight {
		p.receiptHeight = height
		p.answerClients()
	}
}

func (p *process) tickCertifier() {
	p.certifier.Tick(p.now)
	p.runAfter(checkpoint.TickInterval, (*process).tickCertifier)
}
