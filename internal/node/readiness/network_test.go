package readiness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var followerKeys = protocol.DeriveValidatorKeys([32]byte{0xf0})

// probingNode is a Prober on a fake chain and consensus engine.
type probingNode struct {
	*Prober
	*Monitor
	voted       watch.Value[consensus.VotedHeight]
	finalized   watch.Value[*protocol.SealedPayload]
	clockOffset watch.Value[time.Duration]
	pruneLimit  watch.Value[protocol.Height]
}

// newProbingNode returns a node that has restarted at startHeight. All its peers are near.
func newProbingNode(t testing.TB, config p2p.Config, startHeight protocol.Height) *probingNode {
	n := new(probingNode)
	n.voted.Store(consensus.VotedHeight{Height: config.Network.GetFirstHeight() - 1, IsKnown: int(config.Self) < len(config.Network.Validators)})
	n.finalizeBlock(startHeight)
	getHeight := func() protocol.Height { return n.finalized.Load().Height }
	n.Monitor = NewMonitor(Config{
		BlockInterval: 50 * time.Millisecond, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight,
		Now: func() time.Time { return time.Now().Add(n.clockOffset.Load()) },
	})
	mesh, err := p2p.New(config)
	require.NoError(t, err)
	n.Prober = NewProber(ProberConfig{
		Network: config.Network, Self: config.Self, Identity: config.Identity, Mesh: mesh, Monitor: n.Monitor,
		WatchVotedHeight: n.voted.Watch, GetFinalized: n.finalized.Load, Logger: slog.New(slog.DiscardHandler),
		GetPayloadHash: n.getPayloadHash,
		GetLastBlock:   func() protocol.Checkpoint { return protocol.Checkpoint{Height: getHeight()} },
		FindRecordedBlock: func(limit protocol.Height) (protocol.Checkpoint, error) {
			return protocol.Checkpoint{Height: limit}, nil
		},
		GetTopology: func() collectors.Topology { return collectors.Topology{NearPeers: mesh.ListConnectedPeers()} },
	})
	return n
}

// newIsolatedNode returns the node at index, which may be that of a follower. Its mesh does not run, so it drops every message.
func newIsolatedNode(t testing.TB, fixture *protocoltest.Fixture, index int) *probingNode {
	return newProbingNode(t, getMeshConfig(p2ptest.NewCluster(t, fixture), index, 0), 0)
}

// getMeshConfig returns the configuration of a validator or, for the next index, of a follower of upstreams.
func getMeshConfig(cluster *p2ptest.Cluster, index int, upstreams ...int) p2p.Config {
	config := cluster.GetConfig(index % len(cluster.Addresses))
	if index < len(cluster.Addresses) {
		config.FollowerKeys = append(config.FollowerKeys, followerKeys.Validator().IdentityKey)
		return config
	}
	config.Self, config.Identity, config.ListenAddress = quorum.ValidatorIndex(index), followerKeys.Identity, ""
	config.PeerAddresses = make([]string, index)
	for _, upstream := range upstreams {
		config.PeerAddresses[upstream] = cluster.Addresses[upstream]
	}
	return config
}

func (n *probingNode) finalizeBlock(height protocol.Height) {
	payload := new(protocol.SealedPayload)
	payload.Height = height
	n.finalized.Store(payload)
}

func (n *probingNode) pruneBlocks(limit protocol.Height) { n.pruneLimit.Store(limit) }

func (n *probingNode) getPayloadHash(height protocol.Height) (common.Hash, error) {
	if height <= n.pruneLimit.Load() {
		return common.Hash{}, gaps.ErrMissing
	}
	return common.Hash{}, nil
}

func voteForBlock(height protocol.Height, nodes ...*probingNode) {
	for _, n := range nodes {
		n.voted.Store(consensus.VotedHeight{Height: height, IsKnown: n.voted.Load().IsKnown})
	}
}

func certifyBlock(height protocol.Height, nodes ...*probingNode) {
	for _, n := range nodes {
		voteForBlock(max(height, n.voted.Load().Height), n)
		n.finalizeBlock(height)
		n.RecordCertified(height)
	}
}

// confirmRequest reports whether a request that arrives now is confirmed within timeout.
func (n *probingNode) confirmRequest(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return n.WaitForConfirmation(ctx, n.Monitor.config.Now()) == nil
}

// isConfirmed reports whether the requests from before r are confirmed.
func (n *probingNode) isConfirmed(r *round) bool {
	return !n.confirmations.confirmedTime.Load().Before(r.startTime)
}

func (n *probingNode) receiveReply(from quorum.ValidatorIndex, r *round, votedHeight, shownHeight protocol.Height) {
	n.receiveProbe(from, protocol.MustEncodeRLP(&probeMessage{Reply: &heightReply{RoundID: r.id, VotedHeight: votedHeight, ShownHeight: shownHeight}}))
}

// sendFilter replaces the sending of message by the node at index from.
type sendFilter func(from int, channel p2p.ChannelID, message []byte, send func(message []byte))

// startNetwork runs validatorCount validators and a follower of upstreams, all at height 1. filter may be nil.
func startNetwork(t testing.TB, validatorCount int, filter sendFilter, upstreams ...int) (validators []*probingNode, follower *probingNode) {
	cluster := p2ptest.NewCluster(t, protocoltest.NewFixture(t, validatorCount))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var nodes []*probingNode
	for index := range validatorCount + 1 {
		config := getMeshConfig(cluster, index, upstreams...)
		if filter != nil {
			config.Hooks.WrapChannel = func(channel *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
				return func(to quorum.ValidatorIndex, message []byte) bool {
					filter(index, channel.ID, message, func(message []byte) { send(to, message) })
					return true
				}
			}
		}
		n := newProbingNode(t, config, 0)
		certifyBlock(1, n)
		running.Go(func() { assert.NoError(t, n.Prober.config.Mesh.Run(t.Context())) })
		running.Go(func() { assert.NoError(t, n.Run(t.Context())) })
		nodes = append(nodes, n)
	}
	validators, follower = slices.Clip(nodes[:validatorCount]), nodes[validatorCount]
	for _, n := range nodes {
		expectedCount := validatorCount - 1
		if n == follower {
			expectedCount = len(upstreams)
		}
		require.Eventually(t, func() bool { return len(n.Prober.config.Mesh.ListConnectedPeers()) == expectedCount }, time.Minute, time.Millisecond)
	}
	return validators, follower
}
