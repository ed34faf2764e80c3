package e2e

import (
	"context"
	"math/big"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/powsim"
)

// lostVotesDuration is how long a validator must keep waiting for its peers. A recovery that needs no more replies takes under a second.
const lostVotesDuration = 3 * time.Second

func copyFiles(t *testing.T, sourceDirectory, targetDirectory string) {
	output, err := exec.Command("cp", "-a", sourceDirectory+"/.", targetDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// createBackup kills the validator, and returns a copy of its directory.
func (n *syncNetwork) createBackup(index int) (backupDirectory string) {
	n.killValidator(index)
	backupDirectory = n.t.TempDir()
	copyFiles(n.t, n.getPath(index), backupDirectory)
	return backupDirectory
}

// restoreBackup kills the validator, and replaces its directory.
func (n *syncNetwork) restoreBackup(index int, backupDirectory string) {
	n.killValidator(index)
	require.NoError(n.t, os.RemoveAll(n.getPath(index)))
	copyFiles(n.t, backupDirectory, n.getPath(index))
}

func (n *syncNetwork) listRecoverArguments(index int, subcommand string) []string {
	return []string{"recover", subcommand, "--config", n.getPath(index, "node.toml")}
}

// requireNoReceipt sends a transfer with a nonce that already has a verified receipt to a validator, until
// that has reported lost votes for lostVotesDuration. A second receipt proves the loss of one of the two.
func (n *syncNetwork) requireNoReceipt(index int, usedNonce uint64) {
	n.requireNoReceiptAt(index, index, usedNonce)
}

// requireNoReceiptAt is requireNoReceipt with another validator as the entry node.
func (n *syncNetwork) requireNoReceiptAt(entryIndex, restoredIndex int, usedNonce uint64) {
	entry := n.Validators[entryIndex].Client
	conflicting := types.MustSignNewTx(transferKey, entry.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: usedNonce, Gas: params.TxGas, GasFeeCap: big.NewInt(10 * params.GWei), To: &common.Address{2},
	})
	var waitingSince time.Time
	n.waitUntil(restoredIndex, func(status pinapi.NodeStatus) bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
		defer cancel()
		_, _ = entry.SendTransactionVerified(ctx, conflicting) // The receipt may arrive only in a later call.
		_, err := entry.GetVerifiedReceipt(ctx, conflicting.Hash())
		require.Error(n.t, err, "two transactions with nonce %d have verified receipts", usedNonce)
		if status.Sync.Voting != pinapi.VotingLostVotes || waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		return time.Since(waitingSince) > lostVotesDuration
	})
}

func TestRestoredFounderThatIsCutOffGivesNoReceipt(t *testing.T) {
	runInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(*node.Config) {})}
	require.NoError(t, n.Simulator.Controller().Configure(t.Context(), powsim.Settings{MiningPaused: true})) // So no anchor reveals the change.
	backupDirectory := n.createBackup(0)
	n.startValidator(0)
	require.NoError(t, n.signChange(netchange.Edits{Added: n.startJoiners(1)}, 2, 0)(t.Context()))
	receipt := n.sendTransfer(1)

	n.killValidator(1)
	n.restoreBackup(0, backupDirectory)
	n.startValidator(0)
	n.requireNoReceipt(0, 0)

	n.startValidator(1)
	n.sendTransfer(0)
	requireProvable(t, n.Validators[0].Client, receipt)
}

// Validator 0 misses a receipt, which 1, 2 and 3 give. Then 1 is down, 2 is restored, and 3 lies: it presents its backup as current.
func TestRestoredValidatorBesideALiarDoesNotForkTheChain(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	n.killValidator(0)
	n.killValidator(1)
	restoredBackup, liarBackup := n.createBackup(2), n.createBackup(3)
	for _, index := range []int{1, 2, 3} {
		n.startValidator(index)
	}
	receipt := n.sendTransfer(1)

	n.killValidator(1)
	n.restoreBackup(2, restoredBackup)
	n.restoreBackup(3, liarBackup)
	runProgram(t, "pinchain", append(n.listRecoverArguments(3, "resume-from-backup"), "--absent", layout.ValidatorName(1))...)
	for _, index := range []int{0, 2, 3} {
		n.startValidator(index)
	}
	n.requireNoReceiptAt(0, 2, 0)

	n.startValidator(1)
	for _, index := range []int{0, 2} {
		n.sendTransfer(index)
		requireProvable(t, n.Validators[index].Client, receipt)
	}
}

func TestBackupRenewsNoPermission(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(*node.Config) {})
	receipt := n.sendTransfer(0)
	n.restoreBackup(0, n.createBackup(0))
	_, err := devnet.Start(t.Context(), n.Directory, devnet.StartConfig{})
	require.ErrorContains(t, err, "pinchain recover resume-from-backup")
	require.Contains(t, runFailingProgram(t, "pinchain", n.listRecoverArguments(0, "start-new-chain")...), "use `pinchain recover resume-from-backup`")
	runProgram(t, "pinchain", n.listRecoverArguments(0, "resume-from-backup")...)
	backupDirectory := n.createBackup(0)

	for range 2 { // The second start is a plain restart.
		n.startValidator(0)
		n.sendTransfer(0)
		requireProvable(t, n.Validators[0].Client, receipt)
		n.killValidator(0)
	}
	n.restoreBackup(0, backupDirectory)
	n.startValidator(0)
	n.requireNoReceipt(0, 1)
}

func TestStatusSucceedsOnlyOnceARestartedValidatorVotes(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {}, setBlockInterval(300*time.Millisecond))
	n.waitForBlocks(0, 3)
	n.killValidator(0)
	logLength := len(n.readLog(0))
	n.startValidator(0)
	n.waitUntil(0, func(pinapi.NodeStatus) bool {
		return newCommand("pinchain", "status", "--rpc", n.Validators[0].RPCURL).Run() == nil
	})
	require.Contains(t, n.readLog(0)[logLength:], "consensus recovery finished")
}
