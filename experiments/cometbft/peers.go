package cometbft

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	cmtp2p "github.com/cometbft/cometbft/p2p"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// ringCount gives each validator up to twice as many neighbors.
	ringCount = 5
	// minPeerCount is the number of peers below which a validator dials beyond its neighbors.
	// With f validators down CometBFT needs every other one, so none may be left isolated.
	minPeerCount = 3

	redialInterval   = 250 * time.Millisecond
	fallbackInterval = time.Second
)

// listNeighbors returns the peers of self in ascending order. The graph is the union of ringCount
// rings, each shuffled by seed, so it is connected, has a low diameter and is unrelated to index
// ranges such as regions. A small network is a full mesh.
func listNeighbors(seed common.Hash, validatorCount int, self quorum.ValidatorIndex) []quorum.ValidatorIndex {
	if validatorCount <= 2*ringCount+1 {
		return slices.Delete(listIndexes(validatorCount), int(self), int(self)+1)
	}
	var neighbors []quorum.ValidatorIndex
	for ring := range byte(ringCount) {
		order := sortValidators(validatorCount, func(index quorum.ValidatorIndex) []byte {
			digest := sha256.Sum256(binary.BigEndian.AppendUint16(append(seed[:], ring), uint16(index)))
			return digest[:]
		})
		position := slices.Index(order, self)
		neighbors = append(neighbors, order[(position+1)%validatorCount], order[(position+validatorCount-1)%validatorCount])
	}
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}

func listIndexes(validatorCount int) []quorum.ValidatorIndex {
	indexes := make([]quorum.ValidatorIndex, validatorCount)
	for index := range indexes {
		indexes[index] = quorum.ValidatorIndex(index)
	}
	return indexes
}

func sortValidators(validatorCount int, getKey func(quorum.ValidatorIndex) []byte) []quorum.ValidatorIndex {
	order := listIndexes(validatorCount)
	keys := make([][]byte, validatorCount)
	for _, index := range order {
		keys[index] = getKey(index)
	}
	slices.SortFunc(order, func(a, b quorum.ValidatorIndex) int { return bytes.Compare(keys[a], keys[b]) })
	return order
}

// peerManager replaces CometBFT's persistent peers, which wait up to 3 s before the first dial,
// retry after 5 to 8 s, then back off for hours and finally give up.
type peerManager struct {
	config     Config
	peerSwitch *cmtp2p.Switch
	neighbors  []quorum.ValidatorIndex
}

func newPeerManager(config Config, peerSwitch *cmtp2p.Switch) *peerManager {
	neighbors := listNeighbors(config.Network.GenesisHash, config.Network.ValidatorSet.Size(), config.Self)
	return &peerManager{config: config, peerSwitch: peerSwitch, neighbors: neighbors}
}

// maintainPeers returns when ctx has ended and no dial is in flight.
func (m *peerManager) maintainPeers(ctx context.Context) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	for _, neighbor := range m.neighbors {
		// Only one side dials, because CometBFT can drop both of two simultaneous connections.
		if neighbor > m.config.Self {
			dialers.Go(func() {
				m.connectPeer(neighbor)
				for concurrency.Sleep(ctx, redialInterval) {
					m.connectPeer(neighbor)
				}
			})
		}
	}
	m.maintainFallbackPeers(ctx)
}

// maintainFallbackPeers dials other validators in turn while too few peers are connected, and drops
// them once enough neighbors are back.
func (m *peerManager) maintainFallbackPeers(ctx context.Context) {
	candidates := slices.DeleteFunc(listIndexes(len(m.config.PeerAddresses)), func(index quorum.ValidatorIndex) bool {
		return index == m.config.Self || slices.Contains(m.neighbors, index)
	})
	for attempt := int(m.config.Self); concurrency.Sleep(ctx, fallbackInterval); attempt++ {
		if len(m.listConnected(m.neighbors)) >= minPeerCount {
			for _, peer := range m.listConnected(candidates) {
				if peer.IsOutbound() {
					m.peerSwitch.StopPeerGracefully(peer)
				}
			}
		} else if m.peerSwitch.Peers().Size() < minPeerCount && len(candidates) > 0 {
			m.connectPeer(candidates[attempt%len(candidates)])
		}
	}
}

func (m *peerManager) listConnected(indexes []quorum.ValidatorIndex) []cmtp2p.Peer {
	var peers []cmtp2p.Peer
	for _, index := range indexes {
		if peer := m.peerSwitch.Peers().Get(getPeerID(m.config.Network, index)); peer != nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// connectPeer dials validator index unless it is connected.
func (m *peerManager) connectPeer(index quorum.ValidatorIndex) {
	id := getPeerID(m.config.Network, index)
	if m.peerSwitch.Peers().Has(id) {
		return
	}
	address, err := resolveAddress(id, m.config.PeerAddresses[index])
	if err == nil {
		err = m.peerSwitch.DialPeerWithAddress(address)
	}
	if err != nil {
		m.config.Logger.Debug("cannot connect to a consensus peer", "peer", index, "error", err)
	}
}
