package liar

import (
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// installSilentCollector sends no consensus or checkpoint certificate.
func installSilentCollector(l *liar, told *counter) {
	l.withholdCertificates(told, func(quorum.ValidatorIndex) bool { return true })
}

// installSelectiveCollector sends certificates only to a third of the validators, which is the same for all liars.
func installSelectiveCollector(l *liar, told *counter) {
	l.withholdCertificates(told, func(to quorum.ValidatorIndex) bool { return to%3 != 1 })
}

func (l *liar) withholdCertificates(told *counter, isWithheld func(to quorum.ValidatorIndex) bool) {
	l.addSendFilter(p2p.ChannelConsensusVote, func(send p2p.SendFunc, to quorum.ValidatorIndex, encoding []byte) bool {
		message, _ := l.decoder.DecodeMessage(encoding) // Another lie may have corrupted it.
		if update, isUpdate := message.(*simplex.Update); isUpdate && len(update.Certificates) > 0 && isWithheld(to) {
			update.Certificates = nil
			return told.countIfSent(send(to, simplex.EncodeMessage(update)))
		}
		return send(to, encoding)
	})
	l.addSendFilter(p2p.ChannelCheckpointVote, func(send p2p.SendFunc, to quorum.ValidatorIndex, encoding []byte) bool {
		var message checkpoint.Message
		if rlp.DecodeBytes(encoding, &message) != nil || message.Certificate == nil || !isWithheld(to) {
			return send(to, encoding)
		}
		message.Certificate = nil
		return told.countIfSent(message.Vote == nil || send(to, protocol.MustEncodeRLP(&message)))
	})
}
