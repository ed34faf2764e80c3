package e2e

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (n *syncNetwork) disablePruning(index int) {
	config, err := node.LoadConfig(n.getPath(index, "node.toml"))
	require.NoError(n.t, err)
	config.Sync.RetainedBlocks = 0
	require.NoError(n.t, configfile.WriteTOML(n.getPath(index, "node.toml"), config, 0o644))
}

func hasCurrentStage(status pinapi.NodeStatus) bool { return status.Sync.Stage == pinapi.StageCurrent }

// startNetworkWithGap returns 4 validators that have all lost a range of blocks, and a receipt below that range.
// Only the first unprunedCount of them retain it.
func startNetworkWithGap(t *testing.T, unprunedCount int) (*syncNetwork, *types.Receipt) {
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) { config.Sync.RetainedBlocks = 512 })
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
		require.Greater(t, n.waitUntil(index, hasCurrentStage).Sync.FirstRetainedHeight, lastHeight)
	}
	return n, old
}

func TestReceiptBelowAGapSurvivesTheReplacementOfItsFirstDisk(t *testing.T) {
	runInParallel(t)
	n, old := startNetworkWithGap(t, 2)
	n.killValidator(0, "data", "derived")
	n.startValidator(0)
	for index := range 2 {
		n.waitUntil(index, hasCurrentStage)
		requireProvable(t, n.Validators[index].Client, old)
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
	_, err = operator.SignChange(t.Context(), change, false)
	require.ErrorIs(t, err, netchange.ErrNoQuorum)

	require.NoError(t, submit(t.Context()))
	n.waitUntil(holder, func(status pinapi.NodeStatus) bool { return status.Epoch == n.epoch })
	n.killValidator(holder)
	n.startValidator(successor)
	n.waitUntil(successor, func(status pinapi.NodeStatus) bool {
		return hasCurrentStage(status) || strings.Contains(n.readLog(successor), "former validators may hold")
	})
	require.False(t, hasCurrentStage(n.waitUntil(successor, isCurrent)))
	n.startValidator(holder)
	n.waitUntil(successor, hasCurrentStage)
	n.killValidator(holder)
	requireProvable(t, n.Validators[successor].Client, old)
}
