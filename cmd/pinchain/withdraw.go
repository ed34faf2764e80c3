package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/operator/withdrawal"
)

func init() { subcommands = append(subcommands, newWithdrawCommand()) }

func newWithdrawCommand() *cobra.Command {
	var endpoints endpointFlags
	var config withdrawal.Config
	var keyPath string
	command := &cobra.Command{
		Use:   "withdraw-anchor-wallet ADDRESS",
		Short: "Send the coins of a validator key's anchor wallet to an external address",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			keys, err := node.LoadKeyFile(keyPath)
			if err != nil {
				return err
			}
			network, chain, err := endpoints.syncChainReader(command.Context(), "withdraw")
			if err != nil {
				return err
			}
			defer chain.Stop()
			config.Params, config.Chain, config.Key = network.ExternalParams, chain, keys.Anchor
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			config.Destination, err = lend.ParseExternalAddress(args[0], config.Params)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("from-height") {
				config.FromHeight = publisher.GetFirstFundingHeight(network)
			}
			return runWithdrawal(command, config)
		},
	}
	flags := command.Flags()
	endpoints.addNetworkFlags(flags)
	endpoints.addExternalPeerFlag(flags)
	flags.StringVar(&keyPath, "key-file", "", "validator key that controls the wallet, current or not (required)")
	flags.Uint32Var((*uint32)(&config.FromHeight), "from-height", 0, "first external block to search for coins (default: 100 below the genesis pin)")
	flags.Int64Var(&config.FeeRate, "fee-rate", publisher.DefaultSettings().MinFeeRate, "first fee rate, in satoshis per virtual byte")
	flags.Int64Var(&config.MaxFeeRate, "max-fee-rate", 200, "fee rate up to which an unmined transaction is replaced")
	requireFlags(command, "key-file")
	return command
}

func runWithdrawal(command *cobra.Command, config withdrawal.Config) error {
	result, err := withdrawal.Run(command.Context(), config)
	if err != nil {
		return err
	}
	address := lend.FormatScript(publisher.WalletScript(config.Key.PubKey()), config.Params)
	if len(result.Txids) == 0 {
		return fmt.Errorf("nothing was withdrawn: the unspent coins of %s from external height %d hold %d satoshis, and none is mature and worth its fee; "+
			"for older coins, lower --from-height", address, config.FromHeight, result.RemainingValue)
	}
	table := newTable(command)
	fmt.Fprintf(table, "Wallet\t%s\n", address)
	for _, txid := range result.Txids {
		fmt.Fprintf(table, "Mined\t%s\n", txid)
	}
	fmt.Fprintf(table, "Withdrawn\t%d satoshis, after a fee of %d\n", result.Value, result.Fee)
	fmt.Fprintf(table, "Remaining\t%d satoshis, in coins that are immature or not worth their fee\n", result.RemainingValue)
	return table.Flush()
}
