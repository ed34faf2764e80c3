package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The relay of a reserve shard sends it only if the other shards have not sufficed. Both timeouts run from the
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
	// The timeouts at the start of a term have no margin for a reserve.
	if m.codec.IsReserveShard(message.Shard) && m.finalized.View.Term() == c.ref.View.Term() && m.now >= m.reserveSuspendedUntil {
		m.reserveShards = append(m.reserveShards, reserveShard{message, c, m.now})
		m.scheduleRules()
	} else {
		m.sendShard(message)
	}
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
