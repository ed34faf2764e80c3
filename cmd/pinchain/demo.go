package main

import (
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/devnet/demo"
)

func init() { subcommands = append(subcommands, newDemoCommand()) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Take a deposit to a superfinal loan on a temporary network, and check each step",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
