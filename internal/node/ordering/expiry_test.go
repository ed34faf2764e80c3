package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestSignaturesOfAnAbandonedChangeExpire(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	parent := fixture.Network.GenesisPayload()
	expiresAt := parent.Timestamp + protocol.Timestamp(time.Hour.Milliseconds())
	signed := fixture.SignChange(protocoltest.DeriveKeys(1, 4), func(change *protocol.NetworkChange) { change.ExpiresAt = expiresAt })
	checkChange := func(age time.Duration) error {
		return CheckChild(fixture.Network, parent, parent.NewLastChild(parent.Timestamp+protocol.Timestamp(age.Milliseconds()), signed).Seal())
	}
	require.NoError(t, checkChange(time.Hour))
	require.ErrorContains(t, checkChange(time.Hour+time.Millisecond), "expired")

	fixture.Network.InitialRulesVersion = 2
	require.ErrorContains(t, checkChange(time.Hour), "needs rules version 3")
	signed.ExpiresAt = 0
	require.Error(t, checkChange(time.Hour), "the signatures cover the expiry")
}
