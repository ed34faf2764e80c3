package e2e

import (
	"fmt"
	"net/http"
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
		start := waitForStatus(t, node, hasLeader)
		end := waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > start.CertifiedHeight })
		t.Logf("superfinal after %d external blocks and %d term changes", end.Pin.Height-start.Pin.Height, end.Term-start.Term)
	}

	leader := waitForStatus(t, node, hasLeader).Leader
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
	devnet.checkLeaderChangeIsReported(*waitForStatus(t, node, hasLeader).Leader)
}

func hasLeader(status pinapi.NodeStatus) bool { return status.Leader != nil }

func (d *runningDevnet) checkLeaderChangeIsReported(leader int) {
	t, survivor := d.t, (leader+1)%4
	d.killValidator(leader)
	status := waitForStatus(t, d.dialValidator(survivor), func(status pinapi.NodeStatus) bool { return *status.Leader != leader })
	urls, err := d.directory.ReadRPCURLs()
	require.NoError(t, err)
	require.Regexp(t, `Leader +index \d in term \d+, next index \d\nLast term ended +\w+`, runProgram(t, "pinchain", "status", "--rpc", urls[survivor]))
	metrics, err := fetchPage(t.Context(), urls[survivor]+"/metrics", http.StatusOK)
	require.NoError(t, err)
	require.Regexp(t, `\npinchain_term_ends_total\{cause="`+status.TermEndCause+`"\} [1-9]`, metrics)
}
