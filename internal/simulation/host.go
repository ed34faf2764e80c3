package simulation

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// host is a machine that runs a node. Twins are two hosts with one key.
type host struct {
	key keyID
	// index is the validator index in the epoch of the latest process.
	index quorum.ValidatorIndex
	// process is nil while the host is down.
	process      *process
	disk, backup *disk
	lie          Lie
	// poolLiar is nil for a validator that treats transactions honestly.
	poolLiar *poolLiar
	// pinLie is 0 for a validator that treats pins honestly.
	pinLie      PinLie
	payloadLies PayloadLies

	// isFaulty marks a host that is Byzantine or may lose its disk.
	isFaulty bool
	// side selects the host's part of a partition, and branch its tip of the external chain.
	side, branch int
	// isHealed exempts the host from all faults.
	isHealed    bool
	hasLostDisk bool
	// isVoteLossExposed is set once the host has voted in a stalled network after losing its disk.
	isVoteLossExposed bool

	extraSyncTime, pausedUntil, uplinkIdleAt, downlinkIdleAt time.Duration
	// slowdown is Fault.Slowdown.
	slowdown float64
	// cpuTime sums what the host was charged, at speed 1.
	cpuTime time.Duration
	// clockOffset affects the timestamps of payloads, and no timer.
	clockOffset time.Duration
}

// mayEquivocate reports whether conflicting votes of h are within the protocol's assumptions.
func (h *host) mayEquivocate() bool { return h.lie != NoLie || h.isVoteLossExposed }

// process is one run of a validator, from its start to its crash or the end of its epoch. It stands in for simplex.Engine.
type process struct {
	*Simulation
	*epoch
	host *host
	// self outlasts host.index, which changes while messages of the process are in flight.
	self    quorum.ValidatorIndex
	machine *simplex.Machine
	// machineClockLead is added to the time of machine, by which a liar shortens its block interval.
	machineClockLead time.Duration
	// cpu is nil without Config.Machines.
	cpu *processor
	application
	leaders     simplex.ReportLeaders
	locator     *collectors.Locator
	topology    collectors.Topology
	undelivered []*simplex.Segment
	// recovery is nil until the validator votes.
	recovery *simplex.ReportRecovery
	census   simplex.ReportCensus
	// tickAt is the time of the earliest queued tick, if it is in the future.
	tickAt, deliveryIdleAt time.Duration

	// firstUnstartedEpoch, unless 0, had not started at the host's last restart. isOpenAt holds the claims that establish it.
	firstUnstartedEpoch quorum.Epoch
	isOpenAt            map[quorum.ValidatorIndex]bool
	// switchedAt is the time at which the process entered its epoch, or 0 if it started there.
	switchedAt time.Duration
	isLeaving  bool
}

func (s *Simulation) addHost(key keyID) *host {
	h := &host{key: key, disk: newDisk(), backup: newDisk()}
	h.disk.logStatus = simplex.LogCurrent // RunRestoreSeed covers the first start of an unused key.
	s.hosts = append(s.hosts, h)
	s.startHost(h)
	return h
}

// startHost does nothing if h is running.
func (s *Simulation) startHost(h *host) {
	if h.process == nil {
		s.startProcess(h, nil)
	}
}

// startProcess continues previous in a later epoch. After a restart, previous is nil.
func (s *Simulation) startProcess(h *host, previous *process) {
	p := &process{Simulation: s, epoch: s.epochs[h.disk.epoch], host: h, isOpenAt: make(map[quorum.ValidatorIndex]bool)}
	if previous != nil {
		p.firstUnstartedEpoch, p.switchedAt = previous.firstUnstartedEpoch, s.now
	}
	p.self = p.findIndex(h.key)
	if s.config.Machines != nil {
		p.cpu = newProcessor(h, s.config.Machines[h.key])
	}
	h.process, h.index = p, p.self
	s.writeTrace("%s starts at height %d", h, h.disk.getHeight())
	if s.config.MaxValidatorCount > 0 {
		p.runAfter(0, (*process).exchangeHistory)
		p.runAfter(0, (*process).confirmEpochIsOpen)
	}
	if !p.isValidator() {
		return
	}
	p.locator, p.topology = collectors.NewLocator(p.network.ValidatorSet, h.index, s.now), collectors.NewTopology(len(p.signers))
	p.startApplication(previous)
	deliveredHeight, _ := p.ordering.Application.LastDelivered()
	lastDelivered, err := simplex.Archive{ReadEntry: h.disk.readArchiveEntry, ReadPayload: p.ordering.Application.ReadPayload}.ReadFinalizedBlock(deliveredHeight)
	p.recordViolation(h, err)
	logStatus := h.disk.logStatus
	if p.firstUnstartedEpoch > 0 {
		logStatus = simplex.LogComplete
	}
	p.machine = simplex.NewMachine(simplex.MachineConfig{
		Network: p.network, Signer: p.signers[h.index], Codec: p.codec, Settings: s.config.Settings, MaxDirectBytes: s.config.MaxDirectBytes / s.config.PayloadScale,
		GetTopology: p.getTopology, LogStatus: logStatus, AbsentPeers: h.disk.absentPeers, LastDelivered: lastDelivered,
		Seed: s.random.Uint64(), Records: s.shuffleRecords(h.disk.log), DeliveredHeight: deliveredHeight,
	}, s.now)
	p.stepAfter(0, simplex.Tick{})
	p.runAfter(0, (*process).tickCertifier)
	p.runAfter(0, (*process).sendProbes)
	p.runAfter(0, (*process).pollDuty)
	if p.network.Epoch() > 0 {
		p.openLinks()
	}
}

func (p *process) getTopology() collectors.Topology { return p.topology }

func (p *process) sendProbes() {
	p.locator.SendProbes(p.now, func(to quorum.ValidatorIndex, probe collectors.Probe) {
		if p.host.lie == SilentCollector { // It joins another group in the eyes of each peer.
			probe.Group = min(drawElement(p.random, p.topology.Groups...)[0], p.self)
		}
		p.transmit(p.host, to, 0, func(peer *process) { peer.locator.AddProbe(peer.now, p.self, probe) })
	})
	p.topology = p.locator.BuildTopology(p.now)
	p.runAfter(collectors.ProbeInterval, (*process).sendProbes)
}

func (p *process) pollDuty() {
	isUnfit := !p.host.isLiar() && p.path.IsUnfitToLead()
	if isUnfit {
		p.observeUnfitness()
	}
	pool, hasPool := p.path.(*transactionpath.LeaderPool)
	p.stepMachine(simplex.DutyPolled{Duty: p.findOldestDuty(), IsUnfitToLead: isUnfit, IsCongested: hasPool && pool.IsCongested()})
	p.runAfter(simplex.DutyPollInterval, (*process).pollDuty)
}

func (s *Simulation) shuffleRecords(records []simplex.Record) []simplex.Record {
	s.random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	return records
}

// connectHost reports new links between h and every running peer.
func (s *Simulation) connectHost(h *host) {
	index := h.index
	if !h.process.isValidator() {
		return
	}
	s.transmit(h, allPeers, 0, func(peer *process) {
		peer.reportConnection(index)
		s.transmit(peer.host, index, 0, func(p *process) { p.reportConnection(peer.self) })
	})
}

func (p *process) reportConnection(peer quorum.ValidatorIndex) {
	p.stepMachine(simplex.Connected{Peer: peer})
	p.path.ObserveConnection(peer)
}

// CrashValidator stops a validator for the rest of the run.
func (s *Simulation) CrashValidator(index quorum.ValidatorIndex) { s.crashHost(s.hosts[index]) }

// GetLeaders returns the report for the highest term that a running, honest validator has reached.
func (s *Simulation) GetLeaders() (latest simplex.ReportLeaders) {
	for _, h := range s.hosts {
		if h.process != nil && h.lie == NoLie && h.process.leaders.Term > latest.Term {
			latest = h.process.leaders
		}
	}
	return latest
}

func (s *Simulation) crashHost(h *host) {
	s.writeTrace("%s crashes", h)
	h.process = nil
}

func (p *process) runAfter(delay time.Duration, run func(*process)) {
	p.queue.pushTask(p.now+delay, p, run)
}

func (p *process) stepAfter(delay time.Duration, event simplex.Event) {
	p.runAfter(delay, func(p *process) { p.stepMachine(event) })
}

func (p *process) stepMachine(event simplex.Event) {
	p.runOnWorker(consensusWorker, func() { p.applyEvent(event) })
}

func (p *process) applyEvent(event simplex.Event) {
	if _, isMessage := event.(simplex.Received); isMessage {
		p.chargeCPU(receiveTime)
	}
	for _, effect := range p.machine.Step(p.now+p.machineClockLead, event) {
		if p.config.Trace != nil {
			p.writeTrace("%s: %s", p.host, formatEffect(effect))
		}
		p.recordViolation(p.host, p.checker.checkEffect(p.host, effect))
		p.performEffect(effect)
	}
	if deadline := max(p.machine.GetDeadline()-p.machineClockLead, p.now); p.tickAt <= p.now || deadline < p.tickAt {
		p.tickAt = deadline
		p.stepAfter(deadline-p.now, simplex.Tick{})
	}
}

func (p *process) performEffect(effect simplex.Effect) {
	switch effect := effect.(type) {
	case simplex.Send:
		p.sendMessage(p.host, p.falsifyMessage(effect.Message), effect.To)
	case simplex.Multicast:
		p.sendMessage(p.host, p.falsifyMessage(effect.Message), p.selectRecipients(effect.Message, effect.To...)...)
	case simplex.Broadcast:
		p.sendMessage(p.host, p.falsifyMessage(effect.Message), p.selectRecipients(effect.Message, allPeers)...)
	case simplex.WriteLog:
		p.writeLog(effect)
	case simplex.BuildPayload:
		p.runOnWorker(applicationWorker, func() { p.proposePayload(effect) })
	case simplex.VerifyPayload:
		p.runAfter(p.config.PayloadTime, func(p *process) {
			p.runOnWorker(applicationWorker, func() {
				err := p.verifyPayload(effect.ParentPayload, effect.Payload)
				p.stepAfter(p.job.elapsed, simplex.PayloadVerified{Ref: effect.Ref, Err: err})
			})
		})
	case simplex.Deliver:
		p.deliverSegment(effect.Segment)
	case simplex.ReportLeaders:
		isNewTerm := effect.Term != p.leaders.Term
		p.leaders = effect
		if isNewTerm {
			p.observeTerm()
		}
		p.path.ObserveLeaders(uint64(effect.Term))
		p.sendFalseComplaints()
	case simplex.ReportCensus:
		p.census = effect
	case simplex.ReportRecovery:
		p.recovery = &effect
		p.host.isVoteLossExposed = p.host.isVoteLossExposed || (effect.IsStalled && p.host.hasLostDisk)
	}
}

func (p *process) drawSyncTime() time.Duration {
	return p.config.SyncTime + p.drawDuration(p.host.extraSyncTime)
}

// writeLog makes the data durable halfway, so that a crash can also lose only the completion.
func (p *process) writeLog(write simplex.WriteLog) {
	halfTime := p.drawSyncTime() / 2
	p.runAfter(p.job.elapsed+halfTime, func(p *process) {
		p.host.disk.writeLog(write)
		p.recordViolation(p.host, p.checker.checkDurableRecords(p.host, write.Records))
		p.stepAfter(halfTime, simplex.LogSynced{})
	})
}

// deliverSegment takes one fsync for the archive and one for the payloads.
func (p *process) deliverSegment(segment *simplex.Segment) {
	p.undelivered = append(p.undelivered, segment)
	p.deliveryIdleAt = max(p.deliveryIdleAt, p.now) + p.drawSyncTime() + p.drawSyncTime()
	p.runAfter(p.deliveryIdleAt-p.now, func(p *process) {
		segment := p.undelivered[0]
		p.undelivered = p.undelivered[1:]
		for _, entry := range segment.ListArchiveEntries() {
			p.host.disk.archive[entry.Header.Height()] = entry
		}
		for _, payload := range segment.Payloads {
			p.recordViolation(p.host, p.deliverPayload(payload))
		}
		p.stepMachine(simplex.Delivered{Height: segment.LastHeight()})
	})
}

// serveSegment applies the engine's size limit to the scaled payloads.
func (p *process) serveSegment(to quorum.ValidatorIndex, request *simplex.SegmentRequest) {
	remainingBytes := 2 << 20 / p.config.PayloadScale
	readPayload := func(height protocol.Height) ([]byte, error) {
		if remainingBytes <= 0 {
			return nil, errkind.ErrUnavailable
		}
		encoding, err := p.ordering.Application.ReadPayload(height)
		remainingBytes -= len(encoding)
		return encoding, err
	}
	archive := simplex.Archive{ReadEntry: p.host.disk.readArchiveEntry, ReadPayload: readPayload}
	if segment, err := archive.ReadSegment(request); err == nil {
		p.performEffect(simplex.Send{To: to, Message: segment})
	}
}
