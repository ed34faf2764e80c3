package e2e

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"os"
	"path/filepath"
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
	"github.com/pinchain/pinchain/internal/bench/liar"
	"github.com/pinchain/pinchain/internal/costtest"
	"github.com/pinchain/pinchain/internal/process"
)

// liarIndex both dials and accepts links.
const liarIndex = 2

var honestIndexes = []int{0, 1, 3}

// lyingNetwork is a devnet of 4 validators, one of which is a `pinbench liar` process.
type lyingNetwork struct {
	*runningDevnet
	lies    []string
	process *process.Child
	honest  []*client.Client
	key     *ecdsa.PrivateKey
	nonce   uint64
}

func startLyingNetwork(t *testing.T, lies string, flags ...string) *lyingNetwork {
	n := &lyingNetwork{runningDevnet: startDevnet(t, t.TempDir())}
	n.runCommand("sim", "set", "--block-interval", "500ms", "--transactions-per-block", "10", "--fork-rate", "0")
	for _, index := range honestIndexes {
		n.honest = append(n.honest, n.dialValidator(index))
	}
	var err error
	n.key, err = crypto.LoadECDSA(n.directory.AccountKeyPath("1"))
	require.NoError(t, err)
	n.killValidator(liarIndex)
	n.startLiar(lies, flags...)
	t.Cleanup(func() { process.Stop(n.process) })
	return n
}

func (n *lyingNetwork) startLiar(lies string, flags ...string) {
	n.lies = strings.Split(lies, ",")
	command := liar.BuildCommand(filepath.Join(binaryDirectory, "pinbench"), n.getConfigPath(liarIndex), n.lies)
	err := os.Truncate(n.getLogPath(liarIndex), 0)
	require.NoError(n.t, err)
	n.process, err = process.Start(process.Spec{Name: "liar", Command: append(command, flags...), LogPath: n.getLogPath(liarIndex)})
	require.NoError(n.t, err)
}

func (n *lyingNetwork) waitUntilLiarVotes() {
	require.Eventually(n.t, func() bool {
		log, err := os.ReadFile(n.getLogPath(liarIndex))
		return err == nil && strings.Contains(string(log), "consensus recovery finished")
	}, waitTimeout, pollInterval)
}

// stopLiar returns how often the liar told each lie.
func (n *lyingNetwork) stopLiar() map[string]uint64 {
	process.Stop(n.process)
	require.ErrorContains(n.t, n.process.ExitError(), "exit status 0")
	counts, err := liar.ReadEvidence(n.getConfigPath(liarIndex))
	require.NoError(n.t, err)
	return counts
}

func (d *runningDevnet) getLogPath(index int) string {
	return filepath.Join(d.directory.ValidatorDirectory(index), "node.log")
}

func (n *lyingNetwork) readHonestLogs() string {
	var logs strings.Builder
	for _, index := range honestIndexes {
		content, err := os.ReadFile(n.getLogPath(index))
		require.NoError(n.t, err)
		logs.Write(content)
	}
	return logs.String()
}

func (n *lyingNetwork) sendTransfer(entry *client.Client) (*types.Receipt, error) {
	receipt, err := entry.SendTransactionVerified(n.t.Context(), types.MustSignNewTx(n.key, entry.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: n.nonce, Gas: params.TxGas, GasFeeCap: big.NewInt(10 * params.GWei), To: &common.Address{1}, Value: big.NewInt(1),
	}))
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

func (n *lyingNetwork) waitForEvidence() {
	for _, lie := range n.lies {
		n.transferUntil("evidence of "+lie, func() bool {
			counts, err := liar.ReadEvidence(n.getConfigPath(liarIndex))
			return err == nil && counts[lie] > 0
		})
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
	t.Logf("lies told: %v", n.stopLiar())
}

func TestHonestValidatorsTolerateEachLie(t *testing.T) {
	t.Parallel()
	// The value is what an honest validator must log, if anything.
	for lies, expectedLog := range map[string]string{
		"unknown_pin":            "signature does not match the pinchain/pin-attestation",
		"underlagged_pin":        "signature does not match the pinchain/pin-attestation",
		"backward_pin":           "the parent's pin",
		"invalid_payloads":       "exceeds the payload's limit",
		"extreme_payloads":       "payload header has",
		"extreme_messages":       "dropped an invalid message",
		"junk_payloads":          "",
		"twins":                  "signed conflicting votes",
		"equivocating_proposals": "signed conflicting votes",
		"equivocating_votes":     "signed conflicting votes",
		"forged_votes":           "",
		"bad_shards":             "",
		"withheld_shards":        "",
		"withheld_proposals":     "",
		"late_proposals":         "",
		"frozen_pin,censorship":  "",
		"false_attestations,false_checkpoint_votes,false_anchors": "",
	} {
		t.Run(lies, func(t *testing.T) {
			runInParallel(t)
			network := startLyingNetwork(t, lies)
			network.waitForEvidence()
			network.transferUntil("the log line "+expectedLog, func() bool { return strings.Contains(network.readHonestLogs(), expectedLog) })
			network.checkHonestValidators()
			if expectedLog == "" {
				require.NotRegexp(t, "signed conflicting votes|rejected a proposal", network.readHonestLogs(), "the lie has a side effect")
			}
		})
	}
}

func TestClientRefusesFalseReceiptsUntilTheLieEnds(t *testing.T) {
	runInParallel(t)
	network := startLyingNetwork(t, "false_receipts", "--after", "1s", "--for", "15s")
	var entry *client.Client
	require.NoError(t, network.process.WaitReady(t.Context(), func(ctx context.Context) error {
		urls, err := network.directory.ReadRPCURLs()
		require.NoError(t, err)
		entry, err = client.Dial(ctx, urls[liarIndex], network.directory.GenesisPath())
		return err
	}))
	defer entry.Close()
	refusedCount := 0
	network.transferUntil("a receipt after the lie", func() bool {
		_, err := network.sendTransfer(entry)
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
