package e2e

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (n *syncNetwork) disablePruning(index int) {
	config, err := node.LoadConfig(n.getPath(index, "node.toml"))
	require.NoError(n.t, err)
	config.Sync.RetainedBlocks.Count = 0
	require.NoError(n.t, configfile.WriteTOML(n.getPath(index, "node.toml"), config, 0o644))
}

func hasCurrentStage(status pinapi.NodeStatus) bool { return status.Sync.Stage == pinapi.StageCurrent }

// giveUpMissingHistory follows the runbook, and returns once the node is missing nothing. The ranges can change while it fetches the others.
func (n *syncNetwork) giveUpMissingHistory(index int) pinapi.NodeStatus {
	return n.waitUntil(index, func(status pinapi.NodeStatus) bool {
		if missing := status.Sync.History.Missing; missing != "" {
			// The command fails if the node has fetched the ranges meanwhile.
			_ = newCommand("pinchain", "recover", "give-up-history", "--config", n.getPath(index, "node.toml"), "--ranges", missing).Run()
			return false
		}
		return hasCurrentStage(status)
	})
}

// waitUntilProvable returns once a node serves a valid proof of expected.
func (n *syncNetwork) waitUntilProvable(index int, expected *types.Receipt) {
	prover := n.Validators[index].Client
	n.waitUntil(index, func(pinapi.NodeStatus) bool {
		proof, err := prover.GetReceiptProof(n.t.Context(), expected.TxHash)
		return err == nil && proof != nil
	})
	requireProvable(n.t, prover, expected)
}

// startNetworkWithGap returns 4 validators that have all lost a range of blocks, and a receipt below that range.
// Only the first unprunedCount of them retain it.
func startNetworkWithGap(t *testing.T, unprunedCount int) (*syncNetwork, *types.Receipt) {
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 })
	old := n.sendTransfer(0)
	lastHeight := n.waitForBlocks(0, 10).CertifiedHeight
	n.killValidator(0)
	for index := 1; index < len(n.Validators); index++ {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool {
			return status.Sync.MissingBlockCount > lastHeight+missedBlockCount
		})
	}
	for index := range unprunedCount {
		n.killValidator(index)
		n.disablePruning(index)
		n.startValidator(index)
		n.waitUntilProvable(index, old)
		require.Equal(t, pinapi.StageBackfilling, n.waitUntil(index, isCurrent).Sync.Stage)
		require.Greater(t, n.giveUpMissingHistory(index).Sync.FirstRetainedHeight, lastHeight)
	}
	return n, old
}

func TestReceiptBelowAGapSurvivesTheReplacementOfItsFirstDisk(t *testing.T) {
	runInParallel(t)
	n, old := startNetworkWithGap(t, 2)
	n.killValidator(0, "data", "derived")
	n.startValidator(0)
	for index := range 2 {
		n.waitUntilProvable(index, old)
	}
}

func TestSuccessorWaitsForTheHistoryOfTheOnlyUnprunedValidator(t *testing.T) {
	runInParallel(t)
	const holder, successor = 0, 4
	network, old := startNetworkWithGap(t, 1)
	n := &epochNetwork{syncNetwork: network}
	replacement := n.startJoiners(1)[0]
	replacement.Name = protocol.FormatValidatorName(holder)
	n.killValidator(successor)
	edits := netchange.Edits{Replaced: map[string]protocol.NamedValidator{replacement.Name: replacement}}
	submit := n.signChange(edits, 3, 1, 2, 3)

	operator, err := netchange.Connect(t.Context(), n.loadConfig(1))
	require.NoError(t, err)
	defer operator.Close()
	change, err := operator.ProposeChange(edits)
	require.NoError(t, err)
	_, err = operator.SignChange(t.Context(), change, netchange.Waiver{})
	require.ErrorIs(t, err, netchange.ErrHistoryAtRisk)

	require.NoError(t, submit(t.Context()))
	n.waitUntil(holder, func(status pinapi.NodeStatus) bool { return status.Epoch == n.epoch })
	n.killValidator(holder)
	n.startValidator(successor)
	n.waitUntil(successor, func(status pinapi.NodeStatus) bool {
		return hasCurrentStage(status) || strings.Contains(n.readLog(successor), "no validator served the missing history")
	})
	require.False(t, hasCurrentStage(n.waitUntil(successor, isCurrent)))
	n.startValidator(holder)
	n.waitUntilProvable(successor, old)
	n.killValidator(holder)
	requireProvable(t, n.Validators[successor].Client, old)
}

// The only holder of some blocks is removed and destroyed before its successor has them.
func TestOperatorGivesUpTheHistoryOfADestroyedValidator(t *testing.T) {
	runInParallel(t)
	const successor = 1
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 })}
	lost := n.sendTransfer(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return status.Sync.FirstRetainedHeight > lost.BlockNumber.Uint64()
	})
	require.NoError(t, n.waiver.ParseGivenUp("payloads:1-1000000,receipts:1-1000000,certificates:1-1000000"))
	require.NoError(t, n.signChange(netchange.Edits{Added: n.startJoiners(1), Removed: listNames(0)}, 1, 0)(t.Context()))
	n.requireValidators(successor)
	n.killValidator(0, "data", "derived")

	o := &operator{t: t, configPath: n.getPath(successor, "node.toml")}
	change := o.proposeChange()
	require.Regexp(t, `lacks payloads:1-\d+,receipts:1-\d+`, o.runFailingNetworkCommand("check", change.path))
	_, err := n.Validators[successor].Client.TransactionReceipt(t.Context(), lost.TxHash)
	require.True(t, client.IsRetryable(err), "error %v", err)
	for ranges, expected := range map[string]string{"": "which are payloads:1-", "branches:7": "which are payloads:1-", "blocks:1": "unknown kind"} {
		require.Contains(t, runFailingProgram(t, "pinchain", "recover", "give-up-history", "--config", o.configPath, "--ranges", ranges), expected)
	}

	n.giveUpMissingHistory(successor)
	n.killValidator(successor)
	n.startValidator(successor)
	n.waitUntil(successor, hasCurrentStage)
	_, err = n.Validators[successor].Client.TransactionReceipt(t.Context(), lost.TxHash)
	require.True(t, client.IsPruned(err), "error %v", err)
	require.Regexp(t, `Given-up history +payloads:1-`, runProgram(t, "pinchain", "status", "--rpc", n.Validators[successor].RPCURL))
	o.waitForCheck(change, "Ready +1 of 1")
}
