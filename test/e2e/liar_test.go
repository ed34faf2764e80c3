package e2e

import (
	"crypto/ecdsa"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// lyingNetwork is a devnet of 4 validators, one of which is a `pinbench liar` process.
type lyingNetwork struct {
	*runningDevnet
	key   *ecdsa.PrivateKey
	nonce uint64

	liarIndex int
	lies      []string
	process   *process.Child
	// earlierLogs is the result of readHonestLogs before the liar started.
	earlierLogs string
	// nodes has a client of each validator, and honest those of all but the liar.
	nodes, honest []*client.Client
}

// startHonestNetwork returns a network that has no liar until startLiar.
func startHonestNetwork(t *testing.T) *lyingNetwork {
	n := new(lyingNetwork)
	n.startValidators(t, t.TempDir())
	var err error
	n.key, err = crypto.LoadECDSA(n.directory.AccountKeyPath("1"))
	require.NoError(t, err)
	return n
}

// startValidators creates or resumes the devnet in directory.
func (n *lyingNetwork) startValidators(t *testing.T, directory string) {
	n.runningDevnet, n.nodes = startDevnet(t, directory), nil
	n.runCommand("sim", "set", "--block-interval", "500ms", "--transactions-per-block", "10", "--fork-rate", "0")
	for index := range 4 {
		n.nodes = append(n.nodes, n.dialValidator(index))
	}
}

func startLyingNetwork(t *testing.T, lies string, flags ...string) *lyingNetwork {
	n := startHonestNetwork(t)
	n.startLiar(2, lies, flags...) // This index both dials and accepts links.
	return n
}

// startLiar returns once the liar votes.
func (n *lyingNetwork) startLiar(index int, lies string, flags ...string) {
	n.liarIndex, n.lies, n.honest = index, strings.Split(lies, ","), slices.Delete(slices.Clone(n.nodes), index, index+1)
	n.earlierLogs = n.readHonestLogs()
	command := liar.BuildCommand(filepath.Join(binaryDirectory, "pinbench"), n.killValidator(index), n.lies)
	logPath := filepath.Join(n.t.TempDir(), "liar.log")
	child, err := process.Start(process.Spec{Name: "liar", Command: append(command, flags...), LogPath: logPath})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { process.Stop(child) })
	n.process = child
	nodeCount := 1 + strings.Count(lies, "twins")
	require.Eventually(n.t, func() bool {
		log, err := os.ReadFile(logPath)
		return err == nil && strings.Count(string(log), "consensus recovery finished") >= nodeCount
	}, waitTimeout, pollInterval)
}

func (n *lyingNetwork) stopLiar() {
	process.Stop(n.process)
	require.ErrorContains(n.t, n.process.ExitError(), "exit status 0")
	counts, err := liar.ReadEvidence(n.getConfigPath(n.liarIndex))
	require.NoError(n.t, err)
	n.t.Logf("lies told: %v", counts)
}

func (d *runningDevnet) getLogPath(index int) string {
	return filepath.Join(d.directory.ValidatorDirectory(index), "node.log")
}

// readHonestLogs returns what all validators have logged while they were honest.
func (n *lyingNetwork) readHonestLogs() string {
	var logs strings.Builder
	for index := range n.nodes {
		content, err := os.ReadFile(n.getLogPath(index))
		require.NoError(n.t, err)
		logs.Write(content)
	}
	return logs.String()
}

// signTransfer offers no tip, unless the liar pays for work of its own. It then outbids that work and the base fee that it causes.
func (n *lyingNetwork) signTransfer() *types.Transaction {
	tip, feeCap := big.NewInt(0), big.NewInt(10*params.GWei)
	if slices.Contains(n.lies, "costly_payloads") {
		tip, feeCap = big.NewInt(1), big.NewInt(1000*params.GWei)
	}
	return types.MustSignNewTx(n.key, n.honest[0].Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: n.nonce, Gas: params.TxGas, GasTipCap: tip, GasFeeCap: feeCap, To: &common.Address{1}, Value: big.NewInt(1),
	})
}

func (n *lyingNetwork) sendTransfer(entry *client.Client) (*types.Receipt, error) {
	receipt, err := entry.SendTransactionVerified(n.t.Context(), n.signTransfer())
	if err == nil {
		n.nonce++
	}
	return receipt, err
}

// transferUntil sends transfers through the honest validators until one has a verified receipt and
// condition holds. It returns that receipt.
func (n *lyingNetwork) transferUntil(description string, condition func() bool) *types.Receipt {
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		select {
		case <-n.process.Exited():
			require.NoError(n.t, n.process.ExitError())
		default:
		}
		receipt, err := n.sendTransfer(n.honest[int(n.nonce)%len(n.honest)])
		if client.IsRetryable(err) {
			continue
		}
		require.NoError(n.t, err)
		if condition() {
			return receipt
		}
	}
	require.FailNow(n.t, "timeout while waiting for "+description)
	return nil
}

func (n *lyingNetwork) hasTold(lie string) bool {
	counts, err := liar.ReadEvidence(n.getConfigPath(n.liarIndex))
	return err == nil && counts[lie] > 0
}

func (n *lyingNetwork) waitForEvidence() {
	for _, lie := range n.lies {
		role := roleVoter
		if liar.IsLeaderLie(lie) {
			role = roleLeader
		}
		n.transferInRoleUntil("evidence of "+lie, role, func() bool { return n.hasTold(lie) })
	}
}

// checkHonestValidators requires that a new transfer becomes superfinal in the same block on every
// honest validator. That takes blocks, checkpoints, pin moves and anchors.
func (n *lyingNetwork) checkHonestValidators() {
	t := n.t
	receipt := n.transferUntil("a receipt", func() bool { return true })
	for _, node := range n.honest {
		waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= receipt.BlockNumber.Uint64() })
		header, err := node.HeaderByNumber(t.Context(), receipt.BlockNumber)
		require.NoError(t, err)
		require.Equal(t, receipt.BlockHash, header.Hash())
		balance, err := node.BalanceAt(t.Context(), common.Address{1}, nil)
		require.NoError(t, err)
		require.Equal(t, n.nonce, balance.Uint64(), "each acknowledged transfer executes once")
		reorgs, err := node.GetReorgs(t.Context(), 0, 1)
		require.NoError(t, err)
		require.Empty(t, reorgs, "the pin stays on the external chain")
	}
	require.NotContains(t, n.readHonestLogs(), "level=ERROR")
	for line := range strings.Lines(n.readHonestLogs()) {
		require.Less(t, len(line), 2*costtest.MaxErrorBytes, "length of the log line %.200s", line)
	}
	n.stopLiar()
}

func TestClientRefusesFalseReceiptsUntilTheLieEnds(t *testing.T) {
	runInParallel(t)
	network := startLyingNetwork(t, "false_receipts", "--after", "1s", "--for", "15s")
	refusedCount := 0
	network.transferUntil("a receipt after the lie", func() bool {
		_, err := network.sendTransfer(network.nodes[network.liarIndex])
		if errors.Is(err, client.ErrInvalidProof) {
			refusedCount++
		}
		return refusedCount > 0 && err == nil
	})
	network.waitForEvidence()
	network.checkHonestValidators()
}

func TestMinorityOfASplitFetchesBodiesDespiteALiar(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"corrupt_replies", "stale_replies", "slow_replies"} {
		t.Run(lie, func(t *testing.T) {
			runInParallel(t)
			network := startLyingNetwork(t, lie+",false_attestations")
			network.runCommand("sim", "split", "validator-3")
			network.waitForEvidence()
			network.checkHonestValidators()
		})
	}
}

func TestLiarNamesAMistypedLie(t *testing.T) {
	require.Contains(t, runFailingProgram(t, "pinbench", "liar", "--lies", "twins, frozen"), `unknown lie "frozen", expected one of: `)
}
