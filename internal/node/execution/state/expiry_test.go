package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// The writer can persist a state before the caller of FinalizeSnapshot has published its block.
func TestRecentStatesOfThePreviousHeadOutlastTheWriteOfItsChild(t *testing.T) {
	t.Parallel()
	initial := newModel(modelSlotCount)
	database := initial.openDatabase(t, newConfig(vfs.NewMem()))
	defer database.Close()
	models := []model{initial}
	for oldestHeight, blockCount := range []int{RecentStateCount, 1} {
		models = extendChain(t, database, models, blockCount)
		export, err := database.OpenExport(t.Context(), database.GetHead().Height()) // It waits for the writer.
		require.NoError(t, err)
		require.NoError(t, export.Close())
		require.Equal(t, protocol.Height(oldestHeight), database.GetOldestHeight())
	}
}
