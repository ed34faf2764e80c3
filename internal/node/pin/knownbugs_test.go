package pin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestPinRecoversWithin30SecondsOfALongStall(t *testing.T) {
	t.Parallel()
	const localBlockCount = 300 // 30 s at the default block interval
	c, tip := newPinnedCluster(t, 1)
	tip = c.mineBlocks(tip, 10_000)
	c.setTips(0, tip)
	stalledHeight := c.finalized.Pin.Height
	// The first step is extrapolated, because each one costs a signature for each header.
	stepLength := c.finalizeBlock(0).Height - stalledHeight
	require.Positive(t, stepLength)
	knownbug.ExpectFailure(t, "pin height after 30 s", func(t testing.TB) {
		require.GreaterOrEqual(t, stalledHeight+localBlockCount*stepLength, getLaggedPin(tip, 0).Height, "pin height after 30 s")
	})
}

func TestPinFollowsAReorgDeeperThanMaxProofHeaders(t *testing.T) {
	t.Parallel()
	c, fork := newPinnedCluster(t, 1)
	c.finalized.Pin = getLaggedPin(c.mineBlocks(fork, protocol.MaxProofHeaders+10), 0)
	tip := c.mineBlocks(fork, protocol.MaxProofHeaders+11)
	c.setTips(0, tip)
	pin := c.finalizeBlock(0)
	knownbug.ExpectFailure(t, "pin after the reorg", func(t testing.TB) {
		require.Equal(t, getLaggedPin(tip, 1), pin, "pin after the reorg")
	})
}
