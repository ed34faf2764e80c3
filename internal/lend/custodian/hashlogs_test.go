package custodian

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend/finality"
)

func TestHashLogOfAFormerURLIsDeletedOnceALaterAnchorIsDeep(t *testing.T) {
	f := newFixture(t)
	f.AnchorHead()
	f.runRounds()
	formerPath := string(f.custodian.tracker.GetHashLog("honest"))
	f.config.RPCURLs, f.nodeByURL["renamed"] = []string{"renamed"}, f.Node
	f.restartWithState()
	f.MineBlocks(finality.AnchorIntervalBlocks)
	f.AnchorHead()
	f.runRounds()
	require.FileExists(t, formerPath, "a reorg may remove the later anchor")
	f.MineBlocks(finality.AnchorIntervalBlocks)
	f.runRounds()
	f.runRounds()
	require.NoFileExists(t, formerPath)
	require.FileExists(t, string(f.custodian.tracker.GetHashLog("renamed")))
}
