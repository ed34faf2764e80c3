package lanes

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool/inclusion"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A payload counts against the leader if it arrives skipDeadline after a batch was sent, plus byteAllowance for each
	// validator and outstanding byte, and is skipHeightCount above the highest payload that the sender then knew.
	skipDeadline, byteAllowance = 400 * time.Millisecond, 8 * time.Nanosecond
	skipHeightCount             = 3
	reportLifetime              = 10 * time.Second
	// After witnessDelay a lane sends up to maxWitnessedBytes to witnessCount validators in each block.
	witnessDelay                    = 300 * time.Millisecond
	maxWitnessedBytes, witnessCount = 256 << 10, 8
)

// sentBatch is a batch that this node sends to the leader. sentAt is zero until it has.
type sentBatch struct {
	*batch
	sentAt, deadline time.Time
	minHeight        protocol.Height
}

type report struct {
	term       uint64
	receivedAt time.Time
}

func (p *path) resendBatches() {
	for _, sent := range p.outboxes[p.config.Self] {
		sent.sentAt = time.Time{}
	}
	p.sendBatches(p.config.Now())
}

// sendBatches sends the leader the batches that it has not been sent.
func (p *path) sendBatches(now time.Time) {
	var unsent []*batch
	outstandingSize := 0
	for lane, outbox := range p.outboxes {
		for _, sent := range outbox {
			if sent.sequence >= p.latest.positions[lane].sequence {
				outstandingSize += sent.size
			}
			if sent.sentAt.IsZero() {
				sent.sentAt, sent.minHeight = now, max(p.latest.Height, p.config.GetNetworkHeight())+skipHeightCount
				sent.deadline = now.Add(skipDeadline + time.Duration(outstandingSize*p.intervalFactor*p.validatorCount)*byteAllowance)
				unsent = append(unsent, sent.batch)
			}
		}
	}
	if len(unsent) > 0 {
		p.sendMessage(kindBatches, p.getLeader(), newBatchMessage(unsent))
	}
}

// sendLateBatches sends the own lane to witnesses, if the latest payload skipped a batch that is late.
func (p *path) sendLateBatches(now time.Time) {
	var late []*batch
	size := 0
	for _, sent := range p.outboxes[p.config.Self] {
		if sent.sequence >= p.latest.positions[sent.lane].sequence && now.Sub(sent.sentAt) >= witnessDelay && size+sent.size <= maxWitnessedBytes {
			late, size = append(late, sent.batch), size+sent.size
		}
	}
	if len(late) == 0 || p.latest.limits == nil || !p.isSkipped(p.latest, late[0]) {
		return
	}
	for offset := range min(witnessCount, p.validatorCount) {
		witness := quorum.ValidatorIndex((int(p.config.Self) + witnessCount*int(p.latest.Height) + offset) % p.validatorCount)
		if witness != p.config.Self && witness != p.getLeader() {
			p.sendMessage(kindLateBatches, witness, newBatchMessage(late))
		}
	}
}

// witnessBatches queues the batches that this node does not relay yet.
func (p *path) witnessBatches(batches []*batch) {
	for _, b := range batches {
		index, isFound := slices.BinarySearchFunc(p.outboxes[b.lane], b.sequence, func(sent *sentBatch, sequence int) int { return sent.sequence - sequence })
		if !isFound && b.sequence >= p.latest.positions[b.lane].sequence {
			p.outboxes[b.lane] = slices.Insert(p.outboxes[b.lane], index, &sentBatch{batch: b})
		}
	}
}

// checkDuty reports the leader to all validators if o skips a batch after its deadline.
func (p *path) checkDuty(o *order) {
	now := p.config.Now()
	isOverdue := func(sent *sentBatch) bool {
		return !sent.sentAt.IsZero() && !now.Before(sent.deadline) && o.Height >= sent.minHeight && p.isSkipped(o, sent.batch)
	}
	if p.isCurrent(p.reports[p.config.Self]) || !slices.ContainsFunc(slices.Concat(p.outboxes...), isOverdue) {
		return
	}
	for to := range quorum.ValidatorIndex(p.validatorCount) {
		p.sendMessage(kindReport, to, message{IDs: []uint64{p.term}})
	}
}

func (p *path) isCurrent(r report) bool {
	return r.term == p.term && p.config.Now().Sub(r.receivedAt) < reportLifetime
}

// getAdoptedWait exceeds the inclusion deadline once as many validators have reported the leader as the node's pool requires.
func (p *path) getAdoptedWait() time.Duration {
	count := 0
	for _, r := range p.reports {
		if p.isCurrent(r) {
			count++
		}
	}
	if count < inclusion.CountRequiredReports(p.config.Network.ValidatorSet) {
		return 0
	}
	return reportLifetime
}
