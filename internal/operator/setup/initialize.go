// Package setup creates the files of a network that spans machines.
//
// Each operator runs InitializeNode and hands out only the validator file, which is public. One
// party runs CreateNetwork on those files and hands out its two results. Neither step replaces a
// key, a configuration or a genesis file, and each writes nothing until its input is checked.
package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// The names of the files that InitializeNode writes beside the key file.
const (
	ConfigFileName    = "node.toml"
	ValidatorFileName = "validator.json"
)

// NodeOptions holds the flags of `pinchain init`.
type NodeOptions struct {
	Directory string
	Name      string
	// Address is the host:port at which the other validators reach this one.
	Address string
	// ListenAddress defaults to Address if that is a loopback address, and else to its port on all interfaces.
	ListenAddress   string
	RPCAddress      string
	ExternalNetwork bitcoin.Network
	ExternalPeers   []string
	// SeedAddresses locate current validators, for a node that joins a running network.
	SeedAddresses []string
	Profile       Profile
}

func (o NodeOptions) validate() error {
	err := cmp.Or(checkName("--name", o.Name), checkDialAddress("--address", o.Address),
		node.CheckAddress("--rpc", o.RPCAddress), checkExternalPeers(o.ExternalPeers), o.Profile.validate())
	for _, address := range o.SeedAddresses {
		err = cmp.Or(err, checkDialAddress("--seed-address", address))
	}
	if err == nil && o.ListenAddress != "" {
		return node.CheckAddress("--listen", o.ListenAddress)
	}
	return err
}

func (o NodeOptions) buildConfig() node.Config {
	host, port, _ := net.SplitHostPort(o.Address) // validate has parsed it.
	if !isLoopback(host) {
		host = ""
	}
	config := node.DefaultConfig()
	config.Name, config.RPC.ListenAddress, config.External.Peers = o.Name, o.RPCAddress, o.ExternalPeers
	config.Validators.ListenAddress = cmp.Or(o.ListenAddress, net.JoinHostPort(host, port))
	config.Validators.SeedAddresses = o.SeedAddresses
	if o.Profile == ProfilePruned {
		config.Sync.RetainedBlocks.Duration = prunedSpan
	}
	return config
}

// InitializeNode writes the key file, the validator file and, last, the configuration. It keeps a
// key file that is already there, from a backup or an interrupted call.
func InitializeNode(options NodeOptions) (*ValidatorFile, error) {
	configPath := filepath.Join(options.Directory, ConfigFileName)
	if err := cmp.Or(options.validate(), CheckAbsent(configPath)); err != nil {
		return nil, err
	}
	if _, err := options.ExternalNetwork.Params(); err != nil {
		return nil, fmt.Errorf("--external-network: %w", err)
	}
	config := options.buildConfig()
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	keyPath := filepath.Join(options.Directory, config.KeyFile)
	keys, err := node.LoadProductionKeyFile(keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		keys, err = node.GenerateProductionKeyFile(keyPath)
	}
	if err != nil {
		return nil, err
	}
	file, err := WriteValidatorFile(filepath.Join(options.Directory, ValidatorFileName), options.Name, options.Address, options.ExternalNetwork, keys)
	if err != nil {
		return nil, err
	}
	return file, configfile.WriteTOML(configPath, config, 0o644)
}

// CheckAbsent returns an error if there is a file at path.
func CheckAbsent(path string) error {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s already exists: choose another path, or move the file away", path))
}
