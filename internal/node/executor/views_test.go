package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/system"
)

func TestRetainedHeightCoversTheForksOfOrphanedPins(t *testing.T) {
	require.EqualValues(t, 200, computeRetainedHeight(200, []system.Reorg{{ForkHeight: 190}}, 16))
	require.EqualValues(t, 186, computeRetainedHeight(200, []system.Reorg{{ForkHeight: 190}, {ForkHeight: 170}}, 16))
}
