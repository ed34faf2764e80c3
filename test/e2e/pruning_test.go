package e2e

import (
	"math/big"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestUnpinnedForkIsPrunedAndOrphanedPinStillReplaysAndAnswers(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(config *node.Config) { config.State.History = node.FullHistory })
	network, err := protocol.LoadNetwork(n.Directory.GenesisPath())
	require.NoError(t, err)
	simulator, settings := n.Simulator.Controller(), powsim.DefaultSettings()
	settings.MiningPaused, settings.TransactionsPerBlock, settings.ForkRate = true, 1, 0
	require.NoError(t, simulator.Configure(t.Context(), settings))
	mineAndPin := func(blockCount int) string {
		tip, err := simulator.Mine(t.Context(), blockCount)
		require.NoError(t, err)
		n.waitUntil(0, func(status pinapi.NodeStatus) bool {
			return status.Pin.Height+network.External.PinLag >= uint32(tip.Height)
		})
		return tip.Hash.String()
	}
	holdsBody := func(hash string) bool {
		_, err := os.Stat(n.getPath(0, "data", "external", "bodies", hash))
		return err == nil
	}

	mineAndPin(12)
	// This block's pin is orphaned below, and its state leaves the recent ones.
	orphanedHeight := n.waitUntil(0, func(status pinapi.NodeStatus) bool { return !status.Syncing }).CertifiedHeight
	callGetPin := func() []byte {
		call := ethereum.CallMsg{To: &system.Address, Data: crypto.Keccak256([]byte("getPin()"))[:4]}
		output, err := n.Validators[0].Client.CallContract(t.Context(), call, new(big.Int).SetUint64(orphanedHeight))
		require.NoError(t, err)
		return output
	}
	expectedPin := callGetPin()
	_, err = simulator.Reorg(t.Context(), powsim.ReorgRequest{Depth: 10})
	require.NoError(t, err)
	unpinnedHash := mineAndPin(5)
	_, err = simulator.Reorg(t.Context(), powsim.ReorgRequest{Depth: 1})
	require.NoError(t, err)
	require.True(t, holdsBody(unpinnedHash))

	mineAndPin(int(network.External.SpentWindow) + 10)
	require.Eventually(t, func() bool { return !holdsBody(unpinnedHash) }, waitTimeout, pollInterval, "the unpinned fork is pruned")
	reorgs, err := n.Validators[0].Client.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	require.True(t, holdsBody(common.Bytes2Hex(reorgs[0].OldPin.Hash[:])))
	n.killValidator(0)
	runProgram(t, "pinchain", "replay", "--config", n.getPath(0, "node.toml"))

	n.startValidator(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return !status.Syncing && status.CertifiedHeight > orphanedHeight+execution.RecentStateCount+execution.MaxRewindBlocks
	})
	require.Equal(t, expectedPin, callGetPin())
	require.Contains(t, string(expectedPin), string(reorgs[0].OldPin.Hash[:]))
}
