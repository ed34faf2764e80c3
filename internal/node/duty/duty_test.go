package duty

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const pollInterval = 50 * time.Millisecond

type fakeSource struct {
	Backlog
	recipients []quorum.ValidatorIndex
}

func (s *fakeSource) GetBacklog() Backlog {
	s.IsIncludedIn = func(proposal *protocol.Payload) bool { return uint64(proposal.Pin.Height) >= s.AvailableHeight }
	s.EncodeReport = func() []byte { return nil }
	return s.Backlog
}

func (s *fakeSource) SendReport(leader quorum.ValidatorIndex, _ []byte) {
	s.recipients = append(s.recipients, leader)
}

type fakeExecution struct{ cost, executionTime, excess time.Duration }

func (e *fakeExecution) GetExecutionTotals() (cost, executionTime time.Duration) {
	return e.cost, e.executionTime
}
func (e *fakeExecution) GetExecutionExcess() time.Duration { return e.excess }

// harness is validator 0, which receives a proposal before each poll.
type harness struct {
	tracker                         *Tracker
	pins, anchors, acknowledgements fakeSource
	leader                          quorum.ValidatorIndex
	now                             time.Duration
	transactionWait                 time.Duration
	proposal                        protocol.Payload
	networkHeight                   protocol.Height
	isStalled                       bool
}

func newHarness() *harness {
	h := &harness{leader: 1}
	h.tracker = NewTracker(Config{
		Pins: &h.pins, Anchors: &h.anchors, Acknowledgements: &h.acknowledgements, GetTransactionWait: func() time.Duration { return h.transactionWait },
		NextLeaders:      func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{h.leader} },
		GetNetworkHeight: func() protocol.Height { return h.networkHeight },
	})
	return h
}

// pollUntil returns the result of the poll at end.
func (h *harness) pollUntil(end time.Duration) (oldest consensus.Duty) {
	for ; h.now <= end; h.now += pollInterval {
		h.proposal.Height++
		h.tracker.ObserveProposal(&h.proposal)
		if !h.isStalled {
			h.pins.SettledHeight, h.anchors.SettledHeight, h.acknowledgements.SettledHeight = h.proposal.Height, h.proposal.Height, h.proposal.Height
		}
		oldest = h.tracker.FindOldestDuty(h.now)
	}
	return oldest
}

func TestWaitStartsAtTheFirstReportWhichIsRepeatedForANewLeader(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight = 1
	h.pollUntil(reportDelay - pollInterval)
	require.Empty(t, h.pins.recipients)
	require.Zero(t, h.pollUntil(reportDelay).Wait)
	h.leader = 2
	require.Equal(t, consensus.Duty{Cause: consensus.CausePin, Wait: reportDelay}, h.pollUntil(2*reportDelay))
	require.Equal(t, []quorum.ValidatorIndex{1, 2}, h.pins.recipients)

	h.transactionWait = time.Minute
	require.Equal(t, consensus.Duty{Cause: consensus.CauseTransaction, Wait: time.Minute}, h.pollUntil(time.Second))
}

func TestSlowExecutionExtendsOnlyTheDutyToAcknowledge(t *testing.T) {
	h := newHarness()
	h.tracker.config.Execution = &fakeExecution{excess: 300 * time.Millisecond}
	h.acknowledgements.AvailableHeight = 1
	require.Equal(t, consensus.Duty{Cause: consensus.CauseAcknowledgement, Wait: 400 * time.Millisecond}, h.pollUntil(reportDelay+time.Second))
	h.acknowledgements.IncludedHeight, h.pins.AvailableHeight = 1, 1
	require.Equal(t, consensus.Duty{Cause: consensus.CausePin, Wait: time.Second}, h.pollUntil(h.now+reportDelay+time.Second))
}

func TestThroughputExcusesALateAcknowledgement(t *testing.T) {
	for name, test := range map[string]struct {
		loadPercent, busyPercent time.Duration
		isOverdue                bool
	}{
		"half of the rates on an idle voter": {50, 10, false},
		"lower load on an idle voter":        {40, 35, true},
		"lower load on a busy voter":         {30, 45, true},
		"lower load on slow machines":        {30, 70, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, execution := newHarness(), new(fakeExecution)
			h.tracker.config.Execution, h.acknowledgements.AvailableHeight = execution, 1
			var wait time.Duration
			for h.now < 4*time.Second {
				execution.cost += pollInterval * test.loadPercent / 100
				execution.executionTime += pollInterval * test.busyPercent / 100
				wait = h.pollUntil(h.now).Wait
			}
			require.Equal(t, test.isOverdue, wait > leadership.InclusionDeadline, "wait %s", wait)

			execution.cost += time.Minute
			require.Equal(t, time.Second, h.pollUntil(h.now+time.Second).Wait, "earlier work must not excuse a later stall")
		})
	}
}

func TestProposedDutyIsNotReported(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight, h.proposal.Pin.Height, h.isStalled = 5, bitcoin.Height(5), true
	require.Zero(t, h.pollUntil(time.Second).Wait)
	require.Empty(t, h.pins.recipients)
}

func TestAdvanceEndsOnlyTheDutiesThatItReaches(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight = 32
	h.pollUntil(time.Second - pollInterval)
	h.pins.IncludedHeight, h.pins.AvailableHeight = 31, 63
	require.Equal(t, 2*time.Second-reportDelay, h.pollUntil(2*time.Second).Wait)
	h.pins.IncludedHeight = 32
	require.Equal(t, 2*time.Second-reportDelay, h.pollUntil(3*time.Second).Wait)
	h.pins.ReorgCount++
	require.Zero(t, h.pollUntil(h.now).Wait, "a reorg voids the certificate")
}

func TestOwnLagDoesNotCount(t *testing.T) {
	for includedHeight, isOverdue := range map[uint64]bool{0: true, 7: false} {
		h := newHarness()
		h.anchors.AvailableHeight, h.isStalled = 7, true
		require.Zero(t, h.pollUntil(time.Minute).Wait)
		h.anchors.IncludedHeight, h.isStalled = includedHeight, false
		oldest := h.pollUntil(h.now)
		require.Equal(t, isOverdue, oldest.Cause == consensus.CauseAnchor && oldest.Wait > time.Second)
	}
}

func TestLargeProofExtendsTheDeadlineAndIsNotRepeatedInTransfer(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight, h.pins.TransferTime = 1, 3*time.Second
	require.Zero(t, h.pollUntil(3*time.Second).Wait)
	require.Len(t, h.pins.recipients, 1)
}

// The leader proposes the pin while this validator is stopped, and the first poll precedes the receipt of that proposal.
func TestOwnPauseDoesNotCount(t *testing.T) {
	for _, pausedAt := range []time.Duration{0, reportDelay} {
		h := newHarness()
		h.pins.AvailableHeight = 1
		h.pollUntil(pausedAt)
		h.now += time.Minute
		require.LessOrEqual(t, h.tracker.FindOldestDuty(h.now).Wait, maxPollInterval, "pause at %s", pausedAt)
		require.Greater(t, h.pollUntil(h.now+time.Second).Wait, leadership.InclusionDeadline, "wait for a leader that omits the pin")
	}
}

func TestLongPollIntervalsDoNotExcuseALeader(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight = 1
	for range 10 {
		h.now += time.Second
		h.pollUntil(h.now)
	}
	require.Greater(t, h.pollUntil(h.now).Wait, leadership.InclusionDeadline)
}

// The validator holds the pin's proof, and stores old blocks from segments, which it does not verify as proposals.
func TestCatchUpDoesNotCount(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight, h.networkHeight = 1, 100
	for ; h.pins.SettledHeight < h.networkHeight; h.pins.SettledHeight += 2 {
		require.Zero(t, h.tracker.FindOldestDuty(h.now).Wait, "settled height %d", h.pins.SettledHeight)
		h.now += pollInterval
	}
	require.Equal(t, h.now-reportDelay, h.tracker.FindOldestDuty(h.now).Wait, "wait for a leader that omits the pin")
}

// The successor's first proposal has the pin, and this validator's delivery is slow.
func TestLagDoesNotChargeASuccessorWithTheWaitOfItsPredecessor(t *testing.T) {
	h := newHarness()
	h.pins.AvailableHeight = 1
	require.Greater(t, h.pollUntil(time.Second).Wait, leadership.InclusionDeadline)
	h.leader, h.proposal.Pin.Height, h.isStalled = 2, 1, true
	require.Zero(t, h.pollUntil(2*time.Second).Wait)
}
