package e2e

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

var monitoringURLPattern = regexp.MustCompile(`url=(http://\S+)`)

// lenderNetwork is a devnet of one validator, whose external chain grows only on request.
type lenderNetwork struct {
	*runningDevnet
	lending   *devnet.LendingNetwork
	validator *client.Client
}

func startLenderNetwork(t *testing.T, editConfig func(*node.Config)) *lenderNetwork {
	return startLenderNetworkWithLimits(t, protocol.BlockLimits{}, editConfig)
}

func startLenderNetworkWithLimits(t *testing.T, limits protocol.BlockLimits, editConfig func(*node.Config)) *lenderNetwork {
	runInParallel(t)
	config := devnet.LendingConfig{Limits: limits, ValidatorCount: 1, UnspentOutputCount: 1000, StartConfig: devnet.StartConfig{
		Executable: filepath.Join(binaryDirectory, "pinchain"), Simulator: powsim.DefaultSettings(),
		EditValidator: func(_ int, config *node.Config, _ *process.Spec) { editConfig(config) },
	}}
	settings := &config.Simulator
	settings.MiningPaused, settings.BlockInterval, settings.TransactionsPerBlock, settings.ForkRate = true, 150*time.Millisecond, 1, 0
	lending, err := devnet.StartLending(t.Context(), layout.Directory(t.TempDir()), config)
	require.NoError(t, err)
	t.Cleanup(lending.Stop)
	n := &lenderNetwork{&runningDevnet{t: t, directory: lending.Directory}, lending, lending.Validators[0].Client}
	n.runCommand("lend", "configure", "--max-pin-age", "1h")
	return n
}

// runLend returns the output of `pinchain lend` on one line, with single spaces.
func (n *lenderNetwork) runLend(args ...string) string {
	n.t.Helper()
	return strings.Join(strings.Fields(n.runCommand(append([]string{"lend"}, args...)...)), " ")
}

func (n *lenderNetwork) runFailingLend(args ...string) string {
	n.t.Helper()
	return runFailingProgram(n.t, "pinchain", append([]string{"lend", "--dir", string(n.directory)}, args...)...)
}

// runSimulator runs `pinchain sim`, and waits until the pin has followed.
func (n *lenderNetwork) runSimulator(args ...string) {
	n.t.Helper()
	n.runCommand(append([]string{"sim"}, args...)...)
	n.waitForLaggedPin(n.validator)
}

// mineUntilText mines until the result of getText contains expected.
func (n *lenderNetwork) mineUntilText(expected string, getText func() string) {
	n.t.Helper()
	n.runCommand("sim", "set", "--paused=false")
	waitForText(n.t, expected, getText)
	n.runSimulator("set", "--paused")
}

func (n *lenderNetwork) listPayouts() string { return n.runLend("payouts") }

// newPageReader returns a function that gets the HTTP status and the body of a custodian's page.
func newPageReader(t *testing.T, readLog func() string, path string) func() string {
	waitForText(t, "serving /healthz and /metrics", readLog)
	url := monitoringURLPattern.FindStringSubmatch(readLog())[1] + path
	return func() string {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.Status + "\n" + string(body)
	}
}
