// Package p2ptest runs connected meshes over loopback for tests.
package p2ptest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	connectTimeout = time.Minute
	pollInterval   = 2 * time.Millisecond
)

// Cluster holds one mesh for each validator of a fixture. Open channels and services on Meshes,
// then call Start. The meshes stop when the test ends.
type Cluster struct {
	// Meshes and Addresses are indexed by validator.
	Meshes    []*p2p.Mesh
	Addresses []string

	t           testing.TB
	fixture     *protocoltest.Fixture
	stopByIndex map[int]func()
}

// NewCluster returns a cluster whose meshes are not running yet.
func NewCluster(t testing.TB, fixture *protocoltest.Fixture) *Cluster {
	t.Helper()
	addresses, err := process.ReserveAddresses(len(fixture.Keys))
	require.NoError(t, err)
	cluster := &Cluster{Addresses: addresses, t: t, fixture: fixture, stopByIndex: make(map[int]func())}
	for index := range addresses {
		cluster.Meshes = append(cluster.Meshes, cluster.newMesh(index))
	}
	t.Cleanup(func() {
		for _, stop := range cluster.stopByIndex {
			stop()
		}
	})
	return cluster
}

// GetConfig returns the configuration of the mesh at index.
func (c *Cluster) GetConfig(index int) p2p.Config {
	return p2p.Config{
		Network:       c.fixture.Network,
		Self:          quorum.ValidatorIndex(index),
		Identity:      c.fixture.Keys[index].Identity,
		ListenAddress: c.Addresses[index],
		PeerAddresses: c.Addresses,
		Logger:        slog.New(slog.DiscardHandler),
	}
}

func (c *Cluster) newMesh(index int) *p2p.Mesh {
	mesh, err := p2p.New(c.GetConfig(index))
	require.NoError(c.t, err)
	return mesh
}

// Start runs every mesh that is not running, and waits until all are connected to each other.
func (c *Cluster) Start() {
	c.t.Helper()
	for index := range c.Meshes {
		c.StartMesh(index)
	}
	for index, mesh := range c.Meshes {
		require.Eventually(c.t, func() bool { return len(mesh.ListConnectedPeers()) == len(c.Meshes)-1 },
			connectTimeout, pollInterval, "mesh %d did not connect to all peers", index)
	}
}

// StartMesh runs the mesh at index unless it is running. It does not wait for connections.
func (c *Cluster) StartMesh(index int) {
	if c.stopByIndex[index] != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	mesh, result := c.Meshes[index], make(chan error, 1)
	go func() { result <- mesh.Run(ctx) }()
	c.stopByIndex[index] = func() {
		cancel()
		require.NoError(c.t, <-result)
	}
}

// StopMesh stops the running mesh at index, and replaces it with a new one that has no channels.
func (c *Cluster) StopMesh(index int) {
	c.stopByIndex[index]()
	delete(c.stopByIndex, index)
	c.Meshes[index] = c.newMesh(index)
}
