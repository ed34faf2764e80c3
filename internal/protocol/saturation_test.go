package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// addClaim adds a block with load, which acknowledges the height that is lag below its own.
func (c *meteredChain) addClaim(isSaturated bool, elapsed protocol.Timestamp, lag protocol.Height, load time.Duration) protocol.WorkReport {
	height := c.balance.Height + 1
	header := protocol.PayloadHeader{Timestamp: c.balance.Timestamp + elapsed, AcknowledgedHeight: height - min(lag, height)}
	meter := c.BeginPayload(c.balance, &protocol.Payload{PayloadHeader: header, IsSaturated: isSaturated})
	c.addLoad(load)(meter)
	c.balance = meter.BuildBalance()
	return meter.BuildReport()
}

// Full blocks raise the base fee. The leader alternates short and long blocks, each of which uses 30% of the rates.
func TestFalseClaimOfSaturationFillsNoBlockBelowTwoFifthsOfTheRates(t *testing.T) {
	const blockCount, loadPercent = 100, 30
	c := newMeteredChain()
	c.addClaim(false, 200, 1, 0)
	for index := range blockCount {
		elapsed := []protocol.Timestamp{100, 200}[index%2]
		require.False(t, c.addClaim(true, elapsed, 2, time.Duration(elapsed)*millisecond*loadPercent/100).IsFull, "block %d", index)
	}
}

// The leader holds a load of a third of the rates back for up to 700 ms, and chooses each block's duration and acknowledgement.
// A large block may lack room, and so be full without the claim.
func TestFalseClaimOfSaturationFillsNoBlockWhateverTheBlockSizes(t *testing.T) {
	for seed := range uint64(20) {
		c, random := newMeteredChain(), rand.New(rand.NewPCG(seed, 0))
		var backlog time.Duration
		for index := range 600 {
			elapsed, load := protocol.Timestamp(100+100*random.IntN(2)), time.Duration(0)
			if backlog += time.Duration(elapsed) * millisecond / 3; backlog >= 180*millisecond || random.IntN(1+int(seed)) == 0 {
				load = backlog.Truncate(millisecond)
			}
			report := c.addClaim(true, elapsed, protocol.Height(1+random.IntN(7)), load)
			backlog -= c.ComputeCost(report.Paid)
			require.False(t, report.IsFull && report.IsSaturated, "seed %d, block %d", seed, index)
		}
	}
}

func TestSustainedLoadMakesEverySaturatedBlockFull(t *testing.T) {
	c := newMeteredChain()
	c.addClaim(false, 200, 1, 0)
	// These blocks average half of the rates.
	addUnevenBlocks := func(isSaturated bool) (fullCount int) {
		for _, load := range []time.Duration{0, 95, 5, 100} {
			report := c.addClaim(isSaturated, 100, 3, load*millisecond)
			require.Equal(t, isSaturated, report.IsSaturated)
			if report.IsFull {
				fullCount++
			}
		}
		return fullCount
	}
	require.Zero(t, addUnevenBlocks(true))
	for range 5 {
		addUnevenBlocks(true)
	}
	for range 20 {
		require.Equal(t, 4, addUnevenBlocks(true))
	}
	require.Zero(t, addUnevenBlocks(false), "without the claim")
	require.False(t, c.addClaim(true, 100, 3, time.Second).IsSaturated, "a block without room")
	for range 9 {
		c.addClaim(true, 100, 3, 0)
	}
	require.False(t, c.addClaim(true, 100, 3, 0).IsFull, "a second after the load")
}

func TestSaturatedBlockIsFullFromTwoFifthsOfTheRatesInVersion4(t *testing.T) {
	c := &meteredChain{Capacity: newCapacity(getRules(t, 4))}
	addBlock := func(isSaturated bool, load time.Duration) (isFull bool) {
		report := c.addClaim(isSaturated, 100, 3, load)
		require.False(t, report.IsSaturated)
		require.Zero(t, c.balance.Surplus)
		return report.IsFull
	}
	addBlock(false, 0)
	for range 10 {
		require.False(t, addBlock(true, 39*millisecond))
	}
	require.True(t, addBlock(true, 40*millisecond))
	require.False(t, addBlock(false, 70*millisecond), "without the claim")
	require.True(t, addBlock(true, 10*millisecond), "the mean of three unacknowledged blocks")
	require.False(t, addBlock(true, 39*millisecond))
}
