package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestNodeFollowsInvalidateblockAndNamesTheProblemsOfItsPeer(t *testing.T) {
	runInParallel(t)
	btcd := startBtcd(t, "--blocksonly")
	btcd.mineBlocks(110)
	devnet := startDevnet(t, t.TempDir(), "--external-peer", btcd.peerAddress, "--validators", "1")
	validator := devnet.dialValidator(0)
	urls, err := devnet.directory.ReadRPCURLs()
	require.NoError(t, err)
	readStatus := func() string { return runProgram(t, "pinchain", "status", "--rpc", urls[0]) }
	invalidated := btcd.mineBlocks(5)
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.Pin.Height == 112 })

	require.NoError(t, btcd.InvalidateBlock(invalidated[0]))
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.ObserverTip.Height == 110 })
	require.Regexp(t, `(?s)rolled_back: it has left block 115:`+invalidated[4].String()+`.*no_relay`, readStatus())

	btcd.mineBlocks(6)
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool {
		health, err := validator.GetExternalHealth(t.Context())
		return err == nil && len(health.PeerProblems) == 1 && status.Pin.Height == 113 && status.Pin.ReorgCount == 1
	})
	require.NotContains(t, readStatus(), pinapi.PeerRolledBack)
}
