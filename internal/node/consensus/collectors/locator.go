package collectors

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// ProbeInterval is the time between two probes to each peer.
	ProbeInterval = time.Second
	// A peer is in no group after responseTimeout without a probe.
	responseTimeout = 5 * ProbeInterval / 2
	// maxGroupRoundTrip bounds the delay that a collector adds to a vote.
	maxGroupRoundTrip = 20 * time.Millisecond
	// sampleLifetime is how long one short round trip keeps a peer near. Load only lengthens round trips.
	sampleLifetime = 30 * time.Second
	// A round trip is the shortest of the last maxSampleCount samples. Before minRemoteSampleCount, it may be that of one stall.
	maxSampleCount, minRemoteSampleCount = int(sampleLifetime / ProbeInterval), 3
	// remoteMargin is the gain in the round trip to a quorum that is worth a change of leader.
	remoteMargin = 50 * time.Millisecond
)

// Probe measures a round trip without a reply of its own, and without synchronized clocks.
type Probe struct {
	// SentAt is a reading of the sender's clock.
	SentAt time.Duration
	// Echo is the SentAt of the recipient's last probe plus the time since its arrival, or 0.
	Echo time.Duration
	// Group is the lowest index among the sender and its near peers.
	Group quorum.ValidatorIndex
	// QuorumRoundTrip is the time in which the sender can hear back from a quorum, or 0 if it is unknown.
	QuorumRoundTrip time.Duration
}

type peerRecord struct {
	// lastProbe is nil until the first one arrives.
	lastProbe             *Probe
	receivedAt, nearUntil time.Duration
	// samples is a ring buffer, to which sampleCount samples have been added. roundTrip is its shortest one, or 0.
	samples     [maxSampleCount]time.Duration
	sampleCount int
	roundTrip   time.Duration
}

func (p *peerRecord) isResponsive(now time.Duration) bool {
	return p.lastProbe != nil && now-p.receivedAt < responseTimeout
}

func (p *peerRecord) isNear(now time.Duration) bool { return now < p.nearUntil && p.isResponsive(now) }

func (p *peerRecord) getRoundTrip() time.Duration { return p.roundTrip }

// getConfirmedRoundTrip returns the least positive duration while the peer has too few samples to count as far.
func (p *peerRecord) getConfirmedRoundTrip() time.Duration {
	if p.sampleCount < minRemoteSampleCount {
		return min(p.roundTrip, 1)
	}
	return p.roundTrip
}

// Locator is the deterministic state machine that derives a Topology from probes. Times are readings
// of one monotonic clock. It is not safe for concurrent use.
type Locator struct {
	self       quorum.ValidatorIndex
	quorumSize int
	maxFaulty  int
	peers      []peerRecord
	startedAt  time.Duration
}

// NewLocator returns a locator that has heard from no peer.
func NewLocator(set *quorum.Set, self quorum.ValidatorIndex, now time.Duration) *Locator {
	return &Locator{self: self, quorumSize: set.Quorum(), maxFaulty: set.MaxFaulty(), startedAt: now, peers: make([]peerRecord, set.Size())}
}

// SendProbes calls send for each peer.
func (l *Locator) SendProbes(now time.Duration, send func(quorum.ValidatorIndex, Probe)) {
	group, quorumRoundTrip := l.findOwnGroup(now), l.computeQuorumRoundTrip(now)
	for index := range l.peers {
		peer := &l.peers[index]
		probe := Probe{SentAt: now, Group: group, QuorumRoundTrip: quorumRoundTrip}
		if peer.lastProbe != nil {
			probe.Echo = peer.lastProbe.SentAt + now - peer.receivedAt
		}
		if to := quorum.ValidatorIndex(index); to != l.self {
			send(to, probe)
		}
	}
}

// AddProbe ignores a probe whose group is above its sender's index.
func (l *Locator) AddProbe(now time.Duration, from quorum.ValidatorIndex, probe Probe) {
	if probe.Group > from {
		return
	}
	peer := &l.peers[from]
	peer.lastProbe, peer.receivedAt = &probe, now
	if probe.Echo <= 0 {
		return
	}
	sample := max(now-probe.Echo, 1)
	if sample <= maxGroupRoundTrip {
		peer.nearUntil = now + sampleLifetime
	}
	peer.samples[peer.sampleCount%maxSampleCount] = sample
	peer.sampleCount++
	peer.roundTrip = slices.Min(peer.samples[:min(peer.sampleCount, maxSampleCount)])
}

// findNthShortest returns the nth lowest of the positive durations of the responsive peers, or 0 if there are fewer.
func (l *Locator) findNthShortest(now time.Duration, n int, getDuration func(*peerRecord) time.Duration) time.Duration {
	durations := []time.Duration{0}
	for index := range l.peers {
		if peer := &l.peers[index]; peer.isResponsive(now) && getDuration(peer) > 0 {
			durations = append(durations, getDuration(peer))
		}
	}
	if slices.Sort(durations); n < len(durations) {
		return durations[n]
	}
	return 0
}

func (l *Locator) computeQuorumRoundTrip(now time.Duration) time.Duration {
	return l.findNthShortest(now, l.quorumSize-1, (*peerRecord).getRoundTrip)
}

// isRemote needs the claims of a quorum, so that f+1 honest validators are never remote. It ignores the f slowest
// members of this validator's nearest quorum, because Byzantine peers can delay their probes to it alone.
func (l *Locator) isRemote(now time.Duration) bool {
	claimed := l.findNthShortest(now, l.quorumSize, func(peer *peerRecord) time.Duration { return peer.lastProbe.QuorumRoundTrip })
	return claimed > 0 && l.findNthShortest(now, l.quorumSize-1-l.maxFaulty, (*peerRecord).getConfirmedRoundTrip)-claimed >= remoteMargin
}

func (l *Locator) findOwnGroup(now time.Duration) quorum.ValidatorIndex {
	for index := range l.self {
		if l.peers[index].isNear(now) {
			return index
		}
	}
	return l.self
}

// BuildTopology joins the validators that name the same group.
func (l *Locator) BuildTopology(now time.Duration) Topology {
	if now-l.startedAt < responseTimeout { // A working peer may not have been heard yet.
		return NewTopology(len(l.peers))
	}
	groups := make(Groups, len(l.peers))
	groups[l.findOwnGroup(now)] = []quorum.ValidatorIndex{l.self}
	var nearPeers, outerPeers []quorum.ValidatorIndex
	quorumRoundTrip := l.computeQuorumRoundTrip(now)
	for index := range l.peers {
		peer := &l.peers[index]
		if peer.isNear(now) {
			nearPeers = append(nearPeers, quorum.ValidatorIndex(index))
		} else if quorumRoundTrip > 0 && peer.roundTrip > quorumRoundTrip+maxGroupRoundTrip {
			outerPeers = append(outerPeers, quorum.ValidatorIndex(index))
		}
		if peer.isResponsive(now) {
			groups[peer.lastProbe.Group] = append(groups[peer.lastProbe.Group], quorum.ValidatorIndex(index))
		}
	}
	groups = slices.DeleteFunc(groups, func(group []quorum.ValidatorIndex) bool { return len(group) == 0 })
	return Topology{Groups: groups, NearPeers: nearPeers, OuterPeers: outerPeers, QuorumRoundTrip: quorumRoundTrip, IsRemote: l.isRemote(now)}
}
