package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/recovery"
)

func init() { subcommands = append(subcommands, newRecoverDepositsCommand()) }

type recoveryFlags struct {
	endpointFlags
	deploymentPath, accountsPath string
	keyPaths                     []string
	config                       recovery.Config
}

func newRecoverDepositsCommand() *cobra.Command {
	f := new(recoveryFlags)
	command := &cobra.Command{
		Use:   "recover-deposits EXTERNAL_ADDRESS",
		Short: "Sweep Dolmen Lend's deposits to one address with the cold keys, without the contract",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, args []string) error { return f.recoverDeposits(command, args[0]) },
	}
	flags := command.Flags()
	f.addNetworkFlags(flags)
	f.addExternalPeerFlag(flags)
	flags.StringVar(&f.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringVar(&f.accountsPath, "accounts", "", "file of the accounts whose deposits are swept, one on each line (default: the devnet's)")
	flags.StringArrayVar(&f.keyPaths, "key-file", nil, "file with a hex key that signs in this run; repeatable")
	flags.StringVar(&f.config.Directory, "psbt-dir", "", "directory with a PSBT for each deposit, in which the signatures collect")
	flags.Int64Var(&f.config.FeeRate, "fee-rate", 0, "fee that each deposit pays, in satoshis per virtual byte; another rate needs new signatures")
	requireFlags(command, "psbt-dir", "fee-rate")
	return command
}

func (f *recoveryFlags) recoverDeposits(command *cobra.Command, destination string) (err error) {
	config := &f.config
	config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if config.Deployment, err = lend.LoadDeployment(cmp.Or(f.deploymentPath, f.directory.LendPath())); err != nil {
		return fmt.Errorf("read the deployment record (see --deployment): %w", err)
	}
	if config.Accounts, err = lend.LoadAccounts(cmp.Or(f.accountsPath, f.directory.RegisteredAccountsPath())); err != nil {
		return fmt.Errorf("read the accounts (see --accounts): %w", err)
	}
	for _, path := range f.keyPaths {
		key, err := loadCustodianKey(path)
		if err != nil {
			return fmt.Errorf("--key-file: %w", err)
		}
		config.Keys = append(config.Keys, keystore.NewMemoryStore(key))
	}
	if config.Network, config.Chain, err = f.syncChainReader(command.Context(), "recovery"); err != nil {
		return err
	}
	defer config.Chain.Stop()
	if config.Destination, err = lend.ParseExternalAddress(destination, config.Network.ExternalParams); err != nil {
		return err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return err
	}
	result, err := recovery.Run(command.Context(), *config)
	if err != nil {
		return err
	}
	table := newTable(command)
	fmt.Fprintf(table, "accounts searched:\t%d\n", len(config.Accounts))
	fmt.Fprintf(table, "recovered:\t%d, with %s\n", result.RecoveredCount, lend.FormatValue(result.RecoveredValue))
	fmt.Fprintf(table, "spent by another transaction:\t%d\n", result.LostCount)
	fmt.Fprintf(table, "immature or below the fee:\t%d\n", result.SkippedCount)
	if err := table.Flush(); err != nil || result.UnsignedCount == 0 {
		return err
	}
	return errors.Join(result.FileError,
		fmt.Errorf("%d deposits need more signatures: sign the files in %s, or give another --key-file, and repeat this command", result.UnsignedCount, config.Directory))
}
