package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/portal"
	"github.com/pinchain/pinchain/internal/protocol"
)

func init() { subcommands = append(subcommands, newDevnetCommand()) }

func newDevnetCommand() *cobra.Command {
	var directory string
	config, configErr := devnet.DefaultLendingConfig()
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run the simulator and a network of validators on this machine",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if configErr != nil {
				return configErr
			}
			if command.Flags().Changed("validators") {
				if err := checkValidatorCount(layout.Directory(directory), config.ValidatorCount); err != nil {
					return err
				}
			}
			config.RunsPortal = true
			if command.Flags().Changed("rpc") && !command.Flags().Changed("portal") {
				config.PortalAddress = "" // Another devnet may have both default ports.
			}
			return runDevnet(command.Context(), layout.Directory(directory), config, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", layout.DefaultDirectory, "directory of the devnet; an existing devnet is resumed")
	flags.IntVar(&config.ValidatorCount, "validators", config.ValidatorCount, "number of validators in a new devnet")
	flags.IntVar(&config.UnspentOutputCount, "outputs", config.UnspentOutputCount, "unspent outputs in the external history of a new devnet")
	flags.Var((*millisecondsFlag)(&config.Limits.BlockIntervalMilliseconds), "block-interval", "time between two blocks of a new devnet (default 100ms)")
	flags.Uint64Var(&config.SimulatorSeed, "seed", config.SimulatorSeed, "seed of the simulator")
	flags.StringVar(&config.FirstRPCAddress, "rpc", rpc.DefaultListenAddress, "host:port of the first validator's RPC; empty selects a free port")
	flags.StringVar(&config.PortalAddress, "portal", portal.DefaultListenAddress, "host:port of the borrowers' web app; empty selects a free port, which is the default with --rpc")
	flags.BoolVar(&config.RunsCustodian, "custodian", false, "also run the custodian, which claims deposits and pays releases; a new devnet gets 2 of 3 signers")
	flags.StringSliceVar(&config.ExternalPeers, "external-peer", nil, "host:port of a regtest node, such as btcd, that replaces the simulator; repeatable")
	command.MarkFlagsMutuallyExclusive("external-peer", "outputs")
	command.MarkFlagsMutuallyExclusive("external-peer", "seed")
	return command
}

func checkValidatorCount(directory layout.Directory, expectedCount int) error {
	if !devnet.Exists(directory) {
		return nil
	}
	network, err := protocol.LoadNetwork(directory.GenesisPath())
	if err == nil && len(network.Validators) != expectedCount {
		return fmt.Errorf("--validators is %d, but the devnet in %q has %d: omit the flag to resume it, or choose another --dir",
			expectedCount, directory, len(network.Validators))
	}
	return err
}

func runDevnet(ctx context.Context, directory layout.Directory, config devnet.LendingConfig, output io.Writer) error {
	lock, err := process.LockDirectory(string(directory))
	if err != nil {
		return err
	}
	defer lock.Close()
	fmt.Fprintf(output, "Starting the devnet in %s\n", directory)
	network, err := devnet.StartLending(ctx, directory, config)
	if err != nil {
		return err
	}
	defer network.Stop()
	if err := printDevnet(output, network); err != nil {
		return err
	}
	return reportExits(ctx, network, output)
}

func printDevnet(output io.Writer, network *devnet.LendingNetwork) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nChain ID\t%d\nGenesis\t%s\nDolmen Lend\t%s\nLoan token\t%s\n",
		devnet.ChainID, network.Directory.GenesisPath(), network.Deployment.Lend, network.Deployment.Token)
	fmt.Fprintf(table, "Dashboard\t%s\nPortal\t%s\n", network.Validators[0].RPCURL, network.PortalURL)
	fmt.Fprint(table, "\nProcess\tEndpoint\tPID\n")
	for index, validator := range network.Validators {
		fmt.Fprintf(table, "%s\t%s\t%d\n", layout.ValidatorName(index), validator.RPCURL, validator.Process.PID())
	}
	fmt.Fprintf(table, "portal\t%s\t%d\n", network.PortalURL, network.Portal.PID())
	if network.Custodian != nil {
		fmt.Fprintf(table, "custodian\t-\t%d\n", network.Custodian.PID())
	}
	for index, signer := range network.Signers {
		fmt.Fprintf(table, "signer-%d\t%s\t%d\n", index, network.SignerURLs[index], signer.PID())
	}
	if err := printExternalChain(table, network.Network); err != nil {
		return err
	}
	if network.Custodian != nil {
		fmt.Fprintf(table, "\nCustodian's fee wallet\t%s\n", lend.FormatScript(network.FeeWalletScript, network.Validators[0].Client.Verifier().ExternalParams()))
	}
	fmt.Fprint(table, "\nFunded account\tAddress\tPrivate key file\n")
	for _, name := range devnet.AccountNames {
		fmt.Fprintf(table, "%s\t%s\t%s\n", name, crypto.PubkeyToAddress(network.Keys[name].PublicKey), network.Directory.AccountKeyPath(name))
	}
	fmt.Fprint(table, "\nThe devnet is ready. Press Ctrl-C to stop it.\n")
	return table.Flush()
}

// printExternalChain lists the simulator's processes or, without one, the wallets that the user must fund.
func printExternalChain(table io.Writer, network *devnet.Network) error {
	if network.Simulator != nil {
		for index, child := range network.Simulator.Children() {
			fmt.Fprintf(table, "simulator-%d\t%s\t%d\n", index, network.Simulator.PeerAddresses()[index], child.PID())
		}
		return nil
	}
	fmt.Fprint(table, "\nAnchor wallet\tExternal address to fund\n")
	for index := range network.Validators {
		address, err := network.GetAnchorAddress(index)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\n", layout.ValidatorName(index), address)
	}
	return nil
}

// reportExits prints each process that exits before ctx ends. The devnet keeps running while any
// validator does, so that a user can kill some and watch the rest.
func reportExits(ctx context.Context, network *devnet.LendingNetwork, output io.Writer) error {
	watchExits := func(children []*process.Child) <-chan error {
		exits := make(chan error, len(children))
		for _, child := range children {
			go func() { exits <- child.ExitError() }()
		}
		return exits
	}
	var services []*process.Child
	if network.Simulator != nil {
		services = append(services, network.Simulator.Children()...)
	}
	services = append(services, network.ListServices()...)
	validatorExits, serviceExits := watchExits(network.ListProcesses()), watchExits(services)
	for runningCount := len(network.Validators); runningCount > 0; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-serviceExits:
			fmt.Fprintln(output, err)
		case err := <-validatorExits:
			fmt.Fprintln(output, err)
			runningCount--
		}
	}
	return errors.New("every validator has exited")
}
