package execution

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestBlockWithoutAnArchivedHashFallsBackToTheNearestLowerAnchor(t *testing.T) {
	chain, storage := anchortest.NewChain(anchortest.NewFixture(t, 4)), systemtest.MemoryStorage{}
	claims := chain.MineAnchors(chain.CertifyHeight(20), chain.CertifyHeight(40))
	chain.MineEmptyBlocks(5)
	for _, claim := range claims {
		_, err := anchor.ApplyClaim(anchor.BlockContext{
			Network: chain.Network, Height: 100, Storage: storage, View: chain.External.NewView(chain.Tip),
			GetBlockHash: func(height protocol.Height) (common.Hash, bool) { return anchortest.ComputeBlockHash(height), true },
		}, claim)
		require.NoError(t, err)
	}
	anchor.ArchiveBlockHash(storage, 50, anchortest.ComputeBlockHash(50))
	require.Zero(t, findArchivedBlock(storage, 19))
	for limit, expected := range map[protocol.Height]protocol.Height{20: 20, 39: 20, 49: 40, 50: 50} {
		require.Equal(t, chain.CertifyHeight(expected).Checkpoint, findArchivedBlock(storage, limit))
	}
}
