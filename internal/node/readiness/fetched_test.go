package readiness

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func TestFetchedBlocksConfirmOnlyTheRequestsThatAcceptThem(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	n := newTestNode(t, 100*time.Millisecond, 0)
	n.reachNetworkAt(1)
	arrivalTime := n.now
	listResults := func() []bool {
		return []bool{n.WaitForConfirmation(AcceptFetchedBlocks(ctx), arrivalTime) == nil, n.WaitForConfirmation(ctx, arrivalTime) == nil}
	}
	n.advanceClock(time.Millisecond)
	n.RecordConfirmation(Confirmation{Height: 5, RequestedAt: n.now, IsEpochOpenAt: func(protocol.Height) bool { return false }})
	n.confirmHeight(10, n.now)
	n.RecordFetched(9)
	require.Equal(t, []bool{false, false}, listResults())
	n.RecordFetched(10)
	require.Equal(t, []bool{true, false}, listResults())
	n.certifyBlock(10)
	require.Equal(t, []bool{true, true}, listResults())
}

func TestNodeWithoutALeaseFollowsOnlyWhileItFetchesTheHeightsOfRecentRounds(t *testing.T) {
	n := newTestNode(t, 100*time.Millisecond, 0)
	fetchBlocks := func(fetchedHeight, votedHeight protocol.Height) error {
		n.advanceClock(MinLeaseDuration)
		n.confirmHeight(votedHeight, n.now)
		n.RecordFetched(fetchedHeight)
		n.certifyBlock(n.executed + 1)
		require.Error(t, n.CheckCurrent())
		return n.CheckFollowing()
	}
	require.Error(t, fetchBlocks(10, 10), "it has not answered since its start")
	require.False(t, n.HasFallenBehind())

	n.reachNetworkAt(20)
	n.RecordProgress(21)
	require.False(t, n.HasFallenBehind())
	n.RecordProgress(22)
	require.True(t, n.HasFallenBehind())
	require.NoError(t, fetchBlocks(70, 70))
	require.Error(t, fetchBlocks(80, 120), "the fetched blocks are old")
	require.NoError(t, fetchBlocks(170, 170))
	n.advanceClock(MinLeaseDuration)
	n.confirmHeight(170, n.now)
	require.Error(t, n.CheckFollowing(), "no block arrives")

	n.config.CheckEpochs = func() error { return errors.New("the validators may be retired") }
	require.Error(t, fetchBlocks(180, 180))
	n.config.CheckEpochs = nil
	n.RecordDataLoss()
	require.Error(t, fetchBlocks(190, 190))
}
