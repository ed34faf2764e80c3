package simplex

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// censusReportInterval is the time before each ReportCensus. A network's validators usually start within it.
const censusReportInterval = 10 * time.Second

// census lets a validator without a continuity record vote although too few others have one, as in a new or
// restored network. Any one validator may then hold the only copy of the last blocks, so a quorum is not enough.
// The census is complete once every other validator has reported its height, and this one has the blocks up to there.
//
// It needs no request: while no block is finalized, each validator broadcasts its latest certificates. While blocks are
// finalized, a quorum has records, and their replies to the poll end the wait.
type census struct {
	// absentPeers are those that the operator has exempted.
	absentPeers     []quorum.ValidatorIndex
	reportedHeights map[quorum.ValidatorIndex]PeerHeight
	reportAt        time.Duration
}

// recordCensusReport takes an update with IsWaiting.
func (m *Machine) recordCensusReport(from quorum.ValidatorIndex, update *Update) {
	if !m.recovery.logStatus.needsCensus() {
		return
	}
	height := update.DeliveredHeight
	for _, certificate := range update.Certificates {
		if certificate.Kind == Finalize {
			height = max(height, certificate.Height)
		}
	}
	m.recovery.census.reportedHeights[from] = PeerHeight{Peer: from, Height: height, DeliveredHeight: update.DeliveredHeight}
	m.scheduleRules()
}

func (m *Machine) advanceCensus() {
	r := &m.recovery
	if !r.logStatus.needsCensus() {
		return
	}
	// No block can extend a payload whose finalization is unknown.
	report := ReportCensus{Height: min(m.delivery.deliveredHeight, m.finalized.Height)}
	for peer := range quorum.ValidatorIndex(len(m.peers)) {
		switch reported, hasReported := r.census.reportedHeights[peer]; {
		case peer == m.self || slices.Contains(r.census.absentPeers, peer):
		case !hasReported:
			report.SilentPeers = append(report.SilentPeers, peer)
		case reported.Height > report.Height:
			report.PeersAhead = append(report.PeersAhead, reported)
		}
	}
	switch {
	case len(report.SilentPeers) == 0 && len(report.PeersAhead) == 0, r.logStatus == LogUnused && m.hasReplyFromEveryQuorum():
		r.boundLoss()
		r.pollAt = m.now
	case m.isDue(r.census.reportAt):
		m.emit(report)
		r.census.reportAt = m.now + censusReportInterval
		m.wakeAt(r.census.reportAt)
	}
}

// hasReplyFromEveryQuorum reports whether the validators with records that have replied include a signer of every certificate. It lets
// a key cast its first vote beside f validators that are down. To hide a block, those signers must lie, however many keys were rolled back.
func (m *Machine) hasReplyFromEveryQuorum() bool {
	p := m.recovery.poll
	return p != nil && len(p.hasReplied)-1 > m.set.Size()-m.set.Quorum()
}

// FindNewestPeer requires PeersAhead. The result has caught up from its own backup, so a copy of that backup can too.
func (r ReportCensus) FindNewestPeer() PeerHeight {
	return slices.MaxFunc(r.PeersAhead, func(a, b PeerHeight) int { return cmp.Compare(a.DeliveredHeight, b.DeliveredHeight) })
}
