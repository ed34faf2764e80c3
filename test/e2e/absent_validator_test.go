package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The blocks that the restore discards have valid certificates, with higher views and heights than the new ones.
func TestAbsentValidatorThatReturnsWithDiscardedBlocksStopsNoOther(t *testing.T) {
	runInParallel(t)
	const absent = 3
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) { config.Consensus.TermDuration.Duration = time.Second }, setBlockInterval(50*time.Millisecond))
	kept := n.sendTransfer(0)
	backupDirectory, backupNonce := n.createBackup(0), n.nonce
	n.startValidator(0)
	n.sendTransfer(0)
	n.waitForBlocks(absent, missedBlockCount)
	n.Validators[absent].Process.Signal(syscall.SIGSTOP)
	n.restoreValidators(absent, backupDirectory, "--absent", protocol.FormatValidatorName(absent))
	for index := range absent {
		n.startValidator(index)
	}
	n.nonce = backupNonce
	replacing := n.sendTransfer(0)

	n.Validators[absent].Process.Signal(syscall.SIGCONT)
	for index := range absent {
		n.waitUntil(index, func(pinapi.NodeStatus) bool {
			return strings.Contains(n.readLog(index), "ignoring a validator that was named with --absent")
		})
		n.sendTransfer(index)
	}
	n.killValidator(absent, "data", "derived")
	require.NoError(t, os.Truncate(n.getPath(absent, "node.log"), 0)) // It may have found a conflict, and the network's cleanup rejects errors.
	n.startValidator(absent)
	n.waitUntil(absent, func(status pinapi.NodeStatus) bool {
		return hasAllHistory(status) && status.Sync.Voting == pinapi.VotingActive
	})
	n.killValidator(0)
	n.sendTransfer(absent)
	requireProvable(t, n.Validators[absent].Client, kept)
	requireProvable(t, n.Validators[absent].Client, replacing)
}
