package pin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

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
