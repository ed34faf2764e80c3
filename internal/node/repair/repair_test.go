package repair

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func TestRepairOfTheOutputIndexKeepsTheChain(t *testing.T) {
	paths := Paths{
		ChainDirectory: filepath.Join(t.TempDir(), "chain"), IndexDirectory: filepath.Join(t.TempDir(), "index"),
		GenesisFile: prooftest.WriteGenesis(t, protocoltest.NewFixture(t, 1).Network),
	}
	require.NoError(t, os.Mkdir(paths.ChainDirectory, 0o700))
	require.NoError(t, os.Mkdir(paths.IndexDirectory, 0o700))
	repairer := NewRepairer(paths, func() bool { return false }, slog.New(slog.DiscardHandler))
	require.NoError(t, repairer.RepairStore(t.Context(), errkind.Corruptf("%w", shardstore.ErrTableCorrupt)))
	require.DirExists(t, paths.ChainDirectory)
	require.NoDirExists(t, paths.IndexDirectory)
}
