package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// StartConfig describes one run of a devnet.
type StartConfig struct {
	// Executable is the pinchain binary.
	Executable string
	// FirstRPCAddress is where validator 0 serves RPC. Empty selects a free port, as for the others.
	FirstRPCAddress string
	SimulatorSeed   uint64
	Simulator       powsim.Settings
	// ExternalPeers, if set, lists the nodes that replace the simulator.
	ExternalPeers []string
	// KeepsAllStates sets state.history to "all", for fork tests and traces of any block.
	KeepsAllStates bool
	// EditValidator, if set, may change a validator's configuration and command before it starts.
	EditValidator func(index int, config *node.Config, spec *process.Spec)
}

// Validator is one running validator.
type Validator struct {
	Process *process.Child
	RPCURL  string
	Client  *client.Client
}

// Network is a running devnet.
type Network struct {
	Directory layout.Directory
	// Simulator is nil if StartConfig.ExternalPeers is set.
	Simulator  *powsim.Cluster
	Validators []*Validator
}

// Start launches or resumes the devnet that Create wrote, on fresh RPC ports, and returns once every
// validator answers at the latest block. ctx bounds only the start.
func Start(ctx context.Context, directory layout.Directory, config StartConfig) (*Network, error) {
	genesis, err := protocol.LoadNetwork(directory.GenesisPath())
	if err != nil {
		return nil, err
	}
	if err := checkOriginalDirectory(directory, len(genesis.Validators)); err != nil {
		return nil, err
	}
	network := &Network{Directory: directory}
	if len(config.ExternalPeers) == 0 {
		network.Simulator, err = powsim.StartCluster(ctx, powsim.ClusterConfig{
			Executable: config.Executable, Directory: directory.SimulatorDirectory(), HistoryDirectory: directory.HistoryDirectory(),
			Seed: config.SimulatorSeed, Settings: config.Simulator,
		})
		if err != nil {
			return nil, fmt.Errorf("start the simulator (no external peer is given): %w", err)
		}
		config.ExternalPeers = network.Simulator.PeerAddresses()
	}
	if err = network.startValidators(len(genesis.Validators), config); err == nil {
		err = network.waitForValidators(ctx)
	}
	if err != nil {
		network.Stop()
		return nil, err
	}
	return network, nil
}

// checkOriginalDirectory fails if every validator's data is a copy, because none could then vote.
func checkOriginalDirectory(directory layout.Directory, validatorCount int) error {
	for index := range validatorCount {
		_, configPath := NewValidatorSpec("", directory, index)
		config, err := node.LoadConfig(configPath)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The devnet has not run yet.
		}
		if err != nil {
			return err
		}
		if status, err := config.ReadContinuityStatus(true); err != nil || status != continuity.StatusCopied {
			return err
		}
	}
	return fmt.Errorf("%s was copied or restored, so it may lack later blocks: to continue from it, run `pinchain recover resume-from-backup --config FILE` "+
		"with the node.toml of each validator", directory)
}

func (n *Network) startValidators(count int, config StartConfig) error {
	topology, err := ReserveTopology(count, config.ExternalPeers)
	if err != nil {
		return err
	}
	if config.FirstRPCAddress != "" {
		topology.RPCAddresses[0] = config.FirstRPCAddress
	}
	topology.reuseMeshAddresses(n.Directory)
	var rpcURLs []string
	for index := range count {
		if err := n.startValidator(index, topology.ConfigureValidator(index), config); err != nil {
			return err
		}
		rpcURLs = append(rpcURLs, n.Validators[index].RPCURL)
	}
	return n.Directory.WriteEndpoints(rpcURLs, config.ExternalPeers)
}

func (n *Network) startValidator(index int, nodeConfig node.Config, config StartConfig) error {
	spec, configPath := NewValidatorSpec(config.Executable, n.Directory, index)
	if config.KeepsAllStates {
		nodeConfig.State.History = node.FullHistory
	}
	if config.EditValidator != nil {
		config.EditValidator(index, &nodeConfig, &spec)
	}
	if err := configfile.WriteTOML(configPath, nodeConfig, 0o644); err != nil {
		return err
	}
	child, err := process.Start(spec)
	if err != nil {
		return err
	}
	n.Validators = append(n.Validators, &Validator{Process: child, RPCURL: "http://" + nodeConfig.RPC.ListenAddress})
	return nil
}

// waitForValidators waits for all at once, so that any exit is reported without delay.
func (n *Network) waitForValidators(ctx context.Context) error {
	verifier, err := client.LoadVerifier(n.Directory.GenesisPath())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, validator := range n.Validators {
		group.Go(func() error {
			return validator.Process.WaitReady(ctx, func(ctx context.Context) error { return validator.checkReady(ctx, verifier) })
		})
	}
	return group.Wait()
}

func (v *Validator) checkReady(ctx context.Context, verifier *client.Verifier) (err error) {
	if v.Client == nil {
		if v.Client, err = client.DialWithVerifier(ctx, v.RPCURL, verifier); err != nil {
			return err
		}
	}
	status, err := v.Client.GetStatus(ctx)
	if err == nil && status.Syncing {
		return errors.New("the node is syncing")
	}
	return err
}

// ListProcesses returns the validators' processes in index order.
func (n *Network) ListProcesses() []*process.Child {
	children := make([]*process.Child, len(n.Validators))
	for index, validator := range n.Validators {
		children[index] = validator.Process
	}
	return children
}

// Stop ends the validators, then the simulator, and waits for every process.
func (n *Network) Stop() {
	for _, validator := range n.Validators {
		if validator.Client != nil {
			validator.Client.Close()
		}
	}
	process.Stop(n.ListProcesses()...)
	if n.Simulator != nil {
		n.Simulator.Stop()
	}
}
