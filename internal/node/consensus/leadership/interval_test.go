package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
)

func TestDeadlinesStartAfterALongBlockInterval(t *testing.T) {
	const interval = 5 * time.Second
	m := NewMonitor(Settings{BlockInterval: interval, TermDuration: time.Hour}, 1, 0)
	require.Equal(t, interval+progressMargin/2, m.GetProposalDeadline())
	require.Equal(t, interval+progressMargin, m.GetTimeout())
	m.RecordNotarization(0)
	m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CausePin, Wait: 2 * interval})
	require.Empty(t, m.GetCause())
	m.RecordDuty(time.Minute, consensus.Duty{Cause: consensus.CausePin, Wait: 2*interval + InclusionDeadline})
	require.Equal(t, consensus.CausePin, m.GetCause())
}
