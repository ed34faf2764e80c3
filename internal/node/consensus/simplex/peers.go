package simplex

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// banDuration is how long the sender of a bad signature is ignored while blocks are finalized. It
	// bounds the pairing checks that a liar can waste.
	banDuration = time.Minute
	// replyBytesPerSecond bounds the machine's replies. Each peer has an equal share, and may be
	// replyBurst ahead of it.
	replyBytesPerSecond = 64 << 20
	replyBurst          = time.Second
	// minReplyBytes is the least that a reply is charged.
	minReplyBytes = maxControlMessageBytes
)

type peerState struct {
	// heardAt is the time of the peer's last message.
	heardAt        time.Duration
	isDisconnected bool
	// isUnfitToLead is that of the peer's last Update or, for this validator, of the last DutyPolled.
	isUnfitToLead bool
	// hasConnected is set by the first Connected event.
	hasConnected bool
	// lastVotes holds the peer's latest vote of each kind, unverified.
	lastVotes [voteKindCount]*Vote
	// deferred holds the peer's latest proposals and shards whose leader could not be checked yet.
	deferred                     []proposalPart
	bannedUntil, probationVoteAt time.Duration
	// repliesPaidAt is when the peer's share will have covered the replies so far.
	repliesPaidAt  time.Duration
	hasEquivocated bool
	// invalidTerm is the highest term with an invalid proposal of the peer, which can arrive before the term starts.
	invalidTerm leadership.Term
}

func (m *Machine) banPeer(peer quorum.ValidatorIndex) {
	m.peers[peer].bannedUntil = m.now + banDuration
}

func (m *Machine) isBanned(peer quorum.ValidatorIndex) bool { return m.now < m.peers[peer].bannedUntil }

// clearBansIfStalled ends all bans after each base timeout without a finalization. A banned peer may
// have been repaired, and the quorum needs it if f others are faulty. A liar is banned again at its
// next bad signature.
func (m *Machine) clearBansIfStalled() {
	if m.now >= m.clearBansAt {
		for index := range m.peers {
			m.peers[index].bannedUntil = 0
		}
		m.postponeBanClearing()
	}
	m.wakeAt(m.clearBansAt)
}

func (m *Machine) postponeBanClearing() { m.clearBansAt = m.now + m.leaders.monitor.GetBaseTimeout() }

// reserveReply reports whether the share of peer allows a reply with payloadBytes, and charges it.
func (m *Machine) reserveReply(peer quorum.ValidatorIndex, payloadBytes int) bool {
	state := &m.peers[peer]
	if state.repliesPaidAt > m.now+replyBurst {
		return false
	}
	cost := time.Duration(minReplyBytes+payloadBytes) * time.Second / time.Duration(replyBytesPerSecond/len(m.peers))
	state.repliesPaidAt = max(state.repliesPaidAt, m.now) + cost
	return true
}

// sendToRandomPeer sends message to one peer for which isEligible holds, if there is any.
func (m *Machine) sendToRandomPeer(message Message, isEligible func(quorum.ValidatorIndex) bool) {
	var eligible []quorum.ValidatorIndex
	for peer := range quorum.ValidatorIndex(len(m.peers)) {
		if peer != m.self && !m.isBanned(peer) && isEligible(peer) {
			eligible = append(eligible, peer)
		}
	}
	if len(eligible) > 0 {
		m.emit(Send{eligible[m.random.IntN(len(eligible))], message})
	}
}

func (m *Machine) isQuorumConnected() bool {
	connectedCount := 0
	for index, peer := range m.peers {
		if !peer.isDisconnected || index == int(m.self) {
			connectedCount++
		}
	}
	return connectedCount >= m.set.Quorum()
}

// areFirstLinksOpening delays the first proposal of an epoch, which peers that connect later would never receive.
// The poll of the links covers a lost Connected event.
func (m *Machine) areFirstLinksOpening() bool {
	if m.recovery.logStatus != LogComplete || m.notarized.View > 0 || m.pace.requestedView > 0 {
		return false
	}
	connectedCount := 1
	for _, peer := range m.peers {
		if peer.hasConnected {
			connectedCount++
		}
	}
	return connectedCount < m.set.Quorum() && (!m.isDue(m.startedAt+2*DutyPollInterval) || !m.isQuorumConnected())
}
