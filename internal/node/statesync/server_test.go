package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
