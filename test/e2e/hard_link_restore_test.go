package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
)

// A hard link has the inode number and the birth time of the original file.
func TestSoleValidatorRestoredFromHardLinksGivesNoReceipt(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(*node.Config) {})
	n.sendTransfer(0)
	n.killValidator(0)
	backupDirectory, laterNonce := n.getPath(0)+".backup", n.nonce
	require.NoError(t, exec.Command("cp", "-al", n.getPath(0), backupDirectory).Run())
	n.startValidator(0)
	n.sendTransfer(0)

	n.killValidator(0)
	require.NoError(t, os.RemoveAll(n.getPath(0)))
	require.NoError(t, os.Rename(backupDirectory, n.getPath(0)))
	n.startValidator(0)
	n.requireNoReceipt(0, laterNonce)
}
