package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func newKeyConfig(directory string) Config {
	return Config{KeyFile: filepath.Join(directory, "key.json"), DataDirectory: filepath.Join(directory, "data")}
}

func TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilConsensusRuns(t *testing.T) {
	const ctimeResolution = 20 * time.Millisecond
	keys, directory, backupDirectory := protocoltest.DeriveKeys(0, 2), t.TempDir(), t.TempDir()
	config := newKeyConfig(directory)
	require.NoError(t, config.MarkKeyUnused(keys[0]))
	require.True(t, config.IsKeyUnused(keys[0]))
	require.False(t, config.IsKeyUnused(keys[1]))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))

	require.NoError(t, config.markKeyUsed())
	require.False(t, config.IsKeyUnused(keys[0]))
	require.NoError(t, config.markKeyUsed())

	time.Sleep(ctimeResolution)
	require.NoError(t, os.CopyFS(directory, os.DirFS(backupDirectory)))
	require.False(t, config.IsKeyUnused(keys[0]))
}

func TestKeyIsUsedAfterARunWithAnotherDataDirectoryOrKeyPath(t *testing.T) {
	keys, original, other := protocoltest.DeriveKeys(0, 1)[0], newKeyConfig(t.TempDir()), newKeyConfig(t.TempDir())
	for _, edited := range []Config{{KeyFile: original.KeyFile, DataDirectory: other.DataDirectory}, {KeyFile: other.KeyFile, DataDirectory: original.DataDirectory}} {
		require.NoError(t, original.MarkKeyUnused(keys))
		require.True(t, original.IsKeyUnused(keys))
		require.NoError(t, edited.markKeyUsed())
		require.False(t, original.IsKeyUnused(keys))
	}
}

func TestKeyThatAFollowerGeneratesIsUnused(t *testing.T) {
	config := newKeyConfig(t.TempDir())
	config.GenesisFile, config.Follower.Upstream = filepath.Join(t.TempDir(), "genesis.json"), []string{"validator-0"}
	config.Validators.PeerAddresses = []string{"127.0.0.1:1"}
	require.NoError(t, configfile.WriteJSON(config.GenesisFile, protocoltest.NewFixture(t, 1).Network.Genesis, 0o600))
	v := &validator{config: config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, v.loadIdentity())
	require.True(t, config.IsKeyUnused(v.keyring.original))
}
