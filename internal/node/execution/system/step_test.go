package system_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestAnchorsOlderThanTheHistoryContractAreCompared(t *testing.T) {
	for rulesVersion, expectedConflictCount := range map[uint32]uint64{2: 0, 3: 2} {
		chain := anchortest.NewChain(anchortest.NewFixture(t, 4))
		stateDB, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
		require.NoError(t, err)
		// The last conflict is below the anchored height, and the first above it.
		claims := chain.MineAnchors(chain.CertifyConflict(1), chain.CertifyHeight(3), chain.CertifyConflict(2))
		chain.MineEmptyBlocks(5)
		claims = append(make([]*protocol.AnchorClaim, params.HistoryServeWindow+3), claims...)
		view, payload := chain.External.NewView(chain.Tip), chain.Network.GenesisPayload().Payload
		payload.RulesVersion = rulesVersion
		for _, payload.AnchorClaim = range claims {
			stateDB.SetState(params.HistoryStorageAddress, abiword.FromUint(payload.Height%params.HistoryServeWindow), anchortest.ComputeBlockHash(payload.Height))
			payload.Height++
			_, err := system.ApplyPayload(chain.Network, stateDB, view, payload.Pin, &payload)
			require.NoError(t, err)
		}
		records := system.NewRecords(stateDB)
		require.Equal(t, expectedConflictCount, anchor.CountConflicts(records), "conflict count under rules version %d", rulesVersion)
		require.Equal(t, protocol.Height(3), anchor.GetSuperfinalHeight(records))
	}
}
