package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// PinLie is the way in which a validator mistreats pins. Such liars complain about each honest leader, and never about one another.
type PinLie int

const (
	// FreezePin attests, and proposes no pin move.
	FreezePin PinLie = iota + 1
	// FreezePinSilently also attests nothing.
	FreezePinSilently
	// HideAttestations attests to all but the leader, and sends it false reports.
	HideAttestations
)

// SetPinLie makes a validator lie from now on.
func (s *Simulation) SetPinLie(index quorum.ValidatorIndex, lie PinLie) { s.hosts[index].pinLie = lie }

// SplitExternalChain gives the validators of minority their own branch from now on.
func (s *Simulation) SplitExternalChain(minority []quorum.ValidatorIndex) {
	s.splitObservers(s.listHosts(func(h *host) bool { return !slices.Contains(minority, h.index) }))
}

// MeasurePinDelay mines blockCount external blocks at once, and returns the time until every running validator has finalized their pin.
func (s *Simulation) MeasurePinDelay(blockCount int) (time.Duration, error) {
	const timeout, resolution = time.Minute, 10 * time.Millisecond
	for range blockCount {
		s.mineExternalBlock()
	}
	start, expectedHeight := s.now, s.external.getTip(0).Height()-bitcoin.Height(s.network.External.PinLag)
	isBehind := func(h *host) bool {
		return h.process != nil && h.process.getLastDelivered().Pin.Height < expectedHeight
	}
	for slices.ContainsFunc(s.hosts, isBehind) {
		if err := s.RunFor(resolution); err != nil {
			return 0, err
		}
		if s.now-start > timeout {
			return 0, fmt.Errorf("the pin has not reached height %d in %s", expectedHeight, timeout)
		}
	}
	return s.now - start, nil
}

// pinSource implements transactionpath.Pins.
type pinSource struct{ services }

func (s pinSource) GetBacklog() duty.Backlog {
	return s.attester.GetBacklog(s.getLastDelivered().PayloadHeader, s.external.getTip(s.host.branch))
}

func (s pinSource) SendReport(leader quorum.ValidatorIndex, message []byte) {
	report, err := pin.DecodeReport(message)
	s.recordViolation(s.host, err)
	if s.host.pinLie != 0 {
		report.Certificate.Signature[0]++
	}
	s.transmit(s.host, leader, len(message), func(peer *process) {
		if !peer.attester.NeedsReport(report.Attestation, peer.getLastDelivered().PayloadHeader) {
			return
		}
		if candidate, err := pin.VerifyReport(s.network, s.external.tree, report); err == nil {
			peer.attester.AddCandidate(candidate)
		} else if s.host.pinLie == 0 {
			s.recordViolation(s.host, err)
		}
	})
}

func (p *process) findOldestDuty() consensus.Duty {
	oldest := p.ordering.FindOldestDuty(p.now)
	if len(p.leaders.Leaders) == 0 || (!p.host.isDutyLiar() && p.host.payloadLies == 0) {
		return oldest
	}
	if leader := p.hosts[p.keys[p.leaders.Leaders[0]]]; leader.isDutyLiar() || leader.payloadLies != 0 {
		oldest.Wait = 0
	} else if p.host.isDutyLiar() {
		oldest.Wait = time.Hour
	}
	return oldest
}

func (h *host) isDutyLiar() bool { return h.poolLiar != nil || h.pinLie != 0 }

func (p *process) selectPin(parent protocol.PayloadHeader) (protocol.Pin, *protocol.PinProof) {
	if p.retiredAttester != nil {
		if pin, proof := p.retiredAttester.SelectPin(parent, p.external.getTip(p.host.branch)); proof != nil {
			return pin, proof
		}
	}
	if p.host.pinLie == FreezePin || p.host.pinLie == FreezePinSilently {
		return parent.Pin, nil
	}
	return p.attester.SelectPin(parent, p.external.getTip(p.host.branch))
}

func (p *process) attestPins() {
	votes := p.attester.Attest(p.getLastDelivered().PayloadHeader, p.external.getTip(p.host.branch))
	for _, vote := range votes {
		p.checker.recordAttestation(p.self, vote.Attestation)
	}
	if len(votes) == 0 || p.host.pinLie == FreezePinSilently {
		return
	}
	p.transmit(p.host, allPeers, 0, func(peer *process) {
		if p.host.pinLie == HideAttestations && slices.Contains(p.listNextLeaders(1), peer.self) {
			return
		}
		for _, vote := range votes {
			peer.attester.AddVote(p.self, vote)
		}
	})
}
