package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A reserve shard is one above the primary ones. Its relay sends it only if those have not sufficed. Both timeouts run from the
// arrival of the shard, and grow with the payload.
const (
	// decodeTimeout detects relays that have failed.
	decodeTimeout = 40 * time.Millisecond
	// notarizationTimeout detects relays that serve only some validators. With the round trip to a more distant
	// quorum, it is the delay that they can add to a block, which must stay below the margin of the leader's timeout.
	notarizationTimeout = 150 * time.Millisecond
)

// reserveSuspension is how long a validator relays reserve shards at once after a peer has had to fetch a block from it.
const reserveSuspension = 3 * time.Second

// reserveShard is a shard that this validator has not relayed yet.
type reserveShard struct {
	message    *ProposalShard
	candidate  *candidate
	receivedAt time.Duration
}

// selectRelays returns the relay of each shard.
func (m *Machine) selectRelays(relayCount int) []quorum.ValidatorIndex {
	// The other relays cover faults that are concentrated in this group.
	nearCount := m.codec.PrimaryShardCount()
	if m.leaders.monitor.SuspectsRelays() {
		nearCount = 0 // Byzantine validators can appear near to every leader, and outnumber its honest neighbors.
	}
	return m.getTopology().SelectRelays(m.random, m.set.Size(), m.self, nearCount, relayCount)
}

// relayShard takes a shard from the leader of c.
func (m *Machine) relayShard(c *candidate, message *ProposalShard) {
	r := m.getRound(c.ref.View)
	if r.hasRelayedShard {
		return
	}
	r.hasRelayedShard = true
	// Only the signature in c is verified, and peers ban the sender of a forged one.
	message = &ProposalShard{c.SignedHeader, message.Shard}
	switch {
	case !collectors.SelectsRecipients(m.set.Size()):
		m.emit(Broadcast{message})
	case int(message.Shard.Index) >= m.codec.PrimaryShardCount() && m.mayHoldReserve(c.ref.View):
		m.reserveShards = append(m.reserveShards, reserveShard{message, c, m.now})
		m.scheduleRules()
	default:
		m.sendShard(message)
	}
}

// mayHoldReserve is false at the start of a term, whose timeouts have no margin. It is also false without near peers,
// as at the start of an epoch: the primary relays are then drawn from all validators, and may be far or down.
func (m *Machine) mayHoldReserve(view View) bool {
	return m.finalized.View.Term() == view.Term() && m.now >= m.reserveSuspendedUntil && len(m.getTopology().NearPeers) > 0
}

// sendReserveShards relays the shards whose timeout has expired, and drops those of notarized views.
func (m *Machine) sendReserveShards() {
	m.reserveShards = slices.DeleteFunc(m.reserveShards, func(reserve reserveShard) bool {
		header, timeout := reserve.message.Header, notarizationTimeout
		if header.View <= m.notarized.View {
			return true
		}
		if reserve.candidate.block == nil {
			timeout = decodeTimeout
		}
		if !m.isDue(reserve.receivedAt + timeout + leadership.ComputeUploadTime(header.Payload.PayloadBytes)) {
			return false
		}
		m.sendShard(reserve.message)
		return true
	})
}

func (m *Machine) sendShard(message *ProposalShard) {
	header := message.Header
	recipients := m.getTopology().ListShardRecipients(uint64(header.View), m.self, m.set.Size())
	m.emit(Multicast{slices.DeleteFunc(recipients, func(peer quorum.ValidatorIndex) bool { return peer == header.Leader }), message})
}
