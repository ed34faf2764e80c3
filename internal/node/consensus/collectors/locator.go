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
)

// Probe measures a round trip without a reply of its own, and without synchronized clocks.
type Probe struct {
	// SentAt is a reading of the sender's clock.
	SentAt time.Duration
	// Echo is the SentAt of the recipient's last probe plus the time since its arrival, or 0.
	Echo time.Duration
	// Group is the lowest index among the sender and its near peers.
	Group quorum.ValidatorIndex
}

type peerRecord struct {
	// lastProbe is nil until the first one arrives.
	lastProbe             *Probe
	receivedAt, nearUntil time.Duration
}

func (p *peerRecord) isResponsive(now time.Duration) bool {
	return p.lastProbe != nil && now-p.receivedAt < responseTimeout
}

// Locator is the deterministic state machine that derives Groups from probes. Times are readings
// of one monotonic clock. It is not safe for concurrent use.
type Locator struct {
	self      quorum.ValidatorIndex
	peers     []peerRecord
	startedAt time.Duration
}

// NewLocator returns a locator that has heard from no peer.
func NewLocator(validatorCount int, self quorum.ValidatorIndex, now time.Duration) *Locator {
	return &Locator{self: self, startedAt: now, peers: make([]peerRecord, validatorCount)}
}

// SendProbes calls send for each peer.
func (l *Locator) SendProbes(now time.Duration, send func(quorum.ValidatorIndex, Probe)) {
	group := l.findOwnGroup(now)
	for index, peer := range l.peers {
		probe := Probe{SentAt: now, Group: group}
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
	if probe.Echo > 0 && now-probe.Echo <= maxGroupRoundTrip {
		peer.nearUntil = now + sampleLifetime
	}
}

func (l *Locator) findOwnGroup(now time.Duration) quorum.ValidatorIndex {
	for index := range l.self {
		if peer := &l.peers[index]; now < peer.nearUntil && peer.isResponsive(now) {
			return index
		}
	}
	return l.self
}

// BuildGroups joins the validators that name the same group.
func (l *Locator) BuildGroups(now time.Duration) Groups {
	if now-l.startedAt < responseTimeout { // A working peer may not have been heard yet.
		return NewSingletonGroups(len(l.peers))
	}
	groups := make(Groups, len(l.peers))
	groups[l.findOwnGroup(now)] = []quorum.ValidatorIndex{l.self}
	for index, peer := range l.peers {
		if peer.isResponsive(now) {
			groups[peer.lastProbe.Group] = append(groups[peer.lastProbe.Group], quorum.ValidatorIndex(index))
		}
	}
	return slices.DeleteFunc(groups, func(group []quorum.ValidatorIndex) bool { return len(group) == 0 })
}
