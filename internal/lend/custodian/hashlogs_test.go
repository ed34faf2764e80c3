package custodian

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashLogOfAFormerURLIsDeletedOnceALaterAnchorIsDeep(t *testing.T) {
	f := newFixture(t)
	f.AnchorHead()
	f.runRounds()
	formerPath := string(f.custodian.progressByURL["honest"].hashLog)
	f.config.RPCURLs, f.nodeByURL["renamed"] = []string{"renamed"}, f.Node
	f.restartWithState()
	f.MineBlocks(anchorIntervalBlocks)
	f.AnchorHead()
	f.runRounds()
	require.FileExists(t, formerPath, "a reorg may remove the later anchor")
	f.MineBlocks(anchorIntervalBlocks)
	f.runRounds()
	f.runRounds()
	require.NoFileExists(t, formerPath)
	require.FileExists(t, string(f.custodian.progressByURL["renamed"].hashLog))
}
