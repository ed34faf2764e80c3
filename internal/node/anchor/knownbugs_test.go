package anchor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestConflictOlderThanStoredHashesIsRecorded(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	events := h.applyClaim(h.mineDeepAnchor(h.CertifyConflict(oldestKnownHeight - 1)))
	require.NotEmpty(t, events)
	knownbug.ExpectFailure(t, "event kind", func(t testing.TB) {
		require.Equal(t, anchor.EventConflict, events[0].Kind, "event kind")
	})
}
