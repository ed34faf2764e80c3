package main

import "github.com/spf13/cobra"

// recoverCommand groups the one-time permissions that only an operator can give. Each subcommand's file adds it in init.
var recoverCommand = &cobra.Command{
	Use:   "recover",
	Short: "Let a node proceed once where it cannot verify that this is safe",
	Args:  checkArguments,
	RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
}

func init() { subcommands = append(subcommands, recoverCommand) }
