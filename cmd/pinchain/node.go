package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

func init() { subcommands = append(subcommands, newNodeCommand()) }

func newNodeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator or a follower",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w (create it with `pinchain init`, or set --config)", err)
			} else if err != nil {
				return err
			}
			process.AddSchedulerHeadroom()
			process.AdviseHugeHeap()
			return node.Run(command.Context(), config, config.NewLogger(command.ErrOrStderr()))
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file")
	return command
}
