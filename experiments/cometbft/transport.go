package cometbft

import (
	"errors"
	"fmt"
	"net"

	"github.com/cometbft/cometbft/blocksync"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtp2p "github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/version"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxInboundHandshakes is the number of inbound connections allowed beyond one for each validator.
const maxInboundHandshakes = 256

// newSwitch returns a switch that admits only genesis validators. Its transport has no filter for
// duplicate IP addresses, so validators may share a host.
func newSwitch(config Config, chainID string, listenAddress *cmtp2p.NetAddress) (*cmtp2p.Switch, *cmtp2p.MultiplexTransport) {
	validatorCount := config.Network.ValidatorSet.Size()
	nodeKey := cmtp2p.NodeKey{PrivKey: ed25519.PrivKey(config.Identity)}
	nodeInfo := cmtp2p.DefaultNodeInfo{
		ProtocolVersion: cmtp2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   nodeKey.ID(),
		ListenAddr:      listenAddress.DialString(),
		Network:         chainID,
		Version:         version.TMCoreSemVer,
		Moniker:         fmt.Sprintf("validator-%d", config.Self),
		Channels: []byte{
			blocksync.BlocksyncChannel, cmtconsensus.StateChannel, cmtconsensus.DataChannel,
			cmtconsensus.VoteChannel, cmtconsensus.VoteSetBitsChannel,
		},
	}
	transport := cmtp2p.NewMultiplexTransport(nodeInfo, nodeKey, newConnectionConfig())
	cmtp2p.MultiplexTransportMaxIncomingConnections(validatorCount + maxInboundHandshakes)(transport)

	isValidator := make(map[cmtp2p.ID]bool)
	for index := range quorum.ValidatorIndex(validatorCount) {
		isValidator[getPeerID(config.Network, index)] = true
	}
	switchConfig := &cmtconfig.P2PConfig{MaxNumInboundPeers: validatorCount, AllowDuplicateIP: true}
	peerSwitch := cmtp2p.NewSwitch(switchConfig, transport, cmtp2p.SwitchPeerFilters(func(_ cmtp2p.IPeerSet, peer cmtp2p.Peer) error {
		if !isValidator[peer.ID()] {
			return errors.New("the peer is not a genesis validator")
		}
		return nil
	}))
	peerSwitch.SetNodeInfo(nodeInfo)
	peerSwitch.SetNodeKey(&nodeKey)
	return peerSwitch, transport
}

func getPeerID(network *protocol.Network, index quorum.ValidatorIndex) cmtp2p.ID {
	return cmtp2p.PubKeyToID(ed25519.PubKey(network.Validators[index].IdentityKey))
}

func resolveAddress(id cmtp2p.ID, hostPort string) (*cmtp2p.NetAddress, error) {
	address, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return nil, err
	}
	if address.IP == nil {
		address.IP = net.IPv4zero
	}
	return cmtp2p.NewNetAddress(id, address), nil
}
