package node

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// loadConfigText loads the required keys and then line.
func loadConfigText(t *testing.T, line string) (Config, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	text := "validators.listen_address = '127.0.0.1:0'\nexternal.peers = ['bitcoin.invalid:18444']\n" + line
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func TestDefaultsServeOnlyLoopbackAndNoWebOrigin(t *testing.T) {
	config, err := loadConfigText(t, "")
	require.NoError(t, err)
	require.Equal(t, RPCConfig{ListenAddress: "127.0.0.1:8545"}, config.RPC)
	require.Empty(t, config.MetricsAddress+config.ProfileAddress)
}

func TestConfigErrorsNameTheKey(t *testing.T) {
	for line, expected := range map[string]string{
		`rpc.listen_addr = ":8545"`:                  `node.toml:3: unknown key "rpc.listen_addr"`,
		`rpc.listen_address = "8545"`:                `rpc.listen_address is "8545", expected host:port`,
		`metrics_address = "localhost:91000"`:        `metrics_address is "localhost:91000"`,
		`validators.peer_addresses = [" a:1","b:1"]`: `validators.peer_addresses is " a:1"`,
		`log_format = "yaml"`:                        `log_format is "yaml", expected "text" or "json"`,
		`data_directory = ""`:                        "data_directory is empty",
		`state.history = "30d"`:                      `state.history is "30d"`,
		`sync.retained_blocks = "1d"`:                `sync.retained_blocks is "1d"`,
		`sync.retained_blocks = -512`:                `sync.retained_blocks is "-512"`,
		`sync.retained_blocks = 600.5`:               `sync.retained_blocks is "600.5"`,
		`anchor.max_fee = 0`:                         "anchor.max_fee is 0",
	} {
		_, err := loadConfigText(t, line)
		require.ErrorContains(t, err, expected)
	}
}

func TestStateHistoryIsCountedInTheConfiguredBlocks(t *testing.T) {
	for lines, expected := range map[string]uint64{
		``: 1000, `state.history = "24h"`: 864_000, "state.history = ' ALL'\nsync.retained_blocks = 5000": 5000,
	} {
		config, err := loadConfigText(t, "consensus.block_interval = '100ms'\n"+lines)
		require.NoError(t, err)
		require.Equal(t, expected, config.countHistoryBlocks(protocoltest.NewFixture(t, 4).Network.Epochs, 0), lines)
	}
}

func TestStateHistoryCoversItsDurationAcrossChangesOfTheBlockInterval(t *testing.T) {
	config, err := loadConfigText(t, `state.history = "10m"`)
	require.NoError(t, err)
	fixture := protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = protocol.CurrentRulesVersion })
	for index, interval := range []time.Duration{time.Second, 40 * time.Millisecond, time.Second} {
		fixture = fixture.EndEpoch(t, protocol.Height(index+1)*100_000, protocoltest.DeriveKeys(0, 4), func(change *protocol.NetworkChange) {
			change.Limits.BlockIntervalMilliseconds = uint64(interval.Milliseconds())
		})
		require.NoError(t, fixture.Network.Epochs.Append(fixture.Network.PreviousEnd, nil))
	}
	for height, expected := range map[protocol.Height]uint64{200_000: 600, 200_001: 15_000, 300_000: 15_000, 300_100: 100 + 500*25, 301_000: 600} {
		require.Equal(t, expected, config.countHistoryBlocks(fixture.Network.Epochs, height), "height %d", height)
	}
}

func TestLoggerFollowsFormatAndLevel(t *testing.T) {
	for format, expected := range map[string]string{"text": "msg=shown height=7\n", "JSON": `"msg":"shown","height":7}`} {
		config, err := loadConfigText(t, "log_level = 'warn'\nlog_format = '"+format+"'")
		require.NoError(t, err)
		var output strings.Builder
		config.NewLogger(&output).Info("hidden")
		config.NewLogger(&output).Warn("shown", "height", 7)
		require.Contains(t, output.String(), expected)
		require.NotContains(t, output.String(), "hidden")
	}
}

func TestKeyFileMustBePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.json")
	_, err := GenerateProductionKeyFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o640))
	_, err = LoadKeyFile(path)
	require.ErrorContains(t, err, "chmod 600")
}

func TestBothDirectoriesAreLocked(t *testing.T) {
	config, err := loadConfigText(t, "")
	require.NoError(t, err)
	for _, directory := range []string{config.DataDirectory, config.DerivedDirectory} {
		lock, err := process.LockDirectory(directory)
		require.NoError(t, err)
		require.ErrorContains(t, Run(t.Context(), config, slog.New(slog.DiscardHandler)), directory+" is in use by another process")
		require.NoError(t, lock.Close())
	}
}

func TestDevnetKeyIsRefusedOutsideADevnet(t *testing.T) {
	for _, edit := range []func(*protocol.Genesis){
		func(genesis *protocol.Genesis) { genesis.ChainID++ },
		func(genesis *protocol.Genesis) { genesis.External.Network = bitcoin.Mainnet },
	} {
		config, err := loadConfigText(t, "")
		require.NoError(t, err)
		require.NoError(t, configfile.WriteJSON(config.GenesisFile, protocoltest.NewFixture(t, 1, edit).Network.Genesis, 0o600))
		_, err = WriteKeyFile(config.KeyFile, [32]byte{1})
		require.NoError(t, err)
		v := &validator{config: config, logger: slog.New(slog.DiscardHandler)}
		require.ErrorContains(t, v.loadIdentity(), "is a devnet or benchmark key")
	}
}

func TestValidatorLinksNoSimulatorOrBenchmarkCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.NotRegexp(t, `pinchain/internal/(powsim|bench|devnet\n)`, string(output))
}

func TestPeerFileEntriesAreMatchedByIdentityKey(t *testing.T) {
	validators, path := protocoltest.NewFixture(t, 2).Network.Validators, filepath.Join(t.TempDir(), "peers.json")
	first, second := Peer{"a", "a.invalid:1", validators[0].IdentityKey}, Peer{"b", "b.invalid:1", validators[1].IdentityKey}
	reloadPeers := func(peers ...Peer) ([]Peer, error) {
		require.NoError(t, WritePeerFile(path, peers))
		return readPeerFile(path, validators)
	}
	peers, err := reloadPeers(second, first)
	require.NoError(t, err)
	require.Equal(t, []Peer{first, second}, peers)
	_, err = reloadPeers(first)
	require.ErrorContains(t, err, "no entry for genesis validator 1")
	second.Address = "b.invalid"
	_, err = reloadPeers(first, second)
	require.ErrorContains(t, err, `the address of "b" is "b.invalid"`)
}
