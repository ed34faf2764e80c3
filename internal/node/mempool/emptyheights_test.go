package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// On slow disks, proposals are always far above the executed height.
func TestProposalLeadCountsFromTheFirstUnexecutedTransaction(t *testing.T) {
	node := newTestNode(t)
	node.pool.config.GetNetworkHeight = func() protocol.Height { return 0 }
	parent := node.GetHeadPayload()
	for range maxNetworkLag + 1 {
		parent = node.finalizeChild(parent)
	}
	for range toleratedProposalLead {
		parent = node.proposePayload(parent)
	}
	node.submitTransaction(node.signTransfer(0, 0))
	parent = node.proposePayload(parent)
	require.Len(t, parent.Transactions, 1)
	require.Zero(t, node.pool.overrunCount)

	for range maxProposalLead - 1 {
		parent = node.proposePayload(parent)
	}
	node.submitTransaction(node.signTransfer(1, 0))
	require.Empty(t, node.selectTransactions(parent))
}
