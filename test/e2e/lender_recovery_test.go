package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// deployReleasedContract replaces the devnet's deployment with the contract of release 0.1.0.
func (n *lenderNetwork) deployReleasedContract() {
	scheme, err := n.lending.Deployment.GetDepositScheme(0)
	require.NoError(n.t, err)
	parameters := lend.DefaultParameters(scheme.Keys.Signers.Keys[0])
	parameters.Risk.MaxPinAge = 3600
	deployment, err := lendtest.DeployReleased(n.t.Context(), n.validator, n.lending.Keys[layout.OperatorAccount], parameters)
	require.NoError(n.t, err)
	require.NoError(n.t, deployment.Save(n.directory.LendPath()))
}

// getOutputHeights returns the external heights of outpoint and of the tip.
func (n *lenderNetwork) getOutputHeights(outpoint string) (height, tipHeight uint32) {
	answer, err := n.validator.GetOutputs(n.t.Context(), []pinapi.Outpoint{parseOutpoint(n.t, outpoint)}, pinapi.AtLatest())
	require.NoError(n.t, err)
	return answer.Outputs[0].Height, answer.Pin.Height + 3
}

// reorganizeOutput removes the block of outpoint and all later ones.
func (n *lenderNetwork) reorganizeOutput(outpoint string, flags ...string) {
	height, tipHeight := n.getOutputHeights(outpoint)
	n.runSimulator(append([]string{"reorg", fmt.Sprint(tipHeight - height + 1)}, flags...)...)
}

func TestCustodianWithItsKeyAndATrustedBlockPaysAPayoutOfTheReleasedContractThroughAPrunedNode(t *testing.T) {
	n := startLenderNetworkWithLimits(t, protocol.BlockLimits{BlockIntervalMilliseconds: 20}, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 })
	n.deployReleasedContract()
	released, held := n.creditDeposit(), n.creditDeposit()
	n.runLend("release", released, payeeAddress)
	releaseHeight := n.waitForLaggedPin(n.validator).CertifiedHeight
	n.mineUntilText("payout 0: payable", n.listPayouts)
	n.runSimulator("mine", fmt.Sprint(lend.OverdueBlocks))
	waitForStatus(t, n.validator, func(status pinapi.NodeStatus) bool { return status.Sync.FirstRetainedHeight > releaseHeight })
	report := n.runFailingLend("reconcile")
	require.Regexp(t, released+` .* OVERDUE\n`, report)
	require.Regexp(t, `not checked: +deposits to unregistered accounts`, report)

	process.Stop(n.lending.Validators[0].Process) // A running node also serves pruned headers from its cache.
	startNodeProcess(t, n.getConfigPath(0))
	n.waitForLaggedPin(n.validator)
	custodian, readLog := n.startCustodian()
	waitForText(t, "overdue payouts: 1 unpaid", newPageReader(t, readLog, "/healthz"))
	require.Contains(t, newPageReader(t, readLog, "/metrics")(), "\npinchain_custodian_overdue_payouts 1\n")
	waitForText(t, "--trusted-block", readLog)
	custodian.Kill()
	head := n.waitForLaggedPin(n.validator)
	n.startCustodian("--trusted-block", fmt.Sprintf("%d:%s", head.CertifiedHeight, head.CertifiedHash))

	require.Contains(t, n.runFailingLend("price", "5"), "PriceChangeTooLarge")
	require.Contains(t, n.runFailingLend("migrate", held), lend.ErrUpgradeRequired.Error())
	require.Contains(t, n.runFailingLend("positions"), lend.ErrAccountsPruned.Error())
	require.Contains(t, n.runFailingLend("upgrade"), lend.ErrUnsettled.Error())
	require.Contains(t, n.runFailingLend("upgrade", "--ignore-payout", released), lend.ErrAccountsPruned.Error())
	n.runLend("upgrade", "--ignore-payout", released, "--accounts", n.directory.RegisteredAccountsPath())
	n.runLend("reissue-payout", released)
	n.mineUntilText("payout 0: paid", n.listPayouts)
	require.Contains(t, n.runLend("positions"), "total collateral: 1 coin")
	require.Contains(t, n.runLend("reconcile"), "held: 1, with 1 coin paid: 1, with 1 coin The loan book agrees")
}

func TestPayoutThatReorgsMoveStaysPaid(t *testing.T) {
	n := startLenderNetwork(t, func(*node.Config) {})
	outpoint := n.creditDeposit()
	custodian, _ := n.startCustodian()
	n.runLend("release", outpoint, payeeAddress)
	n.runSimulator("reorg", "16")
	n.mineUntilText("payout 0: paid", n.listPayouts)
	custodian.Kill()
	n.runSimulator("mine", "1040")
	require.Contains(t, n.listPayouts(), "payout 0: paid")

	// The custodian misses this reorg and the whole spent window after it.
	outpoint = n.creditDeposit()
	custodian, _ = n.startCustodian()
	n.runLend("release", outpoint, payeeAddress)
	n.mineUntilText("payout 1: paid", n.listPayouts)
	custodian.Kill()
	n.reorganizeOutput(outpoint)
	n.runSimulator("mine", "1040")
	require.Contains(t, n.runLend("reconcile"), "paid: 2,")
	n.startCustodian()
	waitForText(t, "payout 1: paid", n.listPayouts)
}
