package readiness

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// probePeers returns the result of CheckCurrent at validator 0 after the replies of validators 1 and 2, which have restarted at peerHeight.
func (n *probingNode) probePeers(t *testing.T, fixture *protocoltest.Fixture, peerHeight protocol.Height) error {
	cluster, r := p2ptest.NewCluster(t, fixture), n.startDirectRound(true)
	for peer := 1; peer <= 2; peer++ {
		n.recordReply(quorum.ValidatorIndex(peer), newProbingNode(t, cluster.GetConfig(peer), peerHeight).buildReply(&heightRequest{RoundID: r.id}))
	}
	return n.CheckCurrent()
}

func TestNoLeaseBelowAFinalHeight(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	for name, test := range map[string]struct {
		fixture                     *protocoltest.Fixture
		peerHeight, recoveredHeight protocol.Height
	}{
		"log of a restarted peer":  {fixture: first, peerHeight: 9},
		"end of the last epoch":    {fixture: first.EndEpoch(t, 9, first.Keys)},
		"result of the first poll": {fixture: first, recoveredHeight: 9},
	} {
		t.Run(name, func(t *testing.T) {
			stale := newIsolatedNode(t, test.fixture, 0)
			certifyBlock(3, stale)
			stale.RecordRecovery(test.recoveredHeight)
			require.ErrorIs(t, stale.probePeers(t, test.fixture, test.peerHeight), errkind.ErrUnavailable)
			certifyBlock(9, stale)
			require.NoError(t, stale.CheckCurrent())
		})
	}
}

func TestOwnHeightGrantsNoLeaseAfterADataLoss(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	restored := newIsolatedNode(t, fixture, 0)
	certifyBlock(3, restored)
	restored.RecordDataLoss()
	require.Nil(t, restored.buildReply(new(heightRequest)))
	require.ErrorIs(t, restored.probePeers(t, fixture, 0), errkind.ErrUnavailable)
	restored.RecordRecovery(3)
	require.NoError(t, restored.probePeers(t, fixture, 0))
}

func TestValidatorRepliesOnlyOnceItMayVote(t *testing.T) {
	n := newIsolatedNode(t, protocoltest.NewFixture(t, 4), 0)
	n.voted.Store(consensus.VotedHeight{Height: 7})
	require.Nil(t, n.buildReply(new(heightRequest)))
	n.voted.Store(consensus.VotedHeight{Height: 7, IsKnown: true})
	require.Equal(t, &heightReply{VotedHeight: 7}, n.buildReply(new(heightRequest)))
}

func TestBufferedRepliesDoNotRenewTheLeaseOfAPausedValidator(t *testing.T) {
	paused := newIsolatedNode(t, protocoltest.NewFixture(t, 4), 0)
	deliverBlock := func(height protocol.Height, r *round) {
		for peer := quorum.ValidatorIndex(1); peer < 4; peer++ {
			paused.receiveReply(peer, r, height, height)
		}
		certifyBlock(height, paused)
	}
	deliverBlock(1, paused.startDirectRound(true))
	require.NoError(t, paused.CheckCurrent())

	earlier := paused.startDirectRound(true)
	paused.clockOffset.Store(10 * time.Second)
	deliverBlock(2, earlier)
	require.Equal(t, pinapi.StateSyncing, paused.GetState())

	later := paused.startDirectRound(true)
	for range 4 {
		paused.receiveReply(1, later, 0, 0)
	}
	paused.receiveReply(2, later, 100, 100)
	paused.receiveReply(4, later, 0, 0)
	require.Equal(t, pinapi.StateSyncing, paused.GetState(), "one Byzantine validator and a follower understate the height")
	deliverBlock(100, later)
	require.NoError(t, paused.CheckCurrent())
}

func TestFalseProbeReplyNeitherWithholdsTheLeaseNorRaisesTheNetworkHeight(t *testing.T) {
	n := newIsolatedNode(t, protocoltest.NewFixture(t, 4), 0)
	certifyBlock(1, n)
	r := n.startDirectRound(true)
	n.receiveReply(3, r, math.MaxUint64, math.MaxUint64)
	n.receiveReply(1, r, 2, 2)
	n.receiveReply(2, r, 2, 2)
	certifyBlock(2, n)
	require.NoError(t, n.CheckCurrent())
	require.EqualValues(t, 2, n.GetProbedHeight())
}

// Each seed selects f liars, and a quorum that has finalized a block which no honest validator shows yet.
func TestConfirmationCoversEveryFinalBlockDespiteFalseHeights(t *testing.T) {
	const finalHeight = 10
	for _, validatorCount := range []int{4, 5, 6, 7, 12} {
		fixture := protocoltest.NewFixture(t, validatorCount)
		cluster, set := p2ptest.NewCluster(t, fixture), fixture.Network.ValidatorSet
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 0))
			voters, votedHeights := random.Perm(validatorCount)[:set.Quorum()], slices.Repeat([]protocol.Height{finalHeight - 1}, validatorCount)
			for _, voter := range voters {
				votedHeights[voter] = finalHeight
			}
			for _, liar := range random.Perm(validatorCount - 1)[:set.MaxFaulty()] {
				votedHeights[liar+1] = []protocol.Height{0, 0, finalHeight + 1, math.MaxUint64}[random.IntN(4)]
			}
			n := newProbingNode(t, cluster.GetConfig(0), 0)
			certifyBlock(finalHeight-1, n)
			voteForBlock(votedHeights[0], n)
			r := n.startDirectRound(false)
			for _, peer := range random.Perm(validatorCount - 1) {
				n.receiveReply(quorum.ValidatorIndex(peer+1), r, votedHeights[peer+1], finalHeight-1)
			}
			require.False(t, n.isConfirmed(r), "%d validators, seed %d: stale confirmation", validatorCount, seed)
			certifyBlock(finalHeight, n)
			require.True(t, n.isConfirmed(r), "%d validators, seed %d: no confirmation", validatorCount, seed)
		}
	}
}

func TestRoundThatReachesTheEndOfItsEpochConfirmsNothing(t *testing.T) {
	const lastHeight = 9
	for _, isEndKnown := range []bool{false, true} {
		for votedHeight := protocol.Height(lastHeight - 1); votedHeight <= lastHeight+1; votedHeight++ {
			fixture := protocoltest.NewFixture(t, 4)
			next, n := fixture.EndEpoch(t, lastHeight, fixture.Keys).Network, newIsolatedNode(t, fixture, 0)
			r := n.startDirectRound(false)
			n.receiveReply(1, r, votedHeight, 0)
			n.receiveReply(2, r, votedHeight, 0)
			if isEndKnown {
				require.NoError(t, fixture.Network.Epochs.Append(next.PreviousEnd, nil))
				certifyBlock(lastHeight+1, n)
			} else {
				n.finalized.Store(next.GetParentPayload())
				n.RecordCertified(lastHeight)
			}
			require.Equal(t, votedHeight < lastHeight, n.isConfirmed(r), "voted height %d, isEndKnown %t", votedHeight, isEndKnown)
		}
	}
}

func TestValidatorWithASkewedClockBecomesCurrentByItsOwnProbes(t *testing.T) {
	t.Parallel()
	validators, _ := startNetwork(t, 4, nil, 0)
	validators[0].clockOffset.Store(10 * time.Minute)
	require.Eventually(t, func() bool {
		certifyBlock(1, validators[0])
		return validators[0].CheckCurrent() == nil
	}, time.Minute, time.Millisecond)
}

// runIsolatedNode calls test with a running node at height 1, on the clock of a synctest bubble.
func runIsolatedNode(t *testing.T, fixture *protocoltest.Fixture, index int, test func(*testing.T, *probingNode)) {
	config := getMeshConfig(p2ptest.NewCluster(t, fixture), index, 0)
	synctest.Test(t, func(t *testing.T) {
		n := newProbingNode(t, config, 0)
		certifyBlock(1, n)
		go func() { _ = n.Run(t.Context()) }()
		test(t, n)
	})
}

// startRequest returns the round that is the latest once a new request blocks, without an advance of the clock.
func (n *probingNode) startRequest(t *testing.T) (latest *round, result <-chan error) {
	arrivalTime, results := time.Now().Add(-time.Nanosecond), make(chan error, 1)
	go func() { results <- n.WaitForConfirmation(t.Context(), arrivalTime) }()
	synctest.Wait()
	n.Prober.mutex.Lock()
	defer n.Prober.mutex.Unlock()
	require.NotEmpty(t, n.rounds)
	return n.rounds[len(n.rounds)-1], results
}

func TestConfirmationDoesNotWaitForALeaseProbe(t *testing.T) {
	const followerIndex = 4
	fixture := protocoltest.NewFixture(t, 4)
	for _, index := range []int{0, followerIndex} {
		runIsolatedNode(t, fixture, index, func(t *testing.T, n *probingNode) {
			for range 40 {
				time.Sleep(tickInterval / 7)
				arrivalTime := time.Now()
				r, result := n.startRequest(t)
				if index == followerIndex {
					n.receiveProof(r.relay, protocol.MustEncodeRLP(signProof(fixture, 1, r.nonces...)))
				} else {
					n.receiveReply(1, r, 1, 1)
					n.receiveReply(2, r, 1, 1)
				}
				require.NoError(t, <-result)
				require.Equal(t, arrivalTime, time.Now())
			}
		})
	}
}

func TestNonceDoesNotWaitForAnEarlierRelayedRound(t *testing.T) {
	runIsolatedNode(t, protocoltest.NewFixture(t, 4), 4, func(t *testing.T, follower *probingNode) {
		for range 5 {
			time.Sleep(time.Millisecond)
			r, _ := follower.startRequest(t)
			require.Equal(t, time.Now(), r.startTime)
		}
	})
}

func TestLaggingValidatorIsNoRelay(t *testing.T) {
	n := newIsolatedNode(t, protocoltest.NewFixture(t, maxDirectValidators+1), 0)
	n.Prober.config.GetTopology = func() collectors.Topology { return collectors.Topology{NearPeers: []quorum.ValidatorIndex{1, 2}} }
	listRelays := func(isLagging bool) (relays []quorum.ValidatorIndex) {
		n.isLagging.Store(isLagging)
		r := n.startDirectRound(true)
		n.recordReply(1, n.buildReply(&heightRequest{RoundID: r.id}))
		for range 50 {
			certifyBlock(n.finalized.Load().Height+1, n)
			relays = append(relays, n.selectRelay())
		}
		return slices.Compact(slices.Sorted(slices.Values(relays)))
	}
	require.Equal(t, []quorum.ValidatorIndex{2}, listRelays(true))
	require.Equal(t, []quorum.ValidatorIndex{0, 1, 2}, listRelays(false))
}
