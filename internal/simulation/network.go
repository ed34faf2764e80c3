package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	defaultLinkMegabits = 1000
	// defaultPayloadScale is that of Config.PayloadScale.
	defaultPayloadScale = 256
	// allPeers addresses a broadcast.
	allPeers = quorum.ValidatorIndex(quorum.MaxValidators)
)

// linkFaults applies to every link except those between two healed hosts.
type linkFaults struct {
	lossPercent, duplicatePercent int
	// extraJitter reorders messages.
	extraJitter time.Duration
	// isCut is indexed by the sides of the sender and the receiver.
	isCut [2][2]bool
	// cutPeers has the peers to which a host's messages are lost.
	cutPeers map[quorum.ValidatorIndex][]quorum.ValidatorIndex
}

// transmit schedules receive on the addressed validators that run in the sender's epoch.
func (s *Simulation) transmit(from *host, to quorum.ValidatorIndex, bulkBytes int, receive func(*process)) {
	for _, target := range s.hosts {
		if (to == allPeers || target.index == to) && s.areLinked(from, target) {
			s.transmitToHost(from, target, bulkBytes, receive)
		}
	}
}

// areLinked reports whether target is a validator in the epoch of from, and the handover of their connection to that epoch is complete.
func (s *Simulation) areLinked(from, target *host) bool {
	if target.process == nil || target.disk.epoch != from.disk.epoch || !target.process.isValidator() {
		return false
	}
	switchedAt := max(from.process.switchedAt, target.process.switchedAt)
	return switchedAt == 0 || s.now >= switchedAt+s.config.GetDelay(from.key, target.key)
}

// transmitToHost lets only bulkBytes occupy the sender's uplink, because votes have a lane of their own.
func (s *Simulation) transmitToHost(from, target *host, bulkBytes int, receive func(*process)) {
	if target.key == from.key || target.process == nil || from.isWithholdingFrom(target) {
		return
	}
	sentAt := s.chargeSend(from)
	if bulkBytes > 0 {
		from.uplinkIdleAt = max(from.uplinkIdleAt, sentAt) + s.computeTransferTime(from, bulkBytes)
		sentAt = from.uplinkIdleAt
	}
	if bulkBytes > 0 && s.config.Machines != nil {
		receive = s.queueOnDownlink(bulkBytes, receive)
	}
	copyCount, jitter := 1, s.config.Jitter
	if !from.isHealed || !target.isHealed {
		copyCount, jitter = s.drawCopyCount(from, target), jitter+s.links.extraJitter
	}
	for range copyCount {
		s.queue.pushTask(sentAt+s.config.GetDelay(from.key, target.key)+s.drawDuration(jitter), target.process, receive)
	}
}

func (s *Simulation) computeTransferTime(h *host, byteCount int) time.Duration {
	megabits := defaultLinkMegabits
	if s.config.Machines != nil {
		megabits = cmp.Or(s.config.Machines[h.key].LinkMegabits, megabits)
	}
	return time.Duration(8*byteCount) * time.Microsecond / time.Duration(megabits)
}

// queueOnDownlink delays receive while earlier messages occupy the receiver's link.
func (s *Simulation) queueOnDownlink(byteCount int, receive func(*process)) func(*process) {
	return func(p *process) {
		p.host.downlinkIdleAt = max(p.host.downlinkIdleAt+s.computeTransferTime(p.host, byteCount), s.now)
		if p.host.downlinkIdleAt == s.now {
			receive(p)
		} else {
			p.runAfter(p.host.downlinkIdleAt-s.now, receive)
		}
	}
}

func (s *Simulation) drawCopyCount(from, to *host) int {
	switch percentile := s.random.IntN(100); {
	case s.links.isCut[from.side][to.side] || slices.Contains(s.links.cutPeers[from.index], to.index) || percentile < s.links.lossPercent:
		return 0
	case percentile < s.links.lossPercent+s.links.duplicatePercent:
		return 2
	default:
		return 1
	}
}

// sendMessage passes message through the production codec, once for all its recipients.
func (s *Simulation) sendMessage(from *host, message simplex.Message, recipients ...quorum.ValidatorIndex) {
	encoding := simplex.EncodeMessage(message)
	sender := from.process
	decoded, err := sender.decoder.DecodeMessage(encoding)
	if err != nil {
		if from.lie == NoLie {
			s.recordViolation(from, fmt.Errorf("sent a malformed %T: %w", message, err))
		}
		return
	}
	bulkBytes := sender.countPayloadBytes(message)
	if bulkBytes > 0 {
		bulkBytes += len(encoding)
	}
	var event simplex.Event = simplex.Received{From: from.index, Message: decoded}
	receive := func(p *process) { p.stepMachine(event) }
	if request, isRequest := decoded.(*simplex.SegmentRequest); isRequest {
		receive = func(p *process) { p.serveSegment(sender.self, request) }
	}
	for _, to := range recipients {
		s.transmit(from, to, bulkBytes, receive)
	}
}

// countPayloadBytes returns what the payloads or the shard of message stand for on a link.
func (p *process) countPayloadBytes(message simplex.Message) (byteCount int) {
	var payloads [][]byte
	switch message := message.(type) {
	case *simplex.ProposalShard:
		payloadBytes := int(message.Header.Payload.PayloadBytes)
		return p.getPayloadScale(payloadBytes) * (payloadBytes/p.codec.DataShardCount() + 1)
	case *simplex.Proposal:
		payloads = [][]byte{message.Payload}
	case *simplex.Block:
		payloads = [][]byte{message.Payload}
	case *simplex.Segment:
		payloads = message.Payloads
	}
	for _, payload := range payloads {
		byteCount += p.getPayloadScale(len(payload)) * len(payload)
	}
	return byteCount
}

// getPayloadScale returns Config.PayloadScale, except for a payload with a change. That has no transactions, and so has its real size.
func (s *Simulation) getPayloadScale(payloadBytes int) int {
	if s.payloads.isChangeSize[payloadBytes] {
		return 1
	}
	return s.config.PayloadScale
}
