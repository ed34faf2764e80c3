package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// submitInterval spaces the sampled transactions. They add no bytes to a payload.
	submitInterval = 10 * time.Millisecond
	// The forwarding model follows package mempool, with its retry after two blocks as a fixed time.
	leaderFanout         = 2
	forwardRetryInterval = 500 * time.Millisecond
)

// transaction is a latency sample.
type transaction struct {
	entry       *process
	submittedAt time.Duration
	holders     []quorum.ValidatorIndex
	includedIn  []*protocol.SealedPayload
	hasReceipt  bool
}

type workload struct {
	pending   []*transaction
	latencies []time.Duration
}

// Measurement describes one window. Latency runs from the submit to the entry validator's
// checkpoint certificate.
type Measurement struct {
	P50, P99, MaxBlockGap time.Duration
	BlockCount            int
}

// MeasureWindow submits transactions at honest running validators for duration, and waits for
// their receipts. Block gaps include the one that is open at the start.
func (s *Simulation) MeasureWindow(duration time.Duration) (Measurement, error) {
	entries := s.listHosts(func(h *host) bool { return h.process != nil && h.lie == NoLie })
	s.workload = workload{}
	startHeight := len(s.checker.chain)
	for range duration / submitInterval {
		submitted := &transaction{entry: drawElement(s.random, entries...).process, submittedAt: s.now}
		s.workload.pending = append(s.workload.pending, submitted)
		submitted.entry.forwardTransaction(submitted)
		if err := s.RunFor(submitInterval); err != nil {
			return Measurement{}, err
		}
	}
	result := Measurement{BlockCount: len(s.checker.chain) - startHeight}
	if err := s.runUntil(livenessTimeout, s.workload.checkDrained); err != nil {
		return result, err
	}
	for index := max(startHeight, 1); index < len(s.checker.chain); index++ {
		result.MaxBlockGap = max(result.MaxBlockGap, s.checker.chain[index].deliveredAt-s.checker.chain[index-1].deliveredAt)
	}
	latencies := s.workload.latencies
	slices.Sort(latencies)
	result.P50, result.P99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	return result, nil
}

func (w *workload) checkDrained() error {
	if len(w.pending) > 0 {
		return fmt.Errorf("%d transactions have no receipt", len(w.pending))
	}
	return nil
}

func (p *process) forwardTransaction(forwarded *transaction) {
	if forwarded.hasReceipt {
		return
	}
	receive := func(leader *process) { forwarded.holders = append(forwarded.holders, leader.host.index) }
	receive(p)
	for _, leader := range p.leaders.Leaders[:min(len(p.leaders.Leaders), leaderFanout)] {
		p.transmit(p.host, leader, 0, receive)
	}
	p.runAfter(forwardRetryInterval, func(p *process) { p.forwardTransaction(forwarded) })
}

func (p *process) includeTransactions(payload *protocol.SealedPayload) {
	for _, pending := range p.workload.pending {
		if slices.Contains(pending.holders, p.host.index) {
			pending.includedIn = append(pending.includedIn, payload)
		}
	}
}

func (p *process) issueReceipts() {
	certified := p.certifier.Certified()
	if certified.Height == p.receiptHeight {
		return
	}
	p.receiptHeight = certified.Height
	isCertified := func(payload *protocol.SealedPayload) bool {
		return payload.Height <= certified.Height && p.host.disk.payloads[payload.Height-1] == payload
	}
	p.workload.pending = slices.DeleteFunc(p.workload.pending, func(pending *transaction) bool {
		if pending.entry == p && slices.ContainsFunc(pending.includedIn, isCertified) {
			pending.hasReceipt = true
			p.workload.latencies = append(p.workload.latencies, p.now-pending.submittedAt)
		}
		return pending.hasReceipt
	})
}

func (*process) findOldestDuty() consensus.Duty { return consensus.Duty{} }
