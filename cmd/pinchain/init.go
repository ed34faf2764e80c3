package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/operator/setup"
)

func init() { subcommands = append(subcommands, newInitCommand()) }

func newInitCommand() *cobra.Command {
	var options setup.NodeOptions
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create one validator's key, configuration and public validator file",
		Example: "  pinchain init --name alice --address alice.example:7400 --external-network regtest --external-peer 127.0.0.1:18444",
		Args:    checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			validator, err := setup.InitializeNode(options)
			if err != nil {
				return err
			}
			table := newTable(command)
			keyPath := filepath.Join(options.Directory, node.DefaultConfig().KeyFile)
			fmt.Fprintf(table, "Secret key\t%s\t(back it up, and send it to nobody)\n", keyPath)
			fmt.Fprintf(table, "Validator file\t%s\t(send it to whoever runs `pinchain genesis` or `pinchain network propose`)\n", filepath.Join(options.Directory, setup.ValidatorFileName))
			fmt.Fprintf(table, "Configuration\t%s\n", filepath.Join(options.Directory, setup.ConfigFileName))
			if keys, err := node.LoadNodeKeys(node.Config{KeyFile: keyPath}, false); err != nil || len(keys) > 1 {
				fmt.Fprintf(table, "Anchor wallet\tsee `pinchain status` once the node is ready, because a %s.N may have replaced this key\n", keyPath)
			} else {
				fmt.Fprintf(table, "Anchor wallet\t%s (fund it once the genesis file exists)\n", validator.AnchorAddress)
			}
			return table.Flush()
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".", "directory of the node")
	flags.StringVar(&options.Name, "name", "", "name of the validator (required)")
	flags.StringVar(&options.Address, "address", "", "host:port at which the other validators reach this one (required)")
	flags.StringVar(&options.ListenAddress, "listen", "", "host:port on which to accept them (default: the port of --address)")
	flags.StringVar(&options.RPCAddress, "rpc", rpc.DefaultListenAddress, "host:port of JSON-RPC and the dashboard")
	flags.StringVar((*string)(&options.ExternalNetwork), "external-network", "", "mainnet, signet, testnet4, regtest or retarget (required)")
	flags.StringSliceVar(&options.ExternalPeers, "external-peer", nil, "host:port of a trusted external full node; repeatable (required)")
	flags.StringSliceVar(&options.SeedAddresses, "seed-address", nil, "host:port of a current validator, to join a running network; repeatable")
	flags.StringVar((*string)(&options.Profile), "profile", string(setup.ProfileArchive), "pruned keeps a day of history on a bounded disk; archive keeps all of it")
	requireFlags(command, "name", "address", "external-network", "external-peer")
	return command
}
