package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/protocol"
)

const forceUsage = "continue although too few validators are ready; blocks may then stop, and only removed nodes may hold the history"

// addGiveUpFlag makes --give-up set what waiver gives up.
func addGiveUpFlag(command *cobra.Command, waiver *netchange.Waiver) {
	var values []string
	command.Flags().Func("give-up", "comma-separated `ranges` of history that no new validator has to hold, or \"followers\" for those that none serves, as the refusal names them", func(value string) error {
		values = append(values, value)
		return waiver.ParseGivenUp(strings.Join(values, ","))
	})
}

func init() {
	command := &cobra.Command{
		Use:   "network",
		Short: "Change the validators, limits or rules version of a running network",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newShowEpochCommand(), newNextKeyCommand(), newProposeCommand(), newCheckChangeCommand(), newSignChangeCommand(), newSubmitChangeCommand())
	subcommands = append(subcommands, command)
}

// newNetworkCommand returns a command that calls run with the operator of the node in --config.
func newNetworkCommand(use, short string, run func(command *cobra.Command, operator *netchange.Operator, args []string) error) *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: use, Short: short, Args: checkArguments, RunE: func(command *cobra.Command, args []string) error {
		config, err := node.LoadConfig(configPath)
		if err != nil {
			return fmt.Errorf("--config: %w", err)
		}
		operator, err := netchange.Connect(command.Context(), config)
		if err != nil {
			return err
		}
		defer operator.Close()
		return run(command, operator, args)
	}}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file of a running node on this machine")
	return command
}

func newShowEpochCommand() *cobra.Command {
	return newNetworkCommand("show", "Show the current epoch's validators, limits and rules version",
		func(command *cobra.Command, operator *netchange.Operator, _ []string) error {
			fmt.Fprint(command.OutOrStdout(), operator.DescribeEpoch())
			return nil
		})
}

func newNextKeyCommand() *cobra.Command {
	command := newNetworkCommand("new-key VALIDATOR_FILE", "Create a key that a change can give to this validator, and write its public validator file",
		func(command *cobra.Command, operator *netchange.Operator, args []string) error {
			keyPath, file, err := operator.CreateNextKey(args[0])
			if err != nil {
				return err
			}
			table := newTable(command)
			fmt.Fprintf(table, "Secret key\t%s (back it up, and send it to nobody)\n", keyPath)
			fmt.Fprintf(table, "Validator file\t%s (for `pinchain network propose --replace %s=%[1]s`)\n", args[0], file.Name)
			fmt.Fprintf(table, "Anchor wallet\t%s (the node uses it once you have made this key its key_file)\n", file.AnchorAddress)
			return table.Flush()
		})
	command.PreRunE = requireNodeUser
	return command
}

func newCheckChangeCommand() *cobra.Command {
	var waiver netchange.Waiver
	command := newNetworkCommand("check CHANGE_FILE", "Show a change, serve its new validators, and fail unless they are ready and hold the history",
		func(command *cobra.Command, operator *netchange.Operator, args []string) error {
			change, err := printChangeFile(command, operator, args[0])
			if err != nil {
				return err
			}
			readiness, err := printReadiness(command, operator, change, waiver)
			if err != nil {
				return err
			}
			return readiness.CheckQuorum()
		})
	addGiveUpFlag(command, &waiver)
	return command
}

func newSignChangeCommand() *cobra.Command {
	var hashText string
	var waiver netchange.Waiver
	command := newNetworkCommand("sign CHANGE_FILE SIGNATURE_FILE", "Show a change, and write this validator's signature of it",
		func(command *cobra.Command, operator *netchange.Operator, args []string) error {
			change, err := printChangeFile(command, operator, args[0])
			if err != nil {
				return err
			}
			if hash, err := lend.ParseHash(hashText); err != nil || hash != change.Hash() {
				return fmt.Errorf("nothing is signed: --hash is %q, expected the change hash above once you have reviewed the change", hashText)
			}
			signature, err := operator.SignChange(command.Context(), change, waiver)
			if err == nil {
				err = netchange.WriteSignatureFile(args[1], signature)
			}
			if err != nil {
				return addReadinessHint(err)
			}
			fmt.Fprintf(command.OutOrStdout(), "\nSigned as %s. Send %s to whoever runs `pinchain network submit`.\n", signature.Name, args[1])
			return nil
		})
	command.Flags().StringVar(&hashText, "hash", "", "hash of the change that you have reviewed; without it, nothing is signed")
	command.Flags().BoolVar(&waiver.IsForced, "force", false, forceUsage)
	addGiveUpFlag(command, &waiver)
	return command
}

func newSubmitChangeCommand() *cobra.Command {
	var timeout time.Duration
	var waiver netchange.Waiver
	command := newNetworkCommand("submit CHANGE_FILE SIGNATURE_FILE...", "Apply a change that a quorum has signed, and wait for its epoch",
		func(command *cobra.Command, operator *netchange.Operator, args []string) error {
			change, changeErr := operator.ReadChangeFile(args[0])
			signatures, err := netchange.ReadSignatureFiles(args[1:])
			if err := errors.Join(changeErr, err); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := operator.SubmitChange(ctx, change, signatures, waiver); err != nil {
				return addReadinessHint(err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Change %s started epoch %d.\n", change.Hash(), change.Epoch)
			return nil
		})
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the new epoch")
	command.Flags().BoolVar(&waiver.IsForced, "force", false, forceUsage)
	addGiveUpFlag(command, &waiver)
	return command
}

func printChangeFile(command *cobra.Command, operator *netchange.Operator, path string) (*protocol.NetworkChange, error) {
	change, err := operator.ReadChangeFile(path)
	if err != nil {
		return nil, err
	}
	if change.Epoch <= operator.Network.Epoch() {
		return nil, fmt.Errorf("%s is for epoch %d, which has already started: propose a new change", path, change.Epoch)
	}
	fmt.Fprint(command.OutOrStdout(), operator.DescribeChange(change))
	return change, nil
}

func printReadiness(command *cobra.Command, operator *netchange.Operator, change *protocol.NetworkChange, waiver netchange.Waiver) (netchange.Readiness, error) {
	readiness, err := operator.ProbeValidators(command.Context(), change, waiver)
	if err == nil {
		fmt.Fprint(command.OutOrStdout(), "\n", readiness.DescribeValidators())
	}
	return readiness, err
}

func addReadinessHint(err error) error {
	if errors.Is(err, netchange.ErrNoQuorum) {
		return fmt.Errorf("%w (see `pinchain network check`, or --force)", err)
	}
	return err
}
