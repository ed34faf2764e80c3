package epochs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// newRestoredValidator returns the only genesis validator on a disk from before the change that added a second, which runs.
func newRestoredValidator(t *testing.T, isCurrent bool) *Service {
	first, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 2)
	second := first.EndEpoch(t, 5, protocoltest.DeriveKeys(0, 2))
	startService(t, newService(t, first.Network, []*protocol.EpochEnd{second.Network.PreviousEnd}, second.Keys[1], 1, addresses))
	restored := newService(t, first.Network, nil, first.Keys[0], 0, addresses)
	restored.config.Finalized.Store(first.Network.GenesisPayload().NewChild(0).Seal())
	restored.config.GetProgress = func() (protocol.Height, bool) { return 1, isCurrent }
	return restored
}

func TestRestoredQuorumLearnsTheEndBeforeItVotes(t *testing.T) {
	restored := newRestoredValidator(t, false)
	ctx, stopEpoch := context.WithCancel(t.Context())
	result := startService(t, restored)
	go func() {
		if err := <-result; ctx.Err() == nil {
			assert.NoError(t, err)
		}
		stopEpoch()
	}()
	require.ErrorIs(t, restored.WaitForDiscovery(ctx), context.Canceled)
	require.EqualValues(t, 1, getLatestEpoch(restored))
}

func TestCurrentValidatorAcceptsAnOfferedEnd(t *testing.T) {
	t.Parallel()
	restored := newRestoredValidator(t, true)
	startService(t, restored)
	waitUntil(t, func() bool { return getLatestEpoch(restored) == 1 })
}

func TestFalseClaimOfALaterEpochDelaysConsensusForABoundedTime(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 1)
	s := newService(t, fixture.Network, nil, fixture.Keys[0], 0, reserveAddresses(t, 1))
	pollCount := 0
	s.config.GetProgress = func() (protocol.Height, bool) { pollCount++; return 0, false }
	_, err := s.servePublic(protocol.MustEncodeRLP(&publicRequest{Epoch: 1}))
	require.NoError(t, err)
	require.NoError(t, s.WaitForDiscovery(t.Context()))
	require.Greater(t, pollCount, int(endTransferTimeout/endPollInterval))
}

func TestValidatorThatCatchesUpDoesNotClaimAnOpenEpoch(t *testing.T) {
	for _, isCurrent := range []bool{false, true} {
		require.Equal(t, isCurrent, newRestoredValidator(t, isCurrent).isOpenAt(t.Context(), 0))
	}
}
