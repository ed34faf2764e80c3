package checkpoint

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// probeInterval lets a node keep its lease while it is up to 3.5 s behind its peers.
	probeInterval = 1500 * time.Millisecond
	// rejoinProbeInterval applies while a node certifies new blocks, and its lease is missing or expiring. It allows a lag of 4.75 s.
	rejoinProbeInterval = 250 * time.Millisecond
	// maxOpenProbes covers the probes of one lease.
	maxOpenProbes = int(readiness.MinLeaseDuration / rejoinProbeInterval)
	// probeMessagesPerSecond is twice the requests and replies of an honest validator.
	probeMessagesPerSecond = int(4 * time.Second / rejoinProbeInterval)
	// readProbeRequestsPerSecond bounds a validator's requests on p2p.ChannelReadProbe, to all peers together.
	// It allows 10 rounds a second among 150 validators.
	readProbeRequestsPerSecond = 1500
)

// probeMessage is the message on p2p.ChannelHeightProbe and p2p.ChannelReadProbe, in RLP. A reply repeats the random ID of its
// request, which proves that it is younger. The link identifies the sender.
type probeMessage struct {
	ID              uint64
	IsReply         bool
	CertifiedHeight protocol.Height
}

type openProbe struct {
	id      uint64
	sentAt  time.Time
	heights map[quorum.ValidatorIndex]protocol.Height
}

// prober renews a validator's lease from the certified heights of a quorum, and answers the probes
// of its peers. It uses the q lowest replies, so f validators can neither withhold nor grant a lease.
type prober struct {
	config   Config
	channel  *p2p.Channel
	limiters peerLimiters
	// isOnDemand is set by newReadProber.
	isOnDemand bool
	// networkHeight is the height that f+1 validators reported in one probe.
	networkHeight atomic.Uint64

	mutex  sync.Mutex
	probes []openProbe
}

func newProber(config Config) *prober {
	p := &prober{config: config, limiters: newPeerLimiters(config.Network, probeMessagesPerSecond, 4*maxOpenProbes)}
	p.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{ID: p2p.ChannelHeightProbe, MaxMessageBytes: maxMessageBytes, Handle: p.receiveMessage})
	return p
}

// newReadProber returns a prober whose rounds only confirm client requests. It has its own channel, because validators of
// earlier releases drop the lease's messages too once a peer exceeds probeMessagesPerSecond.
func newReadProber(config Config) *prober {
	messagesPerSecond := 4 * getReadProbeRate(config.Network) // Twice the requests and replies of an honest validator.
	p := &prober{config: config, limiters: newPeerLimiters(config.Network, messagesPerSecond, messagesPerSecond), isOnDemand: true}
	p.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{ID: p2p.ChannelReadProbe, MaxMessageBytes: maxMessageBytes, Handle: p.receiveMessage})
	return p
}

// getReadProbeRate returns the maximum number of rounds in a second.
func getReadProbeRate(network *protocol.Network) int {
	return max(1, readProbeRequestsPerSecond/network.ValidatorSet.Size())
}

func (p *prober) sendReadProbes(ctx context.Context) {
	roundsPerSecond := getReadProbeRate(p.config.Network)
	p.config.Readiness.ScheduleRounds(ctx, rate.NewLimiter(rate.Limit(roundsPerSecond), roundsPerSecond), func() bool {
		p.broadcastProbe()
		return true
	})
}

func (p *prober) broadcastProbe() {
	p.channel.Broadcast(protocol.MustEncodeRLP(&probeMessage{ID: p.openProbe(p.getMinHeight())}))
}

// sendProbes renews the lease. Its rounds also confirm the requests whose read probe got no quorum, because a
// link was down or peers run an earlier release.
func (p *prober) sendProbes(ctx context.Context) {
	var (
		certifiedHeight      protocol.Height
		advancedAt, probedAt time.Time
	)
	for concurrency.Sleep(ctx, rejoinProbeInterval) {
		if height := p.config.Readiness.GetHeights().Certified; height > certifiedHeight {
			certifiedHeight, advancedAt = height, time.Now()
		}
		// A node with a slow disk certifies blocks in batches that are seconds apart.
		isAdvancing := time.Since(advancedAt) < readiness.MinLeaseDuration
		needsRenewal := p.config.Readiness.IsLeaseExpiring() || p.config.Readiness.CheckCurrent() != nil
		if time.Since(probedAt) >= probeInterval || p.config.Readiness.IsConfirmationAwaited() || isAdvancing && needsRenewal {
			probedAt = time.Now()
			p.broadcastProbe()
		}
	}
}

// getMinHeight returns this validator's reply to a probe: the height below which no node may get a lease from it.
func (p *prober) getMinHeight() protocol.Height {
	return max(p.config.Readiness.GetMaxShownHeight(), p.config.Network.GetFirstHeight()-1)
}

func (p *prober) openProbe(ownHeight protocol.Height) (id uint64) {
	probe := openProbe{id: rand.Uint64(), sentAt: p.config.Now(), heights: make(map[quorum.ValidatorIndex]protocol.Height)}
	p.mutex.Lock()
	p.probes = append(p.probes[max(0, len(p.probes)-maxOpenProbes):], probe)
	p.mutex.Unlock()
	if !p.config.Readiness.HasLostData() {
		p.recordReply(p.config.Signer.Index(), probe.id, ownHeight)
	}
	return probe.id
}

func (p *prober) receiveMessage(from quorum.ValidatorIndex, encoding []byte) {
	if !p.limiters[from].Allow() {
		return
	}
	switch message, err := decodeMessage[probeMessage](encoding); {
	case err != nil:
		p.config.Logger.Debug("dropped a malformed height probe", "peer", from, "error", err)
	case message.IsReply:
		p.recordReply(from, message.ID, message.CertifiedHeight)
	case !p.config.Readiness.HasLostData():
		p.channel.Send(from, protocol.MustEncodeRLP(&probeMessage{message.ID, true, p.getMinHeight()}))
	}
}

func (p *prober) recordReply(from quorum.ValidatorIndex, id uint64, height protocol.Height) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.probes, func(probe openProbe) bool { return probe.id == id })
	if index < 0 {
		return
	}
	probe, set := p.probes[index], p.config.Network.ValidatorSet
	if _, hasReplied := probe.heights[from]; hasReplied {
		return
	}
	if probe.heights[from] = height; len(probe.heights) < set.Quorum() {
		return
	}
	heights := slices.Sorted(maps.Values(probe.heights))
	quorumHeight := max(heights[set.Quorum()-1], p.getMinHeight())
	// A confirmed request checks the lease, so that is renewed first.
	defer p.config.Readiness.RecordConfirmation(quorumHeight, probe.sentAt)
	if p.isOnDemand {
		return
	}
	p.networkHeight.Store(uint64(heights[len(heights)-set.WeakQuorum()]))
	p.config.Readiness.RecordReport(readiness.Report{Height: quorumHeight, RequestedAt: probe.sentAt, ReceivedAt: p.config.Now()})
	p.config.Readiness.RecordProbe(heights, max(len(heights), len(p.probes[max(0, index-1)].heights)), set.Size())
}
