package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/custodian"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

func init() { subcommands = append(subcommands, newCustodianCommand()) }

type custodianFlags struct {
	endpointFlags
	deploymentPath, keyPath string
	config                  custodian.Config
}

func newCustodianCommand() *cobra.Command {
	f := &custodianFlags{config: custodian.Config{Fees: custodian.DefaultFeePolicy()}}
	command := &cobra.Command{
		Use:   "custodian",
		Short: "Claim Dolmen Lend's deposits, audit positions after reorgs, and pay superfinal payouts",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			f.config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if err := f.completeConfig(); err != nil {
				return err
			}
			if f.config.Chain, err = f.startFollower(f.config.Network, "custodian", f.config.Logger); err != nil {
				return err
			}
			defer f.config.Chain.Stop()
			return custodian.Run(command.Context(), f.config)
		},
	}
	flags := command.Flags()
	f.addNetworkFlags(flags)
	f.addExternalPeerFlag(flags)
	flags.StringSliceVar(&f.config.RPCURLs, "rpc", nil, "RPC URL; repeatable (default: all validators of the devnet)")
	flags.StringVar(&f.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringVar(&f.keyPath, "key-file", "", "file with the hex custodian key, whose account also pays the gas (default: the devnet's)")
	flags.StringVar(&f.config.AccountsPath, "accounts", "", "file of the accounts whose deposits are claimed, one on each line (default: the devnet's, or none with --deployment)")
	flags.StringVar(&f.config.Directory, "data-dir", "", "directory of the state file (default: DIR/custodian)")
	flags.Int64Var(&f.config.Fees.MinFeeRate, "min-fee-rate", f.config.Fees.MinFeeRate, "first fee of a payment, in satoshis per virtual byte")
	flags.Int64Var(&f.config.Fees.MaxFee, "max-fee", f.config.Fees.MaxFee, "highest fee of a payment, in satoshis")
	return command
}

// completeConfig applies the devnet's defaults and reads the files that the flags name.
func (f *custodianFlags) completeConfig() (err error) {
	config := &f.config
	if len(config.RPCURLs) == 0 {
		if config.RPCURLs, err = f.directory.ReadRPCURLs(); err != nil {
			return fmt.Errorf("--rpc is not given, and %w", err)
		}
	}
	config.RPCURLs = slices.Compact(slices.Sorted(slices.Values(config.RPCURLs)))
	config.Directory = cmp.Or(config.Directory, f.directory.CustodianDirectory())
	if f.deploymentPath == "" {
		f.deploymentPath, config.AccountsPath = f.directory.LendPath(), cmp.Or(config.AccountsPath, f.directory.RegisteredAccountsPath())
	}
	if config.Deployment, err = lend.LoadDeployment(f.deploymentPath); err != nil {
		return fmt.Errorf("read the deployment record (see --deployment): %w", err)
	}
	key, err := lend.LoadKey(cmp.Or(f.keyPath, f.directory.CustodianKeyPath()))
	if err != nil {
		return fmt.Errorf("read the custodian key (see --key-file): %w", err)
	}
	config.Key, _ = btcec.PrivKeyFromBytes(crypto.FromECDSA(key))
	if config.Network, err = protocol.LoadNetwork(f.getGenesisPath()); err != nil {
		return err
	}
	verifier := client.NewVerifier(config.Network)
	config.Dial = func(ctx context.Context, url string) (custodian.Node, error) {
		return client.DialWithVerifier(ctx, url, verifier)
	}
	return nil
}
