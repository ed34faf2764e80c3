package main

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
)

func init() { recoverCommand.AddCommand(newSkipEndScanCommand()) }

func newSkipEndScanCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "skip-end-scan",
		Short: "Let a node answer once without searching a recent external chain for changes of validators",
		Long: `Let a node answer although the external chain has stopped, cannot be reached, or no longer serves the blocks that the node missed.

First check with the other operators that the epoch in "pinchain status" is the current one. In an epoch that has ended,
the node can give receipts that the network lacks. A change that the node finds on the external chain still stops it.`,
		Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if err != nil {
				return err
			}
			if err := endscan.RequestSkip(vfs.Default, config.DataDirectory); err != nil {
				return fmt.Errorf("write the request to data_directory: %w", err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The node skips the scan once, if it is running or starts within %.0f minutes.\n", endscan.SkipValidity.Minutes())
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file of the node")
	return command
}
