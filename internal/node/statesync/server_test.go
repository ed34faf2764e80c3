package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func TestServerDropsAQueuedManifestWhoseStateWasReplaced(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	// The joiner's own server does not run, so its queue is intact after the second installation.
	h.startSyncers(h.servers...)
	installSnapshot := func() {
		h.joiner.selector.route = RouteSnapshot
		selected, err := h.joiner.selectSnapshot(t.Context())
		require.NoError(t, err)
		require.NoError(t, h.joiner.installSnapshot(t.Context(), selected))
	}
	installSnapshot()
	s := h.joiner.server
	requestOffers(t, s, 0, offerRequest{statePart, snapshotInterval})
	require.Len(t, s.buildQueues[stateData], 1)
	h.extendSource(snapshotInterval)
	installSnapshot()

	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- s.run(ctx) }()
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.snapshots) == 0
	}, waitTimeout, 10*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}

func TestHighestSnapshotIsBuiltFirstAndAnUnbuiltOneExpires(t *testing.T) {
	queue := make(chan *heldSnapshot, maxHeldSnapshots)
	expired := &heldSnapshot{openTime: time.Now().Add(-2 * maxSnapshotLifetime)}
	require.True(t, expired.isExpired())
	queue <- expired
	for _, height := range []protocol.Height{1, 3, 2} {
		queue <- &heldSnapshot{first: manifest{Height: height}, openTime: time.Now()}
	}
	var heights []protocol.Height
	require.ErrorIs(t, runBuilds(t.Context(), queue, func(_ context.Context, held *heldSnapshot) error {
		switch heights = append(heights, held.first.Height); len(heights) {
		case 1:
			queue <- &heldSnapshot{first: manifest{Height: 4}, openTime: time.Now()}
		case 4:
			return context.Canceled
		}
		return nil
	}), context.Canceled)
	require.Equal(t, []protocol.Height{3, 4, 2, 1}, heights)
}
