package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// Earlier releases deleted the bodies far below the genesis pin.
func TestNodeWithPrunedExternalPeersIsReadyForAChangeOnceItsOldBodiesAreGivenUp(t *testing.T) {
	runInParallel(t)
	chain := bitcointest.NewChain(0)
	tip := chain.MineEmptyBlocks(chain.Genesis, 2*wire.NodeNetworkLimitedBlockThreshold)
	peer := peerstest.StartPeer(t, chain, tip)
	o := initializeOperator(t, "alice", peer.Address())
	runProgram(t, "pinchain", o.listGenesisArguments("--external-peer", peer.Address())...)
	o.startNode()
	waitForStatus(t, o.dialReadyNode(), hasAllHistory)
	process.Stop(o.node)
	for _, block := range tip.Ancestor(100).ListBlocksAbove(0) {
		require.NoError(t, os.Remove(filepath.Join(o.directory, "data", "external", "bodies", block.Ref.Hash.String())))
	}
	peer.SetBehavior(peerstest.Behavior{IsPruned: true})
	o.startNode()
	waitForStatus(t, o.dialReadyNode(), func(status pinapi.NodeStatus) bool { return status.Sync.History.Missing == "bodies:1-100" })

	change := o.proposeChange()
	require.Contains(t, o.runFailingNetworkCommand("check", change.path), "lacks bodies:1-100")
	runProgram(t, "pinchain", "recover", "give-up-history", "--config", o.configPath, "--ranges", "bodies:1-100")
	o.waitForCheck(change, "Ready +1 of 1")
}
