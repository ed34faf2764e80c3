package readiness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestValidatorThatLostDataIsNotReadyDuringItsRecovery(t *testing.T) {
	for _, endRecovery := range []func(*Monitor){func(m *Monitor) { m.RecordRecovery(1) }, (*Monitor).ResetLag} {
		n := newTestNode(t, 100*time.Millisecond, 0)
		n.RecordDataLoss()
		n.reachNetworkAt(1)
		n.requireState(pinapi.StateSyncing)
		endRecovery(n.Monitor)
		n.requireState(pinapi.StateCurrent)
	}
}

func TestParentPayloadOnAnEmptyDiskIsNoEarlierEpoch(t *testing.T) {
	n := newTestNode(t, 100*time.Millisecond, 9)
	require.False(t, n.HasDataOnlyBelow(10))
	n.executed = 1
	require.True(t, n.HasDataOnlyBelow(10))
}
