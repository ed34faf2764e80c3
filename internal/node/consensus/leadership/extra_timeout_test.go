package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
)

func TestExtraTimeoutLengthensEveryDeadline(t *testing.T) {
	settings := DefaultSettings()
	settings.ExtraTimeout = time.Second
	m := NewMonitor(settings, 1, 0)
	require.Equal(t, 800*time.Millisecond, m.GetProposalDeadline())
	require.Equal(t, 1500*time.Millisecond, m.GetTimeout())
	m.RecordNotarization(0)
	m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CausePin, Wait: 1650 * time.Millisecond})
	require.Empty(t, m.GetCause())
	m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CausePin, Wait: 1651 * time.Millisecond})
	require.Equal(t, consensus.CausePin, m.GetCause())
}
