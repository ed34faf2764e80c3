package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestRetainedDurationFollowsChangesOfTheBlockInterval(t *testing.T) {
	const epochBlockCount = 50_000
	config, err := loadConfigText(t, `sync.retained_blocks = "1h"`)
	require.NoError(t, err)
	fixture := protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = protocol.CurrentRulesVersion })
	for index, interval := range []time.Duration{time.Second, 40 * time.Millisecond, 200 * time.Millisecond} {
		fixture = fixture.EndEpoch(t, protocol.Height(index+1)*epochBlockCount, fixture.Keys, func(change *protocol.NetworkChange) {
			change.Limits.BlockIntervalMilliseconds = uint64(interval.Milliseconds())
		})
		require.NoError(t, fixture.Network.Epochs.Append(fixture.Network.PreviousEnd, nil))
	}
	epochs := fixture.Network.Epochs
	retention, timeByHeight := config.BuildRetention(epochs), []time.Duration{0}
	for height := protocol.Height(1); height <= 4*epochBlockCount; height++ {
		timeByHeight = append(timeByHeight, timeByHeight[height-1]+config.GetBlockInterval(epochs.GetByHeight(height)))
		expected, _ := slices.BinarySearch(timeByHeight, timeByHeight[height]-time.Hour)
		if limit := retention.FindPruneLimit(height); limit != protocol.Height(expected) {
			require.EqualValues(t, expected, limit, "prune limit at height %d", height)
		}
	}
	require.EqualValues(t, 18_000, retention.CountSteadyBlocks())

	config.Sync.RetainedBlocks.Duration = time.Second
	require.EqualValues(t, history.MinRetainedBlocks, config.BuildRetention(epochs).CountBlocks(epochBlockCount))
}

func TestRetainedDurationUsesTheBlockIntervalOfTheGenesis(t *testing.T) {
	config, err := loadConfigText(t, `sync.retained_blocks = "24h"`)
	require.NoError(t, err)
	for milliseconds, expected := range map[uint64]uint64{50: 1_728_000, 1000: 86_400} {
		fixture := protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) {
			genesis.InitialRulesVersion = protocol.CurrentRulesVersion
			genesis.SetLimits(protocol.BlockLimits{BlockIntervalMilliseconds: milliseconds})
		})
		require.Equal(t, expected, config.BuildRetention(fixture.Network.Epochs).CountSteadyBlocks(), "block interval of %d ms", milliseconds)
	}
}

func TestRetainedBlocksKeepTheirTypeInTheFile(t *testing.T) {
	for value, expected := range map[string]string{"0": "0", "864_000": "864000", `" 24H "`: "'24h0m0s'"} {
		config, err := loadConfigText(t, "sync.retained_blocks = "+value)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, configfile.WriteTOML(path, config, 0o600))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(content), "\nretained_blocks = "+expected+"\n")
		loaded, err := LoadConfig(path)
		require.NoError(t, err)
		require.Equal(t, config.Sync, loaded.Sync)
	}
}
