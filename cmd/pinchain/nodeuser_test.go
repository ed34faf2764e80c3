package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

func TestOnlyTheUserOfANodeWritesItsFiles(t *testing.T) {
	directory, ownID := t.TempDir(), os.Geteuid()
	config := node.Config{KeyFile: filepath.Join(directory, "key.json"), DataDirectory: filepath.Join(directory, "data")}
	require.NoError(t, os.WriteFile(config.KeyFile, nil, 0o600))
	require.NoError(t, checkNodeUser(config, ownID))
	require.ErrorContains(t, checkNodeUser(config, ownID+1), "key.json belongs to user", "before the first start")

	lock, err := process.LockDirectory(config.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	require.NoError(t, checkNodeUser(config, ownID))
	require.ErrorContains(t, checkNodeUser(config, ownID+1), "LOCK belongs to user")

	for _, command := range recoverCommand.Commands() {
		require.NotNil(t, command.Flags().Lookup("config"), "requireNodeUser would skip %s", command.Name())
	}
}
