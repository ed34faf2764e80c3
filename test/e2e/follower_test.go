package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
)

var identityKeyPattern = regexp.MustCompile(`identity_key=(0x[0-9a-f]{64})`)

// startNodeProcess runs `pinchain node`, with its log beside configPath.
func startNodeProcess(t *testing.T, configPath string) *process.Child {
	child, err := process.Start(process.Spec{Name: configPath, Command: newCommand("pinchain", "node", "--config", configPath).Args, LogPath: configPath + ".log"})
	require.NoError(t, err)
	t.Cleanup(func() { process.Stop(child) })
	return child
}

func waitForLogMatch(t *testing.T, configPath string, pattern *regexp.Regexp) (match []string) {
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(configPath + ".log")
		match = pattern.FindStringSubmatch(string(log))
		return match != nil
	}, waitTimeout, pollInterval, "no log line matches %s", pattern)
	return match
}

func TestArchiveFollowerSyncsServesAndRelays(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir())
	devnet.creditDeposit()
	devnet.runCommand("sim", "reorg", "5")
	beforeJoin := devnet.waitForLaggedPin(devnet.dialValidator(0))

	upstream, err := node.LoadConfig(devnet.getConfigPath(3))
	require.NoError(t, err)
	addresses, err := process.ReserveAddresses(1)
	require.NoError(t, err)
	configPath, url := filepath.Join(t.TempDir(), "node.toml"), "http://"+addresses[0]
	writeConfig := func(upstreamName string) {
		require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
			genesis_file = %q
			follower.upstream = [%q]
			validators.peer_addresses = ["", "", "", %q]
			external = { peers = [%q], archive = true }
			rpc.listen_address = %q`,
			upstream.GenesisFile, upstreamName, upstream.Validators.ListenAddress, upstream.External.Peers[0], addresses[0]), 0o600))
	}
	writeConfig("validator-9")
	require.Contains(t, runFailingProgram(t, "pinchain", "node", "--config", configPath), `follower.upstream has "validator-9"`)
	writeConfig("validator-3")
	followerProcess := startNodeProcess(t, configPath)
	waitForLogMatch(t, configPath, regexp.MustCompile(`cannot connect to a validator.*handshake failed`))

	upstream.Follower.AllowedKeys = []hexutil.Bytes{hexutil.MustDecode(waitForLogMatch(t, configPath, identityKeyPattern)[1])}
	upstreamPath := devnet.killValidator(3)
	require.NoError(t, configfile.WriteTOML(upstreamPath, upstream, 0o600))
	upstreamProcess := startNodeProcess(t, upstreamPath)
	follower, err := client.Dial(t.Context(), url, upstream.GenesisFile)
	require.NoError(t, err)
	defer follower.Close()
	require.Equal(t, -1, devnet.waitForLaggedPin(follower).ValidatorIndex)
	finality, err := follower.GetFinality(t.Context(), pinapi.AtHeight(beforeJoin.CertifiedHeight))
	require.NoError(t, err)
	require.Equal(t, beforeJoin.CertifiedHash, finality.Hash)
	runProgram(t, "pinchain", "status", "--rpc", url)

	followerProcess.Kill()
	followerProcess = startNodeProcess(t, configPath)
	devnet.waitForLaggedPin(follower)
	devnet.runCommand("lend", "borrow", "1000", "--rpc", url)
	require.Contains(t, devnet.runCommand("lend", "balance", "--rpc", url), "1000 DUSD")
	last := devnet.waitForLaggedPin(follower)

	upstreamProcess.Kill()
	require.Eventually(t, func() bool {
		_, err := follower.GetOutputs(t.Context(), []pinapi.Outpoint{{}}, pinapi.AtLatest())
		return client.IsSyncing(err)
	}, waitTimeout, pollInterval, "a follower without a validator must stop answering")
	process.Stop(followerProcess)
	runProgram(t, "pinchain", "replay", "--config", configPath, "--to", strconv.FormatUint(last.CertifiedHeight, 10))
}
