package simplex

import (
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// getTerm returns the highest term that the certificates show to have started.
func (m *Machine) getTerm() leadership.Term {
	return max(m.notarized.View, m.nullification.View).Term()
}

// getTargetTerm returns the lowest term that has not ended. It is above getTerm during a leader change.
func (m *Machine) getTargetTerm() leadership.Term {
	return max(m.getTerm(), m.complaints.View.Term(), m.signed.nullifiedBelow.Term(), 1)
}

func (m *Machine) isTermEnded() bool { return m.getTargetTerm() > m.getTerm() }

// getBaseView returns the view above which the pipeline of the target term starts.
func (m *Machine) getBaseView() View {
	return max(m.notarized.View, GetFirstView(m.getTargetTerm())-1)
}

// isNotarized reports whether ref is the finalized block, or a notarized block of a later view.
func (m *Machine) isNotarized(ref BlockRef) bool {
	notarization := m.getCertificate(Notarize, ref.View)
	return ref == m.finalized.BlockRef || (ref.View > m.finalized.View && notarization != nil && notarization.BlockRef == ref)
}

// needsCertificate reports whether a certificate for ballot would tell this validator anything.
func (m *Machine) needsCertificate(ballot Ballot) bool {
	switch held := m.nullification; ballot.Kind {
	case Complain:
		return ballot.View > m.complaints.View && ballot.View.Term() > m.getTerm()
	case Nullify:
		return ballot.View > m.notarized.View &&
			(ballot.View > held.View || (ballot.View == held.View && ballot.FirstNullifiedView() < held.FirstNullifiedView()))
	default:
		return ballot.View > m.finalized.View && m.getCertificate(ballot.Kind, ballot.View) == nil
	}
}

func (m *Machine) receiveCertificates(from quorum.ValidatorIndex, certificates []*Certificate) {
	for _, certificate := range certificates {
		if !m.needsCertificate(certificate.Ballot) {
			continue
		}
		if certificate.Verify(m.set) != nil {
			m.banPeer(from)
			return
		}
		m.addCertificate(certificate)
		m.sendCertificate(certificate, false)
	}
}

// sendCertificate passes on a certificate of a leader change, because all validators must change terms together.
// Only a collector passes on that of a block: resent votes reach everyone. isAggregated is false for one of a peer.
func (m *Machine) sendCertificate(certificate *Certificate, isAggregated bool) {
	topology, update := m.getTopology(), m.buildUpdate([]*Certificate{certificate}, nil)
	switch view := uint64(certificate.View); {
	case !certificate.Kind.isForBlock():
		m.log.isAnnouncementDue = true
	case collectors.SelectsRecipients(m.set.Size()):
		if recipients := topology.ListCertificateRecipients(view, m.self, m.set.Size()); len(recipients) > 0 {
			m.emit(Multicast{recipients, update})
		}
	case isAggregated && slices.Contains(topology.ListCollectors(view), m.self):
		m.emit(Broadcast{update})
	}
}

// addCertificate applies and logs a verified certificate for which needsCertificate holds.
func (m *Machine) addCertificate(certificate *Certificate) {
	previousHeight := m.finalized.Height
	m.applyCertificate(certificate)
	m.log.next.records = append(m.log.next.records, Record{Certificate: certificate})
	maps.DeleteFunc(m.tallies, func(ballot Ballot, _ *quorum.Tally) bool {
		return !m.needsCertificate(ballot) || !m.isBallotInWindow(ballot)
	})
	if certificate.Kind == Finalize {
		m.postponeBanClearing()
	}
	m.observeCertificate(certificate, int(m.finalized.Height-previousHeight))
	m.detectLostVote(certificate)
	m.recordProgress(certificate)
	m.scheduleRules()
}

func (m *Machine) applyCertificate(certificate *Certificate) {
	switch certificate.Kind {
	case Complain:
		m.complaints = certificate
		return
	case Nullify:
		m.nullification = certificate
		return
	case Finalize:
		m.finalized = certificate
	}
	m.getRound(certificate.View).certificates[certificate.Kind] = certificate
	if certificate.View > m.notarized.View {
		m.notarized = certificate
	}
}

// listLatestCertificates returns the certificates that bring a peer to this validator's position.
func (m *Machine) listLatestCertificates() []*Certificate {
	var certificates []*Certificate
	var highestView View
	for _, certificate := range []*Certificate{m.finalized, m.notarized, m.nullification, m.complaints} {
		if certificate.View > highestView {
			certificates, highestView = append(certificates, certificate), certificate.View
		}
	}
	return certificates
}

// serveNewerCertificates answers a waiting peer, whose latest certificates are held.
func (m *Machine) serveNewerCertificates(peer quorum.ValidatorIndex, held []*Certificate) {
	newer := slices.DeleteFunc(m.listLatestCertificates(), func(own *Certificate) bool {
		return slices.ContainsFunc(held, func(other *Certificate) bool {
			return other.Ballot == own.Ballot || (other.Kind == own.Kind && other.View > own.View)
		})
	})
	if len(newer) > 0 && m.reserveReply(peer, 0) {
		m.emit(Send{peer, m.buildUpdate(newer, nil)})
	}
}
