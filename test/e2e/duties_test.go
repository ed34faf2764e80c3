package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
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

func TestLeaderThatOmitsADutyIsReplaced(t *testing.T) {
	t.Parallel()
	for lie, expectedCause := range map[string]string{"frozen_pin": "pin"} {
		t.Run(lie, func(t *testing.T) {
			runInParallel(t)
			network := startLyingNetwork(t, lie)
			waitForStatus(t, network.honest[0], func(status pinapi.NodeStatus) bool { return status.AnchorCount > 0 })
			// On a busy machine a timeout can end the liar's term first.
			for attempt := 0; !strings.Contains(network.readHonestLogs(), "cause="+expectedCause); attempt++ {
				require.Less(t, attempt, 5, "terms of the liar")
				start := network.pauseLeadersUntilLiarLeads()
				end := waitForStatus(t, network.honest[0], func(status pinapi.NodeStatus) bool { return status.Term > start.Term })
				t.Logf("the term ended after %d ms with cause %s", end.ClockMs-start.ClockMs, end.TermEndCause)
			}
			network.checkHonestValidators()
		})
	}
}

func (n *lyingNetwork) pauseLeadersUntilLiarLeads() pinapi.NodeStatus {
	status := waitForStatus(n.t, n.honest[0], hasLeader)
	for *status.Leader != liarIndex {
		pid, term := n.childPIDs[*status.Leader], status.Term
		witness := n.honest[slices.IndexFunc(honestIndexes, func(index int) bool { return index != *status.Leader })]
		require.NoError(n.t, syscall.Kill(pid, syscall.SIGSTOP))
		func() {
			defer func() { require.NoError(n.t, syscall.Kill(pid, syscall.SIGCONT)) }()
			status = waitForStatus(n.t, witness, func(status pinapi.NodeStatus) bool { return status.Term > term })
		}()
	}
	return status
}
