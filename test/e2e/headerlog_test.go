package e2e

import (
	"bytes"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestValidatorRestoresDamagedHeadersWithoutExternalPeers(t *testing.T) {
	runInParallel(t)
	const (
		damagedIndex = 3
		// lostHeaderCount exceeds the 1,024 headers that an observer can fetch from validators by hash.
		lostHeaderCount = 1200
	)
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	network, err := protocol.LoadNetwork(n.Directory.GenesisPath())
	require.NoError(t, err)
	genesisPin := network.External.Pin()
	waitForPinAbove := func(index int, height uint32) uint32 {
		return n.waitUntil(index, func(status pinapi.NodeStatus) bool { return isCurrent(status) && status.Pin.Height > height }).Pin.Height
	}
	_, err = n.Simulator.Controller().Mine(t.Context(), lostHeaderCount)
	require.NoError(t, err)
	pinHeight := waitForPinAbove(damagedIndex, uint32(genesisPin.Height)+lostHeaderCount)
	n.killValidator(damagedIndex)

	// The hash of the genesis pin first occurs in the header of its child.
	headerPath := n.getPath(damagedIndex, "data", "external", "headers")
	content, err := os.ReadFile(headerPath)
	require.NoError(t, err)
	content[bytes.Index(content, genesisPin.Hash[:])] ^= 1
	require.NoError(t, os.WriteFile(headerPath, content, 0o600))

	unresponsivePeer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsivePeer.Close()
	configPath := n.getPath(damagedIndex, "node.toml")
	config, err := node.LoadConfig(configPath)
	require.NoError(t, err)
	config.External.Peers = []string{unresponsivePeer.Addr().String()}
	require.NoError(t, configfile.WriteTOML(configPath, config, 0o644))

	waitForPinAbove(0, pinHeight+2)
	expectedHeight := n.waitForBlocks(0, 1).CertifiedHeight
	n.startValidator(damagedIndex)
	n.waitUntil(damagedIndex, func(status pinapi.NodeStatus) bool { return status.OrderedHeight >= expectedHeight })
	require.Contains(t, n.readLog(damagedIndex), "skipped entries of the external header log")
}
