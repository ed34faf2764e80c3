package statesync

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"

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
	h := newHarness(t, 1)
	h.extendSource(3)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	blockCount, _ := h.joiner.CountMissingHistory()
	require.EqualValues(t, 2, blockCount)

	var log bytes.Buffer
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	peer := &refusingPeer{failureCount + 1, cancel}
	h.joiner.config.Logger, h.joiner.historyFetcher = slog.New(slog.NewTextHandler(&log, nil)), peerfetch.New(peer, peer)
	h.cluster.Start()
	require.Eventually(t, func() bool { return len(h.joiner.config.Mesh.ListConnectedPeers()) == len(h.servers) }, waitTimeout, pollInterval/100)
	require.ErrorIs(t, h.joiner.maintainHistory(ctx), context.Canceled)
	require.Less(t, strings.Count(log.String(), "retry_in"), failureCount, "each warning starts a backoff")
}
