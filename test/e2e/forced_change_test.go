package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
)

// The change keeps one validator of four. The joiners were down when it was signed, and one of them stays down.
func TestForcedChangeContinuesWhileOneJoinerIsDown(t *testing.T) {
	runInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(*node.Config) {})}
	joiners := n.startJoiners(3)
	for index := range joiners {
		n.killValidator(1 + index)
	}
	n.waitUntil(0, isCurrent)
	operator, err := netchange.Connect(t.Context(), n.loadConfig(0))
	require.NoError(t, err)
	defer operator.Close()
	change, err := operator.ProposeChange(netchange.Edits{Added: joiners})
	require.NoError(t, err)
	forced := netchange.Waiver{IsForced: true}
	signature, err := operator.SignChange(t.Context(), change, forced)
	require.NoError(t, err)
	for _, index := range []int{1, 2} {
		n.startValidator(index)
		n.waitUntil(index, func(pinapi.NodeStatus) bool { return true })
	}
	require.NoError(t, operator.SubmitChange(t.Context(), change, []netchange.Signature{signature}, forced))
	n.waitUntil(1, func(status pinapi.NodeStatus) bool { return status.Epoch == 1 && isCurrent(status) })
	n.sendTransfer(1)
}
