package setup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// The profile becomes a fixed sync.retained_blocks, which a node does not scale to the block interval of a later epoch.
func TestPrunedProfileKeepsADayAfterAChangeOfTheBlockInterval(t *testing.T) {
	first := protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) {
		genesis.InitialRulesVersion = protocol.CurrentRulesVersion
		genesis.SetLimits(protocol.BlockLimits{BlockIntervalMilliseconds: 1000})
	})
	second := first.EndEpoch(t, 5, first.Keys, func(change *protocol.NetworkChange) { change.Limits.BlockIntervalMilliseconds = 100 })
	options := newNodeOptions(t, 0)
	options.Profile, options.BlockInterval = ProfilePruned, time.Second
	_, err := InitializeNode(options)
	require.NoError(t, err)
	config, err := node.LoadConfig(filepath.Join(options.Directory, ConfigFileName))
	require.NoError(t, err)
	computeSpan := func(network *protocol.Network) time.Duration {
		return time.Duration(config.Sync.RetainedBlocks) * config.GetBlockInterval(network)
	}
	require.Equal(t, prunedSpan, computeSpan(first.Network))
	span := computeSpan(second.Network)
	knownbug.ExpectFailure(t, "retained span", func(t testing.TB) { require.Equal(t, prunedSpan, span, "retained span") })
}
