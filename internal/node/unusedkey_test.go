package node

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilConsensusRuns(t *testing.T) {
	const ctimeResolution = 20 * time.Millisecond
	keys, directory, backupDirectory := protocoltest.DeriveKeys(0, 2), t.TempDir(), t.TempDir()
	require.NoError(t, MarkKeyUnused(directory, keys[0]))
	require.True(t, IsKeyUnused(directory, keys[0]))
	require.False(t, IsKeyUnused(directory, keys[1]))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))

	require.NoError(t, markKeyUsed(directory))
	require.False(t, IsKeyUnused(directory, keys[0]))
	require.NoError(t, markKeyUsed(directory))

	time.Sleep(ctimeResolution)
	require.NoError(t, os.CopyFS(directory, os.DirFS(backupDirectory)))
	require.False(t, IsKeyUnused(directory, keys[0]))
}
