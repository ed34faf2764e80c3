package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
)

func TestConsensusTableHoldsTheIntervalAndTheAddresses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(`
validators.listen_address = "127.0.0.1:1"
external.peers = ["127.0.0.1:2"]
[consensus]
block_interval = "1s"
listen_address = "127.0.0.1:3"
peer_addresses = ["127.0.0.1:3"]
`), 0o600))
	config, addresses, err := loadConfig(path)
	require.NoError(t, err)
	require.Equal(t, time.Second, config.Consensus.BlockInterval.Duration)
	require.Equal(t, node.PeerConfig{ListenAddress: "127.0.0.1:3", PeerAddresses: []string{"127.0.0.1:3"}}, addresses)
}
