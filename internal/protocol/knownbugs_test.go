package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// Full blocks raise the base fee. The leader alternates short and long blocks, each of which uses 30% of the rates.
func TestFalseClaimOfSaturationFillsNoBlockBelowTwoFifthsOfTheRates(t *testing.T) {
	const blockCount, loadPercent = 100, 30
	c, fullCount := newMeteredChain(), 0
	for index := range blockCount {
		elapsed := []protocol.Timestamp{100, 200}[index%2]
		header := protocol.PayloadHeader{Timestamp: c.balance.Timestamp + elapsed, AcknowledgedHeight: max(c.balance.Height, 1) - 1}
		meter := c.BeginPayload(c.balance, &protocol.Payload{PayloadHeader: header, IsSaturated: true})
		c.addLoad(time.Duration(elapsed) * millisecond * loadPercent / 100)(meter)
		c.balance = meter.BuildBalance()
		if meter.BuildReport().IsFull {
			fullCount++
		}
	}
	require.LessOrEqual(t, fullCount, blockCount/2)
	knownbug.ExpectFailure(t, "full blocks", func(t testing.TB) { require.Zero(t, fullCount, "full blocks") })
}
