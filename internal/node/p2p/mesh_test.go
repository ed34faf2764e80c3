package p2p_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	testTimeout     = time.Minute
	maxMessageBytes = 1 << 20
)

type delivery struct {
	from quorum.ValidatorIndex
	text string
}

// endpoint is a channel whose handler blocks until the test receives from deliveries.
type endpoint struct {
	*p2p.Channel
	deliveries chan delivery
}

func newCluster(t *testing.T, count int) *p2ptest.Cluster {
	return p2ptest.NewCluster(t, protocoltest.NewFixture(t, count))
}

func openEndpoints(t *testing.T, id p2p.ChannelID, isBulk bool, meshes ...*p2p.Mesh) (endpoints []endpoint) {
	for _, mesh := range meshes {
		deliveries := make(chan delivery)
		handle := func(from quorum.ValidatorIndex, message []byte) {
			select {
			case deliveries <- delivery{from, string(message)}:
			case <-t.Context().Done():
			}
		}
		channel := mesh.OpenChannel(p2p.ChannelConfig{ID: id, MaxMessageBytes: maxMessageBytes, Bulk: isBulk, Handle: handle})
		endpoints = append(endpoints, endpoint{channel, deliveries})
	}
	return endpoints
}

func openServices(cluster *p2ptest.Cluster, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) (services []*p2p.Service) {
	for _, mesh := range cluster.Meshes {
		services = append(services, mesh.OpenService(p2p.ServiceConfig{ID: p2p.ChannelExternalBlock, MaxRequestBytes: 64, MaxReplyBytes: 32, Serve: serve}))
	}
	return services
}

func serveEcho(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, errors.New(strings.Repeat("empty request ", 100))
	}
	return fmt.Appendf(nil, "%d:%s", from, request), nil
}

func receiveValue[T any](t *testing.T, source <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-source:
	case <-time.After(testTimeout):
		t.Fatal("nothing was received")
	}
	return value
}

func waitForPeers(t *testing.T, mesh *p2p.Mesh, expected ...quorum.ValidatorIndex) {
	t.Helper()
	require.Eventually(t, func() bool { return slices.Equal(expected, mesh.ListConnectedPeers()) }, testTimeout, time.Millisecond)
}

func TestBroadcastsArriveInOrderWithTheirSender(t *testing.T) {
	const validatorCount, messageCount = 4, 200
	for _, isBulk := range []bool{false, true} {
		cluster := newCluster(t, validatorCount)
		endpoints := openEndpoints(t, p2p.ChannelAnchor, isBulk, cluster.Meshes...)
		require.False(t, endpoints[0].Send(1, nil), "not connected")
		cluster.Start()
		require.False(t, endpoints[0].Send(0, nil), "self")
		require.False(t, endpoints[0].Send(validatorCount, nil), "outside the set")
		for sequence := range messageCount {
			for _, sender := range endpoints {
				sender.Broadcast(fmt.Append(nil, sequence))
			}
		}
		for index, receiver := range endpoints {
			var receivedCounts [validatorCount]int
			for range (validatorCount - 1) * messageCount {
				received := receiveValue(t, receiver.deliveries)
				require.Equal(t, fmt.Sprint(receivedCounts[received.from]), received.text)
				receivedCounts[received.from]++
			}
			require.Zero(t, receivedCounts[index])
		}
	}
}

func TestOnConnectCanResendAfterEitherSideRestarts(t *testing.T) {
	for stable := range 2 {
		cluster, restarting := newCluster(t, 2), 1-stable
		sender := openEndpoints(t, p2p.ChannelCheckpointVote, false, cluster.Meshes[stable])[0]
		cluster.Meshes[stable].OnConnect(func(peer quorum.ValidatorIndex) { sender.Send(peer, []byte("vote")) })
		for range 3 {
			receiver := openEndpoints(t, p2p.ChannelCheckpointVote, false, cluster.Meshes[restarting])[0]
			cluster.Start()
			require.Equal(t, delivery{quorum.ValidatorIndex(stable), "vote"}, receiveValue(t, receiver.deliveries))
			cluster.StopMesh(restarting)
			waitForPeers(t, cluster.Meshes[stable])
		}
	}
}

func TestHandshakeRefusesWrongIdentities(t *testing.T) {
	cluster := newCluster(t, 3)
	cluster.StartMesh(1)
	for name, edit := range map[string]func(*p2p.Config) (dialed quorum.ValidatorIndex){
		"another genesis hash": func(config *p2p.Config) quorum.ValidatorIndex {
			config.Network.GenesisHash[0]++
			return 1
		},
		"client key outside the genesis": func(config *p2p.Config) quorum.ValidatorIndex {
			keys := protocol.DeriveValidatorKeys([32]byte{99})
			config.Identity, config.Network.Validators[0] = keys.Identity, keys.Validator()
			return 1
		},
		"server is another validator": func(config *p2p.Config) quorum.ValidatorIndex {
			config.PeerAddresses = slices.Repeat(cluster.Addresses[1:2], 3)
			return 2
		},
		"client has the server's key": func(config *p2p.Config) quorum.ValidatorIndex {
			*config = cluster.GetConfig(1)
			return 1
		},
	} {
		config := cluster.GetConfig(0)
		config.Network = protocoltest.NewFixture(t, 3).Network
		dialed := edit(&config)
		client, err := p2p.New(config)
		require.NoError(t, err, name)
		_, err = client.DialLanes(t.Context(), dialed)
		require.ErrorContains(t, err, "handshake failed", name)
	}
	_, err := cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
}

// A restore of the whole network can discard an epoch, and a later change then reuses its number.
func TestHandshakeRefusesAnotherEpochWithTheSameNumber(t *testing.T) {
	first := protocoltest.NewFixture(t, 2)
	cluster := p2ptest.NewCluster(t, first.EndEpoch(t, 5, first.Keys))
	cluster.StartMesh(1)
	config := cluster.GetConfig(0)
	config.Network = first.EndEpoch(t, 9, first.Keys).Network
	discarded, err := p2p.New(config)
	require.NoError(t, err)
	_, err = discarded.DialLanes(t.Context(), 1)
	require.ErrorContains(t, err, "handshake failed")
	_, err = cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
}

func TestNewRefusesInconsistentConfig(t *testing.T) {
	cluster := newCluster(t, 2)
	for expectedText, edit := range map[string]func(*p2p.Config){
		"outside the set":             func(config *p2p.Config) { config.Self = 2 },
		"identity_key of validator 1": func(config *p2p.Config) { config.Self = 1 },
		"got 0 peer addresses":        func(config *p2p.Config) { config.PeerAddresses = nil },
		"peer address of validator 1": func(config *p2p.Config) { config.PeerAddresses = []string{"", "127.0.0.1"} },
		"listen address":              func(config *p2p.Config) { config.ListenAddress = "" },
	} {
		config := cluster.GetConfig(0)
		edit(&config)
		_, err := p2p.New(config)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestBlockedBulkHandlerDelaysNothingElse(t *testing.T) {
	cluster := newCluster(t, 2)
	blocked := openEndpoints(t, p2p.ChannelTransactions, true, cluster.Meshes...)
	otherBulk := openEndpoints(t, p2p.ChannelAnchor, true, cluster.Meshes...)
	votes := openEndpoints(t, p2p.ChannelCheckpointVote, false, cluster.Meshes...)
	services := openServices(cluster, serveEcho)
	cluster.Start()
	for range p2p.MaxSendQueueBytes/maxMessageBytes - 1 {
		require.True(t, blocked[0].Send(1, make([]byte, maxMessageBytes)))
	}
	for _, endpoints := range [][]endpoint{votes, otherBulk} {
		require.True(t, endpoints[0].Send(1, []byte("message")))
		require.Equal(t, "message", receiveValue(t, endpoints[1].deliveries).text)
	}
	_, err := services[0].Request(t.Context(), 1, []byte("request"))
	require.NoError(t, err)
}

func TestPeerThatDoesNotReadBlocksNoOther(t *testing.T) {
	cluster := newCluster(t, 3)
	bulk := openEndpoints(t, p2p.ChannelTransactions, true, cluster.Meshes...)
	votes := openEndpoints(t, p2p.ChannelCheckpointVote, false, cluster.Meshes...)
	cluster.Meshes[1].SetLinkTimeout(time.Hour)
	cluster.Meshes[2].SetLinkTimeout(time.Hour)
	cluster.StartMesh(1)
	cluster.StartMesh(2)
	waitForPeers(t, cluster.Meshes[1], 2)
	_, err := cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
	waitForPeers(t, cluster.Meshes[1], 0, 2)

	message := make([]byte, maxMessageBytes)
	fillQueue := func(sender endpoint) {
		require.Eventually(t, func() bool { return !sender.Send(0, message) }, testTimeout, time.Millisecond)
	}
	fillQueue(bulk[1])
	require.True(t, votes[1].Send(0, []byte("vote")))
	require.True(t, bulk[1].Send(2, message))
	require.Len(t, receiveValue(t, bulk[2].deliveries).text, len(message))

	fillQueue(votes[1])
	waitForPeers(t, cluster.Meshes[1], 2)
}

func TestSilentLinkTimesOutAfterKeepalives(t *testing.T) {
	cluster := newCluster(t, 2)
	cluster.Meshes[1].SetLinkTimeout(2 * time.Second)
	cluster.StartMesh(1)
	connections, err := cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
	keepalives, err := io.ReadAll(connections[0])
	require.NoError(t, err)
	require.NotEmpty(t, keepalives)
	waitForPeers(t, cluster.Meshes[1])
}

func TestStaleAndIdleConnectionsDoNotExcludeAValidator(t *testing.T) {
	cluster := newCluster(t, 2)
	votes := openEndpoints(t, p2p.ChannelCheckpointVote, false, cluster.Meshes...)
	cluster.StartMesh(1)
	_, err := cluster.Meshes[0].DialLanes(t.Context(), 1)
	require.NoError(t, err)
	for range p2p.MaxInboundHandshakes + 1 {
		idle, err := net.Dial("tcp", cluster.Addresses[1])
		require.NoError(t, err)
		defer idle.Close()
	}
	cluster.Start()
	require.True(t, votes[0].Send(1, []byte("vote")))
	require.Equal(t, "vote", receiveValue(t, votes[1].deliveries).text)
}

func TestConcurrentRequestsGetTheirOwnReplies(t *testing.T) {
	cluster := newCluster(t, 2)
	services := openServices(cluster, serveEcho)
	cluster.Start()
	var group errgroup.Group
	replies := make([][]byte, 200)
	for index := range replies {
		group.Go(func() (err error) {
			replies[index], err = services[index%2].Request(t.Context(), quorum.ValidatorIndex(1-index%2), fmt.Append(nil, index))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, reply := range replies {
		require.Equal(t, fmt.Sprintf("%d:%d", index%2, index), string(reply))
	}

	for expectedText, request := range map[string][]byte{"empty request": nil, "reply has 42 bytes": make([]byte, 40)} {
		_, err := services[0].Request(t.Context(), 1, request)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.ErrorContains(t, err, expectedText)
	}
	_, err := services[0].Request(t.Context(), 1, make([]byte, 65))
	require.ErrorIs(t, err, errkind.ErrInvalid)
}

func TestAbandonedRequestsAreBoundedAndOpenOnesEndWithTheLink(t *testing.T) {
	cluster := newCluster(t, 3)
	served := make(chan struct{}, 1)
	services := openServices(cluster, func(quorum.ValidatorIndex, []byte) ([]byte, error) {
		served <- struct{}{}
		<-t.Context().Done()
		return nil, nil
	})
	cluster.Start()
	startRequest := func(ctx context.Context, from int) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := services[from].Request(ctx, 2, nil)
			result <- err
		}()
		receiveValue(t, served)
		return result
	}
	for range p2p.MaxRequestsPerPeer {
		ctx, cancel := context.WithCancel(t.Context())
		result := startRequest(ctx, 0)
		cancel()
		require.ErrorIs(t, receiveValue(t, result), context.Canceled)
	}
	_, err := services[0].Request(t.Context(), 2, nil)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "validator 2 is busy")

	result := startRequest(t.Context(), 1)
	cluster.StopMesh(1)
	err = receiveValue(t, result)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "link closed")
}

func TestReconnectsOfOnePeerAreRateLimited(t *testing.T) {
	cluster := newCluster(t, 2)
	cluster.StartMesh(1)
	startTime, linkCount := time.Now(), 0
	for range 4 * p2p.InboundLinkBurst {
		connections, _ := cluster.Meshes[0].DialLanes(t.Context(), 1)
		linkCount += len(connections)
	}
	require.GreaterOrEqual(t, linkCount, p2p.InboundLinkBurst)
	require.LessOrEqual(t, float64(linkCount), p2p.InboundLinkBurst+p2p.InboundLinksPerSecond*time.Since(startTime).Seconds())
}
