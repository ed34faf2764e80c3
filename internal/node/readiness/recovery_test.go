package readiness

import (
	"testing"
	"time"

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
