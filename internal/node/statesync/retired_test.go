package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// endedEpoch is the Readiness of a node that has seen the end anchor of its epoch.
type endedEpoch struct{ Readiness }

func (endedEpoch) CheckCurrent() error { return errkind.Unavailablef("%w", endscan.ErrEpochEnded) }

func TestNoSnapshotIsTakenFromRetiredValidators(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.startSyncers(h.servers...)
	h.joiner.selector.route = RouteSnapshot
	_, err := h.joiner.selectSnapshot(t.Context())
	require.NoError(t, err)

	h.joiner.config.Readiness = endedEpoch{h.joiner.config.Readiness}
	_, err = h.joiner.advanceSearch(t.Context(), new(search), func(progress) {})
	require.ErrorIs(t, err, endscan.ErrEpochEnded)
}
