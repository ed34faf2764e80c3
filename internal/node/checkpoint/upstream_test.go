package checkpoint

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// confirmationNetwork has four validators and a follower of the first. They run only their rounds, and their leases never expire.
type confirmationNetwork struct {
	fixture    *protocoltest.Fixture
	validators []*Tracker
	follower   *Tracker
}

// earlierReleaseHooks move the channel and the service that release 171c36d lacks to an unused id.
var earlierReleaseHooks = p2p.Hooks{
	WrapChannel: func(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
		if config.ID == p2p.ChannelReadProbe {
			config.ID = 0
		}
		return send
	},
	WrapService: func(config *p2p.ServiceConfig) {
		if config.ID == p2p.ChannelConfirmedCertificate {
			config.ID = 0
		}
	},
}

func startConfirmationNetwork(t *testing.T, validatorHooks p2p.Hooks, furtherUpstreams ...int) *confirmationNetwork {
	fixture, followerKeys := protocoltest.NewFixture(t, 4), protocol.DeriveValidatorKeys([32]byte{0xf0})
	network, cluster := &confirmationNetwork{fixture: fixture}, p2ptest.NewCluster(t, fixture)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	getHeight := func() protocol.Height { return 0 }
	startTracker := func(meshConfig p2p.Config, config Config) *Tracker {
		mesh, err := p2p.New(meshConfig)
		require.NoError(t, err)
		config.Network, config.Mesh, config.Now, config.Logger = fixture.Network, mesh, time.Now, slog.New(slog.DiscardHandler)
		config.GetTopology = func() collectors.Topology { return collectors.NewTopology(len(fixture.Signers)) }
		config.Readiness = readiness.NewMonitor(readiness.Config{
			BlockInterval: time.Hour, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: time.Now,
		})
		config.Readiness.RecordReport(readiness.Report{RequestedAt: time.Now(), ReceivedAt: time.Now().Add(time.Hour)})
		tracker := newTracker(config, &certifiedState{})
		network.certifyBlock(1, tracker)
		running.Go(func() { assert.NoError(t, mesh.Run(t.Context())) })
		return tracker
	}
	for index, signer := range fixture.Signers {
		meshConfig := cluster.GetConfig(index)
		meshConfig.Hooks, meshConfig.FollowerKeys = validatorHooks, append(meshConfig.FollowerKeys, followerKeys.Validator().IdentityKey)
		tracker := startTracker(meshConfig, Config{Signer: signer})
		running.Go(func() { tracker.prober.sendProbes(t.Context()) })
		running.Go(func() { tracker.readProber.sendReadProbes(t.Context()); close(tracker.stopped) })
		network.validators = append(network.validators, tracker)
	}
	meshConfig := cluster.GetConfig(0)
	meshConfig.Self, meshConfig.Identity, meshConfig.ListenAddress = p2p.GetFollowerSelf(fixture.Network), followerKeys.Identity, ""
	meshConfig.PeerAddresses = []string{cluster.Addresses[0], "", "", ""}
	for _, index := range furtherUpstreams {
		meshConfig.PeerAddresses[index] = cluster.Addresses[index]
	}
	network.follower = startTracker(meshConfig, Config{})
	running.Go(func() { network.follower.requestConfirmations(t.Context()) })
	require.NoError(t, confirmRequest(t, network.follower, time.Minute))
	return network
}

func (n *confirmationNetwork) certifyBlock(height protocol.Height, trackers ...*Tracker) {
	checkpoint := protocol.Checkpoint{Height: height}
	for _, tracker := range trackers {
		tracker.certified.Store(protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: n.fixture.SignCertificate(checkpoint.Statement(), 2)})
		tracker.config.Readiness.RecordCertified(height)
	}
}

func confirmRequest(t *testing.T, tracker *Tracker, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return tracker.config.Readiness.WaitForConfirmation(ctx, time.Now())
}

func TestLaggingValidatorAndItsFollowerConfirmOnlyTheHeightOfAQuorum(t *testing.T) {
	t.Parallel()
	network := startConfirmationNetwork(t, p2p.Hooks{})
	upstream, follower := network.validators[0], network.follower
	network.certifyBlock(2, network.validators[1:]...)
	require.NoError(t, upstream.config.Readiness.CheckCurrent())
	require.Error(t, confirmRequest(t, upstream, 2*rejoinProbeInterval))
	require.Error(t, confirmRequest(t, follower, rejoinProbeInterval))

	network.certifyBlock(2, upstream)
	require.NoError(t, confirmRequest(t, upstream, time.Minute))
	require.Error(t, confirmRequest(t, follower, rejoinProbeInterval))
	network.certifyBlock(2, follower)
	require.NoError(t, confirmRequest(t, follower, time.Minute))
}

func TestConfirmationDoesNotWaitForALeaseProbe(t *testing.T) {
	t.Parallel()
	const requestCount = 40
	network := startConfirmationNetwork(t, p2p.Hooks{})
	deadline := time.Now().Add(requestCount * rejoinProbeInterval / 2)
	for range requestCount {
		require.NoError(t, confirmRequest(t, network.validators[0], time.Until(deadline)))
	}
}

func TestRequestsAreConfirmedBesideValidatorsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	network := startConfirmationNetwork(t, earlierReleaseHooks)
	require.NoError(t, confirmRequest(t, network.validators[0], time.Minute))
	network.certifyBlock(2, network.validators...)
	require.Error(t, confirmRequest(t, network.follower, rejoinProbeInterval))
	network.certifyBlock(2, network.follower)
	require.NoError(t, confirmRequest(t, network.follower, time.Minute))
}

func TestFollowerRejectsAConfirmedHeightWithoutACertificate(t *testing.T) {
	t.Parallel()
	network := startConfirmationNetwork(t, p2p.Hooks{})
	forged := network.validators[0].certified.Load()
	forged.Height++
	network.validators[0].certified.Store(forged)
	_, err := network.follower.fetchConfirmedHeight(t.Context())
	require.Error(t, err)
}

func TestFollowerReturnsToAnUpstreamThatConfirmsSooner(t *testing.T) {
	t.Parallel()
	const lag = 400 * time.Millisecond
	var (
		isPaused       atomic.Bool
		validatorCount int
	)
	network := startConfirmationNetwork(t, p2p.Hooks{WrapService: func(config *p2p.ServiceConfig) {
		if config.ID != p2p.ChannelConfirmedCertificate {
			return
		}
		serve, isLagging := config.Serve, validatorCount == 0
		validatorCount++
		config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
			if isLagging {
				time.Sleep(lag)
			} else if isPaused.Load() {
				time.Sleep(4 * lag)
			}
			return serve(from, request)
		}
	}}, 1)
	isRoundFast := func() bool {
		startTime := time.Now()
		_, err := network.follower.fetchConfirmedHeight(t.Context())
		return err == nil && time.Since(startTime) < lag
	}
	for range 3 { // The follower then prefers the second upstream.
		require.Eventually(t, isRoundFast, 30*time.Second, 50*time.Millisecond)
	}
	isPaused.Store(true)
	for range 8 {
		require.False(t, isRoundFast())
	}
	isPaused.Store(false)
	require.Eventually(t, isRoundFast, 30*time.Second, 50*time.Millisecond)
}
