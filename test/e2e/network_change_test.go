package e2e

import (
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

var changeHashPattern = regexp.MustCompile(`Change hash +(0x[0-9a-f]{64})`)

// nextRulesSource adds a rules version whose effect shows in every header.
const nextRulesSource = `package protocol

func init() {
	rules := *rulesByVersion[GetMaxRulesVersion()]
	rules.Version, rules.MinBaseFee = rules.Version+1, 2*rules.MinBaseFee
	rulesByVersion[rules.Version] = &rules
}`

// buildNextRelease returns the path of a pinchain that also implements nextRulesSource.
func buildNextRelease(t *testing.T) string {
	directory := t.TempDir()
	sourcePath, overlayPath, programPath := filepath.Join(directory, "rules.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "pinchain")
	addedPath, err := filepath.Abs("../../internal/protocol/nextrules.go")
	require.NoError(t, err)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{addedPath: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, []byte(nextRulesSource), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", programPath, "../../cmd/pinchain").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return programPath
}

func (o *operator) joinPath(name string) string { return filepath.Join(o.directory, name) }

func (o *operator) listNetworkArguments(args []string) []string {
	return append([]string{"network", args[0], "--config", o.configPath}, args[1:]...)
}

func (o *operator) runNetworkCommand(args ...string) string {
	o.t.Helper()
	return runProgram(o.t, "pinchain", o.listNetworkArguments(args)...)
}

func (o *operator) runFailingNetworkCommand(args ...string) string {
	o.t.Helper()
	return runFailingProgram(o.t, "pinchain", o.listNetworkArguments(args)...)
}

func (o *operator) waitForEpoch(epoch uint32) pinapi.NodeStatus {
	o.t.Helper()
	return waitForStatus(o.t, o.dialReadyNode(), func(status pinapi.NodeStatus) bool { return status.Epoch == epoch && !status.Late })
}

func (o *operator) restartNode() {
	process.Stop(o.node)
	o.startNode()
	waitForStatus(o.t, o.dialReadyNode(), func(status pinapi.NodeStatus) bool { return !status.Sync.Voting.IsWithheld() })
}

func (o *operator) sendTransfer(key *ecdsa.PrivateKey, nonce uint64) *types.Receipt {
	node := o.dialReadyNode()
	receipt, err := node.SendTransactionVerified(o.t.Context(), types.MustSignNewTx(key, node.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: nonce, To: &common.Address{1}, Value: big.NewInt(1), Gas: params.TxGas, GasFeeCap: big.NewInt(100 * params.GWei),
	}))
	require.NoError(o.t, err)
	return receipt
}

// proposedChange holds the files that operators exchange.
type proposedChange struct {
	path, hash, description string
	signaturePaths          []string
}

func (o *operator) proposeChange(flags ...string) *proposedChange {
	change := &proposedChange{path: filepath.Join(o.t.TempDir(), "change.json")}
	change.description = o.runNetworkCommand(append([]string{"propose", change.path}, flags...)...)
	change.hash = changeHashPattern.FindStringSubmatch(change.description)[1]
	return change
}

// waitForCheck repeats `pinchain network check` until it succeeds with an output that matches pattern.
func (o *operator) waitForCheck(change *proposedChange, pattern string) {
	require.Eventually(o.t, func() bool {
		output, err := newCommand("pinchain", o.listNetworkArguments([]string{"check", change.path})...).Output()
		return err == nil && regexp.MustCompile(pattern).Match(output)
	}, waitTimeout, pollInterval)
}

func (c *proposedChange) addSignatures(signers ...*operator) {
	for _, o := range signers {
		path := filepath.Join(o.t.TempDir(), "signature.json")
		o.runNetworkCommand("sign", c.path, path, "--hash", c.hash)
		c.signaturePaths = append(c.signaturePaths, path)
	}
}

func (c *proposedChange) listSubmitArguments() []string {
	return append([]string{"submit", c.path}, c.signaturePaths...)
}

// The steps are those of docs/operate/changes.md and docs/operate/upgrade.md.
func TestOperatorsChangeARunningNetwork(t *testing.T) {
	runInParallel(t)
	nextProgramPath := buildNextRelease(t)
	simulatorDirectory, externalPeers := startExternalChain(t)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	operators := setUpOperators(t, externalPeers, crypto.PubkeyToAddress(key.PublicKey))
	for _, o := range operators {
		o.startNode()
	}
	alice, bob, carol, dave := operators[0], operators[1], operators[2], operators[3]
	firstReceipt := bob.sendTransfer(key, 0)

	replaceLeakedKey(t, alice, bob, carol)
	runProgram(t, "pinchain", "sim", "pay", alice.anchorAddress, "0.5", "--dir", simulatorDirectory)
	secondReceipt := alice.sendTransfer(key, 1)

	erin := initializeOperator(t, "erin", externalPeers, "--seed-address", bob.address)
	exchangeValidators(t, []*operator{alice, bob, carol}, dave, erin)
	erin.sendTransfer(key, 2)

	upgradeValidators(t, []*operator{alice, bob, carol, erin}, dave, nextProgramPath)
	header, err := carol.dialReadyNode().HeaderByNumber(t.Context(), carol.sendTransfer(key, 3).BlockNumber)
	require.NoError(t, err)
	require.Equal(t, []uint64{2 * params.GWei, 900_000_000}, []uint64{header.BaseFee.Uint64(), header.GasLimit})

	// Only the wallet of the new key is funded.
	node := erin.dialReadyNode()
	waitForStatus(t, node, func(status pinapi.NodeStatus) bool {
		return status.SuperfinalHeight >= secondReceipt.BlockNumber.Uint64()
	})
	receipt, err := node.GetVerifiedReceipt(t.Context(), firstReceipt.TxHash)
	require.NoError(t, err)
	require.Equal(t, firstReceipt.BlockHash, receipt.BlockHash)
}

func replaceLeakedKey(t *testing.T, alice, bob, carol *operator) {
	leakedKey, validatorPath, signaturePath := alice.readFile("key.json"), alice.joinPath("alice-new.json"), alice.joinPath("signature.json")
	alice.anchorAddress = externalAddressPattern.FindString(alice.runNetworkCommand("new-key", validatorPath))
	change := alice.proposeChange("--replace", "alice="+validatorPath)
	require.Regexp(t, `alice +CHANGED(?s).*bls_public_key.*bob +unchanged`, change.description)
	expiry := regexp.MustCompile(`Expires +(\S+)`).FindStringSubmatch(change.description)
	require.NotNil(t, expiry, "the change has no default expiry")
	expiryTime, parseErr := time.Parse(time.RFC3339, expiry[1])
	require.NoError(t, parseErr)
	require.WithinDuration(t, time.Now().Add(30*24*time.Hour), expiryTime, time.Hour)
	bob.waitForCheck(change, `Ready +4 of 4`)
	require.Contains(t, alice.runFailingNetworkCommand("sign", change.path, signaturePath), change.hash)
	require.NoFileExists(t, signaturePath)
	change.addSignatures(alice, bob)
	require.Contains(t, alice.runFailingNetworkCommand(change.listSubmitArguments()...), "2 of 4 validators signed")
	change.addSignatures(carol)
	for range 2 {
		require.Contains(t, alice.runNetworkCommand(change.listSubmitArguments()...), "started epoch 1")
	}
	require.Zero(t, alice.waitForEpoch(1).ValidatorIndex)
	status, _ := newCommand("pinchain", "status", "--config", alice.configPath).CombinedOutput()
	require.Regexp(t, `Anchor wallet +of a replaced key`, string(status))
	restoredDirectory := t.TempDir()
	for _, name := range []string{"key.json", "key.json.1"} {
		require.NoError(t, os.WriteFile(filepath.Join(restoredDirectory, name), []byte(alice.readFile(name)), 0o600))
	}
	require.NotContains(t, runProgram(t, "pinchain", "init", "--dir", restoredDirectory, "--name", "alice", "--address", "127.0.0.1:1",
		"--external-network", "regtest", "--external-peer", "127.0.0.1:1"), "fund it")

	process.Stop(alice.node)
	require.NoError(t, os.RemoveAll(alice.joinPath("data/anchor")))
	require.NoError(t, os.Rename(alice.joinPath("key.json.1"), alice.joinPath("key.json")))
	alice.restartNode()
	require.Regexp(t, `Epoch +1,(?s).*`+alice.anchorAddress, runProgram(t, "pinchain", "status", "--config", alice.configPath))
	require.Contains(t, alice.runNetworkCommand("new-key", alice.joinPath("alice-next.json")), "key.json.2")

	copied := &operator{t: t, directory: t.TempDir()}
	copied.configPath = copied.joinPath("node.toml")
	for name, content := range map[string]string{"key.json": leakedKey, "node.toml": alice.readFile("node.toml"), "genesis.json": alice.readFile("genesis.json")} {
		require.NoError(t, os.WriteFile(copied.joinPath(name), []byte(content), 0o600))
	}
	next := bob.proposeChange()
	require.Contains(t, copied.runFailingNetworkCommand("sign", next.path, signaturePath, "--hash", next.hash), "not a validator in epoch 1")
}

func exchangeValidators(t *testing.T, remaining []*operator, leaving, joining *operator) {
	proposer := remaining[0]
	withoutQuorum := proposer.proposeChange("--add", joining.joinPath("validator.json"), "--remove", "bob,carol,dave")
	require.Contains(t, proposer.runFailingNetworkCommand("check", withoutQuorum.path), "erin: unreachable")
	signaturePath := proposer.joinPath("signature.json")
	require.Contains(t, proposer.runFailingNetworkCommand("sign", withoutQuorum.path, signaturePath, "--hash", withoutQuorum.hash), "1 of 2 are ready")
	require.NoFileExists(t, signaturePath)

	for _, name := range []string{"genesis.json", "peers.json"} {
		require.NoError(t, os.WriteFile(joining.joinPath(name), []byte(proposer.readFile(name)), 0o600))
	}
	joining.startNode()
	change := proposer.proposeChange("--add", joining.joinPath("validator.json"), "--remove", "dave", "--gas-limit", "900000000",
		"--block-interval", "150ms", "--serial-work-rate", "50000")
	proposer.waitForCheck(change, `Ready +4 of 4`)
	change.addSignatures(remaining...)
	proposer.runNetworkCommand(change.listSubmitArguments()...)
	require.Equal(t, []int{3, -1}, []int{joining.waitForEpoch(2).ValidatorIndex, leaving.waitForEpoch(2).ValidatorIndex})
	require.Regexp(t, `Epoch +2,(?s).*`+change.hash+`.*Block interval +150 ms\nWindow +900 ms\n.*Serial work rate +50000 per ms.*3 +erin`, leaving.runNetworkCommand("show"))
	require.Contains(t, joining.waitForPage(joining.metricsAddress+"/metrics", http.StatusOK), "\npinchain_epoch 2\n")
	require.Regexp(t, `"epoch":2,.*"name":"erin"`, joining.waitForPage(joining.rpcAddress+"/api/overview", http.StatusOK))
	require.Contains(t, proposer.runFailingNetworkCommand("submit", withoutQuorum.path, change.signaturePaths[0]), "superseded")
}

func upgradeValidators(t *testing.T, validators []*operator, follower *operator, programPath string) {
	proposer := validators[0]
	change := proposer.proposeChange("--rules-version", fmt.Sprint(protocol.GetMaxRulesVersion()+1))
	for index, o := range validators {
		if index == 2 {
			require.Contains(t, proposer.runFailingNetworkCommand("check", change.path), fmt.Sprint("carol: implements rules up to version ", protocol.GetMaxRulesVersion()))
		}
		o.programPath = programPath
		o.restartNode()
	}
	proposer.waitForCheck(change, `Ready +4 of 4`)
	change.addSignatures(validators[1:]...)
	proposer.runNetworkCommand(change.listSubmitArguments()...)
	for _, o := range validators {
		require.Equal(t, protocol.GetMaxRulesVersion()+1, o.waitForEpoch(3).RulesVersion)
	}

	select {
	case <-follower.node.Exited():
	case <-time.After(waitTimeout):
		require.FailNow(t, "the node without the next rules version still runs")
	}
	require.Contains(t, follower.readFile("node.log"), fmt.Sprint("activated rules version ", protocol.GetMaxRulesVersion()+1))
	follower.programPath = programPath
	follower.restartNode()
}
