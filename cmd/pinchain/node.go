package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
)

func init() { subcommands = append(subcommands, newNodeCommand()) }

func newNodeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: config.LogLevel}))
			return node.Run(command.Context(), config, logger)
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file")
	return command
}
