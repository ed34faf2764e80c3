package simplex

import (
	"crypto/sha256"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// SeedRenewalPosition is the view of a term in which its leader renews the seed. Faulty validators can
// withhold the finalization of a new seed from some peers, and so split the next term. A split term
// does not get this far, so they cannot repeat that.
const SeedRenewalPosition = 2 * pipelineDepth

// historyRulesVersion is the first rules version whose headers carry a leadership.History.
const historyRulesVersion = 4

// successionState holds what the known headers of certified blocks say about the leaders.
type successionState struct {
	genesisHash common.Hash
	// hasHistory is set if the headers of this epoch carry a leadership.History.
	hasHistory bool
	// order follows from the seed of the finalized block at finalizedView.
	order         leadership.Succession
	finalizedView View
	// leader proposed a notarized block in leaderTerm.
	leader     quorum.ValidatorIndex
	leaderTerm leadership.Term

	reported ReportLeaders
	// notarizedView is that of the last followSuccession. hasChanged is set by a later change of order or leader.
	notarizedView View
	hasChanged    bool
}

func newSuccessionState(network *protocol.Network) successionState {
	genesisHash := network.GenesisHash
	if network.Epoch() > 0 { // No validator can choose the pin's hash, unlike that of a payload.
		genesisHash = sha256.Sum256(protocol.MustEncodeRLP([]any{genesisHash, network.Epoch(), network.GetParentPayload().Pin.Hash}))
	}
	return successionState{
		genesisHash: genesisHash, hasHistory: network.GetRulesVersion() >= historyRulesVersion,
		order: leadership.NewSuccession(network.ValidatorSet.Size(), genesisHash, leadership.Seed{}, leadership.History{}),
	}
}

func (v View) renewsSeed() bool { return v == GetFirstView(v.Term())+SeedRenewalPosition }

// getSeed requires the header of ref, unless it is in term 0. There the digest replaces the signature.
func (m *Machine) getSeed(ref BlockRef) (seed leadership.Seed) {
	if ref.View.Term() > 0 {
		return m.findHeader(ref).Seed
	}
	copy(seed.Signature[:], ref.Digest[:])
	return seed
}

func (m *Machine) selectSeed(view View, parent BlockRef) leadership.Seed {
	if view.renewsSeed() {
		return leadership.SignSeed(m.signer, view.Term())
	}
	return m.getSeed(parent)
}

// getHistory has the requirements of getSeed.
func (m *Machine) getHistory(ref BlockRef) leadership.History {
	if ref.View.Term() > 0 {
		return m.findHeader(ref).History
	}
	return leadership.History{}
}

func (m *Machine) buildSuccession(ref BlockRef) leadership.Succession {
	return leadership.NewSuccession(m.set.Size(), m.succession.genesisHash, m.getSeed(ref), m.getHistory(ref))
}

// DeriveHistory returns the History of header, whose Seed is set. A leader that has renewed the seed may request a
// handover, and cannot revoke it. The parent's header must be known.
func (m *Machine) DeriveHistory(header Header, requestsHandover bool) leadership.History {
	if !m.succession.hasHistory {
		return leadership.History{}
	}
	history := m.getHistory(header.Parent)
	if header.View.renewsSeed() {
		history = m.buildSuccession(header.Parent).ComputeNextHistory(history, header.Seed)
	}
	history.IsHandover = history.IsHandover || (requestsHandover && header.Seed.Term == header.View.Term())
	return history
}

// hasValidLeaderAndSeed requires the parent's header.
func (m *Machine) hasValidLeaderAndSeed(header Header) bool {
	switch seed, term := header.Seed, header.View.Term(); {
	case header.Parent.View.Term() == term && m.findHeader(header.Parent).Leader != header.Leader:
		return false
	case header.History != m.DeriveHistory(header, header.History.IsHandover):
		return false
	case header.View.renewsSeed():
		return seed.Term == term && seed.Leader == header.Leader && seed.Verify(m.set)
	default:
		return seed == m.getSeed(header.Parent)
	}
}

// recordLeader takes the header of a certified block.
func (s *successionState) recordLeader(header Header) {
	if term := header.View.Term(); term > s.leaderTerm {
		s.leader, s.leaderTerm, s.hasChanged = header.Leader, term, true
	}
}

// observeCertifiedBlock does nothing while the header of ref is missing.
func (m *Machine) observeCertifiedBlock(ref BlockRef) {
	s, header, term := &m.succession, m.findHeader(ref), ref.View.Term()
	if header == nil && term > 0 {
		return
	}
	if header != nil {
		s.recordLeader(*header)
	}
	if ref.View > s.finalizedView && ref.View <= m.finalized.View {
		s.finalizedView, s.hasChanged = ref.View, true
		if m.getSeed(ref) != s.order.Seed {
			s.order = m.buildSuccession(ref)
		}
		if m.getHistory(ref).IsHandover && s.order.Seed.Term == m.leaders.monitoredTerm {
			m.leaders.monitor.RecordHandover(m.now)
		}
	}
}

// findLeader fails while the header that determines the leader of term is missing.
func (m *Machine) findLeader(term leadership.Term) (leader quorum.ValidatorIndex, isKnown bool) {
	s := &m.succession
	if term <= m.notarized.View.Term() {
		return s.leader, term > 0 && term == s.leaderTerm
	}
	return s.order.GetLeader(term), s.finalizedView.Term() == m.finalized.View.Term()
}

func (m *Machine) isExpectedLeader(header Header) bool {
	leader, isKnown := m.findLeader(header.View.Term())
	return isKnown && leader == header.Leader
}

// followSuccession reports a change of the leaders, and admits the proposals that waited for it.
func (m *Machine) followSuccession() {
	m.observeCertifiedBlock(m.finalized.BlockRef)
	m.observeCertifiedBlock(m.notarized.BlockRef)
	s, term := &m.succession, m.getTargetTerm()
	leader, isKnown := m.findLeader(term)
	if !isKnown || (!s.hasChanged && term == s.reported.Term && s.notarizedView == m.notarized.View) {
		return
	}
	s.hasChanged, s.notarizedView = false, m.notarized.View
	successors := slices.DeleteFunc(s.order.ListLeaders(term+1), func(successor quorum.ValidatorIndex) bool { return successor == leader })
	if leaders := slices.Insert(successors, 0, leader); term != s.reported.Term || !slices.Equal(leaders, s.reported.Leaders) {
		s.reported = ReportLeaders{Term: term, Leaders: leaders, EndCause: m.leaders.endCause}
		m.emit(s.reported)
	}
	m.retryDeferredParts()
}
