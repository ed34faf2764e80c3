// Package duty finds the oldest thing that the leader must include and has not: a late transaction,
// a certified pin, a deep anchor, a signed network change or the latest acknowledgement.
//
// Tracker is a deterministic state machine with no clock or goroutine. Its invariants:
//
//   - A pin or an anchor waits only while this validator holds a proof of it, and from the time at which
//     it sends that proof to the leader. So input that is hidden from an honest leader causes no complaint.
//   - A wait runs only up to the last time at which this validator knew of no block but those whose result
//     it now has. So its own lag in receipt, delivery or execution causes no complaint.
//   - A wait includes neither a pause of this validator nor the term of an earlier leader.
package duty

import (
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxProposals exceeds the number of proposals that a current validator has not executed.
	maxProposals = 16
	// maxPollInterval is twice the period of FindOldestDuty. For the rest of a longer interval this validator was not running.
	maxPollInterval = 100 * time.Millisecond
	// A leader acknowledges a block once it has executed it, and may be toleratedSlowdown times slower than this validator.
	toleratedSlowdown = 2
	// sufficientLoadPercent is the share of the rates that excuses a late acknowledgement. No honest leader that sustains it is replaced.
	sufficientLoadPercent = 50
)

// Backlog is the best pin or anchor that the block at SettledHeight lacks. The zero value means that there is none.
type Backlog struct {
	SettledHeight protocol.Height
	// ReorgCount is that of the block's pin. A change voids all earlier duties.
	ReorgCount uint64
	// IncludedHeight is the pinned or anchored height of the block, and AvailableHeight the one that the leader can reach.
	IncludedHeight, AvailableHeight uint64
	// TransferTime extends the deadlines for a large proof.
	TransferTime time.Duration
	// IsIncludedIn ignores the transactions and the pin proof of a proposal.
	IsIncludedIn func(proposal *protocol.Payload) bool
	// EncodeReport returns a message with which any honest leader reaches AvailableHeight.
	EncodeReport func() []byte
}

// Source supplies one kind of duty.
type Source interface {
	GetBacklog() Backlog
	SendReport(leader quorum.ValidatorIndex, report []byte)
}

// Execution describes the blocks that this validator has executed. No method may block.
type Execution interface {
	// GetExecutionTotals returns the chain time in which the paid work of all those blocks accrues, and the time that they took.
	GetExecutionTotals() (cost, executionTime time.Duration)
	// GetExecutionExcess returns how much longer than at the network's rates this validator takes to execute a window.
	GetExecutionExcess() time.Duration
}

// Config holds the dependencies of a Tracker.
type Config struct {
	Self          quorum.ValidatorIndex
	Pins, Anchors Source
	// Changes and Acknowledgements may be nil.
	Changes, Acknowledgements Source
	GetTransactionWait        func() time.Duration
	// Execution may be nil, for a leader that must acknowledge within the ordinary deadline.
	Execution   Execution
	NextLeaders func(count int) []quorum.ValidatorIndex
	// GetNetworkHeight returns a height that an honest validator has reached.
	GetNetworkHeight func() protocol.Height
}

// Tracker measures the waits of all duties.
type Tracker struct {
	config Config
	timers []*timer
	// polledAt is the last argument of FindOldestDuty, and runningTime the timers' clock at that call, which omits pauses.
	polledAt, runningTime time.Duration
	// totalCost and totalTime are the last results of GetExecutionTotals. They excuse a late acknowledgement up to excusedUntil.
	totalCost, totalTime, excusedUntil time.Duration
	// leaders is the result of NextLeaders at that call.
	leaders []quorum.ValidatorIndex

	mutex sync.Mutex
	// proposals holds the header, the claim and the change of the latest verified payloads, in ascending height.
	proposals []*protocol.Payload
}

// NewTracker returns a tracker without duties.
func NewTracker(config Config) *Tracker {
	timers := []*timer{
		{cause: consensus.CausePin, source: config.Pins},
		{cause: consensus.CauseAnchor, source: config.Anchors},
		{cause: consensus.CauseChange, source: config.Changes},
		{cause: consensus.CauseAcknowledgement, source: config.Acknowledgements},
	}
	return &Tracker{config: config, timers: slices.DeleteFunc(timers, func(t *timer) bool { return t.source == nil })}
}

// ObserveProposal takes each payload that this validator builds or verifies. It may overlap with FindOldestDuty.
func (t *Tracker) ObserveProposal(payload *protocol.Payload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.proposals = slices.DeleteFunc(t.proposals, func(earlier *protocol.Payload) bool {
		return earlier.Height >= payload.Height || earlier.Height+maxProposals <= payload.Height
	})
	t.proposals = append(t.proposals, &protocol.Payload{PayloadHeader: payload.PayloadHeader, AnchorClaim: payload.AnchorClaim, Change: payload.Change})
}

// FindOldestDuty sends the reports that are due, and returns the duty with the longest wait. One goroutine calls
// it periodically, with readings of a monotonic clock.
func (t *Tracker) FindOldestDuty(now time.Duration) consensus.Duty {
	t.mutex.Lock()
	proposals := slices.Clone(t.proposals)
	t.mutex.Unlock()
	oldest := consensus.Duty{Cause: consensus.CauseTransaction, Wait: t.config.GetTransactionWait()}
	leaders := t.config.NextLeaders(1)
	if !slices.Equal(leaders, t.leaders) {
		for _, timer := range t.timers {
			timer.leaderChangedAt = t.runningTime
		}
	}
	t.runningTime += min(now-t.polledAt, maxPollInterval)
	t.polledAt, t.leaders = now, leaders
	knownHeight := t.config.GetNetworkHeight()
	if len(proposals) > 0 {
		knownHeight = max(knownHeight, proposals[len(proposals)-1].Height)
	}
	for _, timer := range t.timers {
		backlog := timer.source.GetBacklog()
		wait := timer.measureWait(t.runningTime, backlog, knownHeight)
		// A leader selects from its own backlog.
		if len(leaders) == 0 || leaders[0] == t.config.Self {
			continue
		}
		if timer.isReportDue(t.runningTime, backlog.TransferTime) && !slices.ContainsFunc(proposals, backlog.isPendingIn) {
			timer.source.SendReport(leaders[0], backlog.EncodeReport())
			timer.reportedAt = t.runningTime
		}
		if timer.cause == consensus.CauseAcknowledgement && t.config.Execution != nil {
			wait = t.excuseAcknowledgement(wait)
		}
		if wait > oldest.Wait {
			oldest = consensus.Duty{Cause: timer.cause, Wait: wait}
		}
	}
	return oldest
}

// excuseAcknowledgement returns the part of wait that a slow, honest leader does not explain. Such a leader acknowledges only what
// it has executed, so the wait can reach its time for a whole window, which no voter knows. But the blocks show its throughput:
// their work excuses the time that it takes at the lowest tolerated one, and none is saved for later.
func (t *Tracker) excuseAcknowledgement(wait time.Duration) time.Duration {
	totalCost, totalTime := t.config.Execution.GetExecutionTotals()
	// Machines that are slower than the rates expect less: another leader would not be much faster.
	excuse := max((totalCost-t.totalCost)*100/sufficientLoadPercent, protocol.ComputeLocalCost(0, totalTime-t.totalTime)*100/protocol.MinLoadPercent)
	t.totalCost, t.totalTime, t.excusedUntil = totalCost, totalTime, min(max(t.excusedUntil, t.runningTime-wait)+excuse, t.runningTime)
	return min(t.runningTime-t.excusedUntil, wait-toleratedSlowdown*t.config.Execution.GetExecutionExcess())
}

func (b Backlog) isPendingIn(proposal *protocol.Payload) bool {
	return proposal.Height > b.SettledHeight && b.IsIncludedIn(proposal)
}
