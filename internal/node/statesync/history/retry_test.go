package history

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// refusingPeer calls stop at the last of remainingCount requests.
type refusingPeer struct {
	remainingCount int
	stop           func()
}

func (*refusingPeer) ListConnectedPeers() []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }

func (*refusingPeer) IsReceivingResponse(quorum.ValidatorIndex) bool { return false }

func (p *refusingPeer) Request(context.Context, quorum.ValidatorIndex, []byte) ([]byte, error) {
	if p.remainingCount--; p.remainingCount == 0 {
		p.stop()
	}
	return nil, errkind.ErrUnavailable
}

func TestGapThatBlocksExecutionIsRetriedDuringTheBackoff(t *testing.T) {
	t.Parallel()
	const failureCount = 5
	h := newHarness(t)
	h.ExtendSource(3)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	require.EqualValues(t, 2, h.joiner.getStatus().MissingBlockCount)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	peer := &refusingPeer{failureCount + 1, cancel}
	h.joiner.historyFetcher = peerfetch.New(peer, peer)
	h.cluster.Start()
	require.Eventually(t, func() bool { return len(h.joiner.config.Mesh.ListConnectedPeers()) == len(h.servers) }, waitTimeout, pollInterval/100)
	h.joiner.historyRetry.ObservePeers(h.joiner.config.Mesh)
	h.joiner.historyRetry.RecordFailure(time.Hour, time.Hour)
	require.ErrorIs(t, h.joiner.MaintainHistory(ctx), context.Canceled)
}
