package netchange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestChangesExpireByDefault(t *testing.T) {
	require.Positive(t, (&Operator{Network: protocoltest.NewFixture(t, 1).Network}).GetDefaultValidity())

	original := protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 0 })
	require.Zero(t, (&Operator{Network: original.Network}).GetDefaultValidity(), "rules without an expiry")
	upgraded := original.EndEpoch(t, 1, original.Keys, func(change *protocol.NetworkChange) { change.RulesVersion = 3 })
	require.Positive(t, (&Operator{Network: upgraded.Network}).GetDefaultValidity(), "an upgraded network")
}

func TestExpiryCountsFromTheLatestBlock(t *testing.T) {
	_, operators := connectOperators(t)
	for validFor, expected := range map[time.Duration]protocol.Timestamp{0: 0, time.Minute: 67_000} {
		expiry, err := operators[0].ComputeExpiry(t.Context(), validFor)
		require.NoError(t, err)
		require.Equal(t, expected, expiry)
	}
	_, err := operators[0].ComputeExpiry(t.Context(), -time.Second)
	require.ErrorIs(t, err, errkind.ErrInvalid)
}
