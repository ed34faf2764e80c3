package epochs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestEndThatIsOlderThanALowerPayloadIsOfAnotherHistory(t *testing.T) {
	first := protocoltest.NewFixture(t, 1)
	next := first.EndEpoch(t, 5, first.Keys).Network
	genesis, end := first.Network.GenesisPayload(), next.GetParentPayload()
	require.NoError(t, CheckLog(next, genesis.NewChild(end.Timestamp).Seal()))
	require.ErrorContains(t, CheckLog(next, genesis.NewChild(end.Timestamp+1).Seal()), "two histories")
}
