package dataset

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

// smallScenario has positions in two shards.
const smallScenario = "dataset = { unspent_outputs = 1000, accounts = 1200, deposits = 1000, max_position_deposits = 2, claimable_deposits = 50 }"

func openDataset(ctx context.Context, t *testing.T, directory string, assignments ...string) (*Dataset, error) {
	s := scenariotest.ParseScenario(t, smallScenario, assignments...)
	return Open(ctx, directory, Config{s.Dataset, s.ValidatorCount}, slog.New(slog.DiscardHandler), func(*Dataset) {})
}

func buildNetwork(t *testing.T, directory string, assignments ...string) (*Dataset, *protocol.Network) {
	data, err := openDataset(t.Context(), t, directory, assignments...)
	require.NoError(t, err)
	network, err := protocol.LoadNetwork(data.Directory().GenesisPath())
	require.NoError(t, err)
	return data, network
}

func TestDatasetDependsOnlyOnItsConfig(t *testing.T) {
	directory := t.TempDir()
	built, network := buildNetwork(t, directory)
	reopened, _ := buildNetwork(t, directory)
	require.Equal(t, built, reopened)
	require.Equal(t, built.UnspentOutputCount+int(built.HistoryTip.Height), built.UnspentSample.Len(), "each block adds an unspendable output")
	require.Positive(t, built.SpentSample.Len())

	second, secondNetwork := buildNetwork(t, t.TempDir(), "seed=9")
	require.Equal(t, network.GenesisHash, secondNetwork.GenesisHash)
	require.Equal(t, built.UnspentSample, second.UnspentSample)
	_, reseededNetwork := buildNetwork(t, t.TempDir(), "dataset.seed=9")
	require.NotEqual(t, network.GenesisHash, reseededNetwork.GenesisHash)

	_, err := openDataset(t.Context(), t, directory, "dataset.seed=9")
	require.ErrorContains(t, err, "choose another --dir")
}

func TestEveryAddressBelongsToItsKey(t *testing.T) {
	data, _ := buildNetwork(t, t.TempDir())
	for index, address := range data.Addresses {
		require.Equal(t, crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(data.DeriveAccountKey(index)).PublicKey), address, "account %d", index)
	}
}

func TestOpenRepeatsAnInterruptedBuild(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := openDataset(ctx, t, directory)
	require.ErrorIs(t, err, context.Canceled)

	data, network := buildNetwork(t, directory)
	require.NoError(t, os.Remove(data.joinPath(manifestName)))
	_, rebuiltNetwork := buildNetwork(t, directory)
	require.Equal(t, network.GenesisHash, rebuiltNetwork.GenesisHash)
}

func TestOpenRefusesTheDirectoryOfAnotherNetwork(t *testing.T) {
	directory := t.TempDir()
	genesisPath := layout.Directory(directory).GenesisPath()
	require.NoError(t, os.WriteFile(genesisPath, []byte("{}"), 0o600))
	_, err := openDataset(t.Context(), t, directory)
	require.ErrorContains(t, err, "pinbench did not create it")
	require.FileExists(t, genesisPath)
}

func TestOpenRefusesTooFewAccounts(t *testing.T) {
	_, err := openDataset(t.Context(), t, t.TempDir(), "dataset.accounts=100")
	require.ErrorContains(t, err, "dataset.accounts is 100")
}
