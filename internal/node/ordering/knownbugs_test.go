package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestSignaturesOfAnAbandonedChangeExpire(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	parent, signed := fixture.Network.GenesisPayload(), fixture.SignChange(protocoltest.DeriveKeys(1, 4))
	checkChange := func(age time.Duration) error {
		return CheckChild(fixture.Network, parent, parent.NewLastChild(parent.Timestamp+protocol.Timestamp(age.Milliseconds()), signed).Seal())
	}
	require.NoError(t, checkChange(time.Hour))
	knownbug.ExpectFailure(t, "a change that is a year old", func(t testing.TB) {
		require.Error(t, checkChange(365*24*time.Hour), "a change that is a year old")
	})
}
