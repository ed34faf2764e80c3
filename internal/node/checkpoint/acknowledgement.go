package checkpoint

import (
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxUnreportedLag is the number of heights by which the acknowledgement of a proposal may trail this node's without a
// report. A certificate forms in each block interval, so a leader rarely has the one that a voter has at its next poll.
const maxUnreportedLag = 2

// Acknowledgements gives a leader the certificate for its payload's acknowledged height, and is the duty.Source for including it.
type Acknowledgements struct {
	// GetLatest returns Certifier.NetworkCertified.
	GetLatest    func() protocol.CertifiedCheckpoint
	GetFinalized func() *protocol.SealedPayload
	// Send delivers the RLP of a Message.
	Send func(to quorum.ValidatorIndex, encoding []byte)
}

// GetAcknowledgement returns the highest checkpoint with f+1 votes, or the zero value.
func (a Acknowledgements) GetAcknowledgement() protocol.CertifiedCheckpoint { return a.GetLatest() }

// GetBacklog implements duty.Source. Without protocol.Rules.HasWindow there is no such duty.
func (a Acknowledgements) GetBacklog() duty.Backlog {
	latest, finalized := a.GetLatest(), a.GetFinalized()
	if finalized.RulesVersion < protocol.MinWindowRulesVersion || finalized.Change != nil || latest.Height <= finalized.AcknowledgedHeight {
		return duty.Backlog{}
	}
	return duty.Backlog{
		SettledHeight: finalized.Height, IncludedHeight: uint64(finalized.AcknowledgedHeight), AvailableHeight: uint64(latest.Height),
		IsIncludedIn: func(proposal *protocol.Payload) bool {
			return proposal.AcknowledgedHeight > finalized.AcknowledgedHeight && proposal.AcknowledgedHeight+maxUnreportedLag >= latest.Height
		},
		EncodeReport: func() []byte { return protocol.MustEncodeRLP(&Message{Certificate: &latest}) },
	}
}

// SendReport implements duty.Source.
func (a Acknowledgements) SendReport(leader quorum.ValidatorIndex, report []byte) {
	a.Send(leader, report)
}

// GetAcknowledgements is safe for concurrent use, and so is its result.
func (t *Tracker) GetAcknowledgements() Acknowledgements {
	return Acknowledgements{
		GetLatest: t.networkCertified.Load, GetFinalized: t.config.GetFinalized,
		Send: func(to quorum.ValidatorIndex, encoding []byte) { t.voteChannel.Send(to, encoding) },
	}
}
