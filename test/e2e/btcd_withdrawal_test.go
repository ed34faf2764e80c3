package e2e

import (
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

// The validator is stopped, as after its removal, and its last anchor waits in btcd's mempool.
func TestAnchorWalletIsWithdrawnWithOnlyItsKey(t *testing.T) {
	runInParallel(t)
	btcd := startBtcd(t)
	blockHashes := btcd.mineBlocks(110)
	devnet := startDevnet(t, t.TempDir(), "--external-peer", btcd.peerAddress, "--validators", "1")
	btcd.payAddresses(blockHashes[0], externalAddressPattern.FindString(devnet.startOutput))
	btcd.mineBlocks(1)
	balance := waitForStatus(t, devnet.dialValidator(0), func(status pinapi.NodeStatus) bool { return status.AnchorPublisher.Pending != nil }).AnchorPublisher.Balance
	require.NoError(t, devnet.stop(syscall.SIGTERM))

	args := []string{
		"withdraw-anchor-wallet", payeeAddress, "--key-file", filepath.Join(devnet.directory.ValidatorDirectory(0), "key.json"),
		"--genesis", devnet.directory.GenesisPath(), "--external-peer", btcd.peerAddress,
	}
	var output string
	btcd.mineDuring(func() { output = runProgram(t, "pinchain", args...) })
	require.Regexp(t, `Remaining +0 satoshis`, output)
	txid, err := chainhash.NewHashFromStr(regexp.MustCompile(`Mined +(\w+)`).FindStringSubmatch(output)[1])
	require.NoError(t, err)
	received, err := btcd.GetTxOut(txid, 0, false)
	require.NoError(t, err)
	require.Equal(t, payeeAddress, received.ScriptPubKey.Address)
	require.InEpsilon(t, balance, received.Value*1e8, 1e-5)

	require.Contains(t, runFailingProgram(t, "pinchain", args...), "nothing was withdrawn")
}
