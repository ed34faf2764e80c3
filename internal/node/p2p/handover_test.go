package p2p_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// epochMesh is the mesh of one node in one epoch. Its service replies with that epoch and the sender's index.
type epochMesh struct {
	*p2p.Mesh
	config  p2p.Config
	channel *p2p.Channel
	service *p2p.Service
	stop    func()
}

func startEpochMesh(t *testing.T, config p2p.Config, previous *epochMesh) *epochMesh {
	mesh, err := p2p.New(config)
	require.NoError(t, err)
	m, epoch := &epochMesh{Mesh: mesh, config: config}, byte(config.Network.Epoch())
	m.channel = mesh.OpenChannel(p2p.ChannelConfig{ID: p2p.ChannelProbe, MaxMessageBytes: 2, Handle: func(from quorum.ValidatorIndex, message []byte) {
		assert.Equal(t, []byte{epoch, byte(from)}, message)
		m.sendProbe() // Frames of both epochs stay in flight during the handover.
	}})
	mesh.OnConnect(func(quorum.ValidatorIndex) { m.sendProbe() })
	m.service = mesh.OpenService(p2p.ServiceConfig{ID: p2p.ChannelEpochEnd, MaxReplyBytes: 2, Serve: func(from quorum.ValidatorIndex, _ []byte) ([]byte, error) {
		return []byte{epoch, byte(from)}, nil
	}})
	if previous != nil {
		require.NoError(t, previous.Retire())
		mesh.InheritLinks(previous.Mesh)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, mesh.Run(ctx)) })
	m.stop = func() { cancel(); running.Wait() }
	t.Cleanup(m.stop)
	return m
}

func (m *epochMesh) sendProbe() {
	m.channel.Broadcast([]byte{byte(m.config.Network.Epoch()), byte(m.config.Self)})
}

func (m *epochMesh) requireReply(t *testing.T) {
	t.Helper()
	waitForPeers(t, m.Mesh, 1-m.config.Self)
	reply, err := m.service.Request(t.Context(), 1-m.config.Self, nil)
	require.NoError(t, err)
	require.Equal(t, []byte{byte(m.config.Network.Epoch()), byte(m.config.Self)}, reply)
}

// enterEpoch swaps the two indexes. Unless canAccept, the new mesh listens on a port that its peer does not know.
func (m *epochMesh) enterEpoch(t *testing.T, fixture *protocoltest.Fixture, canAccept bool) *epochMesh {
	config := m.config
	config.Network, config.Self, config.PeerAddresses = fixture.Network, 1-config.Self, []string{config.PeerAddresses[1], config.PeerAddresses[0]}
	if !canAccept {
		config.ListenAddress = "127.0.0.1:0"
	}
	return startEpochMesh(t, config, m)
}

func startEpochPair(t *testing.T) (fixture *protocoltest.Fixture, first, second *epochMesh) {
	fixture = protocoltest.NewFixture(t, 2)
	cluster := p2ptest.NewCluster(t, fixture)
	first, second = startEpochMesh(t, cluster.GetConfig(0), nil), startEpochMesh(t, cluster.GetConfig(1), nil)
	first.requireReply(t)
	second.requireReply(t)
	return fixture, first, second
}

func swapValidators(t *testing.T, fixture *protocoltest.Fixture) *protocoltest.Fixture {
	return fixture.EndEpoch(t, fixture.Network.GetFirstHeight(), slices.Concat(fixture.Keys[1:], fixture.Keys[:1]))
}

func TestConnectionsPassToTheNextEpochWithoutItsPredecessorsFrames(t *testing.T) {
	fixture, early, late := startEpochPair(t)
	for range 20 {
		fixture = swapValidators(t, fixture)
		nextEarly := early.enterEpoch(t, fixture, false)
		late.requireReply(t) // It can still fetch the end of its epoch.
		require.Empty(t, nextEarly.ListConnectedPeers())
		nextLate := late.enterEpoch(t, fixture, false)
		nextEarly.requireReply(t)
		nextLate.requireReply(t)
		require.Eventually(t, func() bool { return early.CountLinks()+late.CountLinks() == 0 }, testTimeout, time.Millisecond)
		early.stop()
		late.stop()
		early, late = nextLate, nextEarly
	}
}

func TestMeshDialsIfTheHandoverFails(t *testing.T) {
	for _, isOfferSent := range []bool{false, true} {
		t.Run(fmt.Sprint("offer for another epoch: ", isOfferSent), func(t *testing.T) {
			genesis, late, early := startEpochPair(t)
			first := swapValidators(t, genesis)
			second := first.EndEpoch(t, 5, first.Keys)
			nextEarly, config, previous := early.enterEpoch(t, second, true), late.config, late
			if isOfferSent {
				previous = late.enterEpoch(t, first, true)
				late.requireReply(t)
			}
			early.stop()
			config.Network, config.Self, config.PeerAddresses = second.Network, 1, nextEarly.config.PeerAddresses
			nextLate := startEpochMesh(t, config, previous)
			nextEarly.requireReply(t)
			waitForPeers(t, nextLate.Mesh, 0)
		})
	}
}
