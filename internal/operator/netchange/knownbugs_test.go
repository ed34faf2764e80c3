package netchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestChangesExpireByDefault(t *testing.T) {
	operator := Operator{Network: protocoltest.NewFixture(t, 1).Network}
	require.Positive(t, operator.GetDefaultValidity())
	operator.Network.InitialRulesVersion = 0
	knownbug.ExpectFailure(t, "an upgraded network", func(t testing.TB) { require.Positive(t, operator.GetDefaultValidity(), "an upgraded network") })
}
