package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupWithoutConsensusStoresIsNoEarlierEpoch(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	require.NoError(t, os.Mkdir(config.getConsensusDirectory(1), 0o700))
	require.False(t, config.hasConsensusStoreBelow(1))
	require.True(t, config.hasConsensusStoreBelow(3))
}
