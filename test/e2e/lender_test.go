package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const payeeAddress = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"

var transactionHashPattern = regexp.MustCompile(`0x[0-9a-f]{64}`)

// waitForText polls getText until its result contains expected.
func waitForText(t *testing.T, expected string, getText func() string) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for text := getText(); !strings.Contains(text, expected); text = getText() {
		require.True(t, time.Now().Before(deadline), "expected %q in:\n%s", expected, text)
		time.Sleep(pollInterval)
	}
}

// waitForDepositState waits until the contract has recorded state, and the pin agrees with it.
func (d *runningDevnet) waitForDepositState(outpoint, state string) {
	d.t.Helper()
	waitForText(d.t, "  "+state+"\n", func() string {
		output, _ := newCommand("pinchain", "lend", "output", outpoint, "--dir", string(d.directory)).CombinedOutput()
		return string(output)
	})
}

// startCustodian returns a new custodian process, and a function that reads its log.
func (d *runningDevnet) startCustodian(args ...string) (custodian *process.Child, readLog func() string) {
	logPath := filepath.Join(d.t.TempDir(), "custodian.log")
	command := newCommand("pinchain", append([]string{"custodian", "--dir", string(d.directory)}, args...)...)
	custodian, err := process.Start(process.Spec{Command: command.Args, LogPath: logPath})
	require.NoError(d.t, err)
	readLog = func() string {
		content, err := os.ReadFile(logPath)
		require.NoError(d.t, err)
		return string(content)
	}
	d.t.Cleanup(func() { process.Stop(custodian); d.t.Log(readLog()) })
	return custodian, readLog
}

func TestCustodianPaysOnceDespiteKillsAndReorgs(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir())
	custodian, readLog := devnet.startCustodian()
	devnet.runCommand("sim", "set", "--block-interval", "300ms", "--fork-rate", "0")
	address := externalAddressPattern.FindString(devnet.runCommand("lend", "address"))
	outpoint := outpointPattern.FindString(devnet.runCommand("sim", "pay", address, "1"))
	devnet.waitForDepositState(outpoint, "credited")
	require.Contains(t, devnet.runCommand("lend", "claim", outpoint, "--wait"), "already credited")
	require.Contains(t, runFailingProgram(t, "pinchain", "custodian", "--dir", string(devnet.directory)), "in use by another process")

	devnet.runCommand("lend", "release", outpoint, payeeAddress)
	waitForText(t, "sent a payment", readLog)
	custodian.Kill()
	custodian, _ = devnet.startCustodian()
	devnet.runCommand("lend", "wait-payout", outpoint, "--timeout", waitTimeout.String())

	// While the custodian is down and loses its disk, a reorg removes the payment.
	custodian.Kill()
	require.NoError(t, os.RemoveAll(devnet.directory.CustodianDirectory()))
	devnet.runCommand("sim", "set", "--paused")
	validator := devnet.dialValidator(0)
	devnet.waitForLaggedPin(validator)
	answer, err := validator.GetOutputs(t.Context(), []pinapi.Outpoint{parseOutpoint(t, outpoint)}, pinapi.AtLatest())
	require.NoError(t, err)
	devnet.runCommand("sim", "reorg", fmt.Sprint(answer.Pin.Height+3-answer.Outputs[0].SpentHeight+1), "--drop")
	devnet.waitForLaggedPin(validator)
	require.Regexp(t, `awaiting payment: +1,`, devnet.runCommand("lend", "reconcile"))

	devnet.startCustodian()
	devnet.runCommand("sim", "set", "--paused=false")
	devnet.runCommand("lend", "wait-payout", outpoint, "--timeout", waitTimeout.String())
	require.Regexp(t, `paid: +1,`, devnet.runCommand("lend", "reconcile"))
}

// A second network runs from the same genesis file and validator key, on the same external chain.
func TestVerifyRejectsASecondHistoryThatOldKeysAnchorLater(t *testing.T) {
	runInParallel(t)
	honest := startDevnet(t, t.TempDir(), "--validators", "1")
	honest.runCommand("sim", "set", "--block-interval", "300ms")
	waitForStatus(t, honest.dialValidator(0), func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > 0 })
	require.Contains(t, honest.runCommand("verify"), "agrees with the external chain")
	endpoints, err := honest.directory.ReadEndpoints()
	require.NoError(t, err)

	// The pause leaves the shared anchor wallet to the second network.
	require.NoError(t, syscall.Kill(honest.childPIDs[0], syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(honest.childPIDs[0], syscall.SIGCONT)) }()
	directory, relative := t.TempDir(), layout.Directory(".")
	paths := []string{relative.GenesisPath(), relative.CustodianKeyPath(), filepath.Join(relative.ValidatorDirectory(0), node.DefaultConfig().KeyFile)}
	configPath := filepath.Join(relative.ValidatorDirectory(0), "node.toml")
	paths = append(paths, configPath)
	for _, name := range devnet.AccountNames {
		paths = append(paths, relative.AccountKeyPath(name))
	}
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o700))
		require.NoError(t, os.Link(filepath.Join(string(honest.directory), path), filepath.Join(directory, path)))
	}
	runProgram(t, "pinchain", "recover", "start-new-chain", "--config", filepath.Join(directory, configPath))
	forged := startDevnet(t, directory, "--external-peer", strings.Join(endpoints.ExternalPeers, ","))
	waitForStatus(t, forged.dialValidator(0), func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > 0 })
	// Until the second history reaches the first anchor's height, the refusal names a missing block.
	waitForText(t, "contradicts the external chain", func() string { return runFailingProgram(t, "pinchain", "verify", "--dir", directory) })
}

func parseOutpoint(t *testing.T, text string) pinapi.Outpoint {
	outpoint, err := lend.ParseOutpoint(text)
	require.NoError(t, err)
	return pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(outpoint.Hash), Vout: outpoint.Index}
}
