package readiness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// testNode is a Monitor on a fake chain and clock.
type testNode struct {
	*Monitor
	t                   *testing.T
	now                 time.Time
	finalized, executed protocol.Height
}

func newTestNode(t *testing.T, blockInterval time.Duration, startHeight protocol.Height) *testNode {
	n := &testNode{t: t, now: time.Unix(1_800_000_000, 0), finalized: startHeight}
	n.Monitor = NewMonitor(Config{
		BlockInterval: blockInterval, Now: func() time.Time { return n.now },
		GetFinalizedHeight: func() protocol.Height { return n.finalized }, GetExecutedHeight: func() protocol.Height { return n.executed },
	})
	return n
}

func (n *testNode) advanceClock(duration time.Duration) { n.now = n.now.Add(duration) }

func (n *testNode) certifyBlock(height protocol.Height) {
	n.finalized, n.executed = max(n.finalized, height), height
	n.RecordCertified(height)
}

func (n *testNode) reportHeight(height protocol.Height) {
	n.RecordNetworkHeight(height)
	n.RecordReport(Report{Height: height, RequestedAt: n.now, ReceivedAt: n.now})
}

func (n *testNode) reachNetworkAt(height protocol.Height) {
	n.reportHeight(height)
	n.certifyBlock(height)
}

func (n *testNode) requireState(expected pinapi.NodeState) {
	n.t.Helper()
	require.Equal(n.t, expected, n.GetState())
	if expected.IsAnswering() {
		require.NoError(n.t, n.CheckCurrent())
	} else {
		require.ErrorIs(n.t, n.CheckCurrent(), errkind.ErrUnavailable)
	}
}

func TestNodeWithoutNewBlocksIsStalled(t *testing.T) {
	for blockInterval, timeout := range map[time.Duration]time.Duration{100 * time.Millisecond: 5 * time.Second, 5 * time.Second: 40 * time.Second} {
		n := newTestNode(t, blockInterval, 0)
		n.requireState(pinapi.StateSyncing)
		n.reachNetworkAt(1)
		n.advanceClock(timeout - 1)
		n.requireState(pinapi.StateCurrent)
		n.reportHeight(1)
		n.advanceClock(1)
		n.requireState(pinapi.StateStalled)
		n.certifyBlock(2)
		n.requireState(pinapi.StateCurrent)
		n.RecordStop()
		n.requireState(pinapi.StateSyncing)
	}
}

func TestRestartedNodeIsNotCurrentUntilANewBlockIsCertified(t *testing.T) {
	n := newTestNode(t, time.Second, 5)
	n.reachNetworkAt(5)
	n.requireState(pinapi.StateSyncing)
	n.reachNetworkAt(6)
	n.requireState(pinapi.StateCurrent)
}

func TestNodeIsCurrentFromCatchUpUntilItIsFarBehind(t *testing.T) {
	n := newTestNode(t, 100*time.Millisecond, 0)
	for index, step := range []struct {
		lag      time.Duration
		expected pinapi.NodeState
	}{
		{0, pinapi.StateCurrent},
		{MinLeaseDuration - 1, pinapi.StateCurrent},
		{MinLeaseDuration, pinapi.StateSyncing},
		{maxRejoinLag + 1, pinapi.StateSyncing},
		{maxRejoinLag, pinapi.StateCurrent},
	} {
		n.reportHeight(protocol.Height(index + 1))
		n.advanceClock(step.lag)
		n.certifyBlock(protocol.Height(index + 1))
		n.requireState(step.expected)
	}
}

func TestNodeAnswersDuringABacklogOnlyWhileItsPeersShareIt(t *testing.T) {
	n := newTestNode(t, 100*time.Millisecond, 0)
	n.reachNetworkAt(1)
	n.finalized = 21
	n.requireState(pinapi.StateCurrent)
	n.finalized = 22
	n.requireState(pinapi.StateBacklog)
	n.advanceClock(time.Minute)
	n.reportHeight(1)
	n.requireState(pinapi.StateBacklog)
	n.advanceClock(MinLeaseDuration)
	n.reportHeight(2)
	n.requireState(pinapi.StateSyncing)
}

func TestLaggingNodeAnswersAndCatchUpIsNoLag(t *testing.T) {
	for hasLease, expected := range map[bool]pinapi.NodeState{true: pinapi.StateLagging, false: pinapi.StateCurrent} {
		n := newTestNode(t, 200*time.Millisecond, 0)
		if hasLease {
			n.reachNetworkAt(1)
		}
		for height := range protocol.Height(15) {
			n.advanceClock(200 * time.Millisecond)
			n.RecordProgress(height)
		}
		n.reachNetworkAt(14)
		n.requireState(expected)
		require.Equal(t, hasLease, n.IsLagging())
	}
}

func TestNodeWithASteadyLagGetsALeaseIfItWouldKeepOne(t *testing.T) {
	for lagSeconds, isAnswering := range map[protocol.Height]bool{2: true, 3: true, 5: false} {
		n := newTestNode(t, time.Second/2, 0)
		for second := protocol.Height(1); second < 20; second++ {
			n.reportHeight(second + lagSeconds)
			n.certifyBlock(second)
			require.Equal(t, isAnswering && second > lagSeconds+5, n.GetState().IsAnswering(), "lag %d, second %d", lagSeconds, second)
			n.advanceClock(time.Second)
		}
	}
}

func TestMeasuredIntervalEndsWithItsEpoch(t *testing.T) {
	n := newTestNode(t, 3*time.Second, 0)
	n.RecordBlockInterval(3 * time.Second)
	n.SetBlockInterval(100 * time.Millisecond)
	n.reachNetworkAt(1)
	n.requireState(pinapi.StateCurrent)
	n.advanceClock(MinLeaseDuration)
	require.ErrorIs(t, n.CheckCurrent(), errkind.ErrUnavailable)
}
