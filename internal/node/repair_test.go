package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func TestRepairOfTheOutputIndexKeepsTheChain(t *testing.T) {
	config := Config{DerivedDirectory: t.TempDir(), GenesisFile: prooftest.WriteGenesis(t, protocoltest.NewFixture(t, 1).Network)}
	require.NoError(t, os.Mkdir(config.getChainDirectory(), 0o700))
	require.NoError(t, os.Mkdir(config.getIndexDirectory(), 0o700))
	repairer := storeRepairer{config: config, logger: slog.New(slog.DiscardHandler), isRepaired: make(map[error]bool)}
	require.NoError(t, repairer.repairStore(t.Context(), errkind.Corruptf("%w", shardstore.ErrTableCorrupt)))
	require.DirExists(t, config.getChainDirectory())
	require.NoDirExists(t, config.getIndexDirectory())
}
