package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
)

// operator runs one validator in a directory of its own, as on a machine of its own.
type operator struct {
	t                                                  *testing.T
	directory, configPath, programPath                 string
	address, rpcAddress, metricsAddress, anchorAddress string
	node                                               *process.Child
}

func initializeOperator(t *testing.T, name, externalPeers string, flags ...string) *operator {
	return initializeOperatorOn(t, bitcoin.Regtest, name, externalPeers, flags...)
}

func initializeOperatorOn(t *testing.T, network bitcoin.Network, name, externalPeers string, flags ...string) *operator {
	addresses, err := process.ReserveAddresses(3)
	require.NoError(t, err)
	directory := t.TempDir()
	o := &operator{t: t, directory: directory, configPath: filepath.Join(directory, "node.toml"), rpcAddress: addresses[1], metricsAddress: addresses[2]}
	o.address, o.programPath = addresses[0], newCommand("pinchain").Path
	o.anchorAddress = externalAddressPattern.FindString(runProgram(t, "pinchain", append([]string{
		"init", "--dir", directory, "--name", name, "--address", o.address, "--rpc", o.rpcAddress, "--external-network", string(network), "--external-peer", externalPeers,
	}, flags...)...))
	edits := strings.NewReplacer("log_format = 'text'", "log_format = 'json'", "metrics_address = ''", "metrics_address = '"+o.metricsAddress+"'")
	require.NoError(t, os.WriteFile(o.configPath, []byte(edits.Replace(o.readFile("node.toml"))), 0o600))
	return o
}

func (o *operator) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(o.directory, name))
	require.NoError(o.t, err)
	return string(content)
}

func (o *operator) startNode() {
	node, err := process.Start(process.Spec{
		Name: o.directory, Command: []string{o.programPath, "node", "--config", o.configPath}, LogPath: filepath.Join(o.directory, "node.log"),
	})
	require.NoError(o.t, err)
	o.t.Cleanup(func() { process.Stop(node) })
	o.node = node
	o.waitForPage(o.rpcAddress+"/healthz", http.StatusOK)
}

// waitForPage returns the body of the first reply that has expectedStatus.
func (o *operator) waitForPage(location string, expectedStatus int) string {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), waitTimeout)
	defer cancel()
	var body string
	require.NoError(o.t, o.node.WaitReady(ctx, func(ctx context.Context) (err error) {
		body, err = fetchPage(ctx, "http://"+location, expectedStatus)
		return err
	}))
	return body
}

func fetchPage(ctx context.Context, url string, expectedStatus int) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		return "", fmt.Errorf("%s has status %d, expected %d", url, response.StatusCode, expectedStatus)
	}
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func (o *operator) dialReadyNode() *client.Client {
	o.waitForPage(o.rpcAddress+"/readyz", http.StatusOK)
	node, err := client.Dial(o.t.Context(), "http://"+o.rpcAddress, filepath.Join(o.directory, "genesis.json"))
	require.NoError(o.t, err)
	o.t.Cleanup(node.Close)
	return node
}

// startExternalChain returns the simulator's directory and its comma-separated peer addresses.
func startExternalChain(t *testing.T) (directory, peers string) {
	directory = t.TempDir()
	runProgram(t, "pinchain", "sim", "history", "--outputs", "1000", "--dir", directory)
	cluster, err := powsim.StartCluster(t.Context(), powsim.ClusterConfig{
		Executable: newCommand("pinchain").Path, Seed: 1, Settings: powsim.DefaultSettings(),
		Directory: layout.Directory(directory).SimulatorDirectory(), HistoryDirectory: layout.Directory(directory).HistoryDirectory(),
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return directory, strings.Join(cluster.PeerAddresses(), ",")
}

// setUpOperators passes only the validator files to the coordinator, and only its results back.
func setUpOperators(t *testing.T, externalPeers string, fundedAccount common.Address) (operators []*operator) {
	inputDirectory, outputDirectory := t.TempDir(), t.TempDir()
	arguments := []string{"genesis", "--dir", outputDirectory, "--chain-id", "4711", "--fund", fundedAccount.Hex() + "=100", "--external-peer", externalPeers}
	for _, name := range []string{"alice", "bob", "carol", "dave"} {
		o, path := initializeOperator(t, name, externalPeers), filepath.Join(inputDirectory, name+".json")
		require.NoError(t, os.WriteFile(path, []byte(o.readFile("validator.json")), 0o600))
		operators, arguments = append(operators, o), append(arguments, path)
	}
	summary := runProgram(t, "pinchain", arguments...)
	for _, o := range operators {
		require.Contains(t, summary, o.anchorAddress)
		require.Contains(t, runFailingProgram(t, "pinchain", "node", "--config", o.configPath), "genesis.json: no such file")
		require.NoError(t, os.CopyFS(o.directory, os.DirFS(outputDirectory)))
	}
	return operators
}

func TestOperatorsSetUpMonitorAndRepairANetwork(t *testing.T) {
	runInParallel(t)
	simulatorDirectory, externalPeers := startExternalChain(t)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	operators := setUpOperators(t, externalPeers, crypto.PubkeyToAddress(key.PublicKey))
	alice, dave := operators[0], operators[3]

	// Without a quorum a node is alive, but not ready.
	require.Contains(t, runFailingProgram(t, "pinchain", "status", "--rpc", alice.rpcAddress), "is the node running?")
	alice.startNode()
	require.Contains(t, alice.waitForPage(alice.metricsAddress+"/readyz", http.StatusServiceUnavailable), "catching up or cut off")
	require.Contains(t, runFailingProgram(t, "pinchain", "status", "--config", alice.configPath), "0 of 3 validators")
	require.Contains(t, runFailingProgram(t, "pinchain", "node", "--config", alice.configPath), "in use by another process")

	for _, o := range operators[1:] {
		o.startNode()
	}
	node, receipt := alice.dialReadyNode(), alice.sendTransfer(key, 0)

	// One funded wallet makes blocks superfinal.
	runProgram(t, "pinchain", "sim", "pay", alice.anchorAddress, "0.5", "--dir", simulatorDirectory)
	waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= receipt.BlockNumber.Uint64() })
	require.Regexp(t, `State +ready(?s).*`+alice.anchorAddress, runProgram(t, "pinchain", "status", "--config", alice.configPath))
	require.Regexp(t, `"anchorCount":[1-9]`, runProgram(t, "pinchain", "status", "--rpc", alice.rpcAddress, "--json"))
	metrics := alice.waitForPage(alice.metricsAddress+"/metrics", http.StatusOK)
	for _, name := range []string{"ready", "superfinal_height", "published_anchors_total", "receipt_latency_seconds_count", `block_stage_seconds_count{stage="certified"}`} {
		require.Regexp(t, "\npinchain_"+name+" [1-9]", metrics)
	}
	require.Regexp(t, `\npinchain_receipt_stage_seconds_total\{bucket="[^"]+",stage="votes"\} [0.]*[1-9]`, metrics)
	alice.waitForPage(alice.rpcAddress+"/metrics", http.StatusNotFound)
	alice.waitForPage(alice.rpcAddress+"/debug/pprof/", http.StatusNotFound)
	require.Contains(t, alice.waitForPage(alice.rpcAddress+"/api/overview", http.StatusOK), `"name":"dave"`)

	process.Stop(dave.node)
	for line := range strings.Lines(dave.readFile("node.log")) {
		require.True(t, json.Valid([]byte(line)), line)
	}

	// The data of one network is refused under the genesis file of another.
	genesis, genesisPath := dave.readFile("genesis.json"), filepath.Join(dave.directory, "genesis.json")
	require.NoError(t, os.WriteFile(genesisPath, []byte(strings.Replace(genesis, `"chain_id": 4711`, `"chain_id": 4712`, 1)), 0o600))
	require.Contains(t, runFailingProgram(t, "pinchain", "node", "--config", dave.configPath), "the data belongs to the network with genesis hash")
	require.NoError(t, os.WriteFile(genesisPath, []byte(genesis), 0o600))

	// Disk loss.
	for _, name := range []string{"data", "derived"} {
		require.NoError(t, os.RemoveAll(filepath.Join(dave.directory, name)))
	}
	dave.startNode()
	recovered, err := dave.dialReadyNode().GetVerifiedReceipt(t.Context(), receipt.TxHash)
	require.NoError(t, err)
	require.Equal(t, receipt.BlockHash, recovered.BlockHash)
}

func TestVersionAndMistypedCommands(t *testing.T) {
	require.Regexp(t, `^pinchain version \d+\.\d+\.\d+ \(`, runProgram(t, "pinchain", "--version"))
	for arguments, expected := range map[string]string{
		"genesys":                   "Did you mean this?\n\tgenesis",
		"init --nick alice":         "unknown flag: --nick",
		"init --name alice":         `"address", "external-network", "external-peer" not set`,
		"genesis --chain-id one":    `invalid argument "one" for "--chain-id"`,
		"node --config absent.toml": "create it with `pinchain init`",
	} {
		require.Contains(t, runFailingProgram(t, "pinchain", strings.Fields(arguments)...), expected)
	}
}
