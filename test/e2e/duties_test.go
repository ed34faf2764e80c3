package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestHonestLeaderIsNotBlamedForASplitOrAReorg(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir())
	devnet.runCommand("sim", "set", "--block-interval", "500ms", "--transactions-per-block", "10", "--fork-rate", "0")
	node := devnet.dialValidator(0)
	waitForNewSuperfinalBlock := func() {
		start := waitForStatus(t, node, func(pinapi.NodeStatus) bool { return true })
		end := waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > start.CertifiedHeight })
		t.Logf("superfinal after %d external blocks and %d term changes", end.Pin.Height-start.Pin.Height, end.Term-start.Term)
	}

	leader := waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.Leader != nil }).Leader
	devnet.runCommand("sim", "split", "--fork-depth", "5", fmt.Sprint("validator-", *leader))
	waitForNewSuperfinalBlock()
	for _, command := range [][]string{{"sim", "heal"}, {"sim", "reorg", "20"}, {"sim", "mine", "100"}} {
		devnet.runCommand(command...)
		devnet.waitForLaggedPin(node)
	}
	waitForNewSuperfinalBlock()
	for index := range 4 {
		log, err := os.ReadFile(devnet.getLogPath(index))
		require.NoError(t, err)
		require.NotRegexp(t, "cause=(pin|anchor|planned)", string(log))
	}
}
