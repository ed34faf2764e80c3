// Command pinchain-cometbft runs a Pinchain validator with CometBFT as its consensus engine, as
// the peer in benchmarks.
package main

import (
	"context"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/experiments/cometbft"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// fileConfig is a node's configuration whose consensus table also has the addresses of CometBFT's transport.
type fileConfig struct {
	node.Config
	Consensus struct {
		node.ConsensusConfig
		node.PeerConfig
	} `toml:"consensus"`
}

func main() {
	var configPath string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command.Context(), configPath, command.ErrOrStderr())
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file")
	root := &cobra.Command{Use: "pinchain-cometbft", Short: "A Pinchain validator on CometBFT"}
	root.AddCommand(command)
	process.RunCommand(root)
}

func loadConfig(path string) (node.Config, node.PeerConfig, error) {
	file := fileConfig{Config: node.DefaultConfig()}
	file.Consensus.ConsensusConfig = file.Config.Consensus
	if err := configfile.ReadTOML(path, &file); err != nil {
		return node.Config{}, node.PeerConfig{}, err
	}
	file.Config.Consensus = file.Consensus.ConsensusConfig
	config, err := file.Resolve(path)
	return config, file.Consensus.PeerConfig, err
}

func runNode(ctx context.Context, configPath string, logOutput io.Writer) error {
	config, addresses, err := loadConfig(configPath)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	return node.RunWithHooks(ctx, config, logger, node.Hooks{NewEngine: func(parts node.Parts) (consensus.Engine, error) {
		return cometbft.New(cometbft.Config{
			Network: parts.Network, Self: parts.Signer.Index(), Identity: parts.Keys.Identity, Directory: config.JoinDataDirectory("cometbft"),
			ListenAddress: addresses.ListenAddress, PeerAddresses: addresses.PeerAddresses, BlockInterval: config.GetBlockInterval(parts.Network),
			Application: parts.Application, Logger: logger.With("component", "consensus"),
		})
	}})
}
