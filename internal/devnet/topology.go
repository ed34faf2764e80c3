package devnet

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// PortsPerValidator is the number of addresses on which a validator listens.
const PortsPerValidator = 3

// Topology holds the host:port addresses of a network. Those of validators are in index order.
// ConsensusAddresses are only for the CometBFT node that benchmarks compare with.
type Topology struct {
	MeshAddresses, ConsensusAddresses, RPCAddresses []string
	ExternalPeers                                   []string
	// MeshListenAddress, unless empty, is where the only local validator listens instead of its mesh address.
	MeshListenAddress string
}

// NewTopology takes PortsPerValidator consecutive elements of addresses for each validator.
func NewTopology(addresses, externalPeers []string) Topology {
	topology := Topology{ExternalPeers: externalPeers}
	for own := range slices.Chunk(addresses, PortsPerValidator) {
		topology.RPCAddresses = append(topology.RPCAddresses, own[0])
		topology.MeshAddresses = append(topology.MeshAddresses, own[1])
		topology.ConsensusAddresses = append(topology.ConsensusAddresses, own[2])
	}
	return topology
}

// ReserveTopology returns a topology on free loopback ports.
func ReserveTopology(validatorCount int, externalPeers []string) (Topology, error) {
	addresses, err := process.ReserveAddresses(PortsPerValidator * validatorCount)
	return NewTopology(addresses, externalPeers), err
}

// reuseMeshAddresses keeps each validator of directory on its previous mesh address, if that is free. After a
// replacement of its key, the others know only the address that the change has recorded.
func (t Topology) reuseMeshAddresses(directory layout.Directory) {
	for index := range t.MeshAddresses {
		var previous node.Config
		_, configPath := NewValidatorSpec("", directory, index)
		if configfile.ReadTOML(configPath, &previous) == nil && process.ReserveAddress(previous.Validators.ListenAddress) {
			t.MeshAddresses[index] = previous.Validators.ListenAddress
		}
	}
}

// ConfigureValidator returns the configuration of the validator at index, for its directory in a devnet.
func (t Topology) ConfigureValidator(index int) node.Config {
	config := node.DefaultConfig()
	config.Name = layout.ValidatorName(index)
	config.GenesisFile = layout.Directory("..").GenesisPath()
	config.Validators = node.PeerConfig{ListenAddress: cmp.Or(t.MeshListenAddress, t.MeshAddresses[index]), PeerAddresses: slices.Clone(t.MeshAddresses)}
	config.External.Peers = slices.Clone(t.ExternalPeers)
	config.RPC.ListenAddress = t.RPCAddresses[index]
	return config
}

// NewValidatorSpec returns the process of the validator at index, and the configuration file that it reads.
func NewValidatorSpec(executable string, directory layout.Directory, index int) (spec process.Spec, configPath string) {
	configPath = filepath.Join(directory.ValidatorDirectory(index), "node.toml")
	return process.Spec{
		Name: layout.ValidatorName(index), Command: []string{executable, "node", "--config", configPath},
		LogPath: filepath.Join(directory.ValidatorDirectory(index), "node.log"),
	}, configPath
}
