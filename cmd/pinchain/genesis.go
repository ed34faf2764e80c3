package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/setup"
)

func init() { subcommands = append(subcommands, newGenesisCommand()) }

func newGenesisCommand() *cobra.Command {
	var options setup.NetworkOptions
	var pinHeight uint32
	command := &cobra.Command{
		Use:     "genesis VALIDATOR_FILE...",
		Short:   "Create a network's genesis file and peer file from the public validator files",
		Example: "  pinchain genesis validators/*.json --chain-id 4711 --fund ADDRESS=1000000 --external-peer 127.0.0.1:18444",
		RunE: func(command *cobra.Command, paths []string) error {
			if err := rejectZeroFlags(command.Flags(), "pin-height"); err != nil {
				return err
			}
			if command.Flags().Changed("pin-height") {
				options.Pin.Height = new(bitcoin.Height(pinHeight))
			}
			options.ValidatorPaths = paths
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			return runGenesis(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".", "output directory")
	flags.Uint64Var(&options.ChainID, "chain-id", 0, "EIP-155 chain ID that no other network uses (required)")
	flags.StringArrayVar(&options.Funds, "fund", nil, "ADDRESS=TOKENS: an account's balance in the native gas token; repeatable (required)")
	flags.StringSliceVar(&options.Pin.ExternalPeers, "external-peer", nil, "host:port of a trusted external full node that supplies the genesis pin; repeatable")
	flags.Uint32Var(&pinHeight, "pin-height", 0, "height of the genesis pin (default with --external-peer: 9 below the tip)")
	flags.StringVar(&options.Pin.Hash, "pin-hash", "", "hash of the genesis pin, instead of --external-peer")
	flags.StringVar(&options.Pin.Work, "pin-work", "", "cumulative work of the genesis pin in hex, instead of --external-peer")
	addLimitFlags(flags, &options.Limits, "see docs/design/epochs.md")
	requireFlags(command, "chain-id")
	return command
}

func runGenesis(command *cobra.Command, options setup.NetworkOptions) error {
	network, validators, err := setup.CreateNetwork(command.Context(), options)
	if err != nil {
		return err
	}
	table := newTable(command)
	fmt.Fprintf(table, "Genesis hash\t%s\nChain ID\t%d\nGenesis pin\t%s\n", network.GenesisHash, network.ChainID, network.External.Pin())
	fmt.Fprintf(table, "Validators\t%d, of which %d may be faulty\n", len(validators), network.ValidatorSet.MaxFaulty())
	fmt.Fprint(table, "\nIndex\tName\tAddress\tAnchor wallet\n")
	for index, validator := range validators {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", index, validator.Name, validator.Address, validator.AnchorAddress)
	}
	fmt.Fprintf(table, "\nCopy %s and %s into each validator's directory, and run `pinchain node` there.\n",
		options.GetGenesisPath(), node.GetPeerFilePath(options.GetGenesisPath()))
	return table.Flush()
}
